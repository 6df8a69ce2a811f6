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
	expectRows(t, `{"key":"a","version":2}`, Options{}, `a={"version":2}`)
}
