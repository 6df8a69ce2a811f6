package frontend

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// copyLifetime counts from the last use of a copy, and covers the wait of a request in a long queue.
	copyLifetime = 3 * time.Second
	// Without maxUnusedReads, two copies could displace each other's subscriptions for ever.
	maxUnusedReads = 4
	// The limits of a copyTable. A copy also has at most maxReferentBytes.
	maxCopyCount = 1 << 14
	maxCopyBytes = 16 << 20
)

// remoteCopy is what a front end knows about an object that another server leads.
type remoteCopy struct {
	key      string
	item     *wire.Item // nil while the copy is pending, and if the object is too large or its read has failed
	version  uint64     // the highest that is known; 0 until the first read returns
	location uint32     // a guess for the next read
	labels   []string   // of the references whose targets need copies too

	readNumber uint64      // of the read in progress, or 0
	writer     *copyWriter // the last commit that writes the object, until it has finished

	// writerNumbers has copyTable.writerCount at the last commits that wrote the object, the newest first.
	writerNumbers [4]uint64

	pendingSince, usedAt time.Duration
	unusedReadCount      int // after invalidations, since usedAt
	// foreignWriteAt has the times of the last two signs of a write through another front end, the newest first.
	foreignWriteAt [2]time.Duration
}

// copyWriter is an unfinished commit through this front end.
type copyWriter struct {
	transaction uint64
	queueKey    string // the contended object of its advisory lock, or ""
	shard       uint32 // of queueKey
	copies      []*remoteCopy
	mayAbort    bool // an earlier batch of its queue has failed
}

// lacksVote reports whether a leader has yet to report one of the writes.
func (w *copyWriter) lacksVote() bool {
	return slices.ContainsFunc(w.copies, func(c *remoteCopy) bool { return c.writer == w && c.item == nil })
}

// getItem returns nil unless the copy is likely to be current.
func (c *remoteCopy) getItem() *wire.Item {
	if c == nil || c.isPending() {
		return nil
	}
	return c.item
}

// isPending reports whether a read, a vote or an outcome has yet to provide the item.
func (c *remoteCopy) isPending() bool {
	return c.readNumber != 0 || c.writer != nil && (c.item == nil || c.writer.mayAbort)
}

// isFrequentlyWritten reports whether the last writeCount writes suggest that the next batch uses the object too.
func (c *remoteCopy) isFrequentlyWritten(writeCount uint64) bool {
	const maxCommitDistance = 3
	first := c.writerNumbers[writeCount-1]
	return first != 0 && c.writerNumbers[0]-first <= maxCommitDistance*(writeCount-1)
}

// isContested reports whether others write the object so often that a batch must lock it.
func (c *remoteCopy) isContested(now time.Duration) bool {
	return c != nil && c.foreignWriteAt[1] != 0 && now < c.foreignWriteAt[1]+timeouts.Stall
}

func (c *remoteCopy) recordForeignWrite(now time.Duration) {
	if c != nil {
		c.foreignWriteAt = [2]time.Duration{now, c.foreignWriteAt[0]}
	}
}

// copyTable lets a grant include objects of other servers without a round trip. Their leaders report the votes for this
// front end's batches, and send invalidations for all other writes. A copy may still be stale, like one in a client's
// cache: the commit validates it. The zero value is empty.
type copyTable struct {
	byHash                 map[uint64]*remoteCopy
	writers                []*copyWriter // oldest first
	dueReads               []*remoteCopy
	readCount, writerCount uint64
	contentBytes           int
	sweepAt                time.Duration
}

func (t *copyTable) findCopy(key string) *remoteCopy {
	if c := t.byHash[keyspace.HashKey(key)]; c != nil && c.key == key {
		return c
	}
	return nil
}

// openCopy returns the copy of key, or nil if the table has no room. It schedules the read of a new one.
func (t *copyTable) openCopy(key string, location uint32, now time.Duration) *remoteCopy {
	c, hash := t.findCopy(key), keyspace.HashKey(key)
	if c == nil {
		if t.byHash[hash] != nil || len(t.byHash) >= maxCopyCount || strings.HasPrefix(key, keyspace.SystemPrefix) {
			return nil
		}
		if t.byHash == nil {
			t.byHash = map[uint64]*remoteCopy{}
		}
		c = &remoteCopy{key: strings.Clone(key), location: location}
		t.byHash[hash] = c
		t.scheduleRead(c, now)
	}
	c.usedAt, c.unusedReadCount = now, 0
	return c
}

