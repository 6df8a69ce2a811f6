package txn

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// countSharedKeys makes 2,000 requests, of which 100 wait at a time. It counts the later half by their shared keys.
func countSharedKeys(drawKeys func(*rand.Rand) []string) map[string]int {
	const requestCount, waitingCount = 2000, 100
	random, counts := rand.New(rand.NewPCG(1, 0)), map[string]int{}
	var table keyCounts
	var requests []*groupRequest
	for index := range requestCount {
		var entries []entry
		for _, key := range drawKeys(random) {
			entries = append(entries, entry{key: key, hash: keyspace.HashKey(key), body: body{hot: true}, change: change{kind: changePut}})
		}
		_, queueHash := table.chooseQueueLocked(entries)
		if requests = append(requests, table.groups.addRequest(entries, queueHash, 0)); index >= waitingCount {
			table.groups.removeRequest(requests[index-waitingCount])
		}
		if index >= requestCount/2 {
			counts[requests[index].sharedKey]++
		}
	}
	return counts
}

func TestOnlyRequestsOnAFewConnectedObjectsShareAKey(t *testing.T) {
	drawPairs := func(setCount, objectCount int) func(*rand.Rand) []string {
		return func(random *rand.Rand) []string {
			set, indexes := random.IntN(setCount), random.Perm(objectCount)
			return []string{fmt.Sprint(set, "/", indexes[0]), fmt.Sprint(set, "/", indexes[1])}
		}
	}
	for name, test := range map[string]struct {
		drawKeys      func(*rand.Rand) []string
		expectedCount int
	}{
		"one set":      {drawPairs(1, 20), 1},
		"three sets":   {drawPairs(3, 10), 3},
		"many objects": {drawPairs(1, 400), 0},
		"depots and their trucks": {func(random *rand.Rand) []string {
			depot := random.IntN(4)
			return []string{fmt.Sprint(depot), fmt.Sprint(depot, "/", random.IntN(12))}
		}, 0},
	} {
		counts := countSharedKeys(test.drawKeys)
		unsharedCount := counts[""]
		if delete(counts, ""); len(counts) != test.expectedCount || test.expectedCount > 0 && unsharedCount > 0 {
			t.Errorf("%s: got the shared keys %v and %d requests without one, expected %d keys", name, counts, unsharedCount, test.expectedCount)
		}
	}
}
