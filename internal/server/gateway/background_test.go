package gateway_test

import (
	"net/http"
	"regexp"
	"testing"
)

func testBackground(t *testing.T, first, _ caller) {
	pattern := regexp.MustCompile(`(?m)^qgraph_background_requests_total .*`)
	readCounter := func() string { return pattern.FindString(first.expect(t, "/metrics", "", http.StatusOK, "")) }
	for _, call := range []struct{ path, fields string }{
		{"/v1/commit", `"operations": [{"put": {"key": "{job}/1", "value": "x"}}]`},
		{"/v1/get", `"keys": ["{job}/2"]`},
		{"/v1/scan", `"prefix": "{job}/"`},
		{"/v1/traverse", `"keys": ["{job}/3"]`},
	} {
		before := readCounter()
		first.expect(t, call.path, `{"background": true, `+call.fields+`}`, http.StatusOK, "")
		marked := readCounter()
		first.expect(t, call.path, `{`+call.fields+`}`, http.StatusOK, "")
		if unmarked := readCounter(); marked == before || unmarked != marked {
			t.Errorf("%s: got %q, %q and %q, expected only the marked call to count", call.path, before, marked, unmarked)
		}
	}
}
