package sandbox

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var errNoSlot = fmt.Errorf("%w: the function receives more calls than the server runs", txn.ErrOverloaded)

// slotQueue is a semaphore whose waiters obey the rule of package queuedelay.
type slotQueue struct {
	*semaphore.Weighted

	mutex        sync.Mutex
	limiter      queuedelay.Limiter
	arrivalTimes list.List // of the waiters, as time.Duration
}

func newSlotQueue(slotCount int64) *slotQueue {
	return &slotQueue{Weighted: semaphore.NewWeighted(slotCount)}
}

// acquireSlot fails with errNoSlot if the run of tx cannot get a slot within its maximum queue delay, less the laterDelay that
// it expects in further queues.
func (q *slotQueue) acquireSlot(ctx context.Context, tx *txn.Tx, laterDelay time.Duration) error {
	if q.TryAcquire(1) {
		return nil
	}
	queuedAt, maxDelay := time.Since(processStart), txn.GetMaxRunDelay(tx)
	waiter := q.addWaiter(queuedAt, maxDelay, laterDelay)
	if waiter == nil {
		return errNoSlot
	}
	limited, cancel := context.WithTimeout(ctx, maxDelay-laterDelay)
	defer cancel()
	err := q.Acquire(limited, 1)
	now := time.Since(processStart)
	txn.ExcludeFromRunTime(tx, now-queuedAt)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch q.arrivalTimes.Remove(waiter); {
	case err == nil:
		q.limiter.RecordStart(now, now-queuedAt+laterDelay)
	case ctx.Err() == nil:
		q.limiter.RecordExpiry(now, maxDelay, q.arrivalTimes.Len())
		return errNoSlot
	}
	return err
}

// addWaiter returns nil if the arrival is refused.
func (q *slotQueue) addWaiter(now, maxDelay, laterDelay time.Duration) *list.Element {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.limiter.Admit(now, maxDelay, laterDelay, q.arrivalTimes.Len()) {
		return nil
	}
	return q.arrivalTimes.PushBack(now)
}

// measureDelay returns the age of the oldest waiter, or 0.
func (q *slotQueue) measureDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if oldest := q.arrivalTimes.Front(); oldest != nil {
		return time.Since(processStart) - oldest.Value.(time.Duration)
	}
	return 0
}
