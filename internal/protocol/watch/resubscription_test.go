package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// MayHaveChanged takes a version that was never published as a change within the gap.
func (h *harness) MayHaveChanged(_ uint32, key string, since uint64) bool {
	_, isLocked := h.locks[key]
	last := h.lastChanges[key]
	return isLocked || h.movedObjects[key] != nil || h.versions[key] != last.GetItem().GetVersion() || last.GetTime() >= since
}

// watchTaggedKeys returns a harness with a consistent watch of keyCount keys of one shard.
func watchTaggedKeys(t *testing.T, keyCount int) (*harness, []string) {
	h, keys := newHarness(1<<30), listTaggedKeys("watched", keyCount)
	h.startWatch(1, &wire.WatchRequest{Keys: keys})
	h.waitForWatches(t)
	for range keyCount / targetsPerTick { // the hub pays off the watcher's targets
		h.tick()
	}
	return h, keys
}

func TestNewLeaderReadsOnlyTheKeysThatMayHaveChanged(t *testing.T) {
	for _, keyCount := range []int{2000, 20_000} {
		h, keys := watchTaggedKeys(t, keyCount)
		h.versions[keys[0]]++
		h.changeLeader(keys[0])
		h.versionReadCount = 0
		if h.expectFrames(t, "1:reload["+keys[0]+"] 1:consistent"); h.versionReadCount != 1 {
			t.Errorf("the new leader has read %d of %d keys, expected 1", h.versionReadCount, keyCount)
		}
	}
}

// The changed key is in the last batch, and the first is long acknowledged by then.
func TestResubscriptionIsPacedAndShowsNothingBeforeItsLastBatch(t *testing.T) {
	const maxKeysPerTick = (resumedKeysPerTarget + 1) * targetsPerTick
	for _, clusterVersion := range []wire.ClusterVersion{wire.Version3, wire.Version4} {
		h, keys := watchTaggedKeys(t, 10*maxKeysPerTick)
		h.Process.Layout.ClusterVersion = clusterVersion
		shard := &h.shards[h.findShard(keys[0])]
		h.versions[keys[0]]++
		h.changeLeader(keys[0])
		h.frames = nil
		h.tick()
		h.spentTargetCount += 20 * targetsPerTick // as if other shards came first
		if shard.targets.unvisitedCount < len(keys)-maxKeysPerTick {
			t.Fatalf("one tick has left %d of %d keys, expected it to take at most %d", shard.targets.unvisitedCount, len(keys), maxKeysPerTick)
		}
		for previousCount := shard.targets.unvisitedCount; previousCount > 0; previousCount = shard.targets.unvisitedCount {
			if h.tick(); previousCount-shard.targets.unvisitedCount > maxKeysPerTick {
				t.Fatalf("one tick has subscribed to %d keys, expected at most %d", previousCount-shard.targets.unvisitedCount, maxKeysPerTick)
			}
			if shard.targets.unvisitedCount > 0 && shard.resolvedTime != 0 {
				t.Fatalf("the shard has a resolved time while %d keys are not subscribed", shard.targets.unvisitedCount)
			}
		}
		h.expectFrames(t, "1:reload["+keys[0]+"] 1:consistent")
	}
}

// commitDuringGap gives key a version that no leader pushes.
func (h *harness) commitDuringGap(key string, commitTime uint64) {
	h.versions[key]++
	h.lastChanges[key], h.locks = &wire.WatchChange{Item: &wire.Item{Version: h.versions[key]}, Time: commitTime}, nil
	h.changeLeader(key)
}

func TestResumptionCoversAWriteThatWasUndecidedBelowTheResolvedTime(t *testing.T) {
	h := startWatches(t)
	voteTime := h.getTime()
	h.locks = map[string]uint64{"a": voteTime}
	h.expectFrames(t, "")
	h.commitDuringGap("a", voteTime)
	h.expectFrames(t, "1:reload[a] 1:consistent")
}

// The last resolved time came before the subscription to the key, and thus without its lock.
func TestKeyThatWasAnsweredAfterTheResolvedTimeIsNotResumed(t *testing.T) {
	const key = "{t}/late"
	h := newHarness(4 << 20)
	h.startWatch(1, &wire.WatchRequest{Keys: []string{"{t}/early"}})
	voteTime := h.getTime()
	h.locks = map[string]uint64{key: voteTime}
	h.expectFrames(t, "1:reload(1) 1:consistent")
	shard := &h.shards[h.findShard(key)]
	for push := shard.resolvedPush; shard.resolvedPush == push; {
		h.tick()
	}
	h.startWatch(2, &wire.WatchRequest{Keys: []string{key}})
	for h.keys[key].state != keyLocated {
		h.tick()
	}
	if len(shard.locks) > 0 || shard.resolvedTime <= voteTime {
		t.Fatalf("the shard has the locks %v and the resolved time %d, expected none and one above %d", shard.locks, shard.resolvedTime, voteTime)
	}
	h.commitDuringGap(key, voteTime)
	if h.expectFrames(t, "2:reload(1) 2:consistent"); !h.keys[key].hasVersion(1) {
		t.Errorf("the hub has version %d of %q, expected 1", h.keys[key].version, key)
	}
}

