package watch

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
)

// A watcher of keys is woken by what it waits for: a change, an answer, a load slot, or the resolved time of the shard that
// limits its frontier. The next flushes serve it. Ticks serve those that are left, those whose dueAt has come, and after any
// push those of live queries. Each frame is a system call, and commits would wait behind many, so a flush serves only a few.
const (
	// A tick serves firstServedCount watchers at once, and spreads the others over servingPeriod.
	firstServedCount = 2
	servingPeriod    = 10 * time.Millisecond
	wokenPerFlush    = 4
	// A waiting watcher is served again after recheckInterval, or after wakeTimeout if it expects to be woken.
	recheckInterval = 20 * time.Millisecond
	wakeTimeout     = 2 * pushInterval
)

// watcherScheduler is a part of a Hub.
type watcherScheduler struct {
	scheduled       []*watcher // those that may have a frame to send
	due             []*watcher // taken from scheduled by the last tick
	servedCount     int        // of due
	woken           []*watcher // since the last tick; also in scheduled or due
	tickedAt        time.Duration
	tickedPushCount uint64
}

// watcherSchedule is a part of a watcher.
type watcherSchedule struct {
	// It is served again at dueAt or, after nextFrameAt, once it is woken.
	dueAt, nextFrameAt   time.Duration
	awaitedShard         *subscribedShard // nil unless it is scheduled, and in that shard's waiters
	isScheduled, isWoken bool
}

func (h *Hub) schedule(w *watcher) {
	if !w.isScheduled {
		w.isScheduled, h.scheduled = true, append(h.scheduled, w)
	}
}

func (h *Hub) wake(w *watcher) {
	h.schedule(w)
	if w.dueAt = min(w.dueAt, w.nextFrameAt); !w.isWoken && h.Process.Now >= w.dueAt {
		w.isWoken, h.woken = true, append(h.woken, w)
	}
}

// getRecheckTime returns the dueAt of the tick that follows the last one after interval.
func (h *Hub) getRecheckTime(interval time.Duration) time.Duration {
	return h.tickedAt + interval - servingPeriod/2 // ticks are not exactly periodic
}

// awaitResolvedTime makes the next resolved time of the shard with number wake w.
func (h *Hub) awaitResolvedTime(w *watcher, number uint32) {
	shard := &h.shards[number]
	if w.awaitedShard != shard {
		w.awaitedShard, shard.waiters = shard, append(shard.waiters, w)
	}
}

// wakeWaiters follows a resolved time of shard, and the loss of its upstream.
func (h *Hub) wakeWaiters(shard *subscribedShard) {
	for _, w := range shard.waiters {
		if w.awaitedShard == shard {
			w.awaitedShard = nil
			h.wake(w)
		}
	}
	shard.waiters = slices.Delete(shard.waiters, 0, len(shard.waiters))
}

// finishTick serves what the flushes since the last tick have left of its due watchers.
func (h *Hub) finishTick() {
	h.serveDue(len(h.due))
	for _, w := range h.woken {
		w.isWoken = false
	}
	h.due, h.woken = slices.Delete(h.due, 0, len(h.due)), slices.Delete(h.woken, 0, len(h.woken))
	h.servedCount, h.tickedAt = 0, h.Process.Now
}

func (h *Hub) selectDueWatchers() {
	hasNewPush := h.pushCount != h.tickedPushCount
	h.tickedPushCount = h.pushCount
	h.scheduled = slices.DeleteFunc(h.scheduled, func(w *watcher) bool {
		if hasNewPush && w.cursor != nil {
			w.dueAt = min(w.dueAt, w.nextFrameAt)
		}
		isDue := h.Process.Now >= w.dueAt || w.isClosed
		if isDue {
			h.due = append(h.due, w)
		}
		return isDue
	})
}

// Flush serves some woken watchers, and a share of the due ones that grows with the time since the last tick.
func (h *Hub) Flush() {
	if h.servedCount < len(h.due) {
		elapsed := min(h.Process.Now-h.tickedAt, servingPeriod)
		h.serveDue(min(len(h.due), firstServedCount+int(time.Duration(len(h.due))*elapsed/servingPeriod)))
	}
	for range wokenPerFlush {
		if len(h.woken) == 0 && !h.wakeNextLoader() {
			return
		}
		w := h.woken[0]
		w.isWoken, h.woken = false, fifo.RemoveAt(h.woken, 0)
		h.serveIfDue(w)
	}
}

// serveDue serves the watchers of due up to the index end.
func (h *Hub) serveDue(end int) {
	for ; h.servedCount < end; h.servedCount++ {
		w := h.due[h.servedCount]
		w.isScheduled = false
		h.serveIfDue(w)
	}
}

func (h *Hub) serveIfDue(w *watcher) {
	if !w.isClosed && (h.Process.Now < w.dueAt || h.serveWatcher(w)) {
		h.schedule(w)
	} else {
		w.awaitedShard = nil
	}
}
