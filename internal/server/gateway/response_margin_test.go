package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestCallEndsBeforeCallerDeadline(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for timeout, expected := range map[time.Duration]time.Duration{
			time.Second:      900 * time.Millisecond,
			10 * time.Second: 9500 * time.Millisecond,
			time.Hour:        maxTimeout,
		} {
			callerCtx, cancelCaller := context.WithTimeout(t.Context(), timeout)
			ctx, cancel := limitTime(callerCtx)
			if deadline, _ := ctx.Deadline(); time.Until(deadline) != expected {
				t.Errorf("a call with a timeout of %v ends after %v, expected %v", timeout, time.Until(deadline), expected)
			}
			cancel()
			cancelCaller()
		}
	})
}
