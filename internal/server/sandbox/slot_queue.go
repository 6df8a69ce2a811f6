package sandbox

import (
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

	mutex       sync.Mutex
	limiter     queuedelay.Limiter
	waiterCount int
}

func newSlotQueue(slotCount int64) *slotQueue {
	return &slotQueue{Weighted: semaphore.NewWeighted(slotCount)}
}

// acquireSlot fails with errNoSlot if the run of tx cannot get a slot within its maximum queue delay.
func (q *slotQueue) acquireSlot(ctx context.Context, tx *txn.Tx) error {
	if q.TryAcquire(1) {
		return nil
	}
	queuedAt, maxDelay := time.Since(processStart), txn.GetMaxRunDelay(tx)
	if !q.addWaiter(queuedAt, maxDelay) {
		return errNoSlot
	}
	limited, cancel := context.WithTimeout(ctx, maxDelay)
	defer cancel()
	err := q.Acquire(limited, 1)
	now := time.Since(processStart)
	txn.ExcludeFromRunTime(tx, now-queuedAt)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch q.waiterCount--; {
	case err == nil:
		q.limiter.RecordStart(now, now-queuedAt)
	case ctx.Err() == nil:
		q.limiter.RecordExpiry(now, maxDelay, q.waiterCount)
		return errNoSlot
	}
	return err
}

func (q *slotQueue) addWaiter(now, maxDelay time.Duration) (isAdmitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isAdmitted = q.limiter.Admit(now, maxDelay, 0, q.waiterCount); isAdmitted {
		q.waiterCount++
	}
	return isAdmitted
}
