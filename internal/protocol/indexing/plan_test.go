package indexing

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const indexCount = 4

// buildManifest returns a body that has entryCount entries in all indexes, for the numbers from first.
func buildManifest(first, entryCount int) wire.Body {
	value := []byte(`{"parcels":[`)
	for number := range entryCount / indexCount {
		value = fmt.Appendf(value, "%d,", first+number)
	}
	return wire.Body{Content: wire.Encode(&wire.Content{Value: append(value[:len(value)-1], "]}"...)}), Exists: true}
}

func TestCommitOfManyEntriesHasLimitedRetries(t *testing.T) {
	t.Parallel()
	source := &wire.IndexCatalog{Version: 1}
	for id := range uint64(indexCount) {
		source.Indexes = append(source.Indexes, &wire.CatalogIndex{Id: id + 1, Definition: &wire.IndexDefinition{
			Name: fmt.Sprint("parcels", id), Prefix: "m/", Fields: []string{"parcels[]"}, PartitionCount: index.MinPartitionCount, EncodingVersion: 1,
		}})
	}
	const limit = maxRetriedEntryCount
	catalog, absent, half, full, excessive := index.MustCompileCatalog(source), wire.Body{}, buildManifest(0, limit/2), buildManifest(0, limit), buildManifest(0, limit+indexCount)
	type change struct{ previous, next wire.Body }
	for name, c := range map[string]struct {
		changes                                  []change
		isMaintenance, hasRetriesLeft, isRefused bool
	}{
		"creation at the limit":             {changes: []change{{absent, full}}},
		"creation past it":                  {changes: []change{{absent, excessive}}, isRefused: true},
		"restore past it":                   {changes: []change{{absent, excessive}}, isMaintenance: true},
		"last attempt past it":              {changes: []change{{absent, excessive}}, hasRetriesLeft: true},
		"growth past it":                    {changes: []change{{full, excessive}}},
		"replacement past it":               {changes: []change{{half, buildManifest(limit, limit/2+indexCount)}}, isRefused: true},
		"several objects past it":           {changes: []change{{absent, half}, {full, absent}}, isRefused: true},
		"small change of an object past it": {changes: []change{{excessive, buildManifest(1, limit+indexCount)}}},
		"deletion of an object past it":     {changes: []change{{excessive, absent}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			commit, stored := &wire.Commit{Parts: []*wire.Part{{}}, IsMaintenance: c.isMaintenance, RetryCount: maxLargeRetries}, []*wire.Item(nil)
			if c.hasRetriesLeft {
				commit.RetryCount--
			}
			for number, changed := range c.changes {
				key := fmt.Sprint("m/", number)
				commit.Parts[0].Writes = append(commit.Parts[0].Writes, &wire.Write{Key: key, Content: changed.next.Content, Delete: !changed.next.Exists})
				stored = append(stored, &wire.Item{Key: key, Content: changed.previous.Content, Absent: !changed.previous.Exists})
			}
			plan := NewPlan(catalog, commit, catalog.GetVersion(), 1)
			plan.AddBodies(stored)
			if failure := plan.FindFailure(commit); (failure != nil) != c.isRefused || c.isRefused && failure.Code != wire.Code_CODE_TOO_LARGE {
				t.Errorf("the failure is %v, expected isRefused=%t", failure, c.isRefused)
			}
			if c.isRefused && len(c.changes) == 1 && plan.HasWrites() {
				t.Errorf("the refusal of one object has derived %d entries, expected none", len(plan.entryWrites))
			}
		})
	}
}
