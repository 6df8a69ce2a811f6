package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// An object is hot after hotConflictCount conflicts, each within conflictWindow of the last. It
	// stays hot for conflictWindow after contention, and for grantWindow after any reservation.
	hotConflictCount = 3
	conflictWindow   = time.Second
	grantWindow      = 150 * time.Millisecond
	// Clients are told to bypass their home servers for backlogWindow after a grant that left
	// backlogLength requests in the queue.
	backlogLength  = 2
	backlogWindow  = 2 * time.Second
	maxTrackedKeys = 1024
	// A longer queue would use up its servers' budget of requests, which all other objects share.
	maxQueueLength = 3000

	// A request that has waited for minRefreshAge is repeated when refreshPosition others are left before it.
	minRefreshAge   = 250 * time.Millisecond
	refreshPosition = 16

	minReservation = 10 * time.Millisecond
	maxReservation = 250 * time.Millisecond
	maxHold        = time.Second
)

// reservationTable turns contention into queues. Reservations are advisory: they decide who reads
// next and whose Prepare is refused, never what may commit.
//
// An exclusive reservation gives a hot object to one read-write transaction at a time. A hold keeps
// younger writers away from the read set of a transaction that keeps failing.
type reservationTable struct {
	contention   keyTable[*contention]
	reservations hashtable.Table[uint64, *holder] // by transaction
	expiring     []*holder
	// reservationTime is the smoothed time from a grant to the holder's Prepare.
	reservationTime time.Duration
	sweepAt         time.Duration
}

type contention struct {
	conflictCount int
	expiresAt     time.Duration
	backlogEndsAt time.Duration
	// grantInterval is the smoothed time between two grants while requests wait. lastGrantAt is 0
	// if the last grant emptied the queue.
	grantInterval, lastGrantAt time.Duration
}

func (l *leader) isHot(key string) bool {
	c := l.contention.get(key)
	return c != nil && c.conflictCount >= hotConflictCount && l.lane.Process.Now < c.expiresAt
}

func (l *leader) recordConflict(key string) {
	c, now := l.contention.get(key), l.lane.Process.Now
	if c == nil {
		if l.contention.Len() >= maxTrackedKeys {
			return
		}
		c = &contention{}
		l.contention.Set(keyspace.HashKey(key), strings.Clone(key), c)
	}
	if now >= c.expiresAt {
		c.conflictCount = 0
	}
	c.conflictCount++
	c.expiresAt = now + conflictWindow
}

func (t *reservationTable) findReservations(transaction uint64) *holder {
	return t.reservations.Get(transaction, transaction)
}

func (l *leader) openReservations(transaction, priority uint64, duration time.Duration) *holder {
	h := l.findReservations(transaction)
	if h == nil {
		h = l.newHolder(priority, transaction)
		h.isAdvisory = true
		l.reservations.Set(transaction, transaction, h)
		l.expiring = append(l.expiring, h)
	}
	l.scheduleTicks()
	h.expiresAt = max(h.expiresAt, l.lane.Process.Now+duration)
	return h
}

func (l *leader) holdKeys(read *wire.ReadRequest) {
	h := l.openReservations(read.Transaction, read.Priority, min(max(time.Duration(read.HoldMs)*time.Millisecond, minReservation), maxHold))
	for i, key := range read.Keys {
		o, counter := l.objects.get(key), getCounterName(read, i)
		if !slices.ContainsFunc(o.claims, func(c claim) bool { return c.holder == h && c.counter == counter }) {
			l.openObject(h, key).claimRead(h, counter)
		}
	}
}

func (l *leader) needsReservation(r *request, o *object) bool {
	return r.message.Read.Mode == wire.ReadMode_READ_MODE_RESERVE && r.holder.transaction != 0 && (r.queuedAt == o || l.isHot(o.key))
}

