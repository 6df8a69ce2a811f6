package watch

import (
	"testing"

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
