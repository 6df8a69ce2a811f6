package index

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestListShowsASuspensionOnlyOnceShardsEnforceIt(t *testing.T) {
	registry := newVersion2Registry(&wire.IndexDefinition{Name: "due", Fields: []string{"due:time"}})
	checkList := func() error {
		if statuses := registry.ListStatuses(1); len(statuses) > 1 && len(registry.listReadableIDs()) > 0 {
			return fmt.Errorf("the index answers queries, but is listed with a replacement and the warning %q", statuses[0].Warning)
		}
		return nil
	}
	if !registry.MigrateIndexes() {
		t.Fatal("the index is not migrated")
	}
	violation := checkList()
	if registry.PublishCatalog(1); checkList() != nil {
		t.Fatalf("after the next catalog: %v", checkList())
	}
	knownbug.ExpectFailure(t, violation)
}
