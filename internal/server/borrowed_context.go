package server

import (
	"context"
	"sync/atomic"
	"time"
)

// maxBorrowedTime is several times the run of a small function.
const maxBorrowedTime = 300 * time.Microsecond

// borrowedContext is the context of a task that runs on a goroutine with other work, its owner's. Like any task that can be
// cancelled, it calls Done before it blocks, and Err regularly while it computes. Another goroutine then resumes the owner's work,
// and the task keeps this one.
type borrowedContext struct {
	context.Context
	goroutines     *goroutinePool
	resumeOwner    func(context.Context)
	returnDeadline time.Duration
	// isReturned is set once the owner's work continues, on either goroutine.
	isReturned atomic.Bool
}

func (c *borrowedContext) Done() <-chan struct{} {
	c.replaceOwner()
	return c.Context.Done()
}

func (c *borrowedContext) Err() error {
	if !c.isReturned.Load() && c.goroutines.instance.getMonotonicTime() > c.returnDeadline {
		c.replaceOwner()
	}
	return c.Context.Err()
}

func (c *borrowedContext) replaceOwner() {
	if !c.isReturned.Swap(true) {
		c.goroutines.startGoroutine(c.resumeOwner)
	}
}
