package watch

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// Many watchers can need a load at once: when they start, and after a long gap. Their reads would delay
// everything else for seconds, so a hub hands out slots (journal/watch-load.md).
const (
	// No watcher is told to load while maxLoadingTargets keys and prefixes are being loaded.
	maxLoadingTargets = 1024
	// A prefix, whose size is not known, counts as prefixTargetCount keys.
	prefixTargetCount = 16
	// loadTimeout ends the slot of a client that is slow or not consuming frames. One whose reads wait for this
	// server keeps its slot for up to maxLoadDuration.
	loadTimeout     = 100 * time.Millisecond
	maxLoadDuration = timeouts.Backstop
)

// loadTable has the watchers that were told to load and have not reported it.
type loadTable struct {
	loading            []*watcher // may include some whose slot has ended, until the next tick
	loadingTargetCount int
	waitingToLoad      []*watcher // in order of arrival; includes all those with isWaitingToLoad
}

// loadSlot is a part of a watcher.
type loadSlot struct {
	isWaitingToLoad bool
	loadTargetCount int // 0 unless it has a slot
	loadStartedAt   time.Duration
}

func (t *loadTable) hasFreeSlot() bool { return t.loadingTargetCount < maxLoadingTargets }

func (h *Hub) startLoad(w *watcher, targetCount int) {
	h.endLoad(w)
	w.loadSlot = loadSlot{loadTargetCount: targetCount, loadStartedAt: h.Process.Now}
	h.loading, h.loadingTargetCount = append(h.loading, w), h.loadingTargetCount+targetCount
}

func (t *loadTable) endLoad(w *watcher) {
	t.loadingTargetCount -= w.loadTargetCount
	w.loadTargetCount = 0
}

func (h *Hub) waitToLoad(w *watcher) {
	if h.endLoad(w); !w.isWaitingToLoad {
		w.isWaitingToLoad, h.waitingToLoad = true, append(h.waitingToLoad, w)
	}
}

// wakeNextLoader follows the last of h.woken, and reports whether it has added a watcher for a free slot.
func (h *Hub) wakeNextLoader() bool {
	for len(h.woken) == 0 && len(h.waitingToLoad) > 0 && h.hasFreeSlot() {
		w := h.waitingToLoad[0]
		if h.waitingToLoad = fifo.RemoveAt(h.waitingToLoad, 0); w.isWaitingToLoad && !w.isClosed {
			w.isWaitingToLoad, w.dueAt = false, 0
			h.wake(w)
		}
	}
	return len(h.woken) > 0
}

func (h *Hub) expireLoads() {
	h.loading = slices.DeleteFunc(h.loading, func(w *watcher) bool {
		if elapsed := h.Process.Now - w.loadStartedAt; elapsed > maxLoadDuration || elapsed > loadTimeout && !h.IsLoading(w.client) {
			h.endLoad(w)
		}
		return w.loadTargetCount == 0
	})
}
