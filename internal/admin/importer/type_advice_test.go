package importer

import "testing"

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
		{Options{}, []string{`{"key":"a","refs":{"d":1e+05}}`, `[{"key":"a","refs":{"d":[1e+05]}}]`, "key,refs\n" + `a,"{""d"":1e+05}"`}, "ref:d", "a= d>", ""},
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
