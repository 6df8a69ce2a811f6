package frontend

import "time"

// A turn is the time from one lock on a contended object to the next. Its length times the number of waiting clients is
// their wait, so the counters lock_turn_* divide it into phases.

// turnTimer measures the phases of one object's turns while it has a queue. The zero value measures nothing.
type turnTimer struct {
	microseconds *uint64 // the counter of the current phase, or nil
	startedAt    time.Duration
	lock         *advisoryLock // that has had the last turn
}

// beginTurn follows the grant of the contended object to lock.
func (ls *lockService) beginTurn(lock *advisoryLock) {
	statistics := lock.queue.statistics
	lock.isTimed = lock.usesCopies && len(statistics.waiters) >= minBacklogRequests
	statistics.turn.lock = lock
	ls.countTurn(lock, &ls.process.Counters.LockTurns)
	ls.enterPhase(lock, &ls.process.Counters.LockTurnMoveMicroseconds)
}

// enterPhase charges the time from now on to microseconds, if it is the turn of lock.
func (ls *lockService) enterPhase(lock *advisoryLock, microseconds *uint64) {
	turn, now := &lock.queue.statistics.turn, ls.process.Now
	if turn.lock != lock {
		return
	}
	if turn.microseconds != nil {
		*turn.microseconds += uint64((now - turn.startedAt).Microseconds())
	}
	if turn.microseconds, turn.startedAt = microseconds, now; !lock.isTimed || len(lock.queue.statistics.waiters) == 0 {
		turn.microseconds = nil
	}
}

// countTurn increments count if the turn of lock is measured.
func (ls *lockService) countTurn(lock *advisoryLock, count *uint64) {
	if lock != nil && lock.isTimed {
		*count++
	}
}
