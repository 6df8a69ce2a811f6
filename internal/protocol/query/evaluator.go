package query

import (
	"cmp"
	"math"
	"sort"
	"strings"

	"github.com/google/btree"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/totals"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// maxBodyBytes bounds the objects that the scans of a tag bring along. Later scans return only keys.
	maxBodyBytes = 8 << 20
	// spareEntryCount is added to the limit of a scan after a change, so that the next deletion needs no scan.
	spareEntryCount = 16
)

// entry is one element of a range.
type entry struct {
	sortKey, objectKey string
	isOwn              bool       // it comes from a write of the transaction
	body               *wire.Item // nil unless the scan has returned the object
}

// Evaluator computes the result of a Plan, in rounds of scans. The result is current if the ranges of BuildResult are.
type Evaluator struct {
	*Plan
	partitions        []*partition
	partitionsByShard map[uint32][]*partition
	pendingScans      map[*wire.ScanRequest]pendingScan

	entries     *btree.BTreeG[entry] // in the order of the result; only the transaction's own if the query counts
	writtenKeys map[string]bool      // of the objects whose stored entries do not count
	bodyBytes   int
	hasChanges  bool
}

type pendingScan struct {
	partition *partition
	segment   *segment
}

// NewEvaluator returns an Evaluator that has scanned nothing.
func NewEvaluator(plan *Plan) *Evaluator {
	const degree = 16
	e := &Evaluator{Plan: plan, partitionsByShard: map[uint32][]*partition{}, pendingScans: map[*wire.ScanRequest]pendingScan{}}
	e.entries = btree.NewG(degree, func(a, b entry) bool {
		order := strings.Compare(a.sortKey, b.sortKey)
		if order == 0 && (a.isOwn || b.isOwn) { // until its commit, a transaction may have duplicates in a unique index
			order = strings.Compare(a.objectKey, b.objectKey)
		}
		return order != 0 && order < 0 != plan.IsReverse
	})
	for _, source := range plan.Partitions {
		p := &partition{source, []*segment{{start: source.Prefix + plan.Start, end: source.Prefix + plan.End}}}
		e.partitions, e.partitionsByShard[p.Shard] = append(e.partitions, p), append(e.partitionsByShard[p.Shard], p)
	}
	return e
}

// ApplyWrites makes the result reflect a transaction's puts and deletions (H10). It must precede the first scan.
func (e *Evaluator) ApplyWrites(writes []*wire.Write) *wire.Failure {
	e.writtenKeys = map[string]bool{}
	for _, write := range writes {
		if !strings.HasPrefix(write.Key, e.KeyPrefix) {
			continue
		}
		if e.writtenKeys[write.Key] = true; write.Delete {
			continue
		}
		if e.Index == nil {
			e.addOwnEntry(write.Key, write.Key)
			continue
		}
		entryKeys, err := e.Index.ListEntryKeys(write.Key, write.Content)
		if err != nil {
			return index.NewEntryFailure(write.Key, err)
		}
		for _, entryKey := range entryKeys {
			_, sortKey, _ := index.ParseEntryKey(entryKey)
			e.addOwnEntry(sortKey, write.Key)
		}
	}
	return nil
}

func (e *Evaluator) addOwnEntry(sortKey, objectKey string) {
	own := entry{sortKey: sortKey, objectKey: objectKey, isOwn: true}
	if e.containsSortKey(sortKey) && !e.isOnEarlierPage(own) {
		e.entries.ReplaceOrInsert(own)
	}
}

// listPage returns the first known entries.
func (e *Evaluator) listPage() []entry {
	page := make([]entry, 0, min(e.Limit, e.entries.Len()))
	e.entries.Ascend(func(next entry) bool {
		page = append(page, next)
		return len(page) < e.Limit
	})
	return page
}

func (e *Evaluator) countEntries() int {
	count := e.entries.Len()
	for _, p := range e.partitions {
		for _, s := range p.segments {
			count += s.count
		}
	}
	return min(count, e.Limit)
}

func (e *Evaluator) sumEntries() *wire.Totals {
	sum := totals.Accumulator{SummedField: e.SummedField}
	for _, own := range e.listPage() {
		sum.AddEntry(own.sortKey)
	}
	for _, p := range e.partitions {
		for _, s := range p.segments {
			sum.AddTotals(s.totals)
		}
	}
	return sum.BuildTotals()
}

// PlanScans returns the next round's scans, once those of the previous round have been answered. It returns none
// if the result is complete.
func (e *Evaluator) PlanScans() []*wire.ScanRequest {
	if e.CountsOnly {
		return e.planCountScans()
	}
	page := e.listPage()
	var scans []*wire.ScanRequest
	for _, p := range e.partitions {
		rest := p.segments[len(p.segments)-1]
		if rest.read != nil {
			continue
		}
		passedCount := sort.Search(len(page), func(i int) bool { return isInRange(p.Prefix+page[i].sortKey, rest.start, rest.end) })
		if passedCount < e.Limit {
			scans = append(scans, e.beginScan(p, rest, e.Limit-passedCount))
		}
	}
	for _, scan := range scans {
		scan.IsReverse, scan.Limit = e.IsReverse, e.estimateShare(int(scan.Limit), len(scans))
	}
	return scans
}

// estimateShare returns a limit that almost always suffices for one of partitionCount partitions, if missingCount entries
// are spread over them at random.
func (e *Evaluator) estimateShare(missingCount, partitionCount int) uint32 {
	mean := float64(missingCount+len(e.writtenKeys)) / float64(partitionCount)
	share := min(int(mean+3*math.Sqrt(mean))+2, missingCount+len(e.writtenKeys))
	if e.hasChanges {
		share += spareEntryCount
	}
	return uint32(min(share, keyspace.MaxKeysPerRead))
}

