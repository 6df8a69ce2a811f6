package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestClosedClientIsUnsubscribedInBoundedSteps(t *testing.T) {
	const keyCount = 100
	for name, buildRequest := range map[string]func(keys []string) *wire.WatchRequest{
		"watches":      func(keys []string) *wire.WatchRequest { return &wire.WatchRequest{Keys: keys} },
		"live queries": func(keys []string) *wire.WatchRequest { return &wire.WatchRequest{Query: &wire.LiveQuery{Roots: keys}} },
	} {
		for _, watchCount := range []int{30, 300} {
			h := newHarness(1 << 30)
			for index := range watchCount {
				request := buildRequest(listTaggedKeys(fmt.Sprint(index), keyCount))
				request.Id = uint64(1 + index)
				h.HandleRequest(1, request)
			}
			for range 20 + watchCount {
				h.tick()
			}
			remainingCount, frameCount := len(h.keys), len(h.frames)
			if remainingCount != watchCount*keyCount {
				t.Fatalf("%d %s have subscribed to %d keys, expected %d each", watchCount, name, remainingCount, keyCount)
			}
			h.CloseClient(1)
			for range 20 + watchCount {
				if removedCount := remainingCount - len(h.keys); removedCount > removalsPerTick+keyCount {
					t.Fatalf("one step removed %d subscriptions of %d %s, expected about %d", removedCount, watchCount, name, removalsPerTick)
				}
				remainingCount = len(h.keys)
				h.publishNow(listTaggedKeys(fmt.Sprint(watchCount-1), 1)[0], "changed")
				h.tick()
			}
			if sum := len(h.keys) + len(h.upstreams) + h.targetBytes + h.backlogBytes + h.queries.usedBytes; sum != 0 || len(h.frames) != frameCount {
				t.Errorf("%d closed %s left state of size %d and got %d frames, expected none", watchCount, name, sum, len(h.frames)-frameCount)
			}
		}
	}
}

func TestTargetTableAgreesWithASetOfSubscribers(t *testing.T) {
	random, shared := rand.New(rand.NewPCG(1, 2)), target{text: "shared"}
	table, isSubscribed := targetTable[int]{}, map[int]bool{}
	for step := range 20_000 {
		subscriber, isGrowing := random.IntN(3*maxSearchedSubscribers), step/1000%2 == 0
		if isGrowing && !isSubscribed[subscriber] {
			table.add(shared, subscriber)
			isSubscribed[subscriber] = true
		} else if !isGrowing || random.IntN(4) == 0 {
			table.remove(shared, subscriber)
			delete(isSubscribed, subscriber)
		}
		visitedCount := 0
		table.visitMatches(shared.text, func(visited int) {
			if visitedCount++; !isSubscribed[visited] || !table.contains(shared, visited) {
				t.Fatalf("step %d visited subscriber %d, which the set or the index lacks", step, visited)
			}
		})
		if visitedCount != len(isSubscribed) || len(table.indexes) > len(table.subscribers) {
			t.Fatalf("step %d left %d subscribers and %d indexes, expected %d subscribers", step, visitedCount, len(table.indexes), len(isSubscribed))
		}
	}
}
