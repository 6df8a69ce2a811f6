package session

import (
	"context"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Watch is Engine.Watch for a caller whose contexts of Next may be shorter than a request.
func (s *Session) Watch(ctx context.Context, options txn.WatchOptions) (*txn.Watcher, error) {
	watcher, err := s.Engine.Watch(ctx, options)
	if err != nil {
		return nil, err
	}
	runner := &backgroundRunner{results: make(chan error, 1)}
	runner.lifetime, runner.cancel = context.WithCancel(context.Background())
	watcher.SetStepRunner(runner)
	watcher.SetConcurrentRunner(RunConcurrently)
	return watcher, nil
}

// RunConcurrently is a txn.ConcurrentRunner with a goroutine per call.
func RunConcurrently(count int, function func(index int)) {
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() { function(index) })
	}
	calls.Wait()
}

// backgroundRunner implements txn.StepRunner with a goroutine per step.
type backgroundRunner struct {
	lifetime context.Context
	cancel   context.CancelFunc
	results  chan error
}

func (r *backgroundRunner) StartStep(step func(context.Context) error) {
	go func() { r.results <- step(r.lifetime) }()
}

func (r *backgroundRunner) WaitForStep(ctx context.Context) (isFinished bool, err error) {
	if len(r.results) > 0 { // takes precedence over an ended ctx
		return true, <-r.results
	}
	select {
	case err := <-r.results:
		return true, err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (r *backgroundRunner) CancelSteps() { r.cancel() }
