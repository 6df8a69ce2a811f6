package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// UnchargedBytes is how much of an incomplete frame a connection may hold outside its Budget, so
// that small requests pass while large ones have used it up.
const UnchargedBytes = 32 << 10

var (
	errFrameTimeout   = errors.New("frame timeout")
	errBudgetExceeded = errors.New("the server is receiving too many large frames")
)

// Budget limits the memory for incomplete frames, over any number of connections.
type Budget struct {
	LimitBytes int
	usedBytes  atomic.Int64
}

// GetUsedBytes returns the memory that is charged now.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }

// charge is one connection's share of a Budget. A nil charge has no limit.
type charge struct {
	budget    *Budget
	byteCount atomic.Int64 // changed only under mutex

	mutex    sync.Mutex
	isClosed bool
}

// setBytes records the size of the connection's incomplete frame. After an error nothing is charged.
func (c *charge) setBytes(frameBytes int) error {
	byteCount := int64(max(frameBytes-UnchargedBytes, 0))
	if c == nil || byteCount == c.byteCount.Load() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	increase := byteCount - c.byteCount.Swap(byteCount)
	if c.budget.usedBytes.Add(increase) > int64(c.budget.LimitBytes) && increase > 0 {
		c.budget.usedBytes.Add(-c.byteCount.Swap(0))
		return fmt.Errorf("%w: together they exceed %d MiB", errBudgetExceeded, c.budget.LimitBytes>>20)
	}
	return nil
}

func (c *charge) close() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.budget.usedBytes.Add(-c.byteCount.Swap(0))
}

// GuardClient charges the connection's incomplete frames to budget, and makes it answer a bad frame with
// a Response of ID 0 before it closes. Call it before the first Receive and before Attach.
func (c *Conn) GuardClient(budget *Budget) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reader.charge = &charge{budget: budget, isClosed: c.err != nil}
	c.newRejection = func(failure *wire.Failure) Message {
		return &wire.ResponseBatch{Responses: []*wire.Response{{Failure: failure}}}
	}
}

// describeBadFrame returns nil unless cause is a fault of a received frame.
func describeBadFrame(cause error) *wire.Failure {
	switch {
	case errors.Is(cause, ErrFrameTooLarge):
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "%v", cause)
	case errors.Is(cause, errBudgetExceeded):
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "%v", cause)
	case errors.Is(cause, ErrCorruptFrame), errors.Is(cause, errFrameTimeout):
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", cause)
	}
	return nil
}

// reject is fail for an error in receiving. If the other side is told the cause, it blocks for at most
// flushTimeout.
func (c *Conn) reject(cause error) error {
	failure := describeBadFrame(cause)
	c.mutex.Lock()
	newRejection := c.newRejection
	isReported := failure != nil && newRejection != nil && c.rejection == nil
	if isReported {
		c.rejection = cause
	}
	c.mutex.Unlock()
	if isReported && c.Send(newRejection(failure)) == nil {
		c.FlushAndClose()
	}
	return c.fail(cause)
}

func (c *Conn) setRejection(newRejection func(*wire.Failure) Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.newRejection = newRejection
}
