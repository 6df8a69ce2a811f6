package backup

import (
	"bytes"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRestoreCompletesAnUnfinishedReplacement(t *testing.T) {
	const objectCount = 10
	newDefinition := func(lifetimeSeconds uint32) *wire.IndexDefinition {
		return &wire.IndexDefinition{Name: "events", Prefix: "event/", Fields: []string{"at:time"}, PartitionCount: 2, EncodingVersion: 1, ExpireAfterSeconds: &lifetimeSeconds}
	}
	summary := &wire.BackupSummary{Snapshot: 1, ObjectCount: objectCount}
	SummarizeRegistry(summary, index.Registry{IndexRegistry: &wire.IndexRegistry{
		Catalog: new(wire.IndexCatalog),
		Records: []*wire.IndexRecord{{Id: 1, Definition: newDefinition(1)}, {Id: 2, Definition: newDefinition(3600), ReplacedId: 1}},
	}})
	target := startSmallCluster(t)
	file, _ := buildFile(t, objectCount)
	requireNoError(t, newRestorer(target, summary, SilentProgress{}).run(t.Context(), bytes.NewReader(file)))
	statuses, err := target.Engine.ListIndexes(t.Context())
	if err != nil || len(statuses) != 1 || statuses[0].Definition.GetExpireAfterSeconds() != 3600 || !statuses[0].IsExpiryPaused {
		t.Errorf("the indexes are %v, with the error %v, expected only the replacement, with a paused expiry", statuses, err)
	}
}
