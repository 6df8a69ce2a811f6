package importer

import "testing"

func TestPrintedChangesAndVersionsDoNotBecomeValues(t *testing.T) {
	const put = `{"key":"a","previous":{"key":"a","refs":[],"value":"old"},"refs":[],"value":"new","version":7}`
	for _, line := range []string{
		put,
		`{"key":"a","previous":null,"refs":[],"value":"new"}`,
		`{"counters":{"n":1},"key":"a","refs":[],"value":"new","version":"vtwz5z-30"}`,
		`{"adds":{"n":1},"deleted":true,"key":"a","refs":[],"value":"new"}`,
		`{"deleted":true,"key":"a","previous":null}`,
		`{"adds":{"n":-1},"key":"a"}`,
		`{"counter":"n","key":"a","value":3}`,
	} {
		expectRows(t, line, Options{}, "line 1: ...would become part of the value...")
	}
	expectRows(t, put, Options{IgnoredFields: []string{"previous", "version"}}, "a=new")
	expectRows(t, `{"key":"a","deleted":true}`, Options{Types: []string{"deleted=json"}}, `a={"deleted":true}`)
	expectRows(t, `{"key":"a","deleted":true,"name":"b"}`, Options{}, `a={"deleted":true,"name":"b"}`)
	expectRows(t, `{"key":"a","exists":false,"version":3}`, Options{}, "line 1: ...would become part of the value...")
	expectRows(t, `{"key":"a","version":2}`, Options{}, `a={"version":2}`)
}

func TestExistsFieldIsNoDataUnlessItHasAType(t *testing.T) {
	const refusal, table = "...--delete-field exists=false...", "key,value,exists\na,,false\nb,blue,true\n"
	expectRows(t, table, Options{}, "line 2: "+refusal, "line 3: "+refusal)
	expectRows(t, table, Options{DeleteField: "exists=false"}, "a=(deleted)", "b=blue")
	expectRows(t, "key,exists\na,false\n", Options{Types: []string{"exists=boolean"}}, `a={"exists":false}`)
	for _, line := range []string{`{"key":"a","exists":false,"counters":{}}`, `{"Key":"a","Exists":false}`, `{"key":"a","exists":true,"value":"blue"}`} {
		expectRows(t, line, Options{}, "line 1: "+refusal)
	}
}
