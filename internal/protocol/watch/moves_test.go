package watch

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const groupShard, otherGroupShard = 7, 8

// movedObject is the state of an object that has moved, for the fake Leaders.
type movedObject struct {
	shard       uint32
	item        *wire.Item
	isUndecided bool
}

func (h *harness) ReadWatchedKey(shard uint32, key string, detail Detail, _ func(error)) (*wire.WatchChange, bool) {
	if detail >= Page {
		if h.isPageLoading(key) {
			return nil, false
		}
		h.pageCount++
		return &wire.WatchChange{Item: &wire.Item{Key: key, Version: 1, Content: []byte(h.pageValue)}, Page: &wire.WatchPage{}}, false
	}
	h.versionReadCount++
	state := &wire.WatchChange{Item: &wire.Item{Key: key, Version: h.versions[key], Absent: h.versions[key] == 0}}
	switch object, directory := h.movedObjects[key], h.findDirectory(key); {
	case object == nil:
	case object.isUndecided:
		return nil, false
	case shard == object.shard:
		state.Item, state.LatestTime = object.item, committime.ToMicroseconds(h.Process.CommitClock.GetHighestTime())
	case shard == directory:
		state.NextShard = &object.shard
	default:
		state.NextShard = &directory
	}
	return state, false
}

// moveObject commits a move that keeps version 1, and returns its commit time.
func (h *harness) moveObject(key string, shard uint32) uint64 {
	h.movedObjects[key] = &movedObject{shard: shard, item: &wire.Item{Key: key, Version: 1, Content: []byte("moved")}}
	departure := &wire.WatchChange{Item: &wire.Item{Key: key, Version: 1}, NextShard: &shard, Time: h.getTime()}
	h.publisher.PublishChange(h.findShard(key), departure)
	return departure.Time
}

func (h *harness) expectSubscribedShardCount(t *testing.T, expected int) {
	t.Helper()
	count := 0
	for _, shard := range h.publisher.shards {
		if shard != nil {
			count++
		}
	}
	if count != expected {
		t.Fatalf("%d shards have subscriptions, expected %d", count, expected)
	}
}

func TestWatchOfOneGroupSubscribesToOneShard(t *testing.T) {
	h, keys := newHarness(4<<20), []string{"a", "b", "c"}
	for _, key := range keys {
		h.moveObject(key, groupShard)
	}
	h.startWatch(1, &wire.WatchRequest{Keys: keys})
	h.expectFrames(t, "1:reload(3) 1:consistent")
	h.expectSubscribedShardCount(t, 1)
	if shard, _ := h.FindWatchedShard("a"); shard != groupShard {
		t.Fatalf("reads are sent to shard %d, expected %d", shard, groupShard)
	}
	h.CloseClient(1)
	h.expectFrames(t, "")
	if h.expectSubscribedShardCount(t, 0); len(h.keys) != 0 {
		t.Fatalf("keys remain: %v", h.keys)
	}
}

func TestWatchFollowsAMoveWithoutAReload(t *testing.T) {
	h := startWatches(t)
	h.moveObject("a", groupShard)
	h.movedObjects["a"].shard = otherGroupShard // it has moved again before the subscription arrives
	h.expectFrames(t, "1:a=moved 1:consistent")
	h.publishNow("a", "1")
	h.expectFrames(t, "1:a=1 1:consistent")
	h.expectSubscribedShardCount(t, 3)
}

func TestFrontierWaitsForAMovedObject(t *testing.T) {
	h := startWatches(t)
	h.publish("b", "1", h.moveObject("a", groupShard), 0)
	h.movedObjects["a"].isUndecided = true
	h.expectFrames(t, "2:b=1 2:consistent")
	h.movedObjects["a"].isUndecided = false
	h.expectFrames(t, "1:a=moved 1:b=1 1:consistent")
}

func TestOnlyAChangedBodyExcludesTheCutsBeforeItsAnswer(t *testing.T) {
	for version, expected := range map[uint64]string{1: "1:a=moved 1:consistent", 2: "1:a=moved"} {
		h := startWatches(t)
		h.locks = map[string]uint64{"b": h.moveObject("a", groupShard) + 1}
		h.movedObjects["a"].item.Version = version
		h.Process.Now += tickInterval
		h.Process.AdvanceCommitClock()
		h.expectFrames(t, expected)
	}
}

func TestNewLeaderRedirectsTheWatchOfAMovedObject(t *testing.T) {
	h := startWatches(t)
	h.movedObjects["a"] = &movedObject{shard: groupShard, item: &wire.Item{Key: "a"}} // the departure was never pushed
	h.Routes.HandleRoute(testServer, &wire.Route{Shard: h.findShard("a"), Leader: testServer, Round: 2})
	h.expectFrames(t, "1:reload[a] 1:consistent")
	if shard := h.findShard("a"); shard != groupShard {
		t.Fatalf("the key is subscribed on shard %d, expected %d", shard, groupShard)
	}
}

func TestLiveQueryRepeatsAPageRequestOfAMovedObjectForANewLeader(t *testing.T) {
	h := newHarness(4 << 20)
	h.startLiveQuery(1, "a")
	h.expectFrames(t, "1:a= 1:consistent")
	h.moveObject("a", groupShard)
	h.movedObjects["a"].isUndecided = true
	h.pageReadyAt = map[string]time.Duration{"a": h.Process.Now + time.Hour}
	h.expectFrames(t, "")
	h.changeLeader("a")
	h.expectFrames(t, "")
	h.movedObjects["a"].isUndecided, h.pageReadyAt = false, nil
	h.expectFrames(t, "")
	h.publishVersion("a", "edit", 2)
	h.expectFrames(t, "1:a=edit 1:consistent")
}

// Otherwise the object would arrive only after the period's resolved times, and its watchers would wait for the next ones.
func TestDepartureIsPushedAtOnce(t *testing.T) {
	h := startWatches(t)
	for h.publisher.pushDeadline != 0 {
		h.tick()
	}
	h.moveObject("a", groupShard)
	h.publisher.Flush()
	if pushes := h.Links.TakeLocalBatch().GetWatchPushes(); len(pushes) != 1 || len(pushes[0].Changes) != 1 {
		t.Fatalf("got the pushes %v, expected one with the departure", pushes)
	}
}
