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

const (
	runTimeLimit            = time.Second
	initializationTimeLimit = 5 * time.Second
	// maxQuantumTime bounds the charge for one quantum of fuel, which takes about 0.1 ms. The excess was spent
	// waiting for a read or a core, so a slow shard or a paused server makes no function exceed its limit.
	maxQuantumTime = 2 * time.Millisecond
	// yieldInterval is how long a run computes before it lets other goroutines use its thread.
	yieldInterval = 500 * time.Microsecond

	// A run is heavy once it has computed for heavyTime, or has used these fractions of its limits.
	heavyTime          = 20 * time.Millisecond
	heavyReadDivisor   = 16
	heavyMemoryDivisor = 32
)

// Indexes of Function.heavySlots.
const (
	heavyTimeLevel = iota
	heavyMemoryLevel
)

// meter enforces the limits on the time and the reads of one run.
type meter struct {
	ctx       context.Context
	tx        *txn.Tx // nil during initialization
	timeLimit time.Duration
	// byteLimit bounds the host's memory for reads: responseBytes of the run, and copyBytes of one request.
	byteLimit, responseBytes, copyBytes int
	// heavySlots is Function.heavySlots, or nil during initialization.
	heavySlots     []*slotQueue
	heavySlotCount int
	slowRunCount   *atomic.Int32 // of the Function, or nil during initialization

	quantumStart, computeTime, sleepTime time.Duration
	isSlow                               bool
}

func (m *meter) start() { m.quantumStart = time.Since(processStart) }

// chargeQuantum is called after each quantum of fuel. An error stops the run.
func (m *meter) chargeQuantum() error {
	defer m.start()
	previous := m.computeTime
	m.computeTime += min(time.Since(processStart)-m.quantumStart, maxQuantumTime)
	if m.computeTime+m.sleepTime > txn.MaxSequencedRunTime {
		m.markSlow()
	}
	if previous/yieldInterval != m.computeTime/yieldInterval {
		runtime.Gosched()
	}
	if err := m.checkLimit(); err != nil || m.computeTime < heavyTime {
		return err
	}
	return m.acquireHeavySlots(heavyTimeLevel)
}

// markSlow lets other calls overtake the run, and stops counting it against the worker's concurrent transactions.
func (m *meter) markSlow() {
	if m.tx != nil && !m.isSlow {
		m.isSlow = true
		m.slowRunCount.Add(1)
		txn.LeaveSequence(m.tx)
		txn.ReleaseAdmission(m.tx)
	}
}

func (m *meter) checkLimit() error {
	if m.computeTime+m.sleepTime >= m.timeLimit {
		return funcabi.Errorf(funcabi.CodeTimeLimit, "the function exceeded its time limit of %v", m.timeLimit)
	}
	return m.ctx.Err()
}

// sleep is called when all goroutines of the guest wait for a timer. An error stops the run.
func (m *meter) sleep(nanoseconds int64) error {
	duration := min(max(time.Duration(nanoseconds), 0), m.timeLimit)
	m.sleepTime += duration
	if err := m.chargeQuantum(); err != nil {
		return err
	}
	defer m.start()
	select {
	case <-time.After(duration):
	case <-m.ctx.Done():
	}
	return m.ctx.Err()
}

// ChargeResponse implements txn.ReadMeter.
func (m *meter) ChargeResponse(byteCount int) error {
	m.responseBytes += byteCount
	return m.ChargeCopy(0)
}

// ChargeCopy implements txn.ReadMeter.
func (m *meter) ChargeCopy(byteCount int) error {
	const objectOverheadBytes = 128
	m.copyBytes += byteCount + objectOverheadBytes
	switch usedBytes := max(m.responseBytes, m.copyBytes); {
	case usedBytes > m.byteLimit:
		return fmt.Errorf("%w: the function reads more than %d MiB", txn.ErrTooLarge, m.byteLimit>>20)
	case usedBytes > m.byteLimit/heavyReadDivisor:
		return m.acquireHeavySlots(heavyMemoryLevel)
	}
	return nil
}

// acquireHeavySlots waits for a slot of each level up to level. Their order prevents a deadlock.
func (m *meter) acquireHeavySlots(level int) error {
	for ; m.heavySlotCount <= level && m.heavySlots != nil; m.heavySlotCount++ {
		m.markSlow()
		if err := m.heavySlots[m.heavySlotCount].acquireSlot(m.ctx, m.tx, 0); err != nil {
			return err
		}
	}
	return nil
}

// finishRun undoes markSlow and acquireHeavySlots.
func (m *meter) finishRun() {
	if m.isSlow {
		m.slowRunCount.Add(-1)
		txn.ResumeAdmission(m.tx)
	}
	for _, slots := range m.heavySlots[:m.heavySlotCount] {
		slots.Release(1)
	}
}
