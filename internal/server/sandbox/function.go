package sandbox

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Function is one version of a deployed function. It is safe for concurrent use.
type Function struct {
	module *Module
	name   string
	// runSlots leaves a quarter of the instances to other functions. heavySlots leaves them cores and memory.
	runSlots   *slotQueue
	heavySlots []*slotQueue // indexed by heavyTimeLevel and heavyMemoryLevel
	// reservedSlots are for the runs that hold an advisory lock, for which other calls wait.
	reservedSlots *slotQueue
	slowRunCount  atomic.Int32 // in progress
}

func newFunction(module *Module, name string) *Function {
	engine := module.engine
	runCount := engine.poolBytes * 3 / 4 / module.instanceBytes
	reservedCount := max(runCount/8, 1)
	return &Function{
		module: module, name: name,
		runSlots:      newSlotQueue(max(runCount-reservedCount, 1)),
		reservedSlots: newSlotQueue(reservedCount),
		heavySlots: []*slotQueue{
			heavyTimeLevel:   newSlotQueue(int64(max(runtime.GOMAXPROCS(0)/4, 1))),
			heavyMemoryLevel: newSlotQueue(engine.poolBytes / engine.maxRunBytes / 2),
		},
	}
}

// Release ends a Module.Acquire.
func (f *Function) Release() { f.module.Release() }

// Run runs the function once against tx, on the calling goroutine. A failure of the function is a *funcabi.Error.
// Any other error, such as that of ctx, is not the function's.
func (f *Function) Run(ctx context.Context, tx *txn.Tx, caller string, argument []byte) ([]byte, error) {
	if len(argument) > funcabi.MaxArgumentBytes {
		return nil, fmt.Errorf("%w: the argument has %d bytes; the limit is %d",
			txn.ErrTooLarge, len(argument), funcabi.MaxArgumentBytes)
	}
	slots := f.runSlots
	if !slots.TryAcquire(1) {
		if txn.HoldsLock(tx) {
			slots = f.reservedSlots
		}
		defer time.AfterFunc(txn.MaxSequencedRunTime, func() { txn.YieldSequence(tx) }).Stop()
		if err := f.waitForSlot(ctx, tx, slots); err != nil {
			return nil, err
		}
	}
	defer slots.Release(1)
	queuedAt := time.Since(processStart)
	running, err := f.module.engine.acquireInstance(ctx, f.module)
	if err != nil {
		return nil, err
	}
	txn.ExcludeFromRunTime(tx, time.Since(processStart)-queuedAt)
	if f.module.engine.isScarce() {
		txn.EndRunAtRead(tx)
	}
	running.run = run{
		meter: meter{
			ctx: ctx, tx: tx, timeLimit: runTimeLimit, byteLimit: int(f.module.engine.maxRunBytes / 4),
			heavySlots: f.heavySlots, slowRunCount: &f.slowRunCount,
		},
		tx: tx, name: f.name, caller: caller, argument: argument,
	}
	txn.SetReadMeter(tx, &running.run.meter)
	defer txn.SetReadMeter(tx, nil)
	err = running.invoke(running.callExport)
	defer running.release(err == nil)
	if err != nil {
		return nil, err
	}
	return running.run.result, running.run.failure
}

// waitForSlot acquires one of slots. Behind slow runs, tx gives up its admission, which other functions' calls need.
func (f *Function) waitForSlot(ctx context.Context, tx *txn.Tx, slots *slotQueue) error {
	txn.LimitWaitingMemory(tx)
	defer txn.ReleaseWaitingMemory(tx)
	releaseIfSlow := func() {
		if f.slowRunCount.Load() > 0 {
			txn.ReleaseAdmission(tx)
		}
	}
	releaseIfSlow()
	defer time.AfterFunc(heavyTime, releaseIfSlow).Stop() // the runs ahead may only just have started
	// A run that expires in the queue of the heavy runs has wasted heavyTime, and in an overload all would. So it keeps twice
	// the current delay for that queue.
	return slots.acquireSlot(ctx, tx, 2*f.heavySlots[heavyTimeLevel].measureDelay())
}
