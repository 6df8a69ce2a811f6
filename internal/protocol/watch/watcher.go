package watch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A watcher's backlog is dropped, and its client reloads, past maxBacklogBytes. While the client is not consuming
	// frames, it is compacted past minCompactedBytes, and again whenever it has doubled.
	maxBacklogBytes   = 16 << 20
	minCompactedBytes = 256 << 10
	// No compaction starts once those since the last tick have visited maxCompactedChanges.
	maxCompactedChanges = 8192
	// A watch is stalled once its frontier has been over maxFrontierLag behind for stallTimeout.
	maxFrontierLag = time.Second
	stallTimeout   = 1500 * time.Millisecond
)

// change is a pushed change, which the backlogs of its watchers share.
type change struct {
	*wire.WatchChange
	directory      uint32
	leader         uint32 // set only by distributeChange
	size           int
	referenceCount int
	detachedItem   *wire.Item // see getDetachedItem
}

// part is what a watcher watches on one shard.
type part struct {
	shard    uint32
	sequence uint64 // of the subscription that covers targets
	targets  []target
}

// watcher is the session server's end of one watch.
type watcher struct {
	client        uint32
	id            uint64
	index         int // in Hub.watchers
	parts         []part
	targetBytes   int
	queuedTargets []target // replaces parts until the hub subscribes to them
	interval      time.Duration
	cursor        *queryCursor // set for a live query, which has no parts, backlog or loads here

	backlog        []*change // in order of arrival, which for one key is the order of versions
	backlogBytes   int
	compactedBytes int // backlogBytes after the last compaction; 0 once changes have been taken or dropped
	// low watermark is the highest commit time that the client may have seen. Its copies are a snapshot once
	// it has all changes below a higher time.
	lowWatermark uint64
	// missedDirectories has, ascending, the directory shards of the keys that the client must load.
	missedDirectories []uint32
	// missedKeys are further keys that it must load.
	missedKeys     map[string]bool
	missedKeyBytes int
	// loadingDirectories has, ascending, those of the loads since the last consistent frame. Until then the client may
	// have other versions than the hub.
	loadingDirectories []uint32
	// held is what the client had when it opened the watch, until the hub has compared it.
	held *heldObjects

	position, reportedPosition, reloadPosition uint64

	delayedSince time.Duration // 0 unless it waits for versions or for a load slot
	stalledSince time.Duration // 0 unless the frontier lagged when last checked

	needsFullReload bool
	isLoaded        bool // the client has read the shards of the frame at reloadPosition
	isConsistent    bool // as the last frame said
	isClosed        bool

	watcherSchedule
	loadSlot
	locationGuess
}

func (w *watcher) isBlocked() bool { return w.position-w.reportedPosition >= wire.WatchWindow }

func (w *watcher) needsReload() bool {
	return w.needsFullReload || len(w.missedDirectories)+len(w.missedKeys) > 0
}

func (w *watcher) addMissedDirectory(shard uint32) {
	w.missedDirectories = insertShard(w.missedDirectories, shard)
}

func insertShard(sortedShards []uint32, shard uint32) []uint32 {
	if index, found := slices.BinarySearch(sortedShards, shard); !found {
		return slices.Insert(sortedShards, index, shard)
	}
	return sortedShards
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(sortedShards, shard)
	return found
}

func (h *Hub) distributeChange(number uint32, pushed *wire.WatchChange) {
	c := &change{WatchChange: pushed, directory: h.findDirectory(pushed.Item.Key), size: measureChange(pushed), leader: h.shards[number].upstream.server}
	h.shards[number].visitMatches(pushed.Item.Key, func(s subscriber) { s.takeChange(h, c) })
}

func (w *watcher) takeChange(h *Hub, c *change) {
	if w.needsFullReload || c.Item.Counter != "" {
		return
	}
	h.RecordLeader(w.client, c.leader)
	h.appendChange(w, c)
	if w.isBlocked() && w.backlogBytes > max(minCompactedBytes, 2*w.compactedBytes) && h.compactedChangeCount < maxCompactedChanges {
		h.compactBacklog(w)
	}
	if w.backlogBytes > maxBacklogBytes {
		h.dropBacklog(w)
	}
	if w.awaitedShard == nil || w.needsFullReload { // a change does not advance the frontier
		h.wake(w)
	}
}

func (h *Hub) appendChange(w *watcher, c *change) {
	if c.referenceCount++; c.referenceCount == 1 {
		h.backlogBytes += c.size
	}
	w.backlog, w.backlogBytes = append(w.backlog, c), w.backlogBytes+c.size
}

// compactBacklog keeps only the last change of each key below the frontier, as a frame would. That raises the low watermark,
// so no cut is shown among the omitted changes.
func (h *Hub) compactBacklog(w *watcher) {
	h.compactedChangeCount += len(w.backlog)
	frontier, _, _ := h.findFrontier(w)
	lastChanges := h.takeLastChanges(w, frontier)
	laterChanges := w.backlog
	w.backlog = nil
	for _, c := range lastChanges {
		if item := c.getDetachedItem(); item != c.Item { // it may stay for long, and must not pin a network buffer
			c = &change{WatchChange: &wire.WatchChange{Item: item, Time: c.Time}, directory: c.directory, size: c.size, detachedItem: item}
		}
		h.appendChange(w, c)
	}
	clear(lastChanges)
	w.backlog, w.compactedBytes = append(w.backlog, laterChanges...), w.backlogBytes
}

