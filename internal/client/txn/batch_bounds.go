package txn

import (
	"errors"
	"maps"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// One add that violates its bound fails a whole batch, and that is no rare event: a depot stays full for a while. So after such
// a refusal, the client's batches read that counter, and a member whose add violates a bound fails within its batch (M1).

const (
	// boundCheckPeriod is how long after a refusal batches read its counter. The read conflicts with other clients' adds.
	boundCheckPeriod = time.Second
	// The members of such a refused batch join another, unless they have had maxRefusedGrants.
	maxRefusedGrants = 2
)

// recordRefusedBound reports whether err, the failure of a batch, is a violation of a counter's bound.
func (e *Engine) recordRefusedBound(err error) bool {
	refusal, found := errors.AsType[*BoundError](err)
	if !found {
		return false
	}
	now := e.runtime.GetMonotonicTime()
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	checked := map[itemName]time.Duration{}
	maps.Copy(checked, e.batches.checkedCounters)
	checked[itemName{refusal.Key, refusal.Counter}] = now + boundCheckPeriod
	maps.DeleteFunc(checked, func(_ itemName, endsAt time.Duration) bool { return endsAt < now })
	e.batches.checkedCounters = checked
	return true
}

// checkMemberBounds returns the error that a commit of the running member alone would get for an add to a checked counter. A
// failed read ends the run instead.
func (t *Tx) checkMemberBounds() error {
	checked := t.member.batch.checkedCounters
	if len(checked) == 0 {
		return nil
	}
	for _, record := range t.undoLog {
		e := &t.entries[record.index]
		for _, add := range e.change.adds {
			if e.change.clearsCounters || checked[itemName{e.key, add.Counter}] <= t.startedAt {
				continue
			}
			item, err := t.readCounter(e, add.Counter)
			if t.endRunOnError(err) != nil {
				return nil //nolint:nilerr // it is t.runError
			}
			// The object of an absent counter may be absent too. If the earlier members' adds cause the violation, the batch fails.
			if (!item.Absent || e.needsRead() && !e.body.absent) && violatesBounds(item.CounterValue, add) {
				failure := wire.NewObjectFailure(wire.Code_CODE_BOUND, e.key, "adding to counter %q of %q violates its bounds", add.Counter, e.key)
				failure.Counter = add.Counter
				return ConvertFailure(t.hideUnreadableKey(failure))
			}
		}
	}
	return nil
}

func violatesBounds(value int64, add *wire.Add) bool {
	sum, isExact := addSaturating(value, add.Delta)
	return !isExact || add.Min != nil && sum < *add.Min || add.Max != nil && sum > *add.Max
}

// addCheckedCounters makes the lock of request cover the counters that its batch will read. Other adds would make those stale.
func (t *Tx) addCheckedCounters(request *wire.LockRequest) {
	t.engine.batches.mutex.Lock()
	checked := t.engine.batches.checkedCounters
	t.engine.batches.mutex.Unlock()
	if len(checked) == 0 {
		return
	}
	now := t.engine.runtime.GetMonotonicTime()
	for i := range t.locking.entries {
		e := &t.locking.entries[i]
		for _, add := range e.change.adds {
			if checked[itemName{e.key, add.Counter}] <= now {
				continue
			}
			request.ConflictCount = max(request.ConflictCount, conflictsBeforeLock) // the server then locks the reads too
			if part := wire.OpenPart(&request.Parts, e.getShard()); e.findCounter(add.Counter) == nil {
				part.Reads = append(part.Reads, &wire.Read{Key: e.key, Counter: add.Counter})
			}
		}
	}
}
