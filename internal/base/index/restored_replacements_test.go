package index

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRestoredReplacementTakesOverWithAPausedExpiry(t *testing.T) {
	source, target, layout := newRegistry(), newRegistry(), &wire.Layout{ClusterVersion: wire.Version4}
	source.CreateIndex(&wire.IndexDefinition{Name: "events", Fields: []string{"at:time"}}, wire.Version4)
	source.finishWork(func() {})
	source.ReplaceIndex(&wire.IndexDefinition{Name: "events", Fields: []string{"at:time"}, ExpireAfterSeconds: new(uint32(60))}, wire.Version4)
	target.RestoreIndex(source.ListDeclared()[0].Definition, layout)
	expectReplacement := func() {
		t.Helper()
		if id, failure := target.RestoreReplacement(source.ListReplacements()[0].Definition, layout); id != 2 {
			t.Fatalf("the replacement has the ID %d and the failure %v, expected the ID 2", id, failure)
		}
	}
	expectReplacement()
	expectReplacement()
	target.finishWork(func() {})
	expectReplacement()
	if statuses := target.ListStatuses(1); len(statuses) != 1 || statuses[0].Id != 2 || !statuses[0].IsExpiryPaused {
		t.Errorf("the indexes are %v, expected only the replacement, with a paused expiry", statuses)
	}
}
