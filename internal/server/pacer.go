package server

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// paceInterval is measured in journal/cost-per-commit.md.
const paceInterval = 500 * time.Microsecond

// pacer sets the least time between two iterations of the event loop. That is zero unless the loop's thread waits
// for a core longer than it runs, as when many servers share a machine. Fewer wake-ups, frames and syncs are
// then faster than immediate ones.
type pacer struct {
	interval      time.Duration
	runQueueDelay time.Duration // per wake-up and less its run time, smoothed

	sampledAt    time.Duration
	sampleStart  threadStatistics // zero between samples
	hotTurnCount uint64           // at the last sample
}

type threadStatistics struct {
	thread        int
	runQueueDelay time.Duration // zero where the system does not report it
	runTime       time.Duration
	wakeupCount   int64
}

func (p *pacer) reset() { p.interval, p.runQueueDelay, p.sampleStart = 0, 0, threadStatistics{} }

// beginTick and endTick enclose a time in which the event loop normally stays on one thread.
func (p *pacer) beginTick(now time.Duration) {
	if now-p.sampledAt >= nodestate.BackgroundPeriod {
		p.sampledAt, p.sampleStart = now, readThreadStatistics()
	}
}

// endTick takes the result of Node.CountHotTurns.
func (p *pacer) endTick(hotTurnCount uint64) {
	if p.sampleStart.thread != 0 {
		p.recordSample(p.sampleStart, readThreadStatistics(), hotTurnCount)
		p.sampleStart = threadStatistics{}
	}
}

// recordSample turns pacing off while hotTurnCount grows: each delay of a turn adds to the latency of all the
// transactions that wait for the hot object.
func (p *pacer) recordSample(start, end threadStatistics, hotTurnCount uint64) {
	if wakeupCount := end.wakeupCount - start.wakeupCount; start.thread == end.thread && wakeupCount >= 0 {
		excess := end.runQueueDelay - start.runQueueDelay - (end.runTime - start.runTime)
		sample := min(max(excess/time.Duration(max(wakeupCount, 1)), -paceInterval), paceInterval)
		p.runQueueDelay += (sample - p.runQueueDelay) / 8
	}
	if p.interval = 0; p.runQueueDelay > 0 && hotTurnCount == p.hotTurnCount {
		p.interval = paceInterval
	}
	p.hotTurnCount = hotTurnCount
}
