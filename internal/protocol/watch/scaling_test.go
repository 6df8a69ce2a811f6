package watch

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// listTaggedKeys returns count keys of one shard.
func listTaggedKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("{tag}/%s/%06d", prefix, index))
	}
	return keys
}

// measureCPUTime returns the lowest CPU time of this thread in three runs of the function that prepare returns. It is for
// linear searches, whose steps no test can count. Other processes do not lengthen it, unlike the elapsed time.
func measureCPUTime(t *testing.T, prepare func() (run func())) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readClock := func() time.Duration {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
			t.Fatal(err)
		}
		return time.Duration(now.Nano())
	}
	lowest := time.Duration(math.MaxInt64)
	for range 3 {
		run := prepare()
		runtime.GC()
		start := readClock()
		run()
		lowest = min(lowest, readClock()-start)
	}
	return lowest
}

// waitForWatches ticks until every watch has a consistent frame.
func (h *harness) waitForWatches(t *testing.T) {
	for tickCount := 0; slices.ContainsFunc(h.watchers, func(w *watcher) bool { return !w.isConsistent }); tickCount++ {
		if tickCount == 10_000 {
			t.Fatalf("a watch has no consistent frame after %d ticks", tickCount)
		}
		h.tick()
	}
}

// Both variants remove the same number of subscriptions, in the order in which CloseClient does.
func TestRemovalOfASubscriberDoesNotDependOnTheOthersOfItsKey(t *testing.T) {
	const subscriptionCount = 30_000
	measureRemovals := func(keyCount int) time.Duration {
		targets := listTargets(listTaggedKeys("watched", keyCount), nil)
		return measureCPUTime(t, func() func() {
			table, watchers := targetTable[subscriber]{}, make([]watcher, subscriptionCount)
			for index := range watchers {
				table.add(targets[index%keyCount], &watchers[index])
			}
			return func() {
				for index := range watchers {
					table.remove(targets[index%keyCount], &watchers[index])
				}
			}
		})
	}
	if spread, shared := measureRemovals(1000), measureRemovals(1); shared > 10*spread {
		t.Errorf("%d removals took %v of CPU time with one key and %v with 1,000, expected at most 10 times as long",
			subscriptionCount, shared, spread)
	}
}

// The watcher has none of the locked keys. Another watcher has them all, so their leader reports them.
func TestFrontierDoesNotCostLocksTimesKeys(t *testing.T) {
	const lockCount, searchCount = 5000, 10
	measureSearches := func(keyCount int) time.Duration {
		h, lockedKeys := newHarness(1<<30), listTaggedKeys("written", lockCount)
		h.startWatch(1, &wire.WatchRequest{Keys: listTaggedKeys("watched", keyCount)})
		h.startWatch(2, &wire.WatchRequest{Keys: lockedKeys})
		h.waitForWatches(t)
		h.locks = map[string]uint64{}
		for _, key := range lockedKeys {
			h.locks[key] = h.getTime()
		}
		for range 20 {
			h.tick()
		}
		if count := len(h.shards[h.findShard(lockedKeys[0])].locks); count != lockCount {
			t.Fatalf("the hub knows %d locks, expected %d", count, lockCount)
		}
		return measureCPUTime(t, func() func() {
			return func() {
				for range searchCount {
					h.findFrontier(h.clients[1][1])
				}
			}
		})
	}
	// The absolute limit admits a search with one lookup per key, which takes under 0.1 ms.
	if few, many := measureSearches(1), measureSearches(1000); many > 20*few && many > searchCount*time.Millisecond {
		t.Errorf("beside %d locks, %d searches took %v of CPU time with 1,000 keys and %v with one, expected at most 20 times as long",
			lockCount, searchCount, many, few)
	}
}
