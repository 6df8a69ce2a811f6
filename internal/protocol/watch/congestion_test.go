package watch

import "testing"

func TestWatchesOfACongestedClientWaitAndThenResume(t *testing.T) {
	h, isCongested := startWatches(t), true
	h.IsCongested = func(client uint32) bool { return isCongested && client != 2 }
	h.pageValue = "page"
	h.startLiveQuery(3, "{q}")
	h.publishNow("b", "edit")
	h.expectFrames(t, "2:b=edit 2:consistent")
	isCongested = false
	h.expectFrames(t, "3:{q}=page 3:consistent 1:b=edit 1:consistent")
}
