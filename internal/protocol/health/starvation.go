package health

import "time"

const (
	// The stolen delay is a mean over stolenDelayMemory, of samples of at most maxStolenSample. So only stalls that
	// recur for about half a second can make a server starved.
	stolenDelayMemory = 4 * time.Second
	maxStolenSample   = 10 * time.Millisecond
	maxStolenStep     = 30 * time.Millisecond
	// A server becomes starved when its stolen delay exceeds twice the median of its peers by starvationMargin. It stays so
	// until the delay has been below two thirds of that limit for starvationMemory.
	starvationMargin = time.Millisecond
	starvationMemory = 10 * time.Second
)

// LoopTimes describes the event loop between two ticks. Work moves with the shards and sessions, so it is no reason to
// hand them over. Stolen time stays with the machine.
type LoopTimes struct {
	Work   time.Duration // the loop has computed
	Stolen time.Duration // the loop was ready to run, and neither it nor another thread of its process accounts for the delay
}

// ComputeLoopTimes takes the time for which the loop was awake, the time by which its sleeps exceeded their timeouts, and
// the CPU time of the whole process. Other threads can delay the loop only while they occupy all coreCount cores, so the
// result never counts the process's own work as stolen.
func ComputeLoopTimes(awakeTime, oversleptTime, cpuTime time.Duration, coreCount int) LoopTimes {
	work := min(awakeTime, cpuTime)
	displacedTime := (cpuTime - work) / time.Duration(coreCount)
	return LoopTimes{Work: work, Stolen: max(awakeTime+oversleptTime-work-displacedTime, 0)}
}

// IsBacklogged reports whether the loop has computed for most of elapsed. Replies then wait in its own queues, so its round
// trips do not measure the network.
func (t LoopTimes) IsBacklogged(elapsed time.Duration) bool { return t.Work > elapsed*3/4 }

// Starvation detects a machine that keeps taking the CPU from the event loop, for too short a time to make the server slow.
// The measure needs no load, so it lasts when the server has handed its work over.
type Starvation struct {
	stolenDelay  time.Duration
	starvedUntil time.Duration
}

// RecordTick takes a tick that came elapsed after the last one, and was late by stolenLateness because of stolen time.
func (s *Starvation) RecordTick(elapsed, stolenLateness time.Duration) {
	s.stolenDelay += (min(stolenLateness, maxStolenSample) - s.stolenDelay) * min(elapsed, maxStolenStep) / stolenDelayMemory
}

// CompareWithPeers takes the stolen delays of the live replication peers, which it sorts.
func (s *Starvation) CompareWithPeers(now time.Duration, peerDelays []time.Duration) {
	if len(peerDelays) == 0 {
		return
	}
	limit := computeStarvationLimit(FindMedian(peerDelays))
	if s.IsStarved(now) {
		limit = limit * 2 / 3
	}
	if s.stolenDelay > limit {
		s.starvedUntil = now + starvationMemory
	}
}

func computeStarvationLimit(baselineDelay time.Duration) time.Duration {
	return 2*baselineDelay + starvationMargin
}

// GetStolenDelay returns the mean time by which stolen time delays an input.
func (s *Starvation) GetStolenDelay() time.Duration { return s.stolenDelay }

// IsStarved reports whether the server should leave its work to its peers.
func (s *Starvation) IsStarved(now time.Duration) bool { return now < s.starvedUntil }
