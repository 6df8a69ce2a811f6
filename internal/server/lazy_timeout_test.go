package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestLazyTimeoutEndsLikeAnOrdinaryOne(t *testing.T) {
	tests := map[string]struct {
		end      func(cancel, cancelParent func())
		expected error
	}{
		"deadline":      {func(_, _ func()) { time.Sleep(time.Second) }, context.DeadlineExceeded},
		"cancel":        {func(cancel, _ func()) { cancel() }, context.Canceled},
		"parent cancel": {func(_, cancelParent func()) { cancelParent() }, context.Canceled},
	}
	for name, test := range tests {
		for _, hasChild := range []bool{false, true} {
			bubble.Run(t, func(t *testing.T) {
				parent, cancelParent := context.WithCancel(t.Context())
				defer cancelParent()
				ctx, cancel := withLazyTimeout(parent, time.Second)
				defer cancel()
				if hasChild {
					var cancelChild func()
					ctx, cancelChild = context.WithCancel(ctx)
					defer cancelChild()
				}
				if time.Sleep(time.Second - 1); ctx.Err() != nil {
					t.Fatalf("%s, hasChild=%v: the error before the deadline is %v", name, hasChild, ctx.Err())
				}
				test.end(cancel, cancelParent)
				if synctest.Wait(); !errors.Is(ctx.Err(), test.expected) {
					t.Fatalf("%s, hasChild=%v: the error is %v, expected %v", name, hasChild, ctx.Err(), test.expected)
				}
				<-ctx.Done()
			})
		}
	}
}
