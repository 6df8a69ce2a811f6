package deployment

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
)

// deployAsVersion2 gives the servers at indexes a function as a server of the previous release does. An empty code removes it.
func (c *testCluster) deployAsVersion2(sequence uint64, name, code string, indexes ...int) {
	c.editLayout(func(layout *wire.Layout) { layout.ClusterVersion = wire.Version2 })
	entry := &wire.FunctionEntry{Name: name, Version: sequence, Sequence: sequence}
	if code != "" {
		entry.ModuleDigest = functionstore.ComputeDigest(compressCode(code))
		_ = c.getServer(indexes[0]).files.Replace(entry.ModuleDigest+moduleSuffix, compressCode(code)) // it never fails
	}
	catalog := &wire.FunctionCatalog{Entries: []*wire.FunctionEntry{{Name: reservationName, Sequence: sequence}, entry}}
	for _, index := range indexes {
		_, failure := c.sendRequest(index, &wire.FunctionRequest{Operation: &wire.FunctionRequest_Exchange{Exchange: catalog}})
		c.requireSuccess(failure)
	}
}

func (c *testCluster) migrateFunctions(index int) error {
	server := c.getServer(index)
	valueByName, err := server.CollectFunctions(c.t.Context(), c.layout.Load())
	if err != nil {
		return err
	}
	initial := new(wire.Metadata)
	for name, value := range valueByName {
		initial.Put(functionstore.Kind, name, value)
	}
	if err := server.StoreModules(c.t.Context(), initial); err != nil {
		return err
	}
	c.editLayout(func(layout *wire.Layout) { layout.ClusterVersion = wire.Version3 })
	c.requireSuccess(server.ChangeMetadata(c.t.Context(), nil, new(wire.AdminResponse), func(_ functionstore.Tx, draft *wire.Metadata) error {
		draft.Entities = initial.Entities
		return nil
	}))
	return nil
}

func TestServersFollowTheCatalogsOfVersion2(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.deployAsVersion2(1, "f", "v1 f", 0, 1, 2, 3, 4)
		c.expectLabelEverywhere("f", "v1")
		c.deployAsVersion2(2, "f", "v2 f", 0, 1, 2)
		c.startServer(2, c.getServer(2).files)
		c.expectLabel(2, "f", "v2")
		c.startServer(4, new(memoryFiles))
		c.exchangeBatches()
		c.expectLabelEverywhere("f", "v2")

		c.deployAsVersion2(3, "f", "v3 f", 0, 1, 2)
		c.isolated.Store(3, true)
		c.getServer(3).ObserveGeneration(1, c.getServer(0).GetGeneration())
		c.expectLabel(3, "f", "v2")
		c.isolated.Clear()
		time.Sleep(time.Minute)
		c.expectLabel(3, "f", "v3")

		c.deployAsVersion2(4, "g", "v4 g", 0, 1, 2)
		response, failure := c.sendRequest(3, &wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}})
		if entries := response.GetFunctions().GetCatalog().GetEntries(); len(entries) != 2 {
			t.Errorf("got %v and %v, expected f and g", entries, failure)
		}
	})
}

func TestMigrationTakesTheNewestEntryOfAnyServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.deployAsVersion2(1, "replaced", "v1 replaced", 0, 1, 2, 3, 4)
		c.deployAsVersion2(2, "removed", "v2 removed", 0, 1, 2, 3, 4)
		c.deployAsVersion2(3, "replaced", "v3 replaced", 4)
		c.deployAsVersion2(4, "removed", "", 3)
		c.deployAsVersion2(5, "lost", "v5 lost", 2)
		c.expectLabel(2, "lost", "v5")
		_ = c.getServer(2).files.Remove(functionstore.ComputeDigest(compressCode("v5 lost")) + moduleSuffix) // it never fails

		c.isolated.Store(4, true)
		if c.migrateFunctions(0) == nil {
			t.Fatal("the migration succeeded without the catalog of s4")
		}
		c.isolated.Clear()
		if err := c.migrateFunctions(0); err != nil {
			t.Fatal(err)
		}
		c.expectStoredModules("v3 replaced")
		c.expectLabelEverywhere("replaced", "v3")
		c.expectLabelEverywhere("removed", "no function")

		c.requireSuccess(c.deployCode(1, "v6 lost"))
		c.expectLabelEverywhere("lost", "v6")
		if version := findEntry(c.getServer(0).getEntries(), "lost").Version; version != 6 {
			t.Errorf("the next deployment has version %d, expected 6", version)
		}
		time.Sleep(2 * maintenanceInterval)
		for index := range serverCount {
			if names, _ := c.getServer(index).files.List(); len(names) != 2 || strings.Contains(strings.Join(names, " "), catalogFileName) {
				t.Errorf("server %d has the files %q, expected two modules", index, names)
			}
		}
	})
}
