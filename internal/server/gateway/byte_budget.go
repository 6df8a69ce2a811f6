package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// byteBudget bounds the bytes that calls hold. One reservation at a time may exceed the limit, so that the largest call
// passes, and calls that hold a part of their bytes cannot block each other. It is safe for concurrent use.
type byteBudget struct {
	limitBytes int
	errFull    error

	mutex     sync.Mutex
	usedBytes int
	exempt    *reservation   // may exceed limitBytes, or is nil
	waiters   []*reservation // those that hold bytes come first
}

func newByteBudget(limitBytes int, holders string) *byteBudget {
	return &byteBudget{
		limitBytes: limitBytes, errFull: fmt.Errorf("%w: %s hold more than %d MiB", txn.ErrOverloaded, holders, limitBytes>>20),
	}
}

// reservation is one call's part of a byteBudget. One goroutine uses it at a time.
type reservation struct {
	budget    *byteBudget
	byteCount int
	// These are set while it waits.
	requestedBytes int
	granted        chan struct{}
}

// tryGrow raises r to at least byteCount, and reports whether it could.
func (r *reservation) tryGrow(byteCount int) bool {
	if byteCount <= r.byteCount {
		return true
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.tryGrowLocked(byteCount)
}

// tryGrowLocked lets r pass the waiters only if it is small, or has been admitted before.
func (r *reservation) tryGrowLocked(byteCount int) bool {
	isNext := len(r.budget.waiters) == 0 || byteCount <= unchargedMessageBytes || r.isLarge() || r.budget.exempt == r
	return isNext && r.growLocked(byteCount)
}

func (r *reservation) isLarge() bool { return r.byteCount > unchargedMessageBytes }

// growLocked gives small reservations another quarter of the limit, so that large ones cannot keep them waiting.
func (r *reservation) growLocked(byteCount int) bool {
	b := r.budget
	usedBytes, limitBytes := b.usedBytes+byteCount-r.byteCount, b.limitBytes
	if byteCount <= unchargedMessageBytes {
		if limitBytes += limitBytes / 4; b.exempt != nil {
			limitBytes += b.exempt.byteCount
		}
	}
	if usedBytes > limitBytes {
		if b.exempt != nil && b.exempt != r {
			return false
		}
		b.exempt = r
	}
	b.usedBytes, r.byteCount = usedBytes, byteCount
	return true
}

// grow is tryGrow that waits for its turn. It returns errFull if ctx ends first.
func (r *reservation) grow(ctx context.Context, byteCount int) error {
	if byteCount <= r.byteCount {
		return nil
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.tryGrowLocked(byteCount) {
		return nil
	}
	index := len(b.waiters)
	if r.isLarge() {
		index = 0
		for index < len(b.waiters) && b.waiters[index].isLarge() {
			index++
		}
	}
	r.requestedBytes, r.granted = byteCount, make(chan struct{})
	b.waiters = slices.Insert(b.waiters, index, r)
	b.mutex.Unlock()
	select {
	case <-r.granted:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	if r.byteCount == byteCount {
		return nil
	}
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *reservation) bool { return waiter == r })
	b.grantWaitersLocked()
	return b.errFull
}

// shrink lowers r to at most byteCount.
func (r *reservation) shrink(byteCount int) {
	if byteCount >= r.byteCount {
		return
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedBytes, r.byteCount = b.usedBytes+byteCount-r.byteCount, byteCount; b.exempt == r && byteCount == 0 || b.usedBytes <= b.limitBytes {
		b.exempt = nil
	}
	b.grantWaitersLocked()
}

func (b *byteBudget) grantWaitersLocked() {
	for len(b.waiters) > 0 && b.waiters[0].growLocked(b.waiters[0].requestedBytes) {
		close(b.waiters[0].granted)
		b.waiters[0], b.waiters = nil, b.waiters[1:]
	}
}
