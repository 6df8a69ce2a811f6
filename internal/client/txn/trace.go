package txn

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Timing divides the duration of a transaction. Package qgraph documents the fields.
type Timing struct{ Total, Queue, Function, Read, Lock, Commit, Retry, Wait time.Duration }

// Conflict is one cause of a transaction's reruns or waits. Package qgraph documents the fields.
type Conflict struct {
	Key, Reason, Message string
	Count                int
}

const maxConflictCount = 8

// phase is a field of Timing. If phases are nested, the time belongs to the highest.
type phase uint8

const (
	phaseFunction phase = iota
	phaseQueue
	phaseRead
	phaseCommit
	phaseLock
	phaseRetry
	phaseWait
	phaseCount
)

var phaseNames = [phaseCount]string{"function", "queue", "read", "commit", "lock", "retry", "wait"}

func (t *Timing) getField(p phase) *time.Duration {
	return [phaseCount]*time.Duration{&t.Function, &t.Queue, &t.Read, &t.Commit, &t.Lock, &t.Retry, &t.Wait}[p]
}

// AllPhases yields the name and the duration of each part of t.Total that is not zero.
func (t Timing) AllPhases(yield func(name string, duration time.Duration) bool) {
	for p := range phaseCount {
		if duration := *t.getField(p); duration > 0 && !yield(phaseNames[p], duration) {
			return
		}
	}
}

// trace records where a transaction's time goes, and its conflicts. The zero value records nothing.
type trace struct {
	clock     Runtime // nil unless Options.IsTraced is set
	phase     phase
	enteredAt time.Duration
	timing    Timing
	conflicts []Conflict
}

func (e *Engine) startTrace(options *Options, first phase) trace {
	if !options.IsTraced {
		return trace{}
	}
	return trace{clock: e.runtime, phase: first, enteredAt: e.runtime.GetMonotonicTime()}
}

// enterPhase starts a nested phase. Use it as `defer r.setPhase(r.enterPhase(nested))`.
func (r *trace) enterPhase(nested phase) (outer phase) {
	outer = r.phase
	r.setPhase(max(outer, nested))
	return outer
}

func (r *trace) setPhase(next phase) {
	if r.clock != nil && next != r.phase {
		r.addElapsedTime()
		r.phase = next
	}
}

func (r *trace) addElapsedTime() {
	now := r.clock.GetMonotonicTime()
	*r.timing.getField(r.phase) += now - r.enteredAt
	r.timing.Total += now - r.enteredAt
	r.enteredAt = now
}

// reassignToRetry moves the last duration of the current phase to phaseRetry.
func (r *trace) reassignToRetry(duration time.Duration) {
	if r.clock != nil && r.phase < phaseRetry {
		*r.timing.getField(r.phase) -= duration
		r.timing.Retry += duration
	}
}

// recordResult records the conflict that the result of a request reports, if any.
func (r *trace) recordResult(failure *wire.Failure, err error) {
	if r.clock == nil {
		return
	}
	if errors.Is(err, ErrConnectionLost) {
		r.recordConflict("", wire.ConflictFailover, "the connection to the server was lost")
	}
	for key, reason := range failure.AllConflicts {
		r.recordConflict(key, reason, failure.Message)
	}
}

// recordGrant records the wait for an advisory lock, whose contended key may be empty.
func (r *trace) recordGrant(key string) {
	if r.clock != nil {
		r.recordConflict(key, wire.ConflictQueued, "the transaction waited for an advisory lock")
	}
}

func (r *trace) recordConflict(key, reason, message string) {
	if index := slices.IndexFunc(r.conflicts, func(c Conflict) bool { return c.Key == key && c.Reason == reason }); index >= 0 {
		r.conflicts[index].Count++
	} else if len(r.conflicts) < maxConflictCount { // the strings point into a reused response
		r.conflicts = append(r.conflicts, Conflict{Key: strings.Clone(key), Reason: reason, Message: strings.Clone(message), Count: 1})
	}
}

// writeStats ends the trace, and stores it with stats in destination, unless that is nil.
func (r *trace) writeStats(destination *Stats, stats Stats) {
	if r.clock != nil {
		r.addElapsedTime()
		stats.Timing, stats.Conflicts = r.timing, r.conflicts
	}
	if destination != nil {
		*destination = stats
	}
}
