package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestAdvisedTypeImportsTheRow(t *testing.T) {
	ignored, table := []string{"id"}, []string{"key,id\na,1e+05\n", `{"key":"a","id":1e+05}`}
	for _, test := range []struct {
		options              Options
		inputs               []string
		name, prefix, suffix string // of the field, and around the number in the expected object
	}{
		{Options{KeyTemplate: "truck/${ID}", IgnoredFields: ignored}, table[:1], "id", "truck/", `={"key":"a"}`},
		{Options{KeyTemplate: "truck/${id}", IgnoredFields: ignored}, table, "id", "truck/", `={"key":"a"}`},
		{Options{GroupField: "id", IgnoredFields: ignored}, table, "id", "a= in ", ""},
	} {
		for _, input := range test.inputs {
			options := test.options
			expectRows(t, input, options, "line ...--type "+test.name+"=integer...--type "+test.name+"=string")
			options.Types = []string{test.name + "=integer"}
			expectRows(t, input, options, test.prefix+"100000"+test.suffix)
			options.Types = []string{test.name + "=string"}
			expectRows(t, input, options, test.prefix+"1e+05"+test.suffix)
		}
	}
}

func TestAdvisedTypeAppliesToRefsAndCounters(t *testing.T) {
	for input, options := range map[string]Options{
		`{"key":"a","refs":{"d":1e+05}}`: {Types: []string{"ref:d=integer"}},
		`{"n":1e+05}`:                    {KeyTemplate: "t/${n}", CounterFields: []string{"n"}, Types: []string{"n=integer"}},
	} {
		var violation error
		if actual := describeRows(input, options); !strings.Contains(actual, "100000") {
			violation = fmt.Errorf("input %s: got %s, expected an object with 100000", input, actual)
		}
		knownbug.ExpectFailure(t, violation)
	}
}
