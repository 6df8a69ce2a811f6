// Package pipeline runs the first step of each of many tasks in parallel, and their second steps in order.
package pipeline

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// Finish is the second step of a task.
type Finish = func() error

// Pipeline ends at the first error in the order of its tasks. Its methods are not safe for concurrent use.
type Pipeline struct {
	ctx   context.Context
	group *errgroup.Group
	// lastFinished is closed once every task so far has succeeded.
	lastFinished chan struct{}
}

// New returns a Pipeline with at most maxTaskCount unfinished tasks, and a context that ends with it. The caller calls Wait.
func New(ctx context.Context, maxTaskCount int) (*Pipeline, context.Context) {
	p := &Pipeline{lastFinished: make(chan struct{})}
	p.group, p.ctx = errgroup.WithContext(ctx)
	p.group.SetLimit(maxTaskCount)
	close(p.lastFinished)
	return p, p.ctx
}

// Add starts a task once there is room. It returns an error if the Pipeline has ended.
func (p *Pipeline) Add(prepare func() (Finish, error)) error {
	previous, finished := p.lastFinished, make(chan struct{})
	p.lastFinished = finished
	p.group.Go(func() error {
		finish, err := prepare()
		select {
		case <-previous:
		case <-p.ctx.Done():
		}
		if p.ctx.Err() != nil {
			return p.ctx.Err()
		}
		if err == nil {
			err = finish()
		}
		if err == nil {
			close(finished)
		}
		return err
	})
	return context.Cause(p.ctx)
}

// Wait returns nil once every task has succeeded.
func (p *Pipeline) Wait() error { return p.group.Wait() }

// Run adds the tasks 0 to count-1 to a new Pipeline, and waits for them.
func Run(ctx context.Context, maxTaskCount, count int, prepare func(ctx context.Context, index int) (Finish, error)) error {
	p, ctx := New(ctx, maxTaskCount)
	for index := range count {
		if err := p.Add(func() (Finish, error) { return prepare(ctx, index) }); err != nil {
			return cmp.Or(p.Wait(), err)
		}
	}
	return p.Wait()
}
