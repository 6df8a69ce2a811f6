package participant

import (
	"sort"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// changeOverheadBytes is the memory of a wire.ShardChange beyond its encoding.
const changeOverheadBytes = 128

// pinnedChanges has, in memory, the commits that a replica has applied to the keys in [start, end).
type pinnedChanges struct {
	start, end string
	changes    []*wire.ShardChange // by ascending index
}

// appendCommit adds the commit that the entry at index has applied, and returns the memory that it takes.
func (c *pinnedChanges) appendCommit(index uint64, commitTime committime.Time, part *wire.Part) (addedBytes int) {
	var selected wire.Part
	for _, write := range part.Writes {
		if containsKey(c.start, c.end, write.Key) {
			selected.Writes = append(selected.Writes, write)
			for _, counter := range write.Relocation.GetCounters() { // the write has cleared them
				selected.Adds = append(selected.Adds, &wire.Add{Key: write.Key, Counter: counter.Name, Delta: counter.Value})
			}
		}
	}
	for _, add := range part.Adds {
		if containsKey(c.start, c.end, add.Key) {
			selected.Adds = append(selected.Adds, add)
		}
	}
	if len(selected.Writes)+len(selected.Adds) == 0 {
		return 0
	}
	change := &wire.ShardChange{Index: index, CommitTime: commitTime, Part: wire.Encode(&selected)}
	c.changes = append(c.changes, change)
	return changeOverheadBytes + change.SizeVT()
}

// listChanges returns the first page of the changes after the log index after.
func (c *pinnedChanges) listChanges(after uint64) *wire.SnapshotResponse {
	first := sort.Search(len(c.changes), func(i int) bool { return c.changes[i].Index > after })
	page, pageBytes := &wire.SnapshotResponse{}, 0
	for _, change := range c.changes[first:] {
		if pageBytes >= snapshotPageBytes {
			page.HasMore = true
			break
		}
		page.Changes = append(page.Changes, change)
		pageBytes += change.SizeVT()
	}
	return page
}