func (w *watcher) missChanges(h *Hub, t target) {
	if directory := h.findDirectory(t.text); !h.tracksVersions(t) || containsShard(w.loadingDirectories, directory) {
		w.addMissedDirectory(directory)
	}
	h.wake(w)
}

// removeChanges removes the changes for which isRemoved returns true from w's backlog.
func (h *Hub) removeChanges(w *watcher, isRemoved func(*change) bool) {
	w.compactedBytes = 0
	w.backlog = slices.DeleteFunc(w.backlog, func(c *change) bool {
		if !isRemoved(c) {
			return false
		}
		if c.referenceCount--; c.referenceCount == 0 {
			h.backlogBytes -= c.size
		}
		w.backlogBytes -= c.size
		return true
	})
}

func (h *Hub) dropBacklog(w *watcher) {
	h.removeChanges(w, func(*change) bool { return true })
	w.backlog, w.missedKeys, w.missedKeyBytes, w.needsFullReload = nil, nil, 0, true
}

// limitBacklogs drops the backlogs of at least average size until all fit in BacklogBytes.
func (h *Hub) limitBacklogs() {
	for h.backlogBytes > h.BacklogBytes {
		totalBytes := 0
		for _, w := range h.watchers {
			totalBytes += w.backlogBytes
		}
		for _, w := range h.watchers {
			if w.backlogBytes*len(h.watchers) >= totalBytes {
				h.dropBacklog(w)
				h.wake(w)
			}
		}
	}
}

// findFrontier returns the time below which w's backlog has every change, unless it awaits versions, and the shard
// that limits it. The frontier is 0 if one of its shards is not subscribed.
func (h *Hub) findFrontier(w *watcher) (frontier uint64, limitingShard uint32, isSubscribed bool) {
	frontier = math.MaxUint64
	for i := range w.parts {
		p := &w.parts[i]
		movingCount, earliestDeparture := h.inspectMoves(p)
		if earliestDeparture < frontier { // no change past a move is sent until its target has answered (P5)
			frontier, limitingShard = earliestDeparture, p.shard
		}
		if movingCount == len(p.targets) {
			continue
		}
		shard := &h.shards[p.shard]
		if !shard.isAcknowledged(p.sequence) {
			return 0, p.shard, false
		}
		// The route has changed since the last tick, so the client may have loaded from another leader.
		if !w.isConsistent && shard.routeEpoch != h.Routes.GetEpoch(p.shard) {
			return 0, p.shard, false
		}
		resolvedTime := shard.resolvedTime
		if len(shard.locks) > 0 {
			for _, t := range p.targets {
				resolvedTime = min(resolvedTime, shard.findResolvedTime(t.text, false, t.covers))
			}
		}
		if resolvedTime < frontier {
			frontier, limitingShard = resolvedTime, p.shard
		}
	}
	return frontier, limitingShard, true
}

// checkProgress returns a failure if w is stalled, unless its leaders are only slow. Then a frame says that it is not current.
func (h *Hub) checkProgress(w *watcher) *wire.Failure {
	frontier, shard, _ := h.findFrontier(w)
	if w.cursor != nil {
		frontier, shard = w.cursor.query.findProgress(h)
	}
	switch {
	case frontier+uint64(maxFrontierLag.Microseconds()) > h.Process.GetCommitClockBase():
		w.stalledSince = 0
	case w.stalledSince == 0:
		w.stalledSince = h.Process.Now
	case h.Process.Now-w.stalledSince <= stallTimeout:
	case w.cursor != nil && w.cursor.query.awaitsOnlyPages(h): // another server would have to load them too
		if w.isConsistent {
			w.cursor.minCut = max(w.cursor.minCut, w.cursor.query.cut)
			h.sendFrame(w, &wire.WatchFrame{}, 0)
		}
	case w.cursor == nil && h.isShardPaced(shard):
		if w.stalledSince = h.Process.Now; w.isConsistent { // the first resolved time follows the acknowledgement
			h.sendFrame(w, &wire.WatchFrame{}, 0)
		}
	default:
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the watch waits for shard %d", shard)
	}
	return nil
}

// startInterval follows a consistent frame.
func (h *Hub) startInterval(w *watcher) {
	w.nextFrameAt = h.Process.Now + w.interval
	w.dueAt, w.stalledSince = w.nextFrameAt, 0
}

