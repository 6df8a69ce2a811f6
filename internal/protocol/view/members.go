package view

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

const (
	// followedLabelDepth is the length of the paths that a refresh follows from an object that no traversal has reached.
	followedLabelDepth = 3
	// itemOverheadBytes is the memory of a changed item, apart from its key and content.
	itemOverheadBytes = 256
)

// Locator returns the shard to ask for key first. found is false if key cannot or must not be read.
type Locator func(key string) (shard uint32, found bool)

// member is an item of a read set.
type member struct {
	read         *wire.Read // the newest known version; 0 if none is known
	shard        uint32
	item         *wire.Item // nil if the client has that version
	isRangeEntry bool       // only a range tracks it

	// The references to follow if it changes:
	labels []string
	depth  uint32
}

// shardState is one shard's part of a read set.
type shardState struct {
	number uint32
	reads  []*member         // may include members that have moved away
	ranges []*wire.RangeRead // as scanned
	// The leader tracks the first sentReadCount reads and sentRangeCount ranges.
	sentReadCount, sentRangeCount int
	// From the last wire.ShardViewResult:
	tracker, changeCount, rangeChangeCount uint64

	hasRequests bool
	needsRead   bool // it is known or likely to have changes
	hasBacklog  bool // its last response had no room for all changes
	hasChanged  bool // in this round
	isConfirmed bool // since the last change on any other shard
}

func (s *shardState) countUnsent() int {
	return len(s.reads) - s.sentReadCount + len(s.ranges) - s.sentRangeCount
}

// takeUnsent returns at most SliceItems of the reads and ranges that the leader does not track yet.
func (s *shardState) takeUnsent() *wire.Part {
	reads := s.reads[s.sentReadCount:min(s.sentReadCount+SliceItems, len(s.reads))]
	part := &wire.Part{Ranges: s.ranges[s.sentRangeCount:min(s.sentRangeCount+SliceItems-len(reads), len(s.ranges))]}
	for _, m := range reads {
		if m.shard == s.number {
			part.Reads = append(part.Reads, m.read)
		}
	}
	s.sentReadCount += len(reads)
	s.sentRangeCount += len(part.Ranges)
	return part
}

// memberSet is a read set, with the copies of those items that have changed.
type memberSet struct {
	locateKey      Locator
	followedLabels []string
	members        map[readset.Name]*member
	maxMemberCount int // up to which references are followed
	shards         []*shardState
	shardsByNumber map[uint32]*shardState
	changed        []*member
	changedBytes   int
}

func newMemberSet(request *wire.ValidateRequest, locateKey Locator) memberSet {
	readCount := 0
	for _, part := range request.Parts {
		readCount += len(part.Reads)
	}
	set := memberSet{
		locateKey: locateKey, followedLabels: request.Refresh.FollowedLabels, shardsByNumber: map[uint32]*shardState{},
		members: make(map[readset.Name]*member, readCount), maxMemberCount: 2*readCount + keyspace.MaxKeysPerRead,
	}
	for _, part := range request.Parts {
		shard := set.openShard(part.Shard)
		shard.ranges = removeQueryRanges(part.Ranges) // the queries run again
		for _, read := range part.Reads {
			shard.reads = append(shard.reads, set.addMember(read, part.Shard))
		}
	}
	for _, level := range request.Refresh.FollowedKeys {
		labels := wire.LimitLabels(level.Labels)
		for _, key := range level.Keys {
			if m := set.members[readset.Name{Key: key}]; m != nil {
				m.labels, m.depth = labels, level.Depth
			}
		}
	}
	return set
}

func (s *memberSet) openShard(number uint32) *shardState {
	shard := s.shardsByNumber[number]
	if shard == nil {
		shard = &shardState{number: number}
		s.shards, s.shardsByNumber[number] = append(s.shards, shard), shard
	}
	return shard
}

func (s *memberSet) addMember(read *wire.Read, shard uint32) *member {
	m := &member{read: read, shard: shard}
	if len(s.followedLabels) > 0 {
		m.labels, m.depth = s.followedLabels, followedLabelDepth
	}
	s.members[readset.Name{Key: read.Key, Counter: read.Counter}] = m
	return m
}

// assignShard makes the next round read m on the shard with number.
func (s *memberSet) assignShard(m *member, number uint32) {
	shard := s.openShard(number)
	m.shard, shard.reads = number, append(shard.reads, m)
	shard.needsRead, shard.isConfirmed = true, false
}

// applyRedirect takes a redirect from shard (P2).
func (s *memberSet) applyRedirect(shard *shardState, redirect *wire.Redirect) {
	m := s.members[readset.Name{Key: redirect.Read.Key, Counter: redirect.Read.Counter}]
	if m != nil && m.shard == shard.number && !m.isRangeEntry {
		s.assignShard(m, redirect.Shard)
	}
}

// applyItem takes an item from shard, and reports whether the set had another version of it, or none.
// A leader goes on tracking an object that has left it, so only the shard that is assigned to an item counts.
func (s *memberSet) applyItem(shard *shardState, item *wire.Item) (isChanged bool) {
	m := s.members[readset.Name{Key: item.Key, Counter: item.Counter}]
	if m == nil {
		m = s.addMember(&wire.Read{Key: item.Key}, shard.number)
		m.isRangeEntry = true
	}
	// The client may have this version from a read that followed its scan, and must learn that the scan was stale.
	isKnown := m.read.Version == item.Version && m.read.Absent == item.Absent && (m.item != nil || len(shard.ranges) == 0)
	if m.shard != shard.number || isKnown {
		return false
	}
	if m.item == nil {
		s.changed = append(s.changed, m)
		s.changedBytes += len(item.Key) + itemOverheadBytes
	}
	s.changedBytes += len(item.Content) - len(m.item.GetContent())
	m.read, m.item, shard.hasChanged = wire.NewRead(item), item, true
	s.followRefs(m)
	return true
}

// followRefs adds the objects that the rerun is expected to read because m has changed.
func (s *memberSet) followRefs(m *member) {
	if m.depth == 0 {
		return
	}
	for key := range allFollowedKeys(m.item.Content, m.labels) {
		if referent := s.addKey(key); referent != nil {
			referent.labels, referent.depth = m.labels, m.depth-1
		}
	}
}

// addKey makes the next round read the body of key. It returns nil if the set has that already, or cannot have it.
func (s *memberSet) addKey(key string) *member {
	if s.members[readset.Name{Key: key}] != nil || len(s.members) >= s.maxMemberCount {
		return nil
	}
	shard, found := s.locateKey(key)
	if !found {
		return nil
	}
	m := s.addMember(&wire.Read{Key: key}, shard)
	s.assignShard(m, shard)
	return m
}

// limitedScan is a wire.LimitedScan, which the refresh extends by more entries than have been deleted from it.
type limitedScan struct {
	*wire.LimitedScan
	missingCount int // deletions, less the entries that have been added at the end
	isExtended   bool
}

// planExtension returns nil unless the rerun's scan may pass the scanned range, or needsSpareEntries is set and
// the scan has none.
func (s *limitedScan) planExtension(needsSpareEntries bool) *wire.ScanRequest {
	const spareEntryCount = 16
	if s.missingCount <= 0 && (s.isExtended || !needsSpareEntries) || s.ScannedEnd >= s.End {
		return nil
	}
	limit := min(2*s.missingCount+spareEntryCount, keyspace.MaxKeysPerRead)
	return &wire.ScanRequest{Shard: s.Shard, Start: s.ScannedEnd, End: s.End, Limit: uint32(limit)}
}
