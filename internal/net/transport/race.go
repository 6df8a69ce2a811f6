package transport

import (
	"context"
	"sync"
	"time"
)

// A paused server accepts connections and then stays silent, so the next address is tried in parallel
// after DefaultStagger. The delay doubles up to MaxStagger, which limits the load on busy servers.
const (
	DefaultStagger = 100 * time.Millisecond
	MaxStagger     = 400 * time.Millisecond
)

// RaceAddresses calls try for the addresses in order, and returns the first result without an error, or else
// all errors. A call starts when another has failed, or after stagger. discard gets the results that come
// too late. addresses must not be empty, and try must return when its context ends.
func RaceAddresses[Result any](
	ctx context.Context, addresses []string, stagger time.Duration,
	try func(context.Context, string) (Result, error), discard func(Result),
) (first Result, failures []error) {
	type outcome struct {
		result Result
		err    error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, ended := make(chan outcome), make(chan struct{})
	defer close(ended)
	for startedCount := 0; len(failures) < len(addresses); {
		var staggered <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount++
			staggered = time.After(stagger)
			calls.Go(func() {
				result, err := try(ctx, address)
				select {
				case outcomes <- outcome{result, err}:
				case <-ended:
					if err == nil {
						discard(result)
					}
				}
			})
		}
		select {
		case next := <-outcomes:
			if next.err == nil {
				return next.result, nil
			}
			failures = append(failures, next.err)
		case <-staggered:
			stagger = min(2*stagger, MaxStagger)
		}
	}
	return first, failures
}
