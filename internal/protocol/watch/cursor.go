package watch

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
)

const (
	// cursorBytes is what a live query's watcher counts towards HubConfig.TargetBytes.
	cursorBytes = 512
	// maxFrameBytes is the size at which an update continues in another frame.
	maxFrameBytes = 256 << 10
	// An outdated update is dropped if no frame of it could be sent for updateTimeout, because it pins old objects.
	// On a slow link, a window waits behind those of the client's other watches.
	updateTimeout = time.Minute
)

// queryCursor is what a watcher's client has of a live query's result.
type queryCursor struct {
	query    *liveQuery
	index    int // in query.watchers
	minCut   uint64
	revision uint64
	list     *memberList
	// skippedCut is that of the result that has been withheld since the last update, or 0.
	skippedCut uint64

	sending   *update // or nil
	sentCount int     // of sending.items
	sentAt    time.Duration
}

func (h *Hub) openCursor(w *watcher, definition *wire.LiveQuery, plan *query.Plan) *wire.Failure {
	q, failure := h.openQuery(definition, plan, h.GetMemberFilter(w.client))
	if failure != nil {
		return failure
	}
	if q.failure != nil {
		return h.selectFailure(w.client, q)
	}
	q.minCut = h.readClock() // which the request's client time has raised (H3)
	w.cursor = &queryCursor{query: q, index: len(q.watchers), minCut: q.minCut, list: &memberList{}}
	q.watchers = append(q.watchers, w)
	return nil
}

func (h *Hub) closeCursor(w *watcher) {
	if w.cursor == nil {
		return
	}
	q, lastIndex := w.cursor.query, len(w.cursor.query.watchers)-1
	last := q.watchers[lastIndex]
	q.watchers[w.cursor.index], last.cursor.index = last, w.cursor.index
	q.watchers[lastIndex], w.cursor = nil, nil
	if q.watchers = q.watchers[:lastIndex]; lastIndex == 0 {
		q.close(h)
	}
}

// serveCursor is serveWatcher for a live query. A query advances only when one of its watchers is served.
func (h *Hub) serveCursor(w *watcher) (staysScheduled bool) {
	c, q := w.cursor, w.cursor.query
	w.dueAt = h.getRecheckTime(recheckInterval)
	if !w.isBlocked() {
		q.advance(h)
	}
	failure, canSend := h.selectFailure(w.client, q), func() bool { return !w.isBlocked() && !h.IsCongested(w.client) }
	needsUpdate := func() bool { return q.result.revision > c.revision || !w.isConsistent }
	if failure == nil && c.sending == nil && canSend() && q.result.cut >= c.minCut && needsUpdate() && !c.skipOutdatedResult(h) {
		c.sending, c.sentCount = q.result.findUpdate(c.revision, c.list, q.definition.Counters), 0
		if c.sentAt, c.skippedCut = h.Process.Now, 0; w.held != nil {
			c.sending = new(*c.sending) // other watchers share it
			c.sending.items = w.held.omitHeldBodies(c.sending.items)
		}
		failure = h.checkRights(w.client, c.sending.edit)
	}
	if failure != nil {
		if c.revision == 0 && q.hasDroppedIndex(h) { // the drop may precede the watch, and the client's next one finds any replacement
			failure = wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %d had an outdated definition of index %q", h.Process.Server, q.plan.Index.Definition.Name)
		} else if q.hasDroppedIndex(h) && h.IsIndexRebuilt(q.plan.Index) {
			failure = wire.NewFailure(wire.Code_CODE_RETRY, "index %q has been rebuilt", q.plan.Index.Definition.Name)
		}
		h.sendFrame(w, &wire.WatchFrame{Failure: failure}, 0)
		h.CloseWatch(w.client, w.id)
		return false
	}
	if c.revision == 0 || c.sending != nil {
		w.dueAt = 0 // each tick can load another level, or send another window
	}
	for c.sending != nil && canSend() {
		h.continueUpdate(w)
	}
	if c.sending != nil && c.sending.revision != q.result.revision && h.Process.Now-c.sentAt > updateTimeout {
		c.sending = nil // the next update starts at the same revision
	}
	staysScheduled = c.sending != nil || !w.isBlocked() && (q.hasWork() || needsUpdate())
	q.isAwake = q.isAwake && (staysScheduled || w.isBlocked())
	return staysScheduled
}

// skipOutdatedResult reports whether c should wait for the next result. It skips at most one between two updates,
// because every result is outdated if each cut takes long.
func (c *queryCursor) skipOutdatedResult(h *Hub) bool {
	if !c.query.isResultOutdated(h) {
		return false
	}
	c.skippedCut = cmp.Or(c.skippedCut, c.query.result.cut)
	return c.skippedCut == c.query.result.cut
}

// selectFailure returns nil unless q has failed. A shared query follows references without the rights of client, so its
// failure may depend on forbidden objects. If it has selected one, the client gets the denial that any result would cause.
func (h *Hub) selectFailure(client uint32, q *liveQuery) *wire.Failure {
	if q.failure == nil {
		return nil
	}
	for _, member := range q.members {
		if denial := h.checkMemberRight(client, member.item.Key); denial != nil {
			return denial
		}
	}
	return q.failure
}

// checkRights names only the first forbidden member, which a readable object refers to.
func (h *Hub) checkRights(client uint32, edit *wire.MemberEdit) *wire.Failure {
	for _, run := range edit.GetRuns() {
		for _, key := range run.AddedKeys {
			if denial := h.checkMemberRight(client, key); denial != nil {
				return denial
			}
		}
	}
	return nil
}

func (h *Hub) checkMemberRight(client uint32, key string) *wire.Failure {
	if h.CanRead(client, key) {
		return nil
	}
	return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "the live query reaches %q, which the client may not read", key)
}

// continueUpdate sends the next frame of w's update.
func (h *Hub) continueUpdate(w *watcher) {
	c, u := w.cursor, w.cursor.sending
	start, size := c.sentCount, 0
	for ; c.sentCount < len(u.items) && size < maxFrameBytes; c.sentCount++ {
		size += u.items[c.sentCount].SizeVT()
	}
	frame := &wire.WatchFrame{Items: u.items[start:c.sentCount]}
	if c.sentAt = h.Process.Now; c.sentCount == len(u.items) {
		frame.Members, frame.Totals, frame.Consistent = u.edit, u.totals, true
		size += u.edit.SizeVT()
		c.revision, c.list, c.sending = u.revision, u.list, nil
		h.dropHeldObjects(w)
		h.startInterval(w)
	}
	h.sendFrame(w, frame, size)
}
