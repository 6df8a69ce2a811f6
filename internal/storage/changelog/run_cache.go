package changelog

import (
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A response has the earliest changes of all shards, but a segment is ordered by shard. So consecutive requests, and those of
// every partition, need the same blocks. The cache reads and parses those once.

// run has one shard's changes in one segment. It is immutable once it is loaded.
type run struct {
	load    sync.Once
	changes []loggedChange
	err     error
}

// loggedChange is a result of wire.SplitChanges.
type loggedChange struct {
	commitTime committime.Time
	buckets    wire.KeyBuckets
	encoded    []byte
}

const loggedChangeBytes = 40

type runKey struct {
	segment *segment
	shard   uint32
}

// runCache keeps the recently used runs. It is safe for concurrent use.
type runCache struct {
	// generationBytes is the size at which recent replaces older.
	generationBytes int

	mutex         sync.Mutex
	recent, older map[runKey]*run
	recentBytes   int
	// timeBounds saves the pages of merged runs from reading the next block of each, which may be large and hours later.
	timeBounds    map[runKey]timeBound
	areBoundsUsed bool // since the last DropUnusedReads
}

// timeBound states that a run has no change between two times.
type timeBound struct{ after, lowestTime committime.Time }

const maxTimeBoundCount = 1 << 14

// findLowestTime returns a lower bound of the times in a run that are above after.
func (c *runCache) findLowestTime(key runKey, after committime.Time) committime.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.areBoundsUsed = true
	if bound := c.timeBounds[key]; bound.after <= after {
		return bound.lowestTime
	}
	return 0
}

func (c *runCache) recordLowestTime(key runKey, after, lowestTime committime.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timeBounds == nil || len(c.timeBounds) >= maxTimeBoundCount {
		c.timeBounds = map[runKey]timeBound{}
	}
	c.timeBounds[key] = timeBound{after, lowestTime}
}

// getRun blocks until the run is loaded.
func (c *runCache) getRun(snapshot storage.Snapshot, s *segment, shard uint32) ([]loggedChange, error) {
	key := runKey{s, shard}
	c.mutex.Lock()
	r, isRecent := c.recent[key]
	if !isRecent {
		if r = c.older[key]; r == nil {
			r = new(run)
		}
		if c.recent == nil {
			c.recent = map[runKey]*run{}
		}
		c.recent[key] = r
	}
	c.mutex.Unlock()
	r.load.Do(func() { r.changes, r.err = loadRun(snapshot, s, shard) })
	if !isRecent {
		c.finishLoad(key, r)
	}
	return r.changes, r.err
}

func (c *runCache) finishLoad(key runKey, r *run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.err != nil {
		delete(c.recent, key)
		delete(c.older, key)
		return
	}
	for _, change := range r.changes {
		c.recentBytes += len(change.encoded) + loggedChangeBytes
	}
	if c.recentBytes >= c.generationBytes {
		c.startGenerationLocked()
	}
}

func (c *runCache) startGenerationLocked() { c.older, c.recent, c.recentBytes = c.recent, nil, 0 }

// DropUnusedReads frees what the log has cached for reads before the previous call, and has not used since.
func (l *Log) DropUnusedReads() {
	l.runs.mutex.Lock()
	defer l.runs.mutex.Unlock()
	if l.runs.startGenerationLocked(); !l.runs.areBoundsUsed {
		l.runs.timeBounds = nil // their keys pin segments
	}
	l.runs.areBoundsUsed = false
}

func loadRun(snapshot storage.Snapshot, s *segment, shard uint32) (changes []loggedChange, _ error) {
	var keyHashes []uint32
	err := s.scanBlocks(snapshot, shard, position{}, func(stored *wire.ChangeBlock) bool {
		for commitTime, encoded := range wire.SplitChanges(append([]byte(nil), stored.Changes...)) {
			hashes, _, isNeededByAll := wire.AppendKeyHashes(keyHashes[:0], encoded)
			keyHashes, changes = hashes, append(changes, loggedChange{commitTime, wire.FindKeyBuckets(hashes, isNeededByAll), encoded})
		}
		return true
	})
	return changes, err
}
