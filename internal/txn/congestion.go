package txn

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"
)

// The constants come from journal/overload.md.
const (
	// A window lasts for minWindow, for one mean latency and for minWindowCalls, but at most maxWindow.
	minWindow      = 25 * time.Millisecond
	maxWindow      = 125 * time.Millisecond
	minWindowCalls = 32

	// maxSampleLatency keeps a few calls that waited for a failover from dominating the mean.
	maxSampleLatency = 500 * time.Millisecond
	// The mean latency of a call may exceed 1.5 times the baseline by queueingAllowance.
	queueingAllowance = 40 * time.Millisecond
	// Conflicts cost goodput only if their work displaces other work. So the tolerated fraction of
	// conflicting commits falls from idleConflictFraction to saturatedConflictFraction as the latency
	// leaves the baseline by more than latencyNoise.
	idleConflictFraction      = 0.6
	saturatedConflictFraction = 0.13
	latencyNoise              = 2 * time.Millisecond
	// The previous windows' conflict fraction weighs as much as this many commits.
	conflictSmoothingCount = 32
	// A client with less concurrency tolerates more congestion. Otherwise the one with the lowest
	// latency would take the whole cluster.
	fullShareConcurrency = 64

	// The baseline rises only after a baselinePeriod below lowConcurrency. With more, it would follow
	// the latency that the client causes itself.
	baselinePeriod = 500 * time.Millisecond
	lowConcurrency = 32
)

// congestionMeter estimates from one client's calls how far the cluster is from the knee of its
// throughput curve. recordRead, recordCommit and isDue are safe for concurrent use.
type congestionMeter struct {
	callCount, latencySum      atomic.Int64
	commitCount, conflictCount atomic.Int64
	startedAt, dueAt           atomic.Int64 // of the window; monotonic times

	// Reads and commits differ by a sync and a round trip between servers.
	readBaseline, commitBaseline baseline
	periodEndsAt                 time.Duration
	peakConcurrency              float64 // in the baseline's period
	conflictFraction             float64 // smoothed
}

// baseline is the latency of a kind of call without congestion.
type baseline struct {
	latency       time.Duration // 0: unknown
	periodMinimum atomic.Int64  // 0: no call
}

// measurement describes one window.
type measurement struct {
	duration time.Duration
	latency  time.Duration // the mean; 0 if no call ended
	// concurrency is the mean number of calls in progress, by Little's law. It omits the transactions
	// that wait for a hot object, a lost shard or their own function.
	concurrency float64
	// congestion is the cluster's concurrency as a multiple of that at the knee.
	congestion float64
}

func (m *congestionMeter) recordRead(latency time.Duration) {
	m.recordCall(latency)
	m.readBaseline.record(latency)
}

func (m *congestionMeter) recordCommit(latency time.Duration, isConflict bool) {
	m.recordCall(latency)
	if m.commitCount.Add(1); isConflict {
		m.conflictCount.Add(1)
	} else {
		m.commitBaseline.record(latency)
	}
}

func (m *congestionMeter) recordCall(latency time.Duration) {
	m.callCount.Add(1)
	m.latencySum.Add(int64(min(latency, maxSampleLatency)))
}

func (m *congestionMeter) isDue(now time.Duration) bool {
	return int64(now) >= m.dueAt.Load() && m.callCount.Load() >= minWindowCalls || int64(now)-m.startedAt.Load() >= int64(maxWindow)
}

// endWindow starts the next window.
func (m *congestionMeter) endWindow(now time.Duration) measurement {
	window := measurement{duration: now - time.Duration(m.startedAt.Swap(int64(now)))}
	callCount, latencySum := m.callCount.Swap(0), m.latencySum.Swap(0)
	commitCount, conflictCount := float64(m.commitCount.Swap(0)), float64(m.conflictCount.Swap(0))
	m.conflictFraction += (conflictCount - commitCount*m.conflictFraction) / (commitCount + conflictSmoothingCount)
	if callCount > 0 {
		window.latency, window.concurrency = time.Duration(latencySum/callCount), float64(latencySum)/float64(window.duration)
		m.updateBaselines(now, window.concurrency)
		window.congestion = m.computeCongestion(window)
	}
	m.dueAt.Store(int64(now + max(minWindow, window.latency)))
	return window
}

func (m *congestionMeter) computeCongestion(window measurement) float64 {
	latency := float64(max(window.latency, 1))
	byLatency := latency / float64(max(m.readBaseline.latency, m.commitBaseline.latency)*3/2+queueingAllowance)
	idleness := min(float64((m.readBaseline.latency+m.commitBaseline.latency)/2+latencyNoise)/latency, 1)
	byConflicts := m.conflictFraction / (saturatedConflictFraction + (idleConflictFraction-saturatedConflictFraction)*idleness*idleness)
	share := min(max(window.concurrency, minConcurrencyLimit)/fullShareConcurrency, 1)
	return max(byLatency, byConflicts) * math.Sqrt(math.Sqrt(share))
}

func (m *congestionMeter) updateBaselines(now time.Duration, concurrency float64) {
	m.peakConcurrency = max(m.peakConcurrency, concurrency)
	isPeriodOver := now >= m.periodEndsAt
	for _, b := range []*baseline{&m.readBaseline, &m.commitBaseline} {
		minimum := time.Duration(b.periodMinimum.Load())
		if b.latency == 0 || minimum < b.latency || isPeriodOver && m.peakConcurrency < lowConcurrency {
			b.latency = cmp.Or(minimum, b.latency)
		}
		if isPeriodOver {
			b.periodMinimum.Store(0)
		}
	}
	if isPeriodOver {
		m.periodEndsAt, m.peakConcurrency = now+baselinePeriod, 0
	}
}

// record may lose to a concurrent call, which costs only precision.
func (b *baseline) record(latency time.Duration) {
	if minimum := b.periodMinimum.Load(); minimum == 0 || int64(latency) < minimum {
		b.periodMinimum.Store(int64(min(latency, maxSampleLatency)))
	}
}
