package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func (c *depotCluster) createPartitionedIndex(field string) {
	definition := &wire.IndexDefinition{Name: field, Prefix: "shipment/", Fields: []string{field, "truck"}, PartitionBy: field}
	(&indexAdministration{simulation: c.simulation, pageSize: 64}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
}

// drawIndexedReassignment changes the entries of one of a depot's shipments. No key or reference shows its field "depot".
func (c *depotCluster) drawIndexedReassignment(depot int) func(*txn.Tx) error {
	const shipmentCount = 2
	keys, number := c.drawDepotKeys(depot), depot*shipmentCount+c.random.IntN(shipmentCount)
	shipment := fmt.Sprint("shipment/", number)
	value := fmt.Appendf(nil, `{"depot":"city%d","status":"open","customer":%d,"truck":%d}`, depot, number, c.random.Uint32())
	return func(tx *txn.Tx) error {
		_, err := tx.GetMany(shipment, "tariff")
		return errors.Join(err, rewriteObjects(keys)(tx), tx.Put(shipment, value))
	}
}

func (c *depotCluster) drawAnyIndexedReassignment() func(*txn.Tx) error {
	return c.drawIndexedReassignment(c.random.IntN(placementDepotCount))
}

// countMisplacedObjects counts the depots and trucks that are not on the shard of their entries.
func (c *depotCluster) countMisplacedObjects(depotCount int) (count int) {
	for depot := range depotCount {
		for _, key := range listDepotKeys(depot) {
			if c.locateObject(key).Shard != keyspace.FindShard(fmt.Sprint("city", depot), uint32(c.config.shardCount)) {
				count++
			}
		}
	}
	return count
}

func TestPlacementBringsDepotsToTheirPartitions(t *testing.T) {
	t.Parallel()
	for name, earlierCount := range map[string]int{"scattered": 1, "placed before the index": 1600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPlacementCluster(t, 1000)
			c.measurePlacement(earlierCount, c.drawAnyIndexedReassignment)
			c.createPartitionedIndex("customer") // each shipment has its own, which must attract no truck
			c.createPartitionedIndex("depot")
			c.measurePlacement(2400, c.drawAnyIndexedReassignment)
			_, moves := c.measurePlacement(400, c.drawAnyIndexedReassignment)
			if misplacedCount := c.countMisplacedObjects(placementDepotCount); misplacedCount > 2 || moves > 10 {
				t.Errorf("%d objects are not with their entries, and %d still move; expected at most 2 and 10", misplacedCount, moves)
			}
			if c.countShards("tariff", "{tariff}") != 1 {
				t.Error("the object that all depots read has moved")
			}
		})
	}
}

func TestPlacementBringsAContendedDepotToItsPartition(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.createPartitionedIndex("depot")
	const duration = 5 * time.Second
	result := c.startStream("load", 1000, duration, func() func(*txn.Tx) error { return c.drawIndexedReassignment(0) })
	if c.advance(duration + time.Second); result.lastError != nil {
		t.Fatal(result.lastError)
	}
	if misplacedCount := c.countMisplacedObjects(1); misplacedCount > 0 {
		t.Errorf("%d objects are not with their entries, expected 0", misplacedCount)
	}
}

func TestPlacementDoesNotCollapseOntoThePartitionOfACommonValue(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.createPartitionedIndex("status")
	c.measurePlacement(2000, c.drawAnyIndexedReassignment)
	var depots []string
	for depot := range placementDepotCount {
		depots = append(depots, listDepotKeys(depot)[0])
	}
	if shardCount := c.countShards(depots...); shardCount < placementDepotCount*3/4 {
		t.Errorf("%d depots are on %d shards", placementDepotCount, shardCount)
	}
}
