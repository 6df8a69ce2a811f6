package node

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A new list in a PeerBatch must not overtake queued messages by accident.
func TestEveryListOfAPeerBatchIsQueuedOrderedOrIndependent(t *testing.T) {
	queued := []protoreflect.Name{
		"forwarded_commits", "forwarded_calls", "forwarded_responses", "releases", "watch_pushes", "relayed_watch_pushes", "relayed",
	}
	independent := []protoreflect.Name{"contended_runs", "watermark_queries", "watermark_shards", "watermarks", "silent_servers", "feed_requests"}
	fields := new(wire.PeerBatch).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, batch := fields.Get(index), new(wire.PeerBatch)
		if !field.IsList() {
			continue
		}
		list := batch.ProtoReflect().Mutable(field).List()
		list.Append(list.NewElement())
		expected := !slices.Contains(queued, field.Name()) && !slices.Contains(independent, field.Name())
		if hasOrderedFields(batch) != expected {
			t.Errorf("hasOrderedFields is %t for a batch with %s, expected %t", !expected, field.Name(), expected)
		}
	}
}
