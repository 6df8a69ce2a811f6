package feed

import "github.com/dalmoor-freight/qgraph/internal/base/committime"

// changeRate is the size of one leader's response to a fetch, and the time that it covers.
type changeRate struct {
	leader    uint32
	byteCount int
	through   committime.Time
}

// leaderWeights has each leader's part of the bytes of the recent chunks, while a fetcher is behind the end of the feed. A chunk ends
// where the first leader has used its budget, so equal budgets would reduce it to the budget of the busiest one.
type leaderWeights struct {
	byLeader map[uint32]float64
	sum      float64
}

// weightDecay is the part of a weight that remains after one more fetch.
const weightDecay = 0.75

// recordFetch assumes that the changes of each response are evenly spread over its time.
func (w *leaderWeights) recordFetch(finished *fetch) {
	if finished.failure != nil || !finished.isTruncated || finished.through <= finished.after {
		*w = leaderWeights{}
		return
	}
	next := leaderWeights{byLeader: make(map[uint32]float64, len(finished.rates))}
	for _, rate := range finished.rates {
		usedBytes := float64(rate.byteCount) * float64(finished.through-finished.after) / float64(rate.through-finished.after)
		next.byLeader[rate.leader] = float64(weightDecay*w.byLeader[rate.leader]) + usedBytes
		next.sum += next.byLeader[rate.leader]
	}
	*w = next
}

// divideBudget returns leader's part of byteCount, or 0 without weights.
func (w *leaderWeights) divideBudget(byteCount int, leader uint32) int {
	return int(float64(byteCount) * w.byLeader[leader] / max(w.sum, 1))
}
