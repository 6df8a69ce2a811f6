package gateway_test

import (
	"fmt"
	"sync"
	"testing"
)

func testPatch(t *testing.T, first, second caller) {
	first.expect(t, "/v1/commit", `{"operations": [
		{"put": {"key": "patched", "value": "{\"id\":9007199254740993,\"status\":\"open\",\"stops\":[]}", "refs": [{"label": "truck", "key": "truck/1"}]}},
		{"add": {"key": "patched", "counter": "n", "delta": 5}}]}`, 200, "")
	request := `{"idempotencyKey": "deliver", "operations": [
		{"addRef": {"key": "patched", "ref": {"label": "depot", "key": "depot/1"}}},
		{"patch": {"key": "patched", "operations": [
			{"op": "test", "path": "/status", "value": "open"}, {"op": "replace", "path": "/status", "value": "<done>"},
			{"op": "add", "path": "/kg", "value": 1000000.0}]}},
		{"patch": {"key": "patched", "text": "[{\"op\": \"add\", \"path\": \"/next\", \"value\": 9007199254740995}]"}}]}`
	second.expect(t, "/v1/commit", request, 200, `"duplicate": false`)
	first.expect(t, "/v1/commit", request, 200, `"duplicate": true`)
	expectUnchanged := func() {
		t.Helper()
		first.expect(t, "/v1/get", `{"keys": ["patched"]}`, 200,
			`"{\"id\":9007199254740993,\"status\":\"<done>\",\"stops\":[],\"kg\":1000000,\"next\":9007199254740995}",`+
				`"refs": [{"label": "truck", "key": "truck/1"}, {"label": "depot", "key": "depot/1"}]`)
		first.expect(t, "/v1/get", `{"counters": [{"key": "patched", "counter": "n"}]}`, 200, `"value": "5"`)
	}
	expectUnchanged()
	for _, test := range []struct {
		patch, message string
		status         int
	}{
		{`"key": "patched", "operations": [{"op": "test", "path": "/status", "value": "open"}]`, `"failedOperation": 1`, 409},
		{`"key": "patched", "operations": [{"op": "remove", "path": "/absent"}]`, "OUTCOME_NOT_COMMITTED", 409},
		{`"key": "patched", "operations": [{"op": "add", "path": "/a", "value": {"b": [9007199254740993]}}]`, "as text", 400},
		{`"key": "patched", "operations": [{"op": "set", "path": "/a"}]`, "patch[0]", 400},
		{`"key": "patched"`, "neither", 400},
		{`"key": "never", "operations": []`, "never", 404},
	} {
		second.expect(t, "/v1/commit", `{"operations": [{"add": {"key": "patched", "counter": "n", "delta": 1}}, {"patch": {`+test.patch+`}}]}`, test.status, test.message)
	}
	expectUnchanged()

	const writerCount = 24
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			[]caller{first, second}[index%2].expect(t, "/v1/commit",
				`{"operations": [{"patch": {"key": "patched", "operations": [{"op": "add", "path": "/stops/-", "value": 1}]}}]}`, 200, "")
		})
	}
	writers.Wait()
	const testElement = `{"operations": [{"patch": {"key": "patched", "operations": [{"op": "test", "path": "/stops/%d", "value": 1}]}}]}`
	first.expect(t, "/v1/commit", fmt.Sprintf(testElement, writerCount-1), 200, "")
	first.expect(t, "/v1/commit", fmt.Sprintf(testElement, writerCount), 409, "")
}
