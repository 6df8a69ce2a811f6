package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
)

const (
	// maxPagesPerTick keeps the loads of a hub's live queries from delaying other work, as maxLoadingTargets does.
	maxPagesPerTick = 1024
	// A scan counts as scanCost pages of one key.
	scanCost = 16
	// A cut that is incomplete for holdTimeout is given up, because a later one may not need the missing member.
	// The timeout grows while none is published, since each cut may need that long. It grows up to maxHoldTimeout, plus
	// the time for which the cut has waited for requested pages, up to maxLoadTime.
	holdTimeout    = time.Second
	maxHoldTimeout = 4 * time.Second
	maxLoadTime    = time.Minute
)

// queryName is equal for the watchers that share a live query.
type queryName struct {
	definition string
	indexID    uint64
	filterName string
}

// MemberFilter leaves objects out of a client's live queries (A1).
type MemberFilter struct {
	// Name is equal only for filters that hide the same bodies.
	Name string
	// IsHidden reports whether a body is no member. Its references are then not followed.
	IsHidden func(*wire.Item) bool
}

// queryTable has the live queries of a hub.
type queryTable struct {
	byName         map[queryName]*liveQuery
	usedBytes      int
	requestedCount int           // pages since the last tick
	droppedAt      time.Duration // the tick of the last dropBlockedBacklogs
}

func (t *queryTable) canRequest() bool { return t.requestedCount < maxPagesPerTick }

func (t *queryTable) tryRequest(pageCount int) bool {
	isAllowed := t.canRequest()
	if isAllowed {
		t.requestedCount += pageCount
	}
	return isAllowed
}

// liveQuery evaluates a wire.LiveQuery at growing cuts.
//
// Its sources hold copies of objects, with all known changes below the cut applied. The members are selected from
// those copies. They are the query's result at the cut once each source that the selection has read is complete below
// the cut (H5), and has no page from the cut or later (H8). Until then the cut is held, so that a new member's page
// can arrive. It is raised only if that member has changed again since. If that keeps happening, the query asks for
// pages as of its cut (see history).
type liveQuery struct {
	table        *queryTable
	name         queryName
	definition   *wire.LiveQuery
	plan         *query.Plan   // of the definition's range, or nil
	filter       *MemberFilter // or nil
	limit        int
	rangeLimit   int // of the results of plan
	zeroCounters []int64
	watchers     []*watcher
	// failure ends the query.
	failure *wire.Failure

	cut uint64
	// minCut is above the commit times that the latest watcher's client has seen.
	minCut uint64
	// heldSince is the base of the commit clock since which no cut has been published, or 0 if the current one has.
	heldSince     uint64
	cutChosenAt   time.Duration
	frontier      uint64 // as of inspectedAt
	limitingShard uint32
	inspectedAt   time.Duration
	loadingAt     time.Duration // the last inspectSources that found a page requested, and not yet received
	nextAdvanceAt time.Duration
	starvesUntil  time.Duration
	// isAwake is set while no watcher has been left unscheduled since the last wakeWatchers.
	isAwake bool
	// isChanged is set if a source has changed since the last published cut.
	isChanged bool
	// lacksPages is set if a source had no page at the last inspectSources.
	lacksPages bool

	selector
	queryMemory
	result result
}

// openQuery returns the query with definition, whose range has plan. Its first advance starts it. A shared one may have failed.
func (h *Hub) openQuery(definition *wire.LiveQuery, plan *query.Plan, filter *MemberFilter) (*liveQuery, *wire.Failure) {
	encoded := wire.Encode(definition)
	name, rangeCount := queryName{definition: string(encoded)}, len(definition.Prefixes)
	if filter != nil {
		name.filterName = filter.Name
	}
	if plan != nil && plan.Index != nil {
		name.indexID, rangeCount = plan.Index.ID, len(plan.Partitions)
	} else if plan != nil && keyspace.IsMovable(plan.KeyPrefix) {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "a watched range needs an index or a whole {tag}, and its keys share only the prefix %q", plan.KeyPrefix)
	}
	if q := h.queries.byName[name]; q != nil {
		return q, nil
	}
	size := 3*len(encoded) + copyOverheadBytes*(1+rangeCount)
	if h.queries.usedBytes+size > h.QueryBytes-h.QueryBytes/8 { // the rest is for the growth of the open queries
		return nil, h.buildOverloadFailure()
	}
	q := &liveQuery{table: &h.queries, name: name, definition: new(wire.LiveQuery), plan: plan, filter: filter}
	wire.MustDecode(encoded, q.definition) // does not pin the network buffer
	selected := definition.GetSelectedRange()
	q.limit = cmp.Or(int(definition.Limit), selected.GetMaxWatchedResults()+1)
	q.rangeLimit = min(cmp.Or(int(selected.GetLimit()), q.limit), q.limit)
	q.zeroCounters = make([]int64, len(definition.Counters))
	q.addCopyBytes(size)
	h.queries.byName[name] = q
	return q, nil
}

