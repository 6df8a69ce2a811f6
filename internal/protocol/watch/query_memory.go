package watch

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// maxQueryBytes bounds the copies of one live query. They include objects that may soon be members.
const maxQueryBytes = 3 * wire.MaxLiveQueryBytes

// queryMemory is a live query's share of HubConfig.QueryBytes.
type queryMemory struct{ copyBytes, backlogBytes int }

func (q *liveQuery) addCopyBytes(delta int) {
	q.copyBytes += delta
	q.table.usedBytes += delta
}

func (q *liveQuery) addBacklogBytes(delta int) {
	q.backlogBytes += delta
	q.table.usedBytes += delta
}

// handleGrowth follows a new change or page. Past a limit it drops the changes and the bodies of former members, which
// new pages can replace, and fails the query if that is not enough.
func (q *liveQuery) handleGrowth(h *Hub) {
	q.wakeWatchers(h)
	if q.backlogBytes > maxBacklogBytes {
		q.dropBacklogs(h)
	}
	if q.table.usedBytes > h.QueryBytes && q.table.droppedAt != h.tickedAt {
		q.table.droppedAt = h.tickedAt
		h.dropBlockedBacklogs()
	}
	if q.table.usedBytes > h.QueryBytes {
		q.dropBacklogs(h)
	}
	limit := min(maxQueryBytes, h.QueryBytes)
	if q.failure == nil && (q.copyBytes > limit || q.table.usedBytes > h.QueryBytes) {
		q.dropSpareBodies(h)
	}
	if q.copyBytes > limit {
		q.fail(h, wire.NewFailure(wire.Code_CODE_TOO_LARGE, "the live query needs more than %d bytes of the server's memory; give it a lower limit", limit))
	} else if q.table.usedBytes > h.QueryBytes && q.failure == nil {
		q.fail(h, h.buildOverloadFailure())
	}
}

// dropBlockedBacklogs drops the changes of the queries that no watcher has advanced lately.
func (h *Hub) dropBlockedBacklogs() {
	for _, w := range h.watchers {
		if w.cursor != nil && h.Process.Now-w.cursor.query.nextAdvanceAt > maxFrontierLag {
			w.cursor.query.dropBacklogs(h)
		}
	}
}

func (q *liveQuery) dropBacklogs(h *Hub) {
	if q.backlogBytes == 0 {
		return
	}
	for _, s := range q.ranges {
		if len(s.backlog) > 0 {
			s.missChanges(h, s.target)
		}
	}
	for _, s := range q.keySources {
		if len(s.backlog) > 0 {
			s.missChanges(h, s.target)
		}
	}
}

// dropSpareBodies keeps a failure from depending on the size of a former member, which a watcher may not read (A1).
// The sources stay subscribed, because the caller may be iterating over subscribers.
func (q *liveQuery) dropSpareBodies(h *Hub) {
	for _, s := range q.keySources {
		if s.selection != q.selection && len(s.item.Content) > 0 {
			q.addCopyBytes(-len(s.item.Content))
			s.item = &wire.Item{Key: s.target.text, Absent: true}
			s.missChanges(h, s.target)
		}
	}
}

func (h *Hub) buildOverloadFailure() *wire.Failure {
	h.Process.Counters.OverloadRefusals++
	return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the live queries of server %d use its limit of %d bytes", h.Process.Server, h.QueryBytes)
}

// checkResultSize fails q, and returns false, if its members exceed a limit.
func (q *liveQuery) checkResultSize(h *Hub) bool {
	resultBytes := 0
	if q.copyBytes > wire.MaxLiveQueryBytes {
		for _, member := range q.members {
			resultBytes += len(member.item.Key) + len(member.item.Content)
		}
	}
	if max(len(q.members), len(q.memberSources)) > wire.MaxWatchTargets {
		q.fail(h, wire.NewFailure(wire.Code_CODE_TOO_LARGE, "the live query selects more than %d objects; give it a limit", wire.MaxWatchTargets))
	} else if q.getSelectedTotals().GetCount() > wire.MaxWatchedEntries {
		q.fail(h, wire.NewFailure(wire.Code_CODE_TOO_LARGE, "the live query counts more than %d entries; narrow its range, or give a count a limit", wire.MaxWatchedEntries))
	} else if resultBytes > wire.MaxLiveQueryBytes {
		q.fail(h, wire.NewFailure(wire.Code_CODE_TOO_LARGE, "the live query's objects have %d bytes, over the limit of %d", resultBytes, wire.MaxLiveQueryBytes))
	}
	return q.failure == nil
}
