package watch

import (
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// keySource keeps one object of a live query current. Its page comes through the leader's stream, because only
// the page's position there tells which adds it includes.
type keySource struct {
	source
	objectCopy
	neededAt time.Duration
	isHidden bool // by the query's filter

	// While hasPage is false, the backlog is complete only below gapTime.
	hasPage      bool
	gapTime      uint64
	pageSequence uint64 // of the subscription that asked for a page; 0 if none is expected
	pagePush     uint64 // the Hub.pushCount of the page
}

func (h *Hub) openKeySource(q *liveQuery, key string) *keySource {
	key = strings.Clone(key)
	s := &keySource{source: source{query: q, target: target{text: key}, shard: h.findShard(key)}}
	if h.keys[key] == nil && keyspace.IsMovable(key) { // a shard without the object redirects to its directory (P2)
		s.shard = wire.DecodeLocation(q.plan.GuessLocation(), s.shard)
	}
	s.item, s.counters = &wire.Item{Key: key, Absent: true}, q.zeroCounters
	q.addCopyBytes(measureItem(s.item))
	h.addTargets(s.shard, []target{s.target}, s)
	h.followLeader(s.shard)
	return s
}

func (s *keySource) close(h *Hub) {
	s.dropBacklog()
	s.query.addCopyBytes(-measureItem(s.item))
	h.removeTargets(s.shard, []target{s.target}, s)
}

// requestPage does nothing unless a page is needed and can be asked for. A request ends with its generation, also
// that for a departed key, whose subscribers hear of no gap.
func (s *keySource) requestPage(h *Hub) {
	if shard := &h.shards[s.shard]; s.hasPage || s.pageSequence > shard.generation || !shard.isSubscribed() || !h.queries.tryRequest(1) {
		return
	}
	u := h.shards[s.shard].upstream
	h.lastSequence++
	s.pageSequence = h.lastSequence
	batch := h.Links.Send(u.server)
	batch.WatchSubscriptions = append(batch.WatchSubscriptions, &wire.WatchSubscription{
		Stream: u.id, Sequence: s.pageSequence, Shard: s.shard, PageKey: s.target.text, HasCounters: s.query.hasCounters(),
		PageCut: s.query.choosePageCut(h), PageVersion: getVersion(s.item),
	})
}

// distributePage gives an answer to the sources that had asked before it, also if it answers another's request.
func (h *Hub) distributePage(number uint32, answer *wire.WatchChange) {
	k := h.keys[answer.Item.Key]
	// applyChange drops the changes of a key that awaits its location.
	isUsable := answer.NextShard == nil && (k == nil || !k.awaitsAnswer())
	page := &change{WatchChange: answer, size: measureChange(answer)}
	for _, subscribed := range h.shards[number].subscribers[target{text: answer.Item.Key}] {
		s, isSource := subscribed.(*keySource)
		if !isSource || s.pageSequence == 0 || s.pageSequence > answer.AnsweredSequence || s.query.hasCounters() && !answer.Page.HasCounters {
			continue
		}
		hasContent := !answer.Page.OmitsContent || getVersion(s.item) == answer.Item.Version
		if !hasContent && s.pageSequence < answer.AnsweredSequence {
			continue // its own answer may follow
		}
		if s.pageSequence = 0; isUsable && hasContent && s.query.failure == nil {
			s.takePage(h, s.restoreContent(page))
		}
	}
}

// restoreContent needs a copy with the version of page, if that omits the content.
func (s *keySource) restoreContent(page *change) *change {
	if !page.Page.OmitsContent {
		return page
	}
	restored := page.CloneVT()
	restored.Item.Content = s.item.Content
	return &change{WatchChange: restored, size: measureChange(restored)}
}

func (s *keySource) takePage(h *Hub, page *change) {
	s.hasPage, s.pagePush = true, h.pushCount
	if s.gapTime != 0 {
		s.appendChange(h, page, s.gapTime)
	} else {
		s.applyChange(page)
		s.query.handleGrowth(h)
	}
	for _, later := range page.Page.LaterChanges {
		s.takeChange(h, &change{WatchChange: later, size: measureChange(later)})
	}
	if len(page.Page.LaterChanges) > 0 {
		h.Process.Counters.LiveQueryRewoundPages++
		s.query.starvesUntil = h.Process.Now + historyTimeout
	}
}

func (s *keySource) takeChange(h *Hub, c *change) {
	if s.hasPage && (c.Item.Counter == "" || s.query.findCounter(c.Item.Counter) >= 0) {
		s.appendChange(h, c, c.Time)
	}
}

func (s *keySource) missChanges(h *Hub, _ target) {
	s.dropBacklog()
	s.hasPage, s.gapTime, s.pageSequence = false, 0, 0
	s.query.wakeWatchers(h)
}

// followKey keeps the changes before the move, and waits for a page from the new shard (P5).
func (s *keySource) followKey(h *Hub, k *watchedKey, _ uint32) {
	if s.hasPage {
		s.hasPage, s.gapTime = false, k.departureTime
	}
	s.shard, s.pageSequence = k.shard, 0
	s.query.wakeWatchers(h)
}

// findFrontier returns the time below which s has every change.
func (s *keySource) findFrontier(h *Hub) uint64 {
	if !s.hasPage || h.shards[s.shard].resolvedPush < s.pagePush { // an earlier push may omit the key's locks
		return s.gapTime
	}
	return h.shards[s.shard].findResolvedTime(s.target.text, s.query.hasCounters(), s.target.covers)
}

func (s *keySource) applyChange(c *change) {
	q := s.query
	if c.Item.Counter != "" {
		s.addToCounter(c.Item.Counter, c.Item.CounterValue)
		return
	}
	item := c.getDetachedItem()
	isHidden := q.filter != nil && q.filter.IsHidden(item)
	if isHidden { // its size must not count towards the query's limits (A1)
		item = &wire.Item{Key: s.target.text, Absent: true}
	}
	q.addCopyBytes(len(item.Content) - len(s.item.Content))
	q.needsSelection = q.needsSelection || q.definition.Depth > 0 && !wire.HaveEqualRefs(item.Content, s.item.Content)
	if isHidden != s.isHidden {
		s.isHidden, q.needsSelection = isHidden, true
	}
	if s.item = item; c.Page != nil {
		s.pageTime = c.LatestTime
	}
	if c.ReplacesCounters {
		s.counters = q.zeroCounters
		for _, counter := range c.Counters {
			s.addToCounter(counter.Name, counter.Value)
		}
	}
}

func (s *keySource) addToCounter(name string, delta int64) {
	if index := s.query.findCounter(name); index >= 0 {
		s.counters = slices.Clone(s.counters)
		s.counters[index] += delta
	}
}
