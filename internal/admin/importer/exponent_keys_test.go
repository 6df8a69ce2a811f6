package importer

import "testing"

func TestUnquotedKeyInExponentFormNeedsAType(t *testing.T) {
	for _, test := range []struct {
		options        Options
		prefix, suffix string // of the number in the expected object
	}{
		{Options{KeyField: "id"}, "", "=..."},
		{Options{KeyTemplate: "truck/${id}"}, "truck/", "=..."},
		{Options{KeyField: "name", RefFields: []string{"id=depot/"}}, "a= id>depot/", ""},
		{Options{KeyField: "name", GroupField: "id"}, "a=... in ", ""},
	} {
		for _, input := range []string{"\"name\",\"id\"\n\"a\",1e+05\n", `{"name":"a","id":1e+05}`} {
			options := test.options
			expectRows(t, input, options, "line ...--type id=integer...--type id=string")
			options.Types = []string{"id=integer"}
			expectRows(t, input, options, test.prefix+"100000"+test.suffix)
			options.Types = []string{"id=string"}
			expectRows(t, input, options, test.prefix+"1e+05"+test.suffix)
		}
		expectRows(t, "name,id\na,1.23457E+11\n", test.options, "line 2: ...--type id=string")
		expectRows(t, "name,id\na,1e05\n", test.options, test.prefix+"1e05"+test.suffix) // hexadecimal
		for _, quoted := range []string{"name,id\na,\"1e+05\"\n", `{"name":"a","id":"1e+05"}`} {
			expectRows(t, quoted, test.options, test.prefix+"1e+05"+test.suffix)
		}
	}
}
