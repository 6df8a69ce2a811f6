// Package health decides whether a server is so much slower than its peers that they should do its work.
// A slow network, a slow disk and a shortage of CPU all raise one score.
package health

import (
	"slices"
	"time"
)

const (
	// A server is an outlier while its score exceeds twice that of most peers by outlierMargin. It is slow once it has been
	// an outlier for slowDuration longer than it has not, which outlasts most noise of a shared host. With a score of
	// severeScore, slowTickCount ticks suffice. As many end the slowness.
	outlierMargin = 20 * time.Millisecond
	slowDuration  = 450 * time.Millisecond
	severeScore   = 200 * time.Millisecond
	slowTickCount = 20
	// A quorum need not include its leader, so a sync counts only with the weight 1/syncDivisor.
	syncDivisor = 8
	// The tick lag is a mean over tickLagMemory.
	tickLagMemory = 2 * time.Second
	// A read of the disk counts once it has taken readDelayMargin, and a storage that is too full to take writes after
	// fullDurationMargin. Checkpoints under heavy writes fill it for a shorter time.
	readDelayMargin    = 400 * time.Millisecond
	fullDurationMargin = 3 * time.Second
)

// ComputeScore returns the delay that a server adds to the work that it leads or coordinates.
// nearestRoundTrip is that to its nearest replication peer, less the distance between their zones, and localDelay the sum of the results of SmoothTickLag
// and ComputeStorageDelay.
func ComputeScore(nearestRoundTrip, syncLatency, localDelay time.Duration) time.Duration {
	return nearestRoundTrip + syncLatency/syncDivisor + localDelay
}

// ComputeStorageDelay returns the part of the score that is due to the object store. Its oldest running read has
// taken readDelay, and it has refused writes for fullDuration.
func ComputeStorageDelay(readDelay, fullDuration time.Duration) time.Duration {
	return max(readDelay-readDelayMargin, fullDuration-fullDurationMargin, 0)
}

// IsOutlier reports whether delay is far above baselineDelay.
func IsOutlier(delay, baselineDelay time.Duration) bool { return delay > 2*baselineDelay+outlierMargin }

// FindMedian sorts scores, which must not be empty, and returns the upper median.
func FindMedian(scores []time.Duration) time.Duration {
	slices.Sort(scores)
	return scores[len(scores)/2]
}

// SmoothTickLag returns tickLag after a tick that came elapsed after the last one, and was late by lateness because of
// stolen time. A single pause adds little to it.
func SmoothTickLag(tickLag, elapsed, lateness time.Duration) time.Duration {
	sample := max(limitStep(lateness)-outlierMargin, 0)
	return tickLag + (sample-tickLag)*limitStep(elapsed)/tickLagMemory
}

// limitStep keeps one tick from making a server slow.
func limitStep(duration time.Duration) time.Duration {
	return min(duration, tickLagMemory/slowTickCount)
}

// Tracker follows the health of the local server.
type Tracker struct {
	updatedAt   time.Duration
	outlierTime time.Duration // from 0 to slowDuration
	isSlow      bool
	recovery    recoveryPeriod
}

// Update is called on each tick. It compares the server's score with those of its live replication peers, which it sorts.
func (t *Tracker) Update(now, score time.Duration, peerScores []time.Duration) {
	const maxStep = slowDuration / slowTickCount
	step := min(now-t.updatedAt, maxStep)
	if t.updatedAt = now; t.isSlow || score >= severeScore {
		step = maxStep
	}
	if len(peerScores) == 0 || !IsOutlier(score, FindMedian(peerScores)) {
		step = -step
	}
	t.outlierTime = min(max(t.outlierTime+step, 0), slowDuration)
	t.isSlow = t.outlierTime == slowDuration || t.isSlow && t.outlierTime > 0
	if t.isSlow {
		t.recovery.recordStall(now)
	}
}

// IsSlow reports whether the server is slow now.
func (t *Tracker) IsSlow() bool { return t.isSlow }

// IsDegraded reports whether the server is slow, or was so too recently to lead again.
func (t *Tracker) IsDegraded() bool { return t.updatedAt < t.recovery.endsAt }