// reserve reports whether r's transaction has o. Otherwise r is in o's queue, or refused.
func (l *leader) reserve(r *request, o *object) bool {
	if o.reservedBy != nil && o.reservedBy.transaction == r.holder.transaction {
		return true
	}
	if writer := o.findWriter(); writer != nil {
		writer.holder.isContended = true
		if failure := l.checkPending(writer.holder); failure != nil {
			l.refuse(r, failure)
			return false
		}
	}
	if o.reservedBy != nil && r.holder.isOlderThan(o.reservedBy) && (r.message.Read.HasOtherReservation || l.findReservations(r.holder.transaction) != nil) {
		l.preemptReservation(o)
	}
	// A queued Prepare of the previous holder will produce the value that r needs.
	hasQueuedWrite := slices.ContainsFunc(o.claims, func(c claim) bool { return c.holder.vote == nil && c.conflictsWith(readBody, "") })
	position := len(o.reservationQueue) // the queue is ordered by age, so all queues agree
	if r.queuedAt == o {
		position = slices.Index(o.reservationQueue, r)
	}
	for position > 0 && r.holder.isOlderThan(o.reservationQueue[position-1].holder) {
		position--
	}
	mustWait := o.reservedBy != nil || hasQueuedWrite || position > 0
	if (mustWait || r.queuedAt == o) && l.refuseIfTooLate(r, o, position) {
		return false
	}
	if mustWait {
		if r.queuedAt != o {
			l.leaveReservationQueue(r)
			r.queuedAt, o.reservationQueue = o, slices.Insert(o.reservationQueue, position, r)
			l.recordConflict(o.key)
		}
		return false
	}
	l.grantReservation(r, o)
	return true
}

// refuseIfTooLate refuses r, which has position requests ahead of it, unless its turn will leave it
// time to commit. Otherwise an overloaded queue would serve only transactions that are about to
// time out, and none would commit. A new request needs a margin, because the estimate varies.
func (l *leader) refuseIfTooLate(r *request, o *object, position int) bool {
	c, timeout := l.contention.get(o.key), time.Duration(r.message.Read.TimeoutMs)*time.Millisecond
	if c == nil || timeout == 0 && position < maxQueueLength {
		return false
	}
	needed := time.Duration(position+1) * c.grantInterval
	if r.queuedAt != o {
		needed += needed / 3
	}
	hasTime := timeout == 0 || l.lane.Process.Now-r.arrivedAt+needed <= timeout
	if position < maxQueueLength && hasTime {
		return false
	}
	l.lane.Process.Counters.OverloadRefusals++
	failure := wire.NewFailure(wire.Code_CODE_OVERLOADED, "%d transactions wait for the hot object %.100q, which is too many to admit this one", len(o.reservationQueue), o.key)
	failure.IsQueueFull = hasTime
	l.refuse(r, failure)
	return true
}

// releaseTransaction drops the reservations of a transaction that has ended, and its queued reads.
func (l *leader) releaseTransaction(transaction uint64) {
	if l.findReservations(transaction) != nil {
		l.endReservations(transaction)
		return
	}
	for _, r := range l.waiting {
		if r.queuedAt != nil && r.loadCount == 0 && r.holder.transaction == transaction {
			l.refuse(r, wire.NewFailure(wire.Code_CODE_RETRY, "the transaction has ended"))
		}
	}
}

// preemptReservation takes o from its holder for an older transaction. Every deadlock of
// reservations has one that waits for a younger.
func (l *leader) preemptReservation(o *object) {
	l.lane.Process.Counters.PreemptedReservations++
	if o.reservedBy = nil; len(o.reservationQueue) > 0 {
		l.wake(o.reservationQueue[0])
	}
}

// preemptOverdueReservations breaks the deadlocks of clients that did not know their keys were hot.
func (l *leader) preemptOverdueReservations(h *holder) {
	if h.grantedAt == 0 || l.lane.Process.Now-h.grantedAt < max(minReservation, 2*l.reservationTime) {
		return
	}
	for _, o := range h.objects {
		if o.reservedBy == h && len(o.reservationQueue) > 0 && o.reservationQueue[0].holder.isOlderThan(h) {
			l.preemptReservation(o)
		}
	}
}

// grantReservation gives a transaction that has already failed for a while a longer reservation,
// so that a distant client is not starved.
func (l *leader) grantReservation(r *request, o *object) {
	state := l.lane.Process
	state.Counters.Reservations++
	age := time.Duration(int64(state.GetClusterTime()-r.holder.priority)) * time.Microsecond
	if r.isWaiting {
		age -= state.Now - (r.deadline - waitTimeout)
	}
	h := l.openReservations(r.holder.transaction, r.holder.priority, min(max(minReservation, 4*l.reservationTime, age), maxReservation))
	l.openObject(h, o.key).reservedBy, h.grantedAt = h, state.Now
	l.leaveReservationQueue(r)
	if c := l.contention.get(o.key); c != nil {
		c.expiresAt = max(c.expiresAt, state.Now+grantWindow)
		if c.lastGrantAt != 0 {
			c.grantInterval += (min(state.Now-c.lastGrantAt, maxReservation) - c.grantInterval) / 32
		}
		if c.lastGrantAt = 0; len(o.reservationQueue) > 0 {
			c.lastGrantAt = state.Now
		}
		if len(o.reservationQueue) >= backlogLength {
			c.backlogEndsAt = state.Now + backlogWindow
		}
		l.refreshOldRequest(o, c)
	}
}

