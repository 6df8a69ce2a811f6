package txn

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var errBadMemberEdit = errors.New("qgraph: the server has sent members that do not match the watch's earlier frames")

// watchedMembers merges the frames of a live query, and computes what the application has not seen. After a
// reconnection the server sends all members and counters again, and the bodies that have changed.
type watchedMembers struct {
	keys          []string // as of the last frame
	areKeysEdited bool
	staged        map[itemName]*wire.Item // not yet delivered
	deliveredKeys []string                // nil before the first delivery
	delivered     map[string]*deliveredMember
	deliveryCount uint64
	counterNames  []string

	totals          *Totals // as of the last frame; nil unless the query counts
	deliveredTotals Totals
}

type deliveredMember struct {
	key      string // does not pin a network buffer
	version  uint64 // 0 if absent
	counters []int64
	// addedIn is the delivery in which it has become a member, and listedIn the last one that has changed the members.
	addedIn, listedIn uint64
}

// revertToDelivered is like that of watchedCopies.
func (m *watchedMembers) revertToDelivered() *wire.HeldObjects {
	if m.staged = nil; m.deliveredKeys == nil {
		return nil
	}
	return listHeldObjects(m.deliveredKeys, func(_ int, key string) uint64 { return m.delivered[key].version })
}

func (m *watchedMembers) applyFrame(frame *wire.WatchFrame) error {
	if m.staged == nil {
		m.staged = make(map[itemName]*wire.Item, len(frame.Items))
	}
	for _, item := range frame.Items {
		m.staged[itemName{item.Key, item.Counter}] = item
	}
	if frame.Totals != nil {
		m.totals = new(decodeTotals(frame.Totals))
	}
	if frame.Members != nil {
		if m.keys, m.areKeysEdited = frame.Members.Apply(m.keys); !m.areKeysEdited {
			return errBadMemberEdit
		}
	}
	return nil
}

// takeChanges returns the difference between the delivered state and the staged one.
func (m *watchedMembers) takeChanges() (frame Frame, isChanged bool, err error) {
	m.deliveryCount++
	frame.Initial = m.deliveredKeys == nil
	if isChanged = frame.Initial || m.areKeysEdited && !slices.Equal(m.keys, m.deliveredKeys); isChanged {
		frame.Removed, frame.MembersChanged = m.deliverKeys(), true
	}
	if m.totals != nil {
		isChanged = isChanged || *m.totals != m.deliveredTotals
		frame.Totals, m.deliveredTotals = new(*m.totals), *m.totals
	}
	for name, item := range m.staged {
		member := m.delivered[name.key]
		if member == nil || !m.recordDelivery(member, item) && member.addedIn != m.deliveryCount {
			continue
		}
		if isChanged = true; name.counter != "" {
			frame.Counters = append(frame.Counters, Counter{Key: member.key, Name: strings.Clone(name.counter), Value: item.CounterValue})
			continue
		}
		object, err := DecodeItem(item)
		if err != nil {
			return Frame{}, false, err
		}
		frame.Objects = append(frame.Objects, object)
	}
	slices.SortFunc(frame.Objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	slices.SortFunc(frame.Counters, func(a, b Counter) int { return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.Name, b.Name)) })
	frame.Members, m.staged, m.areKeysEdited = slices.Clip(m.deliveredKeys), nil, false
	return frame, isChanged, nil
}

// deliverKeys makes m.keys the delivered members, and returns the keys that have left, sorted.
func (m *watchedMembers) deliverKeys() (removed []string) {
	if m.delivered == nil {
		m.delivered = make(map[string]*deliveredMember, len(m.keys))
	}
	for i, key := range m.keys {
		member := m.delivered[key]
		if member == nil {
			member = &deliveredMember{key: strings.Clone(key), counters: make([]int64, len(m.counterNames)), addedIn: m.deliveryCount}
			m.delivered[member.key] = member
		}
		m.keys[i], member.listedIn = member.key, m.deliveryCount
	}
	for _, key := range m.deliveredKeys {
		if m.delivered[key].listedIn != m.deliveryCount {
			delete(m.delivered, key)
			removed = append(removed, key)
		}
	}
	slices.Sort(removed)
	m.deliveredKeys = m.keys
	return removed
}

// recordDelivery stores item's version or counter value, and reports whether it differs from the one delivered before.
func (m *watchedMembers) recordDelivery(member *deliveredMember, item *wire.Item) (isChanged bool) {
	if index := slices.Index(m.counterNames, item.Counter); index >= 0 {
		isChanged, member.counters[index] = member.counters[index] != item.CounterValue, item.CounterValue
		return isChanged
	}
	version := item.Version
	if item.Absent {
		version = 0
	}
	isChanged, member.version = member.version != version, version
	return isChanged
}
