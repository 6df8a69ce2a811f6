package feed

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// versionedTable orders the requests about each consumer. Every request that succeeds, or that learns whether its consumer
// exists, raises the table's version and records that for its name. A request changes a consumer only if it expects at
// least the version of that name. So neither a delayed copy nor an abandoned request can follow a later one, and
// requests about other names starve nobody.
type versionedTable struct{ *wire.ConsumerTable }

func (t versionedTable) raiseVersion() uint64 {
	t.ChangeCount++
	return t.GetVersion()
}

// findConsumer returns nil if name is absent.
func (t versionedTable) findConsumer(name string) *wire.Consumer {
	if index, found := searchConsumer(t.ConsumerTable, name); found {
		return t.Consumers[index]
	}
	return nil
}

// findDeletion returns nil unless the last deletion of name is listed.
func (t versionedTable) findDeletion(name string) *wire.DeletedConsumerName {
	nameHash := keyspace.HashKey(name)
	if index := slices.IndexFunc(t.DeletedNames, func(deleted *wire.DeletedConsumerName) bool { return deleted.NameHash == nameHash }); index >= 0 {
		return t.DeletedNames[index]
	}
	return nil
}

// getCurrentVersion returns a version that a request about name may expect. For an existing consumer it is the lowest one.
func (t versionedTable) getCurrentVersion(name string) uint64 {
	if existing := t.findConsumer(name); existing != nil {
		return max(existing.Version, existing.RequestVersion)
	}
	return t.GetVersion()
}

// isCurrent reports whether the table has had expectedVersion, and no request about name has followed it.
func (t versionedTable) isCurrent(name string, expectedVersion uint64) bool {
	nameVersion := max(t.findDeletion(name).GetVersion(), t.UnlistedVersion, 1)
	if t.findConsumer(name) != nil {
		nameVersion = t.getCurrentVersion(name)
	}
	return expectedVersion >= nameVersion && expectedVersion <= t.GetVersion()
}

// mayHaveBeenDeleted reports false only if no request has ever asked to delete name.
func (t versionedTable) mayHaveBeenDeleted(name string) bool {
	return t.HasUnlistedDeletion || t.findDeletion(name) != nil
}

// recordDeletion also takes a deletion that has found no consumer.
func (t versionedTable) recordDeletion(name string) { t.RecordDeletion(keyspace.HashKey(name)) }

// adoptUnversionedChanges counts the changes of a restore, or of a leader of cluster version 2, as requests that apply now.
// That leader writes a random number as a consumer's version.
func (t versionedTable) adoptUnversionedChanges() {
	if len(t.Version2Deletions) > 0 {
		t.UnlistedVersion, t.Version2Deletions = t.GetVersion(), nil
	}
	storedVersion := t.GetVersion()
	for _, stored := range t.Consumers {
		if stored.Version == 0 || stored.Version > storedVersion {
			stored.Version = t.raiseVersion()
		}
	}
}

// dropRequestVersions is for cluster version 2. Its leader accepts only a consumer's own version, and a client takes its refusal
// of another for the consumer's replacement.
func (t versionedTable) dropRequestVersions() {
	for _, stored := range t.Consumers {
		stored.RequestVersion = 0
	}
}
