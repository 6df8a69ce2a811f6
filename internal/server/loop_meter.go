package server

import (
	"runtime"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
)

// loopMeter measures how the event loop has spent the time between two ticks.
type loopMeter struct {
	measuredAt     time.Duration
	processCPUTime time.Duration // at measuredAt
	tickCPUTime    time.Duration // of the process, between the last two ticks
	activeWaitTime time.Duration // in Poller.WaitActively, since measuredAt
}

// measureTick returns the times since its last call.
func (m *loopMeter) measureTick(now time.Duration, sleep transport.SleepTimes) health.LoopTimes {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	awakeTime := max(now-m.measuredAt-m.activeWaitTime-sleep.Requested-sleep.Overslept, 0)
	*m = loopMeter{measuredAt: now, processCPUTime: cpuTime, tickCPUTime: cpuTime - m.processCPUTime}
	return health.ComputeLoopTimes(awakeTime, sleep.Overslept, m.tickCPUTime, runtime.GOMAXPROCS(0))
}
