package watch

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestWaitingWatcherIsServedOncePerResolvedTime(t *testing.T) {
	const periodCount = 20
	h, servedCount := startWatches(t), 0
	h.locks = map[string]uint64{"a": h.getTime()}
	h.publishNow("b", "1")
	h.expectFrames(t, "2:b=1 2:consistent")
	h.IsCongested = func(uint32) bool { // the first step of serveWatcher
		servedCount++
		return false
	}
	for range periodCount * pushInterval / tickInterval {
		h.tick()
	}
	if servedCount > periodCount {
		t.Errorf("the watcher was served %d times for %d resolved times, expected once for each", servedCount, periodCount)
	}
}

func TestFlushesAfterAPushSendAFewFramesEach(t *testing.T) {
	const watchCount = 10 * wokenPerFlush
	h := newHarness(4 << 20)
	for client := range uint32(watchCount) {
		h.startWatch(1+client, &wire.WatchRequest{Keys: []string{"a"}})
	}
	h.waitForWatches(t)
	h.frames = nil
	changeTime := h.getTime()
	for h.publishNow("a", "1"); h.shards[h.findShard("a")].resolvedTime <= changeTime; {
		h.tick()
	}
	for expected := wokenPerFlush; expected <= watchCount; expected += wokenPerFlush {
		if h.Flush(); len(h.frames) != expected {
			t.Fatalf("%d frames were sent, expected %d", len(h.frames), expected)
		}
	}
}

func TestFreeLoadSlotGoesToTheFirstWaitingWatcherAtOnce(t *testing.T) {
	h, keys := newHarness(4<<20), listTaggedKeys("watched", maxLoadingTargets)
	h.isSlowClient, h.IsLoading = true, func(uint32) bool { return true }
	for client := range uint32(5) {
		h.startWatch(1+client, &wire.WatchRequest{Keys: keys})
		for range 7 {
			h.tick()
		}
	}
	for id := uint64(1); id <= 5; id++ {
		if len(h.frames) != 1 || h.frames[0].Id != id {
			t.Fatalf("got the frames %v, expected only a reload of watch %d", h.frames, id)
		}
		h.HandleRequest(uint32(id), &wire.WatchRequest{Id: id, Position: 1, LoadedPosition: 1})
		h.frames = nil
		h.Flush()
	}
}
