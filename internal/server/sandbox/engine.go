// Package sandbox runs deployed functions: Go compiled to WebAssembly, on wazero.
//
// A module is initialized once, and its memory is then saved as an image. Every run starts from that image, so no
// run sees another's data. A run has limits on its time and memory, and can reach only its transaction.
package sandbox

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// maxInstanceBytes bounds the memory of one run, however large the Engine's budget is.
	maxInstanceBytes = 256 << 20
	// minMemoryBytes is the lowest budget of an Engine.
	minMemoryBytes = 64 << 20
	// allowanceBytes is how far an instance may grow beyond its image and still be reused.
	allowanceBytes = 2 << 20
)

// Engine divides a memory budget among the instances of all modules. One half is for the instances' images and
// allowances, and the other for runs that need more. It is safe for concurrent use.
type Engine struct {
	poolBytes int64
	// maxRunBytes bounds the memory of one run.
	maxRunBytes int64
	// running has the Module.instanceBytes of each instance in use, and growth has what they need beyond that.
	running, growth *semaphore.Weighted
	// creation keeps a burst of calls from starving the event loop, because a new instance takes milliseconds of CPU.
	creation *semaphore.Weighted
	// runningBytes is what running holds.
	runningBytes atomic.Int64

	mutex         sync.Mutex
	idleInstances []*instance // the least recently used first
	instanceBytes int64       // of running and idle instances
}

// NewEngine returns an Engine whose instances use at most memoryBytes, outside the Go heap.
func NewEngine(memoryBytes int64) *Engine {
	half := max(memoryBytes, minMemoryBytes) / 2
	return &Engine{
		poolBytes: half, maxRunBytes: min(half/2, maxInstanceBytes) &^ (1<<20 - 1),
		running: semaphore.NewWeighted(half), growth: semaphore.NewWeighted(half),
		creation: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/3, 1))),
	}
}

// acquireWeight is Acquire, except that it calls ctx.Done, which starts a timer, only in order to wait.
func acquireWeight(ctx context.Context, budget *semaphore.Weighted, weight int64) error {
	if budget.TryAcquire(weight) {
		return nil
	}
	return budget.Acquire(ctx, weight)
}

// acquireInstance returns an instance of module in the state of its image. It waits while the budget is in use.
func (e *Engine) acquireInstance(ctx context.Context, module *Module) (*instance, error) {
	if err := acquireWeight(ctx, e.running, module.instanceBytes); err != nil {
		return nil, err
	}
	if !e.hasIdleInstance(module) {
		if err := e.creation.Acquire(ctx, 1); err != nil {
			e.running.Release(module.instanceBytes)
			return nil, err
		}
		defer e.creation.Release(1)
	}
	e.runningBytes.Add(module.instanceBytes)
	if idle := e.takeIdleOrReserve(module); idle != nil {
		return idle, nil
	}
	created, err := module.cloneImage()
	if err != nil {
		e.releaseInstance(module, nil)
		return nil, fmt.Errorf("create an instance of the function: %w", err)
	}
	return created, nil
}

// isScarce reports whether the instances in use are half of what one function may have. A further run should then not keep its
// instance while it waits for a read, because the runs that need no other server would wait too.
func (e *Engine) isScarce() bool { return e.runningBytes.Load() > e.poolBytes/3 }

// takeIdleOrReserve returns an idle instance of module, or else counts a new one and closes idle ones to make room.
func (e *Engine) takeIdleOrReserve(module *Module) *instance {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i, idle := range slices.Backward(e.idleInstances) {
		if idle.module == module {
			e.idleInstances = slices.Delete(e.idleInstances, i, i+1)
			return idle
		}
	}
	for e.instanceBytes += module.instanceBytes; e.instanceBytes > e.poolBytes; {
		e.closeIdleInstance(0)
	}
	return nil
}

func (e *Engine) closeIdleInstance(index int) {
	idle := e.idleInstances[index]
	e.idleInstances = slices.Delete(e.idleInstances, index, index+1)
	e.instanceBytes -= idle.module.instanceBytes
	idle.close()
}

// releaseInstance ends an acquireInstance. reusable is the instance after its reset, or nil if it is closed.
func (e *Engine) releaseInstance(module *Module, reusable *instance) {
	e.mutex.Lock()
	if reusable != nil {
		e.idleInstances = append(e.idleInstances, reusable)
	} else {
		e.instanceBytes -= module.instanceBytes
	}
	e.mutex.Unlock()
	e.runningBytes.Add(-module.instanceBytes)
	e.running.Release(module.instanceBytes)
}

func (e *Engine) closeIdleInstances(module *Module) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i := len(e.idleInstances) - 1; i >= 0; i-- {
		if e.idleInstances[i].module == module {
			e.closeIdleInstance(i)
		}
	}
}

func (e *Engine) hasIdleInstance(module *Module) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.idleInstances, func(idle *instance) bool { return idle.module == module })
}
