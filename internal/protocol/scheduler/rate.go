package scheduler

import (
	"math"
	"time"
)

const (
	// All servers pause their background work for the first quietDuration of each quietPeriod of cluster time. The
	// foreground's latency in the last three quarters of that pause is its baseline. So the baseline follows the
	// foreground's load, the network and the machines, but not the background work.
	quietPeriod   = time.Second
	quietDuration = 80 * time.Millisecond

	// targetSlowdown is the mean foreground latency, as a multiple of its baseline, that background work may cause.
	targetSlowdown = 1.25
	// The rate changes by a factor of e per second for each 1/rateGain by which the slowdown misses its target.
	rateGain = 8
	// minCores is the cost per time that background work always gets.
	minCores = 0.1
	maxCores = 32
)

// The kinds of latency that are compared with a baseline.
const (
	commitLatency = iota
	validationLatency
	latencyKindCount
)

// rateController sets the rate of background work.
type rateController struct {
	// isLimited is false while the cluster has no foreground work.
	isLimited bool
	cores     float64
	// budget is the cost that has been allowed since the start, and previousBudget that at the previous flush.
	budget, previousBudget time.Duration
	// chargedAt is when background work last ran, and exhaustedAt when it last waited for budget.
	chargedAt, exhaustedAt, adjustedAt time.Duration

	requestedAt time.Duration // the last foreground request
	phase       time.Duration // the time since the start of the last pause
	meters      [latencyKindCount]latencyMeter
	slowdown    float64 // of this server's clients; 0: they have too few requests
}

func newRateController() rateController { return rateController{cores: 2 * minCores} }

// advance adds the budget of the time since the previous flush.
func (c *rateController) advance(elapsed time.Duration, clusterTime uint64) {
	const maxStep = 10 * time.Millisecond // a stalled server must not make up for the stall with a burst
	c.phase, c.previousBudget = time.Duration(clusterTime)*time.Microsecond%quietPeriod, c.budget
	if c.phase >= quietDuration {
		c.budget += time.Duration(c.cores * float64(min(elapsed, maxStep)))
		c.budget += time.Duration(minCores * float64(min(max(elapsed-maxStep, 0), quietPeriod)))
	}
}

func (c *rateController) recordLatency(kind int, latency time.Duration) {
	// Selecting by the actual end would omit the slow requests.
	m, startPhase := &c.meters[kind], c.phase-latency
	m.record(latency, startPhase >= quietDuration/4 && startPhase < max(quietDuration-m.baseline, quietDuration/2))
}

func (c *rateController) updateSlowdown(now time.Duration) {
	var sum, weight float64
	for kind := range c.meters {
		m := &c.meters[kind]
		m.update(now, now-c.requestedAt > quietPeriod/2)
		sum, weight = sum+float64(m.lastPeriodCount)*m.getSlowdown(), weight+float64(m.lastPeriodCount)
	}
	const minRequestsPerPeriod = 4 // the cluster's own transactions are rarer
	if c.slowdown = 0; weight >= minRequestsPerPeriod {
		c.slowdown = sum / weight
	}
}

// adjust changes the rate only while it matters, so that it is still right when the next job starts.
func (c *rateController) adjust(now time.Duration, clusterSlowdown float64) {
	elapsed := min(now-c.adjustedAt, quietDuration)
	c.adjustedAt, c.isLimited = now, clusterSlowdown != 0
	headroom, usedAt := max(targetSlowdown-clusterSlowdown, -1), c.exhaustedAt
	if headroom < 0 {
		usedAt = c.chargedAt
	}
	if c.isLimited && now-usedAt <= elapsed && c.phase >= quietDuration {
		c.cores = min(max(c.cores*math.Exp(rateGain*headroom*elapsed.Seconds()), minCores), maxCores)
	}
}

type latencySum struct {
	total time.Duration
	count int
}

func (s *latencySum) add(latency time.Duration) {
	s.total += latency
	s.count++
}

func (s *latencySum) getMean() time.Duration { return s.total / time.Duration(max(s.count, 1)) }

// mergeInto empties s, and moves average towards its mean: by an eighth per sample, up to maxWeight.
func (s *latencySum) mergeInto(average *time.Duration, maxWeight float64) {
	weight := min(float64(s.count)/8, maxWeight)
	if *average == 0 {
		weight = 1
	}
	*average += time.Duration(weight * float64(s.getMean()-*average))
	*s = latencySum{}
}

// latencyMeter compares the recent latency of one kind of request with its baseline.
type latencyMeter struct {
	recent, baseline time.Duration // 0: unknown
	sinceTick, quiet latencySum

	periodEndsAt, sampledAt      time.Duration
	periodCount, lastPeriodCount int
}

func (m *latencyMeter) record(latency time.Duration, isQuiet bool) {
	// noticeableDelay stands for the client's part of the latency. The limit keeps a few requests that have
	// waited for a lock or a failover from dominating the mean.
	const noticeableDelay, maxSlowdown = 250 * time.Microsecond, 5
	if latency += noticeableDelay; m.baseline != 0 {
		latency = min(latency, maxSlowdown*m.baseline)
	}
	m.periodCount++
	if m.sinceTick.add(latency); isQuiet {
		m.quiet.add(latency)
	}
}

func (m *latencyMeter) update(now time.Duration, isIdle bool) {
	const maxMissingCount = 10
	if silence := now - m.sampledAt; m.sinceTick.count > 0 {
		m.sampledAt = now
	} else if isIdle && silence*time.Duration(m.lastPeriodCount) > maxMissingCount*quietPeriod {
		m.periodCount, m.lastPeriodCount = 0, 0 // the foreground has ended
	}
	m.sinceTick.mergeInto(&m.recent, 0.25)
	m.baseline = min(m.baseline, 2*m.recent) // the foreground's load has fallen
	m.lastPeriodCount = max(m.lastPeriodCount, m.periodCount)
	if now >= m.periodEndsAt {
		m.quiet.mergeInto(&m.baseline, 0.5)
		m.periodEndsAt, m.lastPeriodCount, m.periodCount = now+quietPeriod, m.periodCount, 0
	}
}

func (m *latencyMeter) getSlowdown() float64 {
	if m.baseline == 0 {
		return targetSlowdown
	}
	return divide(m.recent, m.baseline)
}
