package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestBlindCreationUnderAnIndexIsNotRefused(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 0)
	definition := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}}
	(&indexAdministration{simulation: c.simulation, pageSize: 4}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
	for index := range 20 {
		c.commitOnce(func(tx *txn.Tx) error { // alone, and with objects of other shards
			return errors.Join(rewriteObjects(listDepotKeys(index)[:index%3])(tx), putSlot(tx, fmt.Sprint("slot/", index), index))
		})
	}
	if count := c.sumCounter("index_entry_refusals"); count > 0 {
		t.Errorf("leaders have refused %d attempts because of their entries, expected none", count)
	}
}
