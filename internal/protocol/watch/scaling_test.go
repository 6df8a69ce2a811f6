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
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// listTaggedKeys returns count keys of one shard.
func listTaggedKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("{tag}/%s/%06d", prefix, index))
	}
	return keys
}

// askVersions subscribes to keys as a session server does after a change of their leader, and returns their shard.
func (h *harness) askVersions(keys []string) uint32 {
	shard := h.findShard(keys[0])
	subscription := &wire.WatchSubscription{Stream: 1, OpensStream: true, Sequence: 1, Shard: shard, Keys: keys, AsksLocations: true}
	h.publisher.HandleBatch(testServer, &wire.PeerBatch{WatchSubscriptions: []*wire.WatchSubscription{subscription}})
	return shard
}

// tickPublisher discards the publisher's messages.
func (h *harness) tickPublisher() {
	h.Process.Now += tickInterval
	h.publisher.Tick()
	h.Links.TakeLocalBatch()
}

// Every second question is no longer subscribed, so a tick that inspects it removes it. That makes the visits countable.
func TestTickInspectsABoundedNumberOfQuestions(t *testing.T) {
	countRemovedQuestions := func(keyCount int) int {
		h, keys := newHarness(1<<30), listTaggedKeys("watched", keyCount)
		shard := h.askVersions(keys)
		removal := &wire.WatchSubscription{Stream: 1, Sequence: 2, Shard: shard, Remove: true}
		for index := 0; index < keyCount; index += 2 {
			removal.Keys = append(removal.Keys, keys[index])
		}
		h.publisher.HandleBatch(testServer, &wire.PeerBatch{WatchSubscriptions: []*wire.WatchSubscription{removal}})
		earlierCount := len(h.publisher.shards[shard].questions)
		h.tickPublisher()
		return earlierCount - len(h.publisher.shards[shard].questions)
	}
	var violation error
	switch small, large := countRemovedQuestions(5000), countRemovedQuestions(50_000); {
	case small == 0:
		t.Fatal("the tick answered no question")
	case large > 2*small:
		violation = fmt.Errorf("one tick removed %d of 5,000 questions and %d of 50,000, expected at most twice as many", small, large)
	}
	knownbug.ExpectFailure(t, violation)
}

// coldLeaders need one storage read for each key.
type coldLeaders struct {
	*harness
	isCached     map[string]bool
	pendingReads []func(error)
}

func (c *coldLeaders) ReadWatchedKey(shard uint32, key string, detail Detail, loaded func(error)) (*wire.WatchChange, bool) {
	if c.isCached[key] {
		return c.harness.ReadWatchedKey(shard, key, detail, loaded)
	}
	c.isCached[key], c.pendingReads = true, append(c.pendingReads, loaded)
	return nil, true
}

// Each storage read ends before the next tick, so the disk is not the limit.
func TestLeaderWithAColdCacheAnswersAsFastAsItsDiskAllows(t *testing.T) {
	const keyCount = 10_000
	countTicks := func(isCached bool) (tickCount int) {
		h, keys := newHarness(1<<30), listTaggedKeys("watched", keyCount)
		leaders := &coldLeaders{harness: h, isCached: map[string]bool{}}
		for _, key := range keys {
			leaders.isCached[key] = isCached
		}
		h.publisher = NewPublisher(h.Process, h.Links, leaders)
		for shard := h.askVersions(keys); len(h.publisher.shards[shard].questions) > 0; tickCount++ {
			if tickCount == keyCount {
				t.Fatalf("questions remain after %d ticks", tickCount)
			}
			h.tickPublisher()
			for _, loaded := range leaders.pendingReads {
				loaded(nil)
			}
			leaders.pendingReads = nil
		}
		return tickCount
	}
	var violation error
	if warm, cold := countTicks(true), countTicks(false); cold > 2*warm {
		violation = fmt.Errorf("%d versions took %d ticks from storage and %d from the cache, expected at most twice as many", keyCount, cold, warm)
	}
	knownbug.ExpectFailure(t, violation)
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