// serveWatcher sends w's next frame if there is one, and reports whether w must be served again.
func (h *Hub) serveWatcher(w *watcher) (staysScheduled bool) {
	if w.cursor != nil {
		return h.serveCursor(w)
	}
	if w.isBlocked() {
		return false // until the client reports its position
	}
	if w.dueAt = h.getRecheckTime(recheckInterval); h.IsCongested(w.client) {
		return true
	}
	if w.isWaitingToLoad && !h.hasFreeSlot() || h.awaitsVersions(w) {
		w.dueAt = h.getRecheckTime(wakeTimeout)
		h.reportDelay(w)
		return true
	}
	frontier, limitingShard, isSubscribed := h.findFrontier(w)
	if !isSubscribed {
		return true
	}
	w.dueAt = h.getRecheckTime(wakeTimeout)
	if w.held != nil {
		h.resumeWatcher(w)
	}
	if w.needsReload() {
		if h.hasFreeSlot() {
			h.requestReload(w)
		} else {
			h.waitToLoad(w)
		}
		return true
	}
	w.delayedSince = 0
	items, size := h.takeChanges(w, frontier)
	isConsistent := w.isLoaded && frontier > w.lowWatermark
	if len(items) > 0 || (isConsistent && !w.isConsistent) {
		h.sendFrame(w, &wire.WatchFrame{Items: items, Consistent: isConsistent}, size)
		if isConsistent {
			w.loadingDirectories = nil
			h.startInterval(w)
		}
	}
	if staysScheduled = frontier == 0 || len(w.backlog) > 0 || (w.isLoaded && !w.isConsistent); staysScheduled {
		h.awaitResolvedTime(w, limitingShard)
	}
	return staysScheduled
}

// reportDelay tells a client that has waited long that its copies are no longer current.
func (h *Hub) reportDelay(w *watcher) {
	if w.delayedSince = cmp.Or(w.delayedSince, h.Process.Now); w.isConsistent && h.Process.Now-w.delayedSince > maxFrontierLag {
		h.sendFrame(w, &wire.WatchFrame{}, 0)
	}
}

// requestReload tells the client to read the shards and keys with missed changes. Their backlog goes, because
// it may be older than what the client will read.
func (h *Hub) requestReload(w *watcher) {
	targetCount := 0
	for _, p := range w.parts {
		for _, t := range p.targets {
			directory := h.findDirectory(t.text)
			if w.needsFullReload {
				w.addMissedDirectory(directory)
			}
			if isMissed := containsShard(w.missedDirectories, directory); isMissed && t.isPrefix {
				targetCount += prefixTargetCount
			} else if isMissed {
				targetCount++
			}
		}
	}
	h.removeChanges(w, func(c *change) bool {
		return containsShard(w.missedDirectories, c.directory) || w.missedKeys[c.Item.Key]
	})
	frame := &wire.WatchFrame{ReloadShards: slices.Clone(w.missedDirectories)}
	for _, key := range slices.Sorted(maps.Keys(w.missedKeys)) {
		if directory := h.findDirectory(key); !containsShard(w.missedDirectories, directory) {
			frame.ReloadShards, frame.ReloadKeys = insertShard(frame.ReloadShards, directory), append(frame.ReloadKeys, key)
		}
	}
	for _, directory := range frame.ReloadShards {
		w.loadingDirectories = insertShard(w.loadingDirectories, directory)
	}
	h.Process.Counters.WatchReloads++
	h.startLoad(w, targetCount+len(frame.ReloadKeys))
	h.sendFrame(w, frame, w.missedKeyBytes)
	w.missedDirectories, w.missedKeys, w.missedKeyBytes = nil, nil, 0
	w.reloadPosition, w.isLoaded, w.needsFullReload = w.position, false, false
}

// takeLastChanges removes the changes below frontier from w's backlog, and returns the last of each key, in a slice
// that the caller must clear. The times of one key never decrease (H2), so no earlier change of such a key stays behind.
func (h *Hub) takeLastChanges(w *watcher, frontier uint64) []*change {
	due := h.dueChanges[:0]
	h.removeChanges(w, func(c *change) bool {
		if c.Time < frontier {
			due, w.lowWatermark = append(due, c), max(w.lowWatermark, c.Time, c.LatestTime)
		}
		return c.Time < frontier
	})
	slices.SortStableFunc(due, func(a, b *change) int { return strings.Compare(a.Item.Key, b.Item.Key) })
	lastChanges := due[:0]
	for i, c := range due {
		if i+1 == len(due) || due[i+1].Item.Key != c.Item.Key {
			lastChanges = append(lastChanges, c)
		}
	}
	clear(due[len(lastChanges):])
	h.dueChanges = due
	return lastChanges
}

// takeChanges returns the items of takeLastChanges.
func (h *Hub) takeChanges(w *watcher, frontier uint64) (items []*wire.Item, size int) {
	lastChanges := h.takeLastChanges(w, frontier)
	items = make([]*wire.Item, len(lastChanges))
	for i, c := range lastChanges {
		items[i], size = c.Item, size+c.size
	}
	clear(lastChanges)
	return items, size
}

func (h *Hub) sendFrame(w *watcher, frame *wire.WatchFrame, size int) {
	w.position += uint64(1 + size/wire.WatchPositionBytes)
	frame.Id, frame.Position, w.isConsistent = w.id, w.position, frame.Consistent
	if frame.Consistent {
		frame.HighestCommitTime = h.Process.CommitClock.GetHighestCommitTime()
	}
	h.Process.Counters.WatchFrames++
	h.SendFrame(w.client, frame)
}
