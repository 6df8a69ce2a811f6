// Package waits wakes the transactions in Tx.Wait, so that they need not poll.
//
// A waiting transaction validates its reads once. That subscribes its session server to their invalidations: a body by its
// key, and a counter or a scanned range by a prefix. The session server wakes the client after an invalidation, and
// whenever a subscription may have been lost. The client then validates again, so a spurious wake-up is harmless.
package waits

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A Table checks each wait once per sweepPeriod, which spreads the validations after a failover.
	sweepPeriod = time.Second
	// waitLifetime frees the waits whose transactions have ended. The others validate again.
	waitLifetime = time.Minute
	// subscriptionBytes is the memory of one hash of one wait.
	subscriptionBytes = 256
	// maxWokenCount bounds the waits that invalidations visit between two calls of Advance.
	maxWokenCount = 2048
)

type wait struct {
	client       uint32
	id           uint64
	lists        []*waitList // nil once the wait has ended
	addedAt      time.Duration
	routeVersion uint64
}

func (w *wait) hasEnded() bool { return w.lists == nil }

// waitList has the waits for one hash, oldest first.
type waitList struct {
	hash      uint64
	waits     []*wait // may include ended ones
	liveCount int
}

// Table has the waits of one session server's clients.
type Table struct {
	wake            func(client uint32, id uint64)
	getRouteVersion func() uint64
	routeVersion    uint64 // at the last call of Advance, or when the table was last empty
	freeCount       int    // of subscriptions

	byHash      map[uint64]*waitList
	invalidated []*waitList // have left byHash, and are still to be woken
	wokenCount  int         // since the last call of Advance
	// A sweep moves the waits from unchecked to checked, and drops those that have ended.
	unchecked, checked []*wait
	sweepCount         int // the length of unchecked at sweepStartedAt
	sweepStartedAt     time.Duration
}

// NewTable returns a table of about limitBytes. getRouteVersion must change whenever a leader may have lost a
// subscription, or an invalidation may have been lost. wake must not use the table.
func NewTable(limitBytes int, getRouteVersion func() uint64, wake func(client uint32, id uint64)) *Table {
	return &Table{wake: wake, getRouteVersion: getRouteVersion, freeCount: limitBytes / subscriptionBytes}
}

// Add precedes the validation of parts, and reports whether the table had room for the wait with id.
func (t *Table) Add(client uint32, id uint64, parts []*wire.Part, now time.Duration) bool {
	if t.byHash == nil {
		t.byHash, t.routeVersion = map[uint64]*waitList{}, t.getRouteVersion()
	}
	var hashes []uint64
	for _, part := range parts {
		VisitSubscriptions(part, func(hash, _ uint64) { hashes = append(hashes, hash) })
	}
	if len(hashes) == 0 || len(hashes) > t.freeCount {
		return false
	}
	t.freeCount -= len(hashes)
	added := &wait{client: client, id: id, addedAt: now, routeVersion: t.routeVersion}
	for _, hash := range hashes {
		list := t.byHash[hash]
		if list == nil {
			list = &waitList{hash: hash}
			t.byHash[hash] = list
		}
		list.waits, list.liveCount, added.lists = append(list.waits, added), list.liveCount+1, append(added.lists, list)
	}
	t.checked = append(t.checked, added)
	return true
}

// Invalidate wakes and ends the waits for hash, oldest first. Calls of Advance continue that if they are many.
func (t *Table) Invalidate(hash uint64) {
	if list := t.byHash[hash]; list != nil {
		delete(t.byHash, hash)
		t.invalidated = append(t.invalidated, list)
		t.wakeInvalidated()
	}
}

func (t *Table) wakeInvalidated() {
	for len(t.invalidated) > 0 && t.wokenCount < maxWokenCount {
		list := t.invalidated[0]
		if len(list.waits) == 0 {
			t.invalidated = fifo.RemoveAt(t.invalidated, 0)
			continue
		}
		next := list.waits[0]
		if list.waits, t.wokenCount = fifo.RemoveAt(list.waits, 0), t.wokenCount+1; !next.hasEnded() {
			t.endWait(next)
		}
	}
}

func (t *Table) endWait(ended *wait) {
	lists := ended.lists
	ended.lists, t.freeCount = nil, t.freeCount+len(lists)
	for _, list := range lists {
		if list.liveCount--; list.liveCount == 0 && t.byHash[list.hash] == list {
			delete(t.byHash, list.hash)
		} else if len(list.waits) > 2*list.liveCount {
			list.waits = slices.DeleteFunc(list.waits, (*wait).hasEnded)
		}
	}
	t.wake(ended.client, ended.id)
}

// Advance ends the waits that precede a change of the routes, or have lasted for waitLifetime.
func (t *Table) Advance(now time.Duration) {
	if t.byHash == nil {
		return
	}
	t.wokenCount = 0
	t.wakeInvalidated()
	remainingTime := max(t.sweepStartedAt+sweepPeriod-now, 0)
	remainingCount := int(time.Duration(t.sweepCount) * remainingTime / sweepPeriod)
	t.routeVersion = t.getRouteVersion()
	for ; len(t.unchecked) > remainingCount; t.unchecked = t.unchecked[1:] {
		switch next := t.unchecked[0]; {
		case next.hasEnded():
		case next.routeVersion != t.routeVersion || now-next.addedAt >= waitLifetime:
			t.endWait(next)
		default:
			t.checked = append(t.checked, next)
		}
	}
	if remainingTime == 0 {
		t.unchecked, t.checked, t.sweepCount, t.sweepStartedAt = t.checked, nil, len(t.checked), now
	}
	if len(t.unchecked)+len(t.checked) == 0 {
		t.byHash, t.invalidated, t.wokenCount = nil, nil, 0
	}
}