func (q *liveQuery) close(h *Hub) {
	delete(h.queries.byName, q.name)
	h.queueUnsubscription(q)
}

func (q *liveQuery) unsubscribeAll(h *Hub) (targetCount int) {
	targetCount = len(q.ranges) + len(q.keySources)
	q.closeSources(h)
	q.addCopyBytes(-q.copyBytes)
	return targetCount
}

// readClock returns a microsecond above every commit time that this server has heard of.
func (h *Hub) readClock() uint64 { return committime.ToMicroseconds(h.Process.AdvanceCommitClock()) }

func (q *liveQuery) hasCounters() bool { return len(q.zeroCounters) > 0 }

func (q *liveQuery) findCounter(name string) int { return slices.Index(q.definition.Counters, name) }

func (q *liveQuery) wakeWatchers(h *Hub) {
	if q.isChanged = true; !q.isAwake {
		q.isAwake = true
		for _, w := range q.watchers {
			h.schedule(w)
		}
	}
}

// fail makes the next tick end q's watches.
func (q *liveQuery) fail(h *Hub, failure *wire.Failure) {
	if q.failure != nil {
		return
	}
	q.failure = failure
	for _, w := range q.watchers {
		w.dueAt = 0
		h.schedule(w)
	}
}

// hasWork reports whether advance can lead to another result without a further change.
func (q *liveQuery) hasWork() bool {
	return q.isChanged || q.heldSince != 0 || q.backlogBytes > 0 || q.cut < q.minCut || q.lacksPages
}

func (q *liveQuery) usesIndex() bool { return q.plan != nil && q.plan.Index != nil }

func (q *liveQuery) hasDroppedIndex(h *Hub) bool {
	return q.usesIndex() && !h.IsIndexReadable(q.plan.Index)
}

// advance publishes the held cut if it is complete, and then tries the highest complete one.
func (q *liveQuery) advance(h *Hub) {
	if q.hasDroppedIndex(h) {
		q.fail(h, wire.NewFailure(wire.Code_CODE_INVALID, "index %q has been dropped", q.plan.Index.Definition.Name))
	}
	if h.Process.Now < q.nextAdvanceAt || q.failure != nil {
		return
	}
	q.nextAdvanceAt = h.Process.Now + servingPeriod/2
	switch {
	case q.cut == 0:
		q.openSources(h)
		q.raiseCut(h, q.minCut)
	case q.heldSince != 0 && h.Process.Now-q.cutChosenAt > q.computeHoldTimeout(h) && !q.tryCut(h):
		q.raiseCut(h, h.readClock())
	}
	if q.heldSince == 0 || q.tryCut(h) {
		if q.inspectSources(h); q.frontier > q.cut {
			q.raiseCut(h, q.frontier)
			q.tryCut(h)
		}
	}
}

// computeHoldTimeout doubles with each cut that is given up after the first. q.heldSince must not be 0.
func (q *liveQuery) computeHoldTimeout(h *Hub) time.Duration {
	heldTime := time.Duration(h.Process.GetCommitClockBase()-q.heldSince) * time.Microsecond
	loadTime := min(max(q.loadingAt-q.cutChosenAt, 0), maxLoadTime)
	return min(max(holdTimeout, heldTime/2), maxHoldTimeout+loadTime)
}

// isResultOutdated reports whether the published cut is old, as after a long interval, and a current one is about to follow.
func (q *liveQuery) isResultOutdated(h *Hub) bool {
	now := h.Process.GetCommitClockBase()
	return q.result.cut+uint64(maxFrontierLag.Microseconds()) < now && q.heldSince+uint64(holdTimeout.Microseconds()) > now && q.heldSince != 0
}

