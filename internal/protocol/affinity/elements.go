package affinity

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// findContainers sets the container of each member that parts, from which s was made, link to one on another shard.
// Such a member refers to no other object of the transaction.
func (s *Sample) findContainers(parts []*wire.Part) {
	writes := map[string]*wire.Write{}
	for _, part := range parts {
		for _, write := range part.Writes {
			writes[write.Key] = write
		}
	}
	members := map[string]*member{}
	for _, part := range s.parts {
		for index := range part.members {
			members[part.members[index].key] = &part.members[index]
		}
	}
	for key, m := range members { // each iteration is independent of the others
		referent := findOnlyReferent(writes[key].GetContent(), func(key string) *member { return members[key] })
		if referent != nil && addsElement(writes[referent.key], key) {
			m.container = referent
		}
	}
}

// findOnlyReferent returns the one object that content refers to and findObject knows. It returns nil if there are none or several,
// or if content is that of a container.
func findOnlyReferent[Object any](content []byte, findObject func(key string) *Object) (found *Object) {
	refCount := 0
	for _, key := range wire.AllRefs(content) {
		refCount++
		referent := findObject(key)
		if refCount >= minContainerReferences || referent != nil && found != nil {
			return nil
		}
		if referent != nil {
			found = referent
		}
	}
	return found
}

// addsReference reports whether write, which may be nil, leaves a reference to key.
func addsReference(write *wire.Write, key string) bool {
	for _, referent := range wire.AllRefs(write.GetContent()) {
		if referent == key {
			return true
		}
	}
	return slices.ContainsFunc(write.GetRefEdits(), func(edit *wire.RefEdit) bool { return !edit.Remove && edit.Ref.GetKey() == key })
}

// addsElement is addsReference for a write that leaves a container.
func addsElement(write *wire.Write, key string) bool {
	refCount := 0
	for range wire.AllRefs(write.GetContent()) {
		refCount++
	}
	return (refCount >= minContainerReferences || len(write.GetRefEdits()) > 0) && addsReference(write, key)
}

// followsContainer reports whether m should join its new container at once, before a transaction finds it on
// another shard. Both must be in established groups, so that nothing moves without locality.
func (m *member) followsContainer() bool {
	container := m.container
	return container != nil && container.usage.GetGroup() != 0 && container.group != m.group &&
		m.group.memberCount+container.group.memberCount >= minTransferObjects && m.usage.ReversalCount == 0 && !m.usage.IsContended &&
		!container.group.isSharedFor(m.group) && !container.group.isOverloadedFor(m)
}
