package gateway_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func testManyCounters(t *testing.T, first, _ caller) {
	const counterCount = 500
	var operations, names, conditions []string
	for index := range counterCount {
		key := fmt.Sprintf("counted/%d", index)
		operations = append(operations, fmt.Sprintf(`{"put": {"key": %q}}, {"add": {"key": %[1]q, "counter": "n", "delta": %d}}`, key, index+1))
		names = append(names, fmt.Sprintf(`{"key": %q, "counter": "n"}`, key))
		conditions = append(conditions, fmt.Sprintf(`{"key": %q, "counter": {"name": "n", "value": %d}}`, key, index+1))
	}
	first.expect(t, "/v1/commit", `{"operations": [`+strings.Join(operations, ",")+`]}`, http.StatusOK, "")
	pattern := regexp.MustCompile(`(?m)^qgraph_requests_total (.*)`)
	countRequests := func() float64 {
		count, err := strconv.ParseFloat(pattern.FindStringSubmatch(first.expect(t, "/metrics", "", http.StatusOK, ""))[1], 64)
		requireNoError(t, err)
		return count
	}
	for _, call := range []struct{ path, body, expected string }{
		{"/v1/get", `{"counters": [` + strings.Join(append(names, names[0]), ",") + `]}`, `"value": "500"}, {"key": "counted/0", "counter": "n", "value": "1"}]`},
		{"/v1/commit", `{"conditions": [` + strings.Join(conditions, ",") + `], "operations": [{"put": {"key": "counted"}}]}`, ""},
	} {
		before := countRequests()
		first.expect(t, call.path, call.body, http.StatusOK, call.expected)
		if requestCount := countRequests() - before; requestCount > counterCount/10 {
			t.Errorf("%s: %d counters take %.0f requests, expected at most %d", call.path, counterCount, requestCount, counterCount/10)
		}
	}
	first.expect(t, "/v1/get", `{"counters": [{"key": "counted/0", "counter": ""}]}`, http.StatusBadRequest, "counter name is empty")
}