var waitedTooLong = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "the transaction's other reads have aged in the queue of a hot object"}

// refreshOldRequest reruns one transaction shortly before its turn, after a long wait. Its other reads
// may be stale by now, which would waste its turn and those of its dependents, so that a long queue
// would never drain. The rerun keeps its priority, and with it its position.
func (l *leader) refreshOldRequest(o *object, c *contention) {
	if len(o.reservationQueue) < refreshPosition {
		return
	}
	arrivedBefore := l.lane.Process.Now - max(minRefreshAge, 3*refreshPosition*c.grantInterval)
	for _, r := range o.reservationQueue[:refreshPosition] {
		if r.arrivedAt < arrivedBefore && r.loadCount == 0 {
			l.lane.Process.Counters.RefreshedReservations++
			l.refuse(r, waitedTooLong)
			return
		}
	}
}

func (l *leader) leaveReservationQueue(r *request) {
	o := r.queuedAt
	if o == nil {
		return
	}
	r.queuedAt = nil
	if index := slices.Index(o.reservationQueue, r); index > 0 {
		o.reservationQueue = slices.Delete(o.reservationQueue, index, index+1)
		return
	}
	o.reservationQueue[0] = nil
	if o.reservationQueue = o.reservationQueue[1:]; len(o.reservationQueue) > 0 && o.reservedBy == nil {
		l.wake(o.reservationQueue[0])
	}
}

// findPreparedWrite returns the last undecided write of o's body, unless it is a deletion or is
// being aborted.
func (o *object) findPreparedWrite() (*vote, *wire.Write) {
	if writer, _ := o.findLastWriter(); writer != nil && !writer.isAbortLogged {
		for _, write := range writer.Part.Writes {
			if write.Key == o.key && !write.Delete {
				return writer, write
			}
		}
	}
	return nil, nil
}

// findDirectAddress returns this server's address if o has a backlog, and otherwise "".
func (l *leader) findDirectAddress(o *object) string {
	state := l.lane.Process
	if c := l.contention.get(o.key); c != nil && state.Now < c.backlogEndsAt {
		return state.Layout.FindServer(state.Server).GetAddress()
	}
	return ""
}

// handOverPreparedValue lets the next transaction run while the previous one commits. It can commit
// only if the previous one does: see findDependency and isReadCurrent.
func (l *leader) handOverPreparedValue(o *object, item *wire.Item) {
	if writer, write := o.findPreparedWrite(); write != nil {
		l.lane.Process.Counters.SpeculativeReads++
		item.Version, item.Absent, item.Content, item.Clock, item.SpeculativeBallot = writer.index, false, write.Content, nil, l.ballotTag
	}
}

// endReservations drops the reservations and holds of a transaction.
func (l *leader) endReservations(transaction uint64) {
	h := l.findReservations(transaction)
	if h == nil {
		return
	}
	if h.grantedAt != 0 {
		l.reservationTime += (l.lane.Process.Now - h.grantedAt - l.reservationTime) / 8
	}
	l.reservations.Delete(transaction, transaction)
	l.releaseClaims(h)
	l.closeHolder(h)
	h.expiresAt = 0
}

func (l *leader) tickReservations() {
	now := l.lane.Process.Now
	l.expiring = slices.DeleteFunc(l.expiring, func(h *holder) bool {
		if h.expiresAt != 0 && now > h.expiresAt {
			l.lane.Process.Counters.ExpiredReservations++
			l.endReservations(h.transaction)
		}
		l.preemptOverdueReservations(h)
		return h.expiresAt == 0
	})
	if l.contention.Len() > 0 && now >= l.sweepAt {
		l.sweepAt = now + conflictWindow
		var expiredKeys []string
		for key, c := range l.contention.All {
			if now >= c.expiresAt {
				expiredKeys = append(expiredKeys, key)
			}
		}
		for _, key := range expiredKeys {
			l.contention.Delete(keyspace.HashKey(key), key)
		}
	}
}
