package gateway

import (
	"testing"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A server of cluster version 3 digests a page as if it had no cursor.
func TestQueryVersionOmitsOnlyAnImpliedCursorBelowVersion4(t *testing.T) {
	for _, test := range []struct {
		request         *qgraphv1.QueryRequest
		isCursorImplied bool
	}{
		{&qgraphv1.QueryRequest{Prefix: "truck/"}, true},
		{&qgraphv1.QueryRequest{Prefix: "truck/", KeysOnly: true}, true},
		{&qgraphv1.QueryRequest{RefersTo: "depot", KeysOnly: true}, true},
		{&qgraphv1.QueryRequest{Index: "plate"}, true},
		{&qgraphv1.QueryRequest{Index: "plate", KeysOnly: true}, false},
	} {
		for _, version := range []wire.ClusterVersion{wire.Version3, wire.Version4} {
			digestWithCursor := func(cursor string) string {
				return newEpoch(1).digestQuery(test.request, txn.Page{Keys: []string{"truck/1"}, Cursor: cursor}, &wire.Layout{ClusterVersion: version})
			}
			coversCursor := digestWithCursor("next") != digestWithCursor("")
			if expected := version == wire.Version4 || !test.isCursorImplied; coversCursor != expected {
				t.Errorf("request %v at cluster version %d: coversCursor is %t, expected %t", test.request, version, coversCursor, expected)
			}
		}
	}
}
