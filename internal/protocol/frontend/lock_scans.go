package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The consumers of a queue conflict on a scanned range, and write other keys in each run. So they lock the range's
// start as their contended key, and their grant has the range's current page (journal/performance-cliffs.md).

// countWrites returns the number of keys that r writes on shard.
func (r *lockRequest) countWrites(shard uint32) int {
	if index, found := wire.FindPart(r.Parts, shard); found {
		return len(r.Parts[index].Writes)
	}
	return 0
}

// readsContendedKey reports whether r has read one of its contended keys other than by a scan.
func (r *lockRequest) readsContendedKey() bool {
	isContended := func(read *wire.Read) bool { return slices.Contains(r.ContendedKeys, read.Key) }
	hasContendedRead := func(part *wire.Part) bool { return slices.ContainsFunc(part.Reads, isContended) }
	return slices.ContainsFunc(r.Parts, hasContendedRead)
}

// addRangeKey makes r queue for the start of its first scan on a shard that it writes, unless it reads a hot object.
// Its other contended keys are the entries of an earlier page, which the next run will not write.
func (ls *lockService) addRangeKey(r *lockRequest) {
	index := slices.IndexFunc(r.Scans, func(scan *wire.ScanRequest) bool {
		return r.countWrites(scan.Shard) > 0 && ls.locator.getShard(scan.Start) == scan.Shard
	})
	if index < 0 || r.readsContendedKey() {
		return
	}
	scan := r.Scans[index]
	part := wire.OpenPart(&r.Parts, scan.Shard)
	part.Writes = append(part.Writes, &wire.Write{Key: scan.Start})
	r.ContendedKeys, r.QueueKey = []string{scan.Start}, scan.Start
}

// planScans returns one call for each distinct scan of members. Its limit has room for the entries that the earlier
// members may delete.
func planScans(members []*lockRequest) (calls []call) {
	var planned []*wire.ScanRequest
	for _, member := range members {
		for _, scan := range member.Scans {
			index := slices.IndexFunc(planned, func(other *wire.ScanRequest) bool {
				return other.Shard == scan.Shard && other.Start == scan.Start && other.End == scan.End
			})
			if index >= 0 {
				merged := planned[index]
				deletionCount := min(scan.Limit, uint32(member.countWrites(scan.Shard)))
				merged.Limit = min(max(merged.Limit, scan.Limit)+deletionCount, keyspace.MaxKeysPerRead)
			} else if len(calls) < wire.MaxLockedScans {
				merged := &wire.ScanRequest{Shard: scan.Shard, Start: scan.Start, End: scan.End, Limit: scan.Limit}
				planned = append(planned, merged)
				calls = append(calls, call{request: wire.ShardRequest{Shard: scan.Shard, Scan: merged}, isPage: true})
			}
		}
	}
	return calls
}

// takePage adds the response to a call with isPage to the group's response, if that has room.
func (g *callGroup) takePage(response *wire.ShardResponse) {
	if g.bytes <= maxResponseBytes {
		page := &wire.ScannedPage{Shard: response.Shard, Range: response.Range, Items: response.Items}
		g.response.Pages = append(g.response.Pages, page)
		g.bytes += page.SizeVT()
	}
}
