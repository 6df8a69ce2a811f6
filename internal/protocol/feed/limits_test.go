package feed

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// fillTable adds consumers with the most partitions until one is refused.
func fillTable(table versionedTable, caller *wire.FeedCaller) (addedCount int) {
	for ; ; addedCount++ {
		added := &wire.Consumer{Name: fmt.Sprint(caller.Name, addedCount), Owner: caller.Name, PartitionCount: wire.MaxFeedPartitions}
		setStoredCursors(added, slices.Repeat([]string{feedcursor.Cursor{}.Format(1)}, wire.MaxFeedPartitions))
		if table.insertConsumer(added, caller) != nil {
			return addedCount
		}
	}
}

func TestOnePrincipalCannotFillTheTableOfConsumers(t *testing.T) {
	const expectedCount, growthBytesPerConsumer = 17, 256
	table := versionedTable{new(wire.ConsumerTable)}
	for _, name := range []string{"ann", "bob", "carol"} {
		if addedCount := fillTable(table, &wire.FeedCaller{Name: name}); addedCount != expectedCount {
			t.Errorf("%s has %d consumers, expected %d", name, addedCount, expectedCount)
		}
	}
	if fillTable(table, &wire.FeedCaller{Name: "operator", IsAdmin: true}) == 0 {
		t.Error("the administrator's first consumer was refused")
	}
	for index := range wire.MaxDeletedConsumerCount {
		table.recordDeletion(fmt.Sprint("deleted", index))
	}
	if size := table.SizeVT() + wire.MaxConsumerCount*growthBytesPerConsumer; size > keyspace.MaxObjectBytes {
		t.Errorf("the full table may grow to %d bytes, expected at most %d", size, keyspace.MaxObjectBytes)
	}
}
