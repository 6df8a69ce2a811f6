package controller

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	throttleInterval = time.Second
	// With fewer commits in an interval, their mean latency is noise, and the cluster is as good as idle.
	minSampleCount = 50
	// Moves are slowed when they raise the mean commit latency by more than this factor and margin.
	maxLatencyFactor = 1.3
	latencyMargin    = 250 * time.Microsecond
)

// throttle limits how many replicas move at once in the whole cluster, by their effect on commits: it
// raises the limit by half each second, and halves it when the commit latency leaves its baseline.
type throttle struct {
	limit    int
	baseline time.Duration // the mean commit latency without moves; 0 if unknown

	sampledAt time.Time
	totals    map[uint64]commitTotals // by incarnation
}

type commitTotals struct{ count, microseconds uint64 }

// update returns the limit, which is at least minimum. movingCount replicas are being copied.
func (t *throttle) update(reports map[uint32]*wire.AdminResponse, movingCount, minimum int) int {
	if t.limit = max(t.limit, minimum); time.Since(t.sampledAt) < throttleInterval {
		return t.limit
	}
	latency := t.sampleLatency(reports)
	switch {
	case latency == 0:
		t.limit = max(min(4*t.limit, 8*movingCount), 8*minimum)
		return t.limit
	case t.baseline == 0:
		t.baseline, t.limit = latency, minimum
	case movingCount == 0:
		t.limit = max(t.limit*3/4, minimum)
	case latency > time.Duration(maxLatencyFactor*float64(t.baseline))+latencyMargin:
		t.limit = max(t.limit/2, minimum)
	case 2*movingCount >= t.limit:
		t.limit += (t.limit + 1) / 2
	}
	// At the minimum, a higher latency is the load's own.
	if latency < t.baseline || movingCount <= minimum {
		t.baseline += (latency - t.baseline) / 4
	}
	return t.limit
}

// sampleLatency returns the mean latency of the commits since the last call, or 0 if there were few.
func (t *throttle) sampleLatency(reports map[uint32]*wire.AdminResponse) time.Duration {
	var increase commitTotals
	totals := map[uint64]commitTotals{}
	for _, report := range reports {
		counters := report.Status.Counters
		current := commitTotals{count: counters["commits_coordinated"], microseconds: counters["commit_microseconds"]}
		if previous, found := t.totals[report.Status.Incarnation]; found {
			increase.count += current.count - previous.count
			increase.microseconds += current.microseconds - previous.microseconds
		}
		totals[report.Status.Incarnation] = current
	}
	t.totals, t.sampledAt = totals, time.Now()
	if increase.count < minSampleCount {
		return 0
	}
	return time.Duration(increase.microseconds/increase.count) * time.Microsecond
}