func (q *liveQuery) raiseCut(h *Hub, cut uint64) {
	q.cut, q.cutChosenAt = max(q.cut, cut), h.Process.Now
	q.heldSince = cmp.Or(q.heldSince, h.Process.GetCommitClockBase())
}

// tryCut brings the copies to the cut, and reports whether it has published their result.
func (q *liveQuery) tryCut(h *Hub) bool {
	for {
		q.applyChanges()
		if q.needsSelection {
			q.selectMembers(h)
		}
		pageTime := q.inspectSources(h)
		if pageTime < q.cut {
			break
		}
		h.Process.Counters.LiveQuerySkippedCuts++
		if h.Process.GetCommitClockBase()-q.heldSince >= uint64(h.StarvationTimeout.Microseconds()) {
			q.starvesUntil = h.Process.Now + historyTimeout
		}
		q.raiseCut(h, pageTime+1)
	}
	if q.needsSelection || q.frontier < q.cut || !q.checkResultSize(h) {
		return false
	}
	q.result.publish(q.members, q.getSelectedTotals(), q.cut)
	q.heldSince, q.isChanged = 0, false
	q.dropSpareCopies(h)
	return true
}

// choosePageCut returns 0 unless q starves, because a leader's history costs each of its commits a copy.
func (q *liveQuery) choosePageCut(h *Hub) uint64 {
	if h.Process.Now < q.starvesUntil {
		return q.cut
	}
	return 0
}

func (q *liveQuery) applyChanges() {
	for _, s := range q.ranges {
		if s.hasPage {
			s.takeChanges(q.cut, s.applyChange)
		}
	}
	for i := 0; i < len(q.keySources) && q.backlogBytes > 0; i++ {
		if s := q.keySources[i]; len(s.backlog) > 0 {
			s.takeChanges(q.cut, s.applyChange)
		}
	}
}

// inspectSources asks for the pages that the selection lacks. It sets q.frontier to the time below which the
// selection's sources have every change, and returns the highest time of their pages.
func (q *liveQuery) inspectSources(h *Hub) (pageTime uint64) {
	q.frontier, q.lacksPages, q.inspectedAt = math.MaxUint64, false, h.Process.Now
	if len(q.ranges)+len(q.memberSources) == 0 {
		q.frontier = h.readClock()
	}
	addSource := func(s *source, hasPage, isLoading bool, frontier uint64) {
		if isLoading {
			q.loadingAt = h.Process.Now
		}
		pageTime, q.lacksPages = max(pageTime, s.pageTime), q.lacksPages || !hasPage
		if frontier < q.frontier {
			q.frontier, q.limitingShard = frontier, s.shard
		}
	}
	for _, s := range q.ranges {
		s.requestPage(h)
		addSource(&s.source, s.hasPage, s.load != nil, s.findFrontier(h))
	}
	for _, s := range q.memberSources {
		s.requestPage(h)
		addSource(&s.source, s.hasPage, s.pageSequence != 0, s.findFrontier(h))
	}
	return pageTime
}

// findProgress returns the time up to which q can be shown, and the shard that limits it.
func (q *liveQuery) findProgress(h *Hub) (time uint64, limitingShard uint32) {
	if h.Process.Now-q.inspectedAt > pushInterval { // each of many watchers asks once a second
		q.inspectSources(h)
	}
	if q.usesIndex() && slices.ContainsFunc(q.ranges, func(s *rangeSource) bool { return !s.hasPage }) {
		h.RefreshCatalog() // an unavailable shard cannot report that the index has been dropped (H9)
	}
	if h.Process.Now-q.nextAdvanceAt > maxFrontierLag/2 { // no watcher is due, so a held cut waits for no shard
		return q.frontier, q.limitingShard
	}
	return cmp.Or(q.heldSince, q.frontier), q.limitingShard
}

// awaitsOnlyPages reports whether pages were on their way at the last inspectSources, and the leaders of all sources are current.
func (q *liveQuery) awaitsOnlyPages(h *Hub) bool {
	isLagging := func(s *source) bool {
		return h.shards[s.shard].resolvedTime+uint64(maxFrontierLag.Microseconds()) <= h.Process.GetCommitClockBase()
	}
	return q.loadingAt == q.inspectedAt &&
		!slices.ContainsFunc(q.ranges, func(s *rangeSource) bool { return isLagging(&s.source) }) &&
		!slices.ContainsFunc(q.memberSources, func(s *keySource) bool { return isLagging(&s.source) })
}
