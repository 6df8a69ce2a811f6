package watch

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// copyOverheadBytes is the memory of an objectCopy and its subscription, apart from its key and content.
const copyOverheadBytes = 640

// objectCopy is an object at a live query's cut.
type objectCopy struct {
	objectState
	selection uint64 // the last selection that has made it a member

	published publishedObject
}

// objectState is immutable, so that results and frames can share its parts.
type objectState struct {
	item     *wire.Item
	counters []int64 // parallel to wire.LiveQuery.Counters
}

func measureItem(item *wire.Item) int { return copyOverheadBytes + len(item.Key) + len(item.Content) }

// detachItem returns a copy that does not pin a network buffer.
func detachItem(item *wire.Item) *wire.Item {
	detached := item.CloneVT()
	detached.Key = strings.Clone(item.Key)
	return detached
}

// getDetachedItem returns one detachItem of c for all live queries.
func (c *change) getDetachedItem() *wire.Item {
	if c.detachedItem == nil {
		c.detachedItem = detachItem(c.Item)
	}
	return c.detachedItem
}

// source is what a keySource and a rangeSource have in common: a subscription, and its changes from the query's cut on.
type source struct {
	query   *liveQuery
	target  target
	shard   uint32
	backlog []timedChange // in order of arrival
	// pageTime is the highest commit time that the last applied page may include. Only a higher cut can use it (H8).
	pageTime uint64
}

// timedChange takes effect in the cuts above time.
type timedChange struct {
	*change
	time uint64
}

func (s *source) appendChange(h *Hub, c *change, time uint64) {
	s.backlog = append(s.backlog, timedChange{c, time})
	s.query.addBacklogBytes(c.size)
	s.query.handleGrowth(h)
}

// takeChanges removes the changes below cut, and passes them to apply. Those that arrive out of the order of their
// times commute.
func (s *source) takeChanges(cut uint64, apply func(*change)) {
	s.backlog = slices.DeleteFunc(s.backlog, func(c timedChange) bool {
		if c.time < cut {
			s.query.addBacklogBytes(-c.size)
			apply(c.change)
		}
		return c.time < cut
	})
}

func (s *source) dropBacklog() {
	for _, c := range s.backlog {
		s.query.addBacklogBytes(-c.size)
	}
	s.backlog = nil
}
