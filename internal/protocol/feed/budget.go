package feed

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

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
	// nextLeaders have the first changes after the last chunk, which had chunkBytes.
	nextLeaders []uint32
	chunkBytes  int
}

// nextLeaderCount bounds the pages that a fetch requests beyond its budget.
const nextLeaderCount = 3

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
		next.sum, next.chunkBytes = next.sum+next.byLeader[rate.leader], next.chunkBytes+int(usedBytes)
	}
	slices.SortFunc(finished.rates, func(a, b changeRate) int {
		return cmp.Or(cmp.Compare(a.through, b.through), cmp.Compare(a.leader, b.leader))
	})
	for _, rate := range finished.rates[:min(nextLeaderCount, len(finished.rates))] {
		next.nextLeaders = append(next.nextLeaders, rate.leader)
	}
	*w = next
}

// divideBudget returns leader's part of byteCount, or 0 without weights. A small chunk shows that the changes move between leaders
// faster than the weights follow, so each of the next leaders then gets all of byteCount.
func (w *leaderWeights) divideBudget(byteCount int, leader uint32) int {
	if w.chunkBytes < byteCount*3/4 && slices.Contains(w.nextLeaders, leader) {
		return byteCount
	}
	return int(float64(byteCount) * w.byLeader[leader] / max(w.sum, 1))
}
