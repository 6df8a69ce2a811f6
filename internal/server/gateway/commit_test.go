package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

func testOperationOrder(t *testing.T, first, second caller) {
	operations := map[string]string{
		"put":       `{"put": {"key": KEY, "value": "new"}}`,
		"delete":    `{"delete": {"key": KEY}}`,
		"add":       `{"add": {"key": KEY, "counter": "n", "delta": 1}}`,
		"take3":     `{"add": {"key": KEY, "counter": "n", "delta": -3, "min": 0}}`,
		"addAbove":  `{"add": {"key": KEY, "counter": "n", "delta": 1, "max": 5}}`,
		"overflow":  `{"add": {"key": KEY, "counter": "n", "delta": "9223372036854775807"}}`,
		"addRef":    `{"addRef": {"key": KEY, "ref": {"key": "a"}}}`,
		"removeRef": `{"removeRef": {"key": KEY, "ref": {"key": "a"}}}`,
		"create": `{"put": {"key": KEY, "value": "old", "refs": [{"key": "a"}, {"key": "b"}]}},
			{"add": {"key": KEY, "counter": "n", "delta": 5}}`,
	}
	const absent, unchanged = " [] 0", "old [a b] 5"
	for index, test := range []struct {
		setup, operations string
		expectedStatus    int
		expectedState     string
	}{
		{"", "add put", 404, absent},
		{"", "add delete", 404, absent},
		{"", "addRef put", 404, absent},
		{"", "removeRef delete put", 404, absent},
		{"", "put take3 delete", 400, absent},
		{"", "put add put", 200, "new [] 1"},
		{"create", "take3 take3 delete", 400, unchanged},
		{"create", "addAbove delete put", 400, unchanged},
		{"create", "overflow delete", 400, unchanged},
		{"create", "delete put take3 delete", 400, unchanged},
		{"create", "take3 take3 put", 400, unchanged},
		{"create", "delete add put", 404, unchanged},
		{"create", "take3 add take3 delete", 200, absent},
		{"create", "add put", 200, "new [] 6"},
		{"create", "removeRef addRef", 200, "old [b a] 5"},
	} {
		key := fmt.Sprintf(`"order/%d"`, index)
		formatRequest := func(names string) string {
			var selected []string
			for name := range strings.FieldsSeq(names) {
				selected = append(selected, strings.ReplaceAll(operations[name], "KEY", key))
			}
			return `{"operations": [` + strings.Join(selected, ",") + `]}`
		}
		first.expect(t, "/v1/commit", formatRequest(test.setup), 200, "")
		first.expect(t, "/v1/commit", formatRequest(test.operations), test.expectedStatus, "")
		read := fmt.Sprintf(`{"keys": [%s], "counters": [{"key": %[1]s, "counter": "n"}]}`, key)
		response := parseJSON[qgraphv1.GetResponse](t, second.expect(t, "/v1/get", read, 200, ""))
		var targets []string
		for _, ref := range response.Objects[0].Refs {
			targets = append(targets, ref.Key)
		}
		state := fmt.Sprintf("%s %v %d", response.Objects[0].GetValue(), targets, response.Counters[0].Value)
		if state != test.expectedState {
			t.Errorf("[%s] after [%s] left %q, expected %q", test.operations, test.setup, state, test.expectedState)
		}
	}
}

func testReusedIdempotencyKey(t *testing.T, first, second caller) {
	const request = `{"idempotencyKey": "reused", "conditions": [{"key": "reused", "exists": false}],
		"operations": [{"put": {"key": "reused", "value": "1"}}]}`
	first.expect(t, "/v1/commit", request, 200, `"duplicate": false`)
	for _, different := range []string{
		strings.Replace(request, `"1"`, `"2"`, 1),
		strings.Replace(request, "false", "true", 1),
		`{"idempotencyKey": "reused"}`,
	} {
		second.expect(t, "/v1/commit", different, 409, "already_exists")
		_, err := second.newGRPCClient(t).Commit(t.Context(), parseJSON[qgraphv1.CommitRequest](t, different))
		isDefinite := findFailure(err).GetOutcome() == qgraphv1.Outcome_OUTCOME_NOT_COMMITTED
		if connect.CodeOf(err) != connect.CodeAlreadyExists || !isDefinite {
			t.Errorf("gRPC Commit of %s returned %v, expected already_exists and OUTCOME_NOT_COMMITTED", different, err)
		}
	}
	for _, same := range []string{request, strings.Replace(request, `"value": "1"`, `"valueBytes": "MQ=="`, 1)} {
		second.expect(t, "/v1/commit", same, 200, `"duplicate": true`)
		response, err := second.newGRPCClient(t).Commit(t.Context(), parseJSON[qgraphv1.CommitRequest](t, same))
		if !response.GetDuplicate() {
			t.Errorf("gRPC Commit of %s returned %v and %v, expected a duplicate", same, response, err)
		}
	}
	second.expect(t, "/v1/resolve", `{"idempotencyKey": "reused"}`, 200, `"committed": true`)
	second.expect(t, "/v1/get", `{"keys": ["reused"]}`, 200, `"value": "1"`)
}
