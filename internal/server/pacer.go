package server

import (
	"time"
)

// The constants come from journal/flush-pacing.md.
const (
	// A wake-up may wait for a core this much longer than it then runs, before pacing begins. Until then
	// the machine has idle cores or the iterations are long already, and pacing only adds latency.
	idleRunQueueDelay = 60 * time.Microsecond
	// The interval is this multiple of the further delay, up to maxPaceInterval.
	paceGain        = 16
	maxPaceInterval = 8 * time.Millisecond
	// An interval in which fewer frames arrive batches too little to be worth its latency. It applies in
	// full from twice as many.
	minFramesPerInterval = 4
	// A sync costs as much as ten frames, and the disk is shared too, so the interval between syncs is
	// this multiple of the interval beyond syncPaceThreshold.
	syncPaceGain      = 3
	syncPaceThreshold = time.Millisecond
	// The samples are noisy, so that interval loses only 1/syncDecayFactor per sample.
	syncDecayFactor = 16
	// The leader and the coordinator of a hot object run at least this many iterations per turn on it.
	minIterationsPerHotTurn = 8
	// The run-queue delay is measured during one tick of this many.
	ticksPerSample = 4
	// A new sample has 1/smoothingFactor of the weight.
	smoothingFactor = 8
)

// pacer sets the least time between two iterations of the event loop. While threads wait for a core,
// fewer wake-ups, frames and syncs are faster than immediate ones. The interval is proportional to
// that wait, so servers that share a machine settle where it just keeps up.
type pacer struct {
	interval     time.Duration
	syncInterval time.Duration // the least time between two log syncs

	runQueueDelay     time.Duration // per wake-up and less its run time, smoothed
	framesPerSecond   float64       // received, smoothed
	hotTurnsPerSecond float64       // smoothed

	threads     threadMonitor
	tickCount   int
	sampleStart loopStatistics
}

// loopStatistics has cumulative counts of the event loop and of the thread that runs it.
type loopStatistics struct {
	time         time.Duration
	frameCount   uint64
	hotTurnCount uint64
	threadStatistics
}

type threadStatistics struct {
	thread        int
	runQueueDelay time.Duration // zero where the system does not report it
	runTime       time.Duration
	wakeupCount   int64
}

// readLoopStatistics runs on the event loop.
func (i *instance) readLoopStatistics() loopStatistics {
	return loopStatistics{
		time: i.getMonotonicTime(), frameCount: i.server.metrics.traffic.FramesReceived.Load(), hotTurnCount: i.node.CountHotTurns(),
		threadStatistics: i.pacer.threads.readStatistics(),
	}
}

// beginTick and endTick enclose a time in which the event loop normally stays on one thread.
func (p *pacer) beginTick(read func() loopStatistics) {
	if p.tickCount++; p.tickCount%ticksPerSample == 0 {
		p.sampleStart = read()
	}
}

func (p *pacer) endTick(read func() loopStatistics) {
	if p.tickCount > 0 && p.tickCount%ticksPerSample == 0 {
		p.recordSample(p.sampleStart, read())
	}
}

func (p *pacer) recordSample(start, end loopStatistics) {
	if wakeupCount := end.wakeupCount - start.wakeupCount; start.thread == end.thread && wakeupCount >= 0 {
		delay := (end.runQueueDelay - start.runQueueDelay - (end.runTime - start.runTime)) / time.Duration(max(wakeupCount, 1))
		p.runQueueDelay += (min(max(delay, -maxPaceInterval), maxPaceInterval) - p.runQueueDelay) / smoothingFactor
	}
	if seconds := (end.time - start.time).Seconds(); seconds > 0 {
		p.framesPerSecond += (float64(end.frameCount-start.frameCount)/seconds - p.framesPerSecond) / smoothingFactor
		p.hotTurnsPerSecond += (float64(end.hotTurnCount-start.hotTurnCount)/seconds - p.hotTurnsPerSecond) / smoothingFactor
	}
	interval := min(max(paceGain*(p.runQueueDelay-idleRunQueueDelay), 0), maxPaceInterval)
	p.syncInterval = max(p.scaleByTraffic(syncPaceGain*(interval-syncPaceThreshold)), p.syncInterval-p.syncInterval/syncDecayFactor)
	p.interval = p.scaleByTraffic(interval)
	if turnFraction := p.interval.Seconds() * p.hotTurnsPerSecond * minIterationsPerHotTurn; turnFraction > 1 {
		p.interval = time.Duration(float64(p.interval) / turnFraction)
	}
}

// scaleByTraffic shortens an interval in which few frames would arrive.
func (p *pacer) scaleByTraffic(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * min(max(p.framesPerSecond*interval.Seconds()/minFramesPerInterval-1, 0), 1))
}
