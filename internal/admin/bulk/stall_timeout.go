package bulk

import (
	"context"
	"fmt"
	"time"
)

var errStalled = fmt.Errorf("no batch has committed for %v: %w", retryTimeout, context.DeadlineExceeded)

// writeUnlessStalled cancels the context of write once retryTimeout has passed since both its start and the last success
// of another call. The batches share one link, so each may wait for all the others.
func (l *Loader) writeUnlessStalled(write func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	go func() {
		for remaining := retryTimeout; remaining > 0; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(remaining):
			}
			committedAt := l.lastCommitTime.Load()
			if committedAt == nil {
				break
			}
			remaining = retryTimeout - time.Since(*committedAt)
		}
		cancel(errStalled)
	}()
	err := write(ctx)
	if err == nil {
		l.lastCommitTime.Store(new(time.Now()))
	} else if ctx.Err() != nil && l.ctx.Err() == nil {
		return fmt.Errorf("%w; last error: %w", errStalled, err)
	}
	return err
}
