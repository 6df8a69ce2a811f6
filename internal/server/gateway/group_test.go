package gateway_test

import (
	"fmt"
	"testing"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

func testGroups(t *testing.T, first, second caller) {
	first.expect(t, "/v1/commit", `{"operations": [{"put": {"key": "moved"}}, {"add": {"key": "moved", "counter": "n", "delta": 5}}]}`, 200, "")
	stream, err := first.newGRPCClient(t).Watch(t.Context(), &qgraphv1.WatchRequest{Keys: []string{"moved"}})
	requireNoError(t, err)
	defer stream.Close()
	previousGroup := ""
	for _, group := range []string{"north", "south", "east", "west"} {
		if !stream.Receive() || !stream.Msg().Objects[0].Exists || stream.Msg().Objects[0].GetValue() != previousGroup {
			t.Fatalf("the watch sent %v (%v), expected the value %q", stream.Msg(), stream.Err(), previousGroup)
		}
		move := fmt.Sprintf(`{"idempotencyKey": %q, "operations": [{"setGroup": {"key": "moved", "group": %[1]q}}]}`, group)
		second.expect(t, "/v1/commit", move, 200, `"duplicate": false`)
		first.expect(t, "/v1/commit", move, 200, `"duplicate": true`)
		update := fmt.Sprintf(`{"conditions": [{"key": "moved", "version": %q}, {"key": "moved", "counter": {"name": "n", "value": 5}}],
			"operations": [{"put": {"key": "moved", "value": %q}}]}`, stream.Msg().Objects[0].Version, group)
		first.expect(t, "/v1/commit", update, 200, "")
		second.expect(t, "/v1/commit", update, 409, `"failedConditions": [0]`)
		previousGroup = group
	}
	first.expect(t, "/v1/commit", `{"operations": [{"setGroup": {"key": "never", "group": "g"}}]}`, 404, "does not exist")
	first.expect(t, "/v1/commit", `{"operations": [{"setGroup": {"key": "{tag}", "group": "g"}}]}`, 400, "cannot have a group")
}
