package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	watchersPerClient = 3
	// catchUpTimeout is how long a watch may take to show the final state.
	catchUpTimeout = 30 * time.Second
)

// startWatchers follows watches until the returned function is called, once all writes have ended.
func (l *load) startWatchers(ctx context.Context) (finish func()) {
	following, stopFollowing := context.WithCancel(ctx)
	var group sync.WaitGroup
	for index := range watchersPerClient * len(l.clients) {
		group.Go(func() {
			// One watcher per client is replaced now and then, so that watches also start during faults.
			for following.Err() == nil {
				lifetime, cancel := following, func() {}
				if index < len(l.clients) {
					lifetime, cancel = context.WithTimeout(following, rand.N(10*time.Second))
				}
				err := l.auditWatch(ctx, lifetime, index, following)
				cancel()
				if err != nil {
					l.run.addFailure(promiseWatches, err)
					return
				}
			}
		})
	}
	return func() {
		stopFollowing()
		group.Wait()
	}
}

// auditWatch applies frames until lifetime ends. If following has ended too, the watch must then
// reach the current state. Every fourth watcher is slow.
func (l *load) auditWatch(ctx, lifetime context.Context, index int, following context.Context) error {
	clientIndex := index % len(l.clients)
	audit := l.newWorker(clientIndex, requestTimeout, rand.Uint64()).NewWatchAudit()
	if audit == nil {
		<-following.Done()
		return nil
	}
	audit.Options.Interval = time.Duration(1+rand.IntN(50)) * time.Millisecond
	watcher, err := l.clients[clientIndex].Watch(lifetime, txn.Reinterpret[qgraph.WatchOptions](audit.Options))
	if err != nil {
		sleep(lifetime, 100*time.Millisecond)
		if _, isExpected := classifyError(err); isExpected || lifetime.Err() != nil {
			return nil
		}
		return fmt.Errorf("start a watch: %w", err)
	}
	defer func() { _ = watcher.Close() }() // always nil
	applyFramesUntilDone := func(ctx context.Context, delay time.Duration) error {
		for sleep(ctx, delay) {
			frame, err := watcher.Next(ctx)
			if err != nil && !errors.Is(err, ctx.Err()) {
				return fmt.Errorf("a watch ended: %w", err)
			} else if err == nil {
				l.frameCount.Add(1)
				audit.ApplyFrame(txn.Reinterpret[txn.Frame](frame))
			}
		}
		return nil
	}
	var delay time.Duration
	if index%4 == 3 {
		delay = 2 * time.Second
	}
	if err := applyFramesUntilDone(lifetime, delay); err != nil || following.Err() == nil || l.run.config.Load.Prefix != "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return retryUntilSuccess(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		return errors.Join(applyFramesUntilDone(ctx, 0), audit.CheckCurrent())
	})
}
