package gateway_test

import (
	"fmt"
	"testing"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

func testConditionCoversEndOfPage(t *testing.T, first, second caller) {
	first.expect(t, "/v1/createindex", `{"name": "priority", "prefix": "{dock}/", "fields": ["p"]}`, 200, "")
	putLoad := func(name string, priority int) string {
		return fmt.Sprintf(`{"put": {"key": "{dock}/%s", "value": "{\"p\": %d}"}}`, name, priority)
	}
	const deleteLoad = `{"delete": {"key": "{dock}/c"}}`
	const scan, query = `{"prefix": "{dock}/", "limit": 2}`, `{"index": "priority", "limit": 2, "keysOnly": true}`
	first.expect(t, "/v1/commit", `{"operations": [`+putLoad("a", 1)+","+putLoad("b", 2)+`]}`, 200, "")
	for _, test := range []struct {
		kind, request, operation string
		expectedStatus           int
	}{
		{"scan", scan, putLoad("c", 7), 409},   // a page now follows
		{"scan", scan, putLoad("c", 8), 200},   // the page and its end are unchanged
		{"query", query, putLoad("c", 9), 200}, // likewise
		{"query", query, putLoad("b", 3), 409}, // the same keys with another cursor
		{"scan", scan, deleteLoad, 409},        // no page follows any longer
	} {
		text := first.expect(t, "/v1/"+test.kind, test.request, 200, "")
		var version string
		if test.kind == "scan" {
			version = parseJSON[qgraphv1.ScanResponse](t, text).Version
		} else {
			version = parseJSON[qgraphv1.QueryResponse](t, text).Version
		}
		second.expect(t, "/v1/commit", `{"operations": [`+test.operation+`]}`, 200, "")
		condition := fmt.Sprintf(`{"conditions": [{%q: {"request": %s, "version": %q}}]}`, test.kind, test.request, version)
		if status, text := second.send(t, "/v1/commit", condition); status != test.expectedStatus {
			t.Errorf("after %s, %s has the answer %d %s, expected %d", test.operation, condition, status, text, test.expectedStatus)
		}
	}
}

func testNullBoundIsRefused(t *testing.T, first, _ caller) {
	first.expect(t, "/v1/createindex", `{"name": "due", "prefix": "due/", "fields": ["due"]}`, 200, "")
	first.expect(t, "/v1/query", `{"index": "due", "start": null, "end": 5}`, 400, "start is null")
	first.expect(t, "/v1/count", `{"index": "due", "start": 5, "end": null}`, 400, "end is null")
	first.expect(t, "/v1/query", `{"index": "due", "equal": [null]}`, 200, "")
}
