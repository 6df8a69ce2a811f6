package index

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestListShowsASuspensionOnlyOnceShardsEnforceIt(t *testing.T) {
	registry := newVersion2Registry(&wire.IndexDefinition{Name: "due", Fields: []string{"due:time"}})
	expectSuspension := func(step string, expected bool) {
		if warning := registry.ListStatuses(1)[0].Warning; strings.Contains(warning, "answers no query") != expected {
			t.Errorf("after the %s the warning is %q, expected a suspension=%t", step, warning, expected)
		}
	}
	if !registry.MigrateIndexes() {
		t.Fatal("the index is not migrated")
	}
	expectSuspension("migration", false)
	if registry.PublishCatalog(1); len(registry.listReadableIDs()) > 0 {
		t.Fatal("the next catalog serves the index")
	}
	expectSuspension("catalog's publication", false)
	registry.InstalledVersion = registry.Catalog.Version
	expectSuspension("catalog's installation", true)
}
