// Package waits wakes the transactions in Tx.Wait, so that they need not poll.
//
// A waiting transaction validates its reads once. That subscribes its session server to their invalidations: a body by its
// key, and a counter or a scanned range by a prefix. The session server wakes the client after an invalidation, and
// whenever a subscription may have been lost. The client then validates again, so a spurious wake-up is harmless.
package waits

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A Table checks each wait once per sweepPeriod, which spreads the validations after a failover.
	sweepPeriod = time.Second
	// waitLifetime frees the waits whose transactions have ended. The others validate again.
	waitLifetime = time.Minute
	// subscriptionBytes is the memory of one hash of one wait.
	subscriptionBytes = 256
)

type wait struct {
	client       uint32
	id           uint64
	hashes       []uint64 // nil once the wait has ended
	addedAt      time.Duration
	routeVersion uint64
}

// Table has the waits of one session server's clients.
type Table struct {
	wake            func(client uint32, id uint64)
	getRouteVersion func() uint64
	routeVersion    uint64 // at the last call of Advance, or when the table was last empty
	freeCount       int    // of subscriptions

	byHash     map[uint64]map[*wait]uint64 // to the wait's number
	addedCount uint64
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
		t.byHash, t.routeVersion = map[uint64]map[*wait]uint64{}, t.getRouteVersion()
	}
	added := &wait{client: client, id: id, addedAt: now, routeVersion: t.routeVersion}
	for _, part := range parts {
		VisitSubscriptions(part, func(hash, _ uint64) { added.hashes = append(added.hashes, hash) })
	}
	if len(added.hashes) == 0 || len(added.hashes) > t.freeCount {
		return false
	}
	t.freeCount -= len(added.hashes)
	t.addedCount++
	for _, hash := range added.hashes {
		if t.byHash[hash] == nil {
			t.byHash[hash] = map[*wait]uint64{}
		}
		t.byHash[hash][added] = t.addedCount
	}
	t.checked = append(t.checked, added)
	return true
}

// Invalidate wakes and ends the waits for hash, oldest first.
func (t *Table) Invalidate(hash uint64) {
	numbers := t.byHash[hash]
	if numbers == nil {
		return
	}
	compareNumbers := func(a, b *wait) int { return cmp.Compare(numbers[a], numbers[b]) }
	for _, woken := range slices.SortedFunc(maps.Keys(numbers), compareNumbers) {
		t.endWait(woken)
	}
}

func (t *Table) endWait(ended *wait) {
	for _, hash := range ended.hashes {
		if delete(t.byHash[hash], ended); len(t.byHash[hash]) == 0 {
			delete(t.byHash, hash)
		}
	}
	t.freeCount += len(ended.hashes)
	ended.hashes = nil
	t.wake(ended.client, ended.id)
}

// Advance ends the waits that precede a change of the routes, or have lasted for waitLifetime.
func (t *Table) Advance(now time.Duration) {
	if t.byHash == nil {
		return
	}
	remainingTime := max(t.sweepStartedAt+sweepPeriod-now, 0)
	remainingCount := int(time.Duration(t.sweepCount) * remainingTime / sweepPeriod)
	t.routeVersion = t.getRouteVersion()
	for ; len(t.unchecked) > remainingCount; t.unchecked = t.unchecked[1:] {
		switch next := t.unchecked[0]; {
		case next.hashes == nil:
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
		t.byHash = nil
	}
}
