package watch

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (h *harness) chooseHintedShard(key string, nearbyLocation uint32) uint32 {
	return wire.DecodeLocation(nearbyLocation, h.findDirectory(key))
}

func (h *harness) locateKey(key string, done func(*wire.Response)) {
	item := &wire.Item{Key: key}
	if object := h.movedObjects[key]; object != nil {
		item.Location = wire.EncodeLocation(object.shard)
	}
	done(&wire.Response{Items: []*wire.Item{item}})
}

// The last key is on its directory, and the one before it in another group.
func TestWatchOfOneGroupDoesNotVisitTheDirectories(t *testing.T) {
	for _, keyCount := range []int{20, 200} {
		h, keys := newHarness(4<<20), make([]string, keyCount)
		for index := range keys {
			keys[index] = fmt.Sprint("truck/", index)
			h.moveObject(keys[index], groupShard)
		}
		h.movedObjects[keys[keyCount-1]].shard = h.findDirectory(keys[keyCount-1])
		h.movedObjects[keys[keyCount-2]].shard = otherGroupShard
		h.startWatch(1, &wire.WatchRequest{Keys: keys})
		h.waitForWatches(t)
		if h.expectSubscribedShardCount(t, 3); h.versionReadCount != keyCount+3 {
			t.Errorf("leaders have answered %d questions, expected one for each of %d keys and 3 redirects", h.versionReadCount, keyCount)
		}
	}
}

func TestFirstTargetsOfAShardCountOnceTowardsThePace(t *testing.T) {
	h, keys := newHarness(4<<20), listTaggedKeys("watched", 100)
	if h.startWatch(1, &wire.WatchRequest{Keys: keys}); h.spentTargetCount != len(keys) || h.shards[h.findShard(keys[0])].upstream == nil {
		t.Errorf("the hub has counted %d targets, expected %d, and a subscription before the next tick", h.spentTargetCount, len(keys))
	}
}

func TestWrongHintToAShardThatLosesItsLeaderStallsNoWatch(t *testing.T) {
	h := newHarness(4 << 20)
	h.ChooseShard = func(string, uint32) uint32 { return groupShard }
	h.startWatch(1, &wire.WatchRequest{Keys: []string{"a"}})
	h.Links.TakeLocalBatch() // the leader has failed
	h.Routes.HandleNotLeader(testServer, groupShard)
	h.closeUpstream(h.upstreams[0])
	h.expectFrames(t, "1:reload(1) 1:consistent")
}