// So many announcements need several pushes, of which only the last may acknowledge their subscription.
func TestAcknowledgementFollowsAllAnnouncements(t *testing.T) {
	h, keys := newHarness(1<<30), listTaggedKeys("watched", 2000)
	h.sendToPublisher(testServer, &wire.WatchSubscription{Stream: 1, OpensStream: true, Sequence: 1, Shard: h.findShard(keys[0]), ResumedKeys: keys})
	if pushes := h.Links.TakeLocalBatch().GetWatchPushes(); len(pushes) == 0 || pushes[0].Sequence != 0 || len(pushes[0].Changes) == len(keys) {
		t.Fatalf("got %d pushes, expected a first one with a part of the announcements and sequence 0", len(pushes))
	}
}

// Other streams leave this one a batch every 40 ms, so its resubscription takes longer than a watch may stall.
func TestResubscriptionFollowsThePaceOfABusyLeader(t *testing.T) {
	h, keys := watchTaggedKeys(t, 100*targetsPerTick)
	shard := &h.shards[h.findShard(keys[0])]
	h.changeLeader(keys[0])
	for tickCount := 0; tickCount == 0 || !shard.isAcknowledged(0); tickCount++ {
		if h.publisher.indexedTargetCount = 2 * maxIndexedTargets; tickCount%4 == 0 {
			h.publisher.indexedTargetCount--
		}
		if h.tick(); len(h.publisher.streams[0].backlog) > 2*resumedKeysPerTarget {
			t.Fatalf("the leader has %d waiting batches, expected at most %d", len(h.publisher.streams[0].backlog), 2*resumedKeysPerTarget)
		}
		if failure := h.HandleRequest(1, &wire.WatchRequest{Id: 1}); failure != nil {
			t.Fatalf("the watch has failed after %d ticks: %v", tickCount, failure)
		}
	}
}

// The route's epoch changes while the leader keeps the subscription. The hub drops a push while the shard is detached, and
// gets a later one of the old subscription, with a departure, after it has attached the shard again.
func TestDepartureOfAnEarlierSubscriptionDoesNotHideADroppedWrite(t *testing.T) {
	for _, linkDelay := range []time.Duration{0, 100 * time.Millisecond} {
		for departureTick := range 20 {
			h := startWatches(t)
			h.linkDelay = linkDelay
			runTicks := func(count int) {
				for range count {
					h.tick()
				}
			}
			runTicks(30)
			h.frames = nil
			h.publishNow("a", "1") // one transaction
			h.publishNow("b", "1")
			runTicks(6 * int(linkDelay) / int(100*time.Millisecond))
			h.changeLeader("a")
			h.spentTargetCount = 13 * targetsPerTick // other shards are resubscribed first
			runTicks(departureTick)
			h.moveObject("a", groupShard)
			runTicks(100)
			hasWrite := false
			for _, frame := range h.frames {
				if frame.Id != 1 {
					continue
				}
				hasWrite = hasWrite || len(frame.ReloadShards) > 0 || slices.ContainsFunc(frame.Items, func(item *wire.Item) bool { return item.Key == "a" })
				if frame.Consistent && !hasWrite {
					t.Fatalf("with a delay of %v and a departure at tick %d, a consistent frame has the write of b without that of a", linkDelay, departureTick)
				}
			}
			if !hasWrite || !h.clients[1][1].isConsistent {
				t.Fatalf("with a delay of %v and a departure at tick %d, the watcher has the frames %v, expected one with a", linkDelay, departureTick, h.frames)
			}
		}
	}
}

// The dropped write precedes the departure, so the live query's copy is not complete up to that.
func TestDepartureBeforeTheResubscriptionReportsTheGap(t *testing.T) {
	h := newHarness(4 << 20)
	h.startLiveQuery(1, "a")
	h.expectFrames(t, "1:a= 1:consistent")
	number := h.findShard("a")
	shard := &h.shards[number]
	source := shard.subscribers[target{text: "a"}][0].(*keySource)
	shard.targets.startVisit()
	departure := &wire.WatchChange{Item: &wire.Item{Key: "a"}, NextShard: new(uint32(groupShard)), Time: h.getTime()}
	if h.applyChange(number, departure); source.findFrontier(h.Hub) != 0 {
		t.Fatalf("the copy is complete below %d, expected 0", source.findFrontier(h.Hub))
	}
}

func TestDepartureMayPrecedeTheSubscriptionThatItsPushAcknowledges(t *testing.T) {
	h := startWatches(t)
	shard := &h.shards[h.findShard("a")]
	h.changeLeader("a")
	h.followLeaders()
	departure := &wire.WatchChange{Item: &wire.Item{Key: "a"}, NextShard: new(uint32(groupShard)), Time: h.getTime()}
	if h.applyPush(shard.upstream, &wire.WatchPush{Sequence: shard.generation, Changes: []*wire.WatchChange{departure}}); h.keys["a"].state != keyUnlocated {
		t.Fatalf("the key has state %d, expected keyUnlocated", h.keys["a"].state)
	}
}

// The first builds of cluster version 4 acknowledge a subscription without its resumed keys.
func TestLeaderThatIgnoresResumedKeysIsAskedForThem(t *testing.T) {
	h := startWatches(t)
	h.editBatch = func(batch *wire.PeerBatch) {
		for _, subscription := range batch.WatchSubscriptions {
			subscription.ResumedKeys = nil
		}
		for _, push := range batch.WatchPushes {
			push.ResumesKeys = false
		}
	}
	h.commitDuringGap("a", h.getTime())
	h.expectFrames(t, "1:reload[a] 1:consistent")
	h.publishNow("a", "2")
	h.expectFrames(t, "1:a=2 1:consistent")
}