func (e *Evaluator) planCountScans() (scans []*wire.ScanRequest) {
	missingCount := e.Limit - e.countEntries()
	for _, p := range e.partitions {
		for _, s := range p.segments {
			if s.read == nil && missingCount > 0 {
				scans = append(scans, e.beginScan(p, s, missingCount))
			}
		}
	}
	for _, scan := range scans {
		if scan.CountsOnly = len(e.writtenKeys) == 0 && e.cursorEntry == nil; missingCount < len(scans)*keyspace.MaxKeysPerRead {
			scan.Limit = e.estimateShare(missingCount, len(scans))
		}
		if scan.CountsOnly {
			scan.SummedField = e.SummedField
		}
	}
	return scans
}

func (e *Evaluator) beginScan(p *partition, s *segment, limit int) *wire.ScanRequest {
	needsBodies := len(e.partitions) == 1 && !keyspace.IsMovable(e.KeyPrefix) && !e.OmitsObjects && e.bodyBytes < maxBodyBytes
	scan := &wire.ScanRequest{
		Shard: p.Shard, Start: s.start, End: s.end, Limit: uint32(min(limit, keyspace.MaxKeysPerRead)),
		ListsDirectory: e.Index == nil && !needsBodies,
	}
	e.pendingScans[scan] = pendingScan{p, s}
	return scan
}

// AddPage takes the response to scan. It returns false unless scan is a result of PlanScans.
func (e *Evaluator) AddPage(scan *wire.ScanRequest, response *wire.ShardResponse) bool {
	pending, found := e.pendingScans[scan]
	if !found {
		return false
	}
	delete(e.pendingScans, scan)
	pending.partition.recordPage(pending.segment, response.Range)
	counted := totals.Accumulator{SummedField: e.SummedField}
	if scan.CountsOnly {
		counted.AddTotals(cmp.Or(response.Totals, &wire.Totals{Count: uint64(response.ItemCount)}))
	}
	for _, item := range response.Items {
		next := e.decodeEntry(pending.partition, item)
		if e.Index == nil && !scan.ListsDirectory {
			next.body, e.bodyBytes = item, e.bodyBytes+len(item.Content)
		}
		switch {
		case e.writtenKeys[next.objectKey]:
		case e.isOnEarlierPage(next):
		case e.CountsOnly:
			counted.AddEntry(next.sortKey)
		default:
			e.entries.ReplaceOrInsert(next)
		}
	}
	if pending.segment.count = counted.Count; e.SummedField != 0 {
		pending.segment.totals = counted.BuildTotals()
	}
	return true
}

func (e *Evaluator) decodeEntry(p *partition, item *wire.Item) entry {
	if e.Index == nil {
		return entry{sortKey: item.Key, objectKey: item.Key}
	}
	return entry{sortKey: item.Key[len(p.Prefix):], objectKey: index.DecodeEntryContent(item.Content)}
}

// ApplyChange takes the current state of a key on shard, and reports whether that key is in a scanned range. A count
// does not know the previous state, so it scans the key's segment again.
func (e *Evaluator) ApplyChange(shard uint32, item *wire.Item) (isScanned bool) {
	if item.Counter != "" || e.Index == nil && keyspace.FindShard(item.Key, e.shardCount) != shard {
		return false
	}
	for _, p := range e.partitionsByShard[shard] {
		s := p.findSegment(item.Key)
		if s == nil || s.read == nil {
			continue
		}
		switch changed := e.decodeEntry(p, item); {
		case e.CountsOnly:
			s.read, s.count, s.totals = nil, 0, nil
		case e.writtenKeys[changed.objectKey]:
		case item.Absent || e.isOnEarlierPage(changed):
			e.entries.Delete(changed)
		default:
			e.entries.ReplaceOrInsert(changed)
		}
		e.hasChanges = true
		return true
	}
	return false
}

// VisitReads calls visit with the read of each scanned page. BuildResult uses their current ChangeCount.
func (e *Evaluator) VisitReads(visit func(shard uint32, read *wire.RangeRead)) {
	for _, p := range e.partitions {
		for _, s := range p.segments {
			if s.read != nil {
				visit(p.Shard, s.read)
			}
		}
	}
}

// VisitObjects calls visit with the key of each stored object that the result needs, in order. body is nil unless a scan
// has returned the object. An object with several entries is visited for each.
func (e *Evaluator) VisitObjects(visit func(key string, body *wire.Item)) {
	if e.OmitsObjects {
		return
	}
	for _, listed := range e.listPage() {
		if !listed.isOwn {
			visit(listed.objectKey, listed.body)
		}
	}
}

// BuildResult follows a PlanScans without scans. The ranges end at the last key of a full page.
func (e *Evaluator) BuildResult() *wire.QueryResult {
	result := new(wire.QueryResult)
	start, end := e.Start, e.End
	if e.CountsOnly {
		if result.Count = uint64(e.countEntries()); e.SummedField != 0 {
			result.Totals = e.sumEntries()
		}
	} else {
		page := e.listPage()
		for _, listed := range page {
			result.Keys = append(result.Keys, listed.objectKey)
		}
		if len(page) == e.Limit {
			last := page[len(page)-1].sortKey
			if result.Cursor = e.encodeCursor(page[len(page)-1], len(e.writtenKeys) > 0); e.IsReverse {
				start = last
			} else {
				end = last + "\x00"
			}
		}
	}
	for _, p := range e.partitions {
		if reads := p.listReads(start, end); len(reads) > 0 {
			part := wire.OpenPart(&result.Parts, p.Shard)
			part.Ranges = append(part.Ranges, reads...)
		}
	}
	return result
}
