package watch

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxCachedUpdates is the most revisions from which a result remembers the way to the current one.
const maxCachedUpdates = 16

// publishedObject is what a result has of a member.
type publishedObject struct {
	objectState
	// bodyRevision and counterRevision are those in which it has last changed or become a member.
	bodyRevision, counterRevision uint64
	memberRevision                uint64 // the last of which it is a member
}

// result is a live query's members at its last published cut. Its revision grows with each visible change.
type result struct {
	cut      uint64
	revision uint64 // 0 before the first cut
	members  []*objectCopy
	list     *memberList
	totals   *wire.Totals // nil unless the query counts
	updates  []*update    // to revision
}

// memberList is immutable.
type memberList struct{ keys []string }

// update takes a watcher from one revision to a later one. It is immutable, and watchers share it.
type update struct {
	baseRevision, revision uint64
	items                  []*wire.Item
	list                   *memberList
	edit                   *wire.MemberEdit // nil if list is that of baseRevision
	totals                 *wire.Totals
}

func (r *result) publish(members []*objectCopy, totals *wire.Totals, cut uint64) {
	next := r.revision + 1
	isChanged := r.revision == 0 || !slices.Equal(members, r.members)
	if isChanged {
		r.members = slices.Clone(members)
		r.setKeys()
	}
	isChanged, r.totals = isChanged || !areTotalsEqual(totals, r.totals), totals
	for _, member := range members {
		p := &member.published
		isNew := p.item == nil || p.memberRevision != r.revision
		if isNew || p.item != member.item && !isSameVersion(p.item, member.item) {
			p.bodyRevision, isChanged = next, true
		}
		if isNew || !slices.Equal(p.counters, member.counters) {
			p.counterRevision, isChanged = next, true
		}
		p.objectState = member.objectState
	}
	if r.cut = cut; isChanged {
		r.revision, r.updates = next, nil
		for _, member := range members {
			member.published.memberRevision = next
		}
	}
}

func isSameVersion(a, b *wire.Item) bool {
	return a.Absent == b.Absent && (a.Absent || a.Version == b.Version)
}

func listKeys(members []*objectCopy) []string {
	keys := make([]string, len(members))
	for i, member := range members {
		keys[i] = member.item.Key
	}
	return keys
}

func (r *result) setKeys() {
	if keys := listKeys(r.members); r.list == nil || !slices.Equal(keys, r.list.keys) {
		r.list = &memberList{keys}
	}
}

// findUpdate returns the update for a watcher that has baseRevision, with baseList.
func (r *result) findUpdate(baseRevision uint64, baseList *memberList, counterNames []string) *update {
	for _, u := range r.updates {
		if u.baseRevision == baseRevision {
			return u
		}
	}
	u := &update{baseRevision: baseRevision, revision: r.revision, list: r.list, totals: r.totals}
	if baseList != r.list {
		u.edit = wire.NewMemberEdit(baseList.keys, r.list.keys)
	}
	for _, member := range r.members {
		p := &member.published
		if p.bodyRevision > baseRevision {
			u.items = append(u.items, p.item)
		}
		for i := 0; i < len(counterNames) && p.counterRevision > baseRevision; i++ {
			u.items = append(u.items, &wire.Item{Key: p.item.Key, Counter: counterNames[i], CounterValue: p.counters[i]})
		}
	}
	if len(r.updates) < maxCachedUpdates {
		r.updates = append(r.updates, u)
	}
	return u
}