// setItem ends any read of c. item may be nil.
func (t *copyTable) setItem(c *remoteCopy, item *wire.Item) {
	t.contentBytes -= len(c.item.GetContent())
	c.item, c.readNumber = nil, 0
	if item == nil {
		return
	}
	if c.location = item.Location; !item.Absent {
		c.version = max(c.version, item.Version)
	}
	if len(item.Content) <= maxReferentBytes && t.contentBytes < maxCopyBytes {
		c.item = item.CloneVT()
		c.item.Key = c.key
		t.contentBytes += len(item.Content)
	}
}

func (t *copyTable) scheduleRead(c *remoteCopy, now time.Duration) {
	t.setItem(c, nil)
	t.readCount++
	c.readNumber, c.writer, c.pendingSince, t.dueReads = t.readCount, nil, now, append(t.dueReads, c)
}

// handleInvalidation takes the version of a committed write, or math.MaxUint64 if the subscription has ended.
func (t *copyTable) handleInvalidation(hash, version uint64, now time.Duration) {
	c := t.byHash[hash]
	if c == nil || version <= c.version {
		return
	}
	if version != math.MaxUint64 {
		c.recordForeignWrite(now)
	}
	if c.writer != nil || c.isPending() {
		return
	}
	if c.unusedReadCount++; c.unusedReadCount <= maxUnusedReads {
		t.scheduleRead(c, now)
	} else {
		t.removeCopy(c)
	}
}

// beginWrites makes the copies of writer pending until recordVote or finishWrites.
func (t *copyTable) beginWrites(writer *copyWriter, now time.Duration) {
	t.writers = append(t.writers, writer)
	t.writerCount++
	for _, c := range writer.copies {
		copy(c.writerNumbers[1:], c.writerNumbers[:])
		c.writerNumbers[0] = t.writerCount
		t.setItem(c, nil)
		c.writer, c.pendingSince = writer, now
	}
}

// recordVote takes the prepared writes of transaction on one shard.
func (t *copyTable) recordVote(transaction uint64, items []*wire.Item) {
	for _, item := range items {
		if c := t.findCopy(item.Key); c != nil && c.writer != nil && c.writer.transaction == transaction {
			t.setItem(c, item)
		} else if c != nil {
			c.version = max(c.version, item.Version)
		}
	}
}

// finishWrites takes the result of the commit of writer. failure is nil if it has committed.
func (t *copyTable) finishWrites(writer *copyWriter, failure *wire.Failure, now time.Duration) {
	index := slices.Index(t.writers, writer)
	t.writers = slices.Delete(t.writers, index, index+1)
	for _, c := range writer.copies {
		if c.writer != writer {
			continue
		}
		if c.writer = nil; (failure != nil || c.item == nil) && t.findCopy(c.key) == c {
			t.scheduleRead(c, now)
		}
	}
	if failure == nil || writer.mayAbort || writer.queueKey == "" {
		return
	}
	for _, later := range t.writers[index:] {
		later.mayAbort = later.mayAbort || later.queueKey == writer.queueKey
	}
	for _, key := range failure.StaleKeys {
		t.findCopy(key).recordForeignWrite(now)
	}
	for _, item := range failure.Items {
		if c := t.findCopy(item.Key); c != nil && c.writer == nil && !c.isPending() {
			t.scheduleRead(c, now) // the batch has only read it, and a failover may have lost the subscription
		}
	}
}

func (t *copyTable) removeCopy(c *remoteCopy) {
	t.setItem(c, nil)
	c.writer = nil
	delete(t.byHash, keyspace.HashKey(c.key))
}

func (t *copyTable) removeExpired(now time.Duration) {
	if now < t.sweepAt {
		return
	}
	t.sweepAt = now + copyLifetime/3
	for _, c := range t.byHash { // the order does not affect the result
		if now >= c.usedAt+copyLifetime && c.writer == nil && !c.isPending() {
			t.removeCopy(c)
		}
	}
}
