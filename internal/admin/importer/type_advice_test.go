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
	const refs = `{"key":"a","refs":{"d":[1e+05,"007"]}}`
	expectRows(t, refs, Options{}, "line 1: ...--type ref:d=integer...")
	expectRows(t, refs, Options{Types: []string{"ref:d=integer"}}, "a= d>100000 d>007")
	expectRows(t, refs, Options{Types: []string{"ref:d=string"}}, "a= d>1e+05 d>007")
	expectRows(t, `{"key":"a","refs":{"d":7}}`, Options{Types: []string{"ref:e=integer"}}, `...no row has the field "e"...`)
	expectRows(t, `{"key":"a","refs":{"d":7}}`, Options{RefFields: []string{"d=depot/"}}, `...no row has the field "d"...`)
	for _, input := range []string{`{"n":1e+05}`, "n\n1e+05\n"} {
		options := Options{KeyTemplate: "t/${n}", CounterFields: []string{"n"}}
		expectRows(t, input, options, "line ...--type n=integer...")
		options.Types = []string{"n=integer"}
		expectRows(t, input, options, "t/100000=...n...100000...")
	}
}

func TestTypeInAnotherSpellingThanTheMemberIsRefused(t *testing.T) {
	for _, input := range []string{"KEY,WEIGHT\na,500\n", `{"KEY":"a","WEIGHT":"500"}`} {
		expectRows(t, input, Options{Types: []string{"weight=number"}}, `...--type names "weight", but the input has "WEIGHT"...--type 'WEIGHT=TYPE'...`)
		expectRows(t, input, Options{Types: []string{"WEIGHT=number", "key=string"}}, `a={"WEIGHT":500}`)
	}
}
