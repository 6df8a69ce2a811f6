package watch

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func (h *harness) sendToPublisher(server uint32, subscription *wire.WatchSubscription) {
	h.publisher.HandleBatch(server, &wire.PeerBatch{WatchSubscriptions: []*wire.WatchSubscription{subscription}})
}

// askVersions subscribes to keys as a session server does after a change of their leader, and returns their shard.
func (h *harness) askVersions(keys []string) uint32 {
	shard := h.findShard(keys[0])
	h.sendToPublisher(testServer, &wire.WatchSubscription{Stream: 1, OpensStream: true, Sequence: 1, Shard: shard, Keys: keys, AsksLocations: true})
	return shard
}

// tickPublisher returns the keys that the publisher has answered since the last call.
func (h *harness) tickPublisher() (answeredKeys []string) {
	h.Process.Now += tickInterval
	h.publisher.Tick()
	h.publisher.Flush()
	for _, push := range h.Links.TakeLocalBatch().GetWatchPushes() {
		for _, answer := range push.Changes {
			answeredKeys = append(answeredKeys, answer.Item.Key)
		}
	}
	return answeredKeys
}

// Every second question is no longer subscribed, so a tick that inspects it removes it. That makes the visits countable.
func TestTickInspectsABoundedNumberOfQuestions(t *testing.T) {
	countRemovedQuestions := func(keyCount int) int {
		h, keys := newHarness(1<<30), listTaggedKeys("watched", keyCount)
		shard := h.askVersions(keys)
		s := h.publisher.streams[0]
		for index := 0; index < keyCount; index += 2 {
			h.publisher.shards[shard].remove(target{text: keys[index]}, s)
		}
		h.tickPublisher()
		return keyCount - len(s.shards[shard].questions)
	}
	if small, large := countRemovedQuestions(5000), countRemovedQuestions(50_000); small == 0 || large > 2*small {
		t.Fatalf("one tick removed %d of 5,000 questions and %d of 50,000, expected at most twice as many", small, large)
	}
}

func TestQuestionsOfOneShardDoNotWaitForAllOfAnother(t *testing.T) {
	h, key := newHarness(1<<30), "{other}/key"
	h.askVersions(listTaggedKeys("watched", maxIndexedTargets-1))
	h.sendToPublisher(testServer, &wire.WatchSubscription{Stream: 1, Sequence: 2, Shard: h.findShard(key), Keys: []string{key}, AsksLocations: true})
	if answeredKeys := h.tickPublisher(); answeredKeys[questionsPerTurn] != key {
		t.Fatalf("answer %d is for %q, expected %q", questionsPerTurn, answeredKeys[questionsPerTurn], key)
	}
}

func TestTickIndexesABoundedNumberOfTargets(t *testing.T) {
	const keysPerSubscription = 500
	for _, subscriptionCount := range []int{10, 100} {
		h, keys := newHarness(1<<30), listTaggedKeys("watched", subscriptionCount*keysPerSubscription)
		number := h.askVersions(keys[:keysPerSubscription])
		for index := 1; index < subscriptionCount; index++ {
			h.sendToPublisher(testServer, &wire.WatchSubscription{
				Stream: 1, Sequence: uint64(1 + index), Shard: number, Keys: keys[index*keysPerSubscription:][:keysPerSubscription],
			})
		}
		for previousCount := 0; previousCount < len(keys); h.tickPublisher() {
			s := h.publisher.streams[0]
			count := len(h.publisher.shards[number].byStream[s].targets)
			if count == previousCount || count-previousCount >= maxIndexedTargets+keysPerSubscription || count != int(s.sequence)*keysPerSubscription {
				t.Fatalf("one tick went from %d to %d of %d targets, and acknowledges sequence %d", previousCount, count, len(keys), s.sequence)
			}
			previousCount = count
		}
	}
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

func (h *harness) useColdLeaders() *coldLeaders {
	leaders := &coldLeaders{harness: h, isCached: map[string]bool{}}
	h.publisher = NewPublisher(h.Process, h.Links, leaders)
	return leaders
}

// Each storage read ends before the next tick, so the disk is not the limit.
func TestLeaderWithAColdCacheAnswersAsFastAsItsDiskAllows(t *testing.T) {
	if err := checkColdCacheTicks(t, false); err != nil {
		t.Error(err)
	}
}

// The disk could run any number of reads at once, but maxReadCount limits them.
func TestLeaderWhoseReadsTakeATickAnswersAsFastAsItsDiskAllows(t *testing.T) {
	knownbug.ExpectFailure(t, checkColdCacheTicks(t, true))
}

func checkColdCacheTicks(t *testing.T, isReadOneTickLong bool) error {
	const keyCount = 10_000
	countTicks := func(isCached bool) (tickCount int) {
		h, keys := newHarness(1<<30), listTaggedKeys("watched", keyCount)
		leaders := h.useColdLeaders()
		for _, key := range keys {
			leaders.isCached[key] = isCached
		}
		h.askVersions(keys)
		for answerCount := 0; answerCount < keyCount; tickCount++ {
			if tickCount == keyCount {
				t.Fatalf("questions remain after %d ticks", tickCount)
			}
			answerCount += len(h.tickPublisher())
			for remainingCount := len(leaders.pendingReads); len(leaders.pendingReads) > 0 && (remainingCount > 0 || !isReadOneTickLong); remainingCount-- {
				loaded := leaders.pendingReads[0]
				leaders.pendingReads = leaders.pendingReads[1:]
				loaded(nil)
				h.publisher.Flush()
			}
		}
		return tickCount
	}
	if warm, cold := countTicks(true), countTicks(false); cold > 2*warm {
		return fmt.Errorf("%d versions took %d ticks from storage and %d from the cache, expected at most twice as many", keyCount, cold, warm)
	}
	return nil
}

// No read ends, as if the disk had stalled. Those of an ended leadership never report.
func TestStorageReadsInProgressAreBounded(t *testing.T) {
	h, keys := newHarness(1<<30), listTaggedKeys("watched", 10*maxReadCount)
	leaders := h.useColdLeaders()
	for term := 1; term <= 2; term++ {
		clear(leaders.isCached)
		shard := h.askVersions(keys)
		for range 10 {
			h.tickPublisher()
		}
		if h.publisher.HandleStepDown(shard); len(leaders.pendingReads) != term*maxReadCount {
			t.Fatalf("%d reads were started in %d terms, expected %d in each", len(leaders.pendingReads), term, maxReadCount)
		}
	}
}
