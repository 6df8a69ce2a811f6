package feed

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestChangesOfAVersion2LeaderOutdateEarlierRequestsAndKeepCursors(t *testing.T) {
	table := versionedTable{&wire.ConsumerTable{ChangeCount: 4, Consumers: []*wire.Consumer{
		{Name: "deleted", Version: 2}, {Name: "kept", Version: 3, Cursor: "a"}, {Name: "reset", Version: 4},
	}}}
	earlierVersion := table.GetVersion()
	table.Consumers = []*wire.Consumer{table.Consumers[1], {Name: "reset", Version: 0x9e3779b97f4a7c15, Cursor: "b"}, {Name: "restored", Cursor: "c"}}
	table.ChangeCount, table.Version2Deletions = table.ChangeCount+1, []uint64{1}

	table.adoptUnversionedChanges()
	adoptedVersion := table.GetVersion()
	table.adoptUnversionedChanges()
	for name, expectedCursor := range map[string]string{"deleted": "", "kept": "a", "reset": "b", "restored": "c"} {
		if cursor := table.findConsumer(name).GetCursor(); cursor != expectedCursor {
			t.Errorf("%s has the cursor %q, expected %q", name, cursor, expectedCursor)
		}
		if table.isCurrent(name, earlierVersion) != (name == "kept") || !table.isCurrent(name, adoptedVersion) || table.isCurrent(name, 0x9e3779b97f4a7c15) {
			t.Errorf("%s accepts the wrong versions in %v", name, table)
		}
	}
}

func TestDeletionThatIsNoLongerListedStillOutdatesACreation(t *testing.T) {
	table := versionedTable{new(wire.ConsumerTable)}
	earlierVersion := table.GetVersion()
	table.recordDeletion("billing")
	if table.mayHaveBeenDeleted("other") || !table.isCurrent("other", earlierVersion) {
		t.Errorf("the deletion of another name has outdated a creation")
	}
	for index := range wire.MaxDeletedConsumerCount {
		table.recordDeletion(fmt.Sprint("other-", index))
	}
	if len(table.DeletedNames) != wire.MaxDeletedConsumerCount || table.isCurrent("billing", earlierVersion) || !table.mayHaveBeenDeleted("billing") {
		t.Errorf("with %d listed names, the deletion of billing is forgotten", len(table.DeletedNames))
	}
}
