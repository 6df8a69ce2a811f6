// Package intent predicts which objects a running transaction is about to write. A second transaction that read
// such an object would fail at its commit, so it is cheaper to delay that read. No safety rule depends on it.
package intent

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
)

const (
	// slotCount covers the writes of a few hundred milliseconds on a saturated server.
	slotCount = 1 << 13
	// An intent expires after timeoutFactor times the mean time from a read to its Prepare, or after maxTimeout.
	timeoutFactor = 2
	maxTimeout    = 100 * time.Millisecond
)

type slot struct {
	keyHash uint64
	readAt  time.Duration // 0 if the object has no intent
}

// Table has the objects that the last transaction on them has overwritten. An update's read of one is an intent,
// which lasts until the next Prepare on the object. A key evicts any other with the same slot.
type Table struct {
	slots        *[slotCount]slot // nil until the first write
	meanDuration time.Duration
}

func (t *Table) findSlot(keyHash uint64) *slot {
	if t.slots != nil {
		if s := &t.slots[computeIndex(keyHash)]; s.keyHash == keyHash {
			return s
		}
	}
	return nil
}

// computeIndex uses the upper bits, because the lower ones choose the shard.
func computeIndex(keyHash uint64) uint64 { return keyHash >> 32 % slotCount }

// GetExpiry returns when the intent on an object expires, or 0 if it has none.
func (t *Table) GetExpiry(keyHash uint64) time.Duration {
	if s := t.findSlot(keyHash); s != nil && s.readAt != 0 {
		return s.readAt + t.getTimeout()
	}
	return 0
}

func (t *Table) getTimeout() time.Duration { return min(timeoutFactor*t.meanDuration, maxTimeout) }

// RecordRead follows the answer to an update's read.
func (t *Table) RecordRead(keyHash uint64, now time.Duration) {
	if s := t.findSlot(keyHash); s != nil {
		s.readAt = now
	}
}

// RecordWrite ends the intent on an object that a Prepare writes.
func (t *Table) RecordWrite(keyHash uint64, now time.Duration) {
	if t.slots == nil {
		t.slots = new([slotCount]slot)
	}
	s := &t.slots[computeIndex(keyHash)]
	if s.keyHash == keyHash && s.readAt != 0 {
		// The transactions that a failover has stalled must not lengthen the waits for the others.
		t.meanDuration += (min(now-s.readAt, t.getTimeout()+time.Millisecond) - t.meanDuration) / 64
	}
	*s = slot{keyHash: keyHash}
}

// Remove forgets an object that a transaction has used without writing it.
func (t *Table) Remove(keyHash uint64) {
	if s := t.findSlot(keyHash); s != nil {
		*s = slot{}
	}
}

// Prefetch loads the slot of an object.
func (t *Table) Prefetch(keyHash uint64) {
	if t.slots != nil {
		prefetch.Struct(&t.slots[computeIndex(keyHash)])
	}
}
