package gateway

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

// If an upgrade changed the digest, the repeat of a request that committed before it would be refused.
func TestRequestDigestIsStable(t *testing.T) {
	var request qgraphv1.CommitRequest
	if err := protojson.Unmarshal([]byte(`{
		"conditions": [{"key": "a", "version": "v"}, {"key": "a", "exists": false},
			{"key": "a", "counter": {"name": "n", "value": 1}}, {"scan": {"request": {"prefix": "{a}"}, "version": "v"}}],
		"operations": [{"put": {"key": "a", "value": "b", "refs": [{"label": "c", "key": "d"}]}}, {"delete": {"key": "a"}},
			{"add": {"key": "a", "counter": "n", "delta": -1, "min": 0, "max": 9}},
			{"addRef": {"key": "a", "ref": {"key": "b"}}}, {"removeRef": {"key": "a", "ref": {"key": "b"}}}]}`), &request); err != nil {
		t.Fatal(err)
	}
	if digest, expected := digestRequest(&request), "jKX5cB2hkjimMy9rvbcqBdBp"; digest != expected {
		t.Errorf("the digest is %s, expected %s", digest, expected)
	}
}
