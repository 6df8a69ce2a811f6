package transport

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var errFrameTimeout = errors.New("frame timeout")

// GuardClient charges the connection's incomplete frames to budget, and makes it answer a bad frame with
// a Response of ID 0 before it closes. Call it before the first Receive and before Attach.
func (c *Conn) GuardClient(budget *Budget) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reader.charge = &frameCharge{budget: budget, conn: c, isClosed: c.err != nil}
	c.newRejection = func(failure *wire.Failure) Message {
		return &wire.ResponseBatch{Responses: []*wire.Response{{Failure: failure}}}
	}
}

// describeBadFrame returns nil unless cause is a fault of a received frame.
func describeBadFrame(cause error) *wire.Failure {
	switch {
	case errors.Is(cause, ErrFrameTooLarge):
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "%v", cause)
	case errors.Is(cause, errSlowFrameEvicted):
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
