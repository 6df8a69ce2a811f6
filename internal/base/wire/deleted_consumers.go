package wire

import "slices"

// MaxDeletedConsumerCount bounds ConsumerTable.DeletedNames, which every acknowledgement writes again.
const MaxDeletedConsumerCount = 256

// RecordDeletion counts a request that has deleted the consumer whose name has nameHash, or has found none.
func (t *ConsumerTable) RecordDeletion(nameHash uint64) {
	t.ChangeCount++
	t.DeletedNames = slices.DeleteFunc(t.DeletedNames, func(deleted *DeletedConsumerName) bool { return deleted.NameHash == nameHash })
	t.DeletedNames = append(t.DeletedNames, &DeletedConsumerName{NameHash: nameHash, Version: t.GetVersion()})
	if len(t.DeletedNames) > MaxDeletedConsumerCount {
		t.UnlistedVersion, t.HasUnlistedDeletion = max(t.UnlistedVersion, t.DeletedNames[0].Version), true
		t.DeletedNames = t.DeletedNames[1:]
	}
}

// GetVersion is never 0, which a request uses for "unknown".
func (t *ConsumerTable) GetVersion() uint64 { return t.ChangeCount + 1 }

// InheritVersions takes over the deleted names of source, the table of another cluster, and outdates all its versions.
// source may be nil.
func (t *ConsumerTable) InheritVersions(source *ConsumerTable) {
	t.ChangeCount = max(t.ChangeCount, source.GetChangeCount()) + 1
	t.UnlistedVersion, t.HasUnlistedDeletion = t.GetVersion(), t.HasUnlistedDeletion || source.GetHasUnlistedDeletion()
	for _, deleted := range source.GetDeletedNames() {
		t.RecordDeletion(deleted.NameHash)
	}
}
