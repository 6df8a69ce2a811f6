package versions

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rangeset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A scan is stale after maxCheckedChanges recorded changes, which bounds the time of its validation.
	maxCheckedChanges = 1 << 15
	// changeOverheadBytes is the memory of a recorded change apart from its key.
	changeOverheadBytes = 48
)

// Budget limits the memory of any number of Ranges together. It drops their oldest changes, which
// invalidates the scans that precede those.
type Budget struct {
	LimitBytes int
	usedBytes  int
	owners     []*Ranges // of each recorded change, oldest first
}

// GetUsedBytes returns the memory of the recorded changes.
func (b *Budget) GetUsedBytes() int { return b.usedBytes }

func (b *Budget) dropOldestChange() {
	owner := b.owners[0]
	b.usedBytes -= len(owner.changedKeys[0]) + changeOverheadBytes
	b.owners[0], b.owners = nil, b.owners[1:]
	owner.changedKeys[0], owner.changedKeys = "", owner.changedKeys[1:]
	owner.droppedCount++
	if owner.droppedCount-owner.compactedCount > uint64(len(owner.changedKeys)) { // frees the array's unused start
		owner.changedKeys = append([]string(nil), owner.changedKeys...)
		owner.compactedCount = owner.droppedCount
	}
}

// keyHull is the least interval [start, end) that contains some scans. An empty end is no bound.
type keyHull struct {
	start, end string
	hasScan    bool
}

func (h *keyHull) addScan(scan *wire.ScanRequest) {
	if !h.hasScan || scan.Start < h.start {
		h.start = strings.Clone(scan.Start)
	}
	if !h.hasScan || h.end != "" && (scan.End == "" || scan.End > h.end) {
		h.end = strings.Clone(scan.End)
	}
	h.hasScan = true
}

func (h *keyHull) containsKey(key string) bool {
	return h.hasScan && key >= h.start && (h.end == "" || key < h.end)
}

// Ranges validates one leader's scans against the later writes of tagged keys, and its listings also against the later
// creations and deletions of other keys.
type Ranges struct {
	budget      *Budget
	leaderIndex uint64
	// All scans so far lie within scanned, and those that have listed keys without a tag within listed.
	scanned, listed keyHull

	changedKeys    []string // in order of commit, after droppedCount others
	droppedCount   uint64
	compactedCount uint64 // droppedCount when changedKeys was last copied

	emptyRanges []emptyRange // oldest first
}

// NewRanges returns the state of a leader whose first log entry has leaderIndex, for its first scan.
// Until then the leader uses a nil *Ranges, which records nothing.
func NewRanges(budget *Budget, leaderIndex uint64) *Ranges {
	return &Ranges{budget: budget, leaderIndex: leaderIndex}
}

// GetChangeCount returns the wire.RangeRead.ChangeCount of a scan at this moment.
func (r *Ranges) GetChangeCount() uint64 {
	if r == nil {
		return 0
	}
	return r.droppedCount + uint64(len(r.changedKeys))
}

// RecordScan returns the read of scan's range at this moment.
func (r *Ranges) RecordScan(scan *wire.ScanRequest) *wire.RangeRead {
	r.scanned.addScan(scan)
	if _, isTagged := keyspace.FindTag(keyspace.FindCommonPrefix(scan.Start, scan.End)); scan.ListsDirectory && !isTagged {
		r.listed.addScan(scan)
	}
	return &wire.RangeRead{Start: scan.Start, End: scan.End, LeaderIndex: r.leaderIndex, ChangeCount: r.GetChangeCount()}
}

// RecordChange records a committed write or deletion of key. isOverwrite is set if the shard is known to have the
// object's body both before and after it.
func (r *Ranges) RecordChange(key string, isOverwrite bool) {
	if r == nil || !r.scanned.containsKey(key) {
		return
	}
	if _, isTagged := keyspace.FindTag(key); !isTagged && (isOverwrite || !r.listed.containsKey(key)) {
		return
	}
	r.shortenEmptyRanges(key)
	r.changedKeys = append(r.changedKeys, strings.Clone(key))
	r.budget.owners = append(r.budget.owners, r)
	r.budget.usedBytes += len(key) + changeOverheadBytes
	for r.budget.usedBytes > r.budget.LimitBytes {
		r.budget.dropOldestChange()
	}
}

// AreCurrent reports whether no key in any of reads has changed since its scan.
func (r *Ranges) AreCurrent(reads []*wire.RangeRead) bool {
	return r.VisitChanges(reads, func(string) bool { return false })
}

// VisitChanges calls visit with each key in any of reads that has changed since its scan. It returns
// false if visit does, or if some changes are not known. It looks at each change once, whatever the number of reads.
func (r *Ranges) VisitChanges(reads []*wire.RangeRead, visit func(key string) bool) bool {
	if len(reads) == 0 {
		return true
	}
	if r == nil || slices.ContainsFunc(reads, r.lacksChangesAfter) {
		return false
	}
	reads = slices.SortedFunc(slices.Values(reads), func(a, b *wire.RangeRead) int {
		return cmp.Compare(a.ChangeCount, b.ChangeCount)
	})
	scanned := rangeset.New()
	for number := reads[0].ChangeCount; number < r.GetChangeCount(); number++ {
		for ; len(reads) > 0 && reads[0].ChangeCount == number; reads = reads[1:] {
			scanned.Add(reads[0].Start, reads[0].End)
		}
		if key := r.changedKeys[number-r.droppedCount]; scanned.Contains(key) && !visit(key) {
			return false
		}
	}
	return true
}

func (r *Ranges) lacksChangesAfter(read *wire.RangeRead) bool {
	return read.LeaderIndex != r.leaderIndex || read.ChangeCount < r.droppedCount ||
		read.ChangeCount > r.GetChangeCount() || r.GetChangeCount()-read.ChangeCount > maxCheckedChanges
}
