package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	loadedRoundTrip = 12 * time.Millisecond
	hotDepotCount   = 3
	totalDepotCount = 50
)

func formatDepotKey(index int) string { return fmt.Sprint("depot", index) }

// createLinkedDepot creates a depot that refers to its trucks, whose shipments refer back to them. The objects
// start on one shard, and have no group, so automatic placement may move them.
func (c *depotCluster) createLinkedDepot(depot string) { c.createLinkedDepotIn(depot, depot, "") }

// createLinkedDepotIn gives the objects each of groups in turn.
func (c *depotCluster) createLinkedDepotIn(depot string, groups ...string) {
	var keys []string
	refs := map[string][]txn.Ref{}
	for truck := range trucksPerDepot {
		truckKey := formatTruckKey(depot, truck)
		keys, refs[depot] = append(keys, truckKey), append(refs[depot], txn.Ref{Label: "truck", Key: truckKey})
		for shipment := range shipmentsPerTruck {
			key := fmt.Sprint(depot, "/shipment/", truck, "/", shipment)
			keys, refs[key] = append(keys, key), []txn.Ref{{Label: "truck", Key: truckKey}}
			refs[truckKey] = append(refs[truckKey], txn.Ref{Label: "shipment", Key: key})
		}
	}
	keys = append(keys, depot)
	for _, group := range groups {
		err := c.runTransaction(nil, 0, func(tx *txn.Tx) (err error) {
			for _, key := range keys {
				err = errors.Join(err, tx.Put(key, nil, refs[key]...), tx.SetGroup(key, group))
			}
			return err
		})
		if c.eventCount = 0; err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *depotCluster) drawColdDepot() string {
	return formatDepotKey(hotDepotCount + c.random.IntN(totalDepotCount-hotDepotCount))
}

// drawRegionalReassignment is drawReassignment for linked depots. One in ten uses a truck of a cold depot.
func (c *depotCluster) drawRegionalReassignment(depot string) func(*txn.Tx) error {
	trucks, otherDepot := c.random.Perm(trucksPerDepot), depot
	if c.random.drawBool(0.1) {
		otherDepot = c.drawColdDepot()
	}
	return func(tx *txn.Tx) error {
		return moveShipment(tx, depot, formatTruckKey(depot, trucks[0]), formatTruckKey(otherDepot, trucks[1]))
	}
}

// moveShipment moves the oldest shipment of the fuller truck to the other one, and rewrites depot.
func moveShipment(tx *txn.Tx, depot, firstTruck, secondTruck string) error {
	objects, err := tx.GetMany(firstTruck, secondTruck, depot)
	if err != nil {
		return err
	}
	source, target := objects[0], objects[1]
	if len(source.Refs) < len(target.Refs) {
		source, target = target, source
	}
	shipment, err := tx.Get(source.Refs[0].Key)
	if err != nil {
		return err
	}
	return errors.Join(
		tx.Put(shipment.Key, nil, txn.Ref{Label: "truck", Key: target.Key}), tx.Put(source.Key, nil, source.Refs[1:]...),
		tx.Put(target.Key, nil, slices.Concat(target.Refs, source.Refs[:1])...), tx.Put(depot, nil, objects[2].Refs...))
}

// viewDepot reads a depot, its trucks and their shipments.
func viewDepot(depot string) func(*txn.Tx) error {
	return func(tx *txn.Tx) error {
		keys := []string{depot}
		for range 3 {
			objects, err := tx.GetMany(keys...)
			if keys = nil; err != nil {
				return err
			}
			for _, object := range objects {
				for _, ref := range object.Refs {
					keys = append(keys, ref.Key)
				}
			}
		}
		return nil
	}
}

// Busy machines have long round trips with a heavy tail. Every further round trip under a lock then lengthens the
// queue by that time per client.
func TestHotDepotsMeetDeadlineOnLoadedMachines(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                string
		depotCount          int
		ratePerDepot        float64
		roundTrip, p99Limit time.Duration
	}{
		{"uniform", hotDepotCount, 40, loadedRoundTrip, 600 * time.Millisecond},
		{"uniform_slow", hotDepotCount, 40, 2 * loadedRoundTrip, 2 * time.Second},
		{"hottest", 1, 444, loadedRoundTrip / 2, 1500 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			const duration = 8 * time.Second
			c := startDepotClusterWith(t, test.roundTrip, 12, 64)
			for index := range totalDepotCount {
				c.createLinkedDepot(formatDepotKey(index))
			}
			c.noise.delaySpike = 0.01
			drawDepot := func() string { return formatDepotKey(c.random.IntN(test.depotCount)) }
			reassignments := c.startStream("hot", test.ratePerDepot*float64(test.depotCount), duration,
				func() func(*txn.Tx) error { return c.drawRegionalReassignment(drawDepot()) })
			views := c.startStream("views", 0.3*float64(test.depotCount), duration,
				func() func(*txn.Tx) error { return viewDepot(drawDepot()) })
			views.options.ReadOnly = true
			c.startStream("cold", 2*(totalDepotCount-hotDepotCount), duration,
				func() func(*txn.Tx) error { return c.drawRegionalReassignment(c.drawColdDepot()) })
			c.advance(duration + hotTimeout)
			c.expectCommits(reassignments, test.p99Limit)
			c.expectCommits(views, hotTimeout)
		})
	}
}

// The first requests reach several servers, and every batch needs its predecessor's writes on other shards.
func TestScatteredDepotThatBecomesHotMeetsDeadline(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	c, depot := startDepotClusterWith(t, loadedRoundTrip/2, 12, 64), formatDepotKey(0)
	c.createLinkedDepotIn(depot, "")
	for index := hotDepotCount; index < totalDepotCount; index++ {
		c.createLinkedDepot(formatDepotKey(index))
	}
	c.noise.delaySpike = 0.01
	reassignments := c.startStream("hot", 444, duration, func() func(*txn.Tx) error { return c.drawRegionalReassignment(depot) })
	c.advance(duration + hotTimeout)
	c.expectCommits(reassignments, 2500*time.Millisecond)
}

// The depot exchanges a truck twice a second. Every waiting transaction then finds that its choice of trucks is out of
// date, so its run under the lock reads and writes other objects than it has locked.
func TestHotDepotWithChangingTrucksCommitsTwoThousandPerSecond(t *testing.T) {
	t.Parallel()
	const warmUp, duration = 1500 * time.Millisecond, 2 * time.Second
	c, depot := startDepotClusterWith(t, 2*hotRoundTrip, 5, 50), formatDepotKey(0)
	c.createLinkedDepot(depot)
	for index := hotDepotCount; index < totalDepotCount; index++ {
		c.createLinkedDepotIn(formatDepotKey(index), "")
	}
	drawColdTruck := func() string { return formatTruckKey(c.drawColdDepot(), c.random.IntN(trucksPerDepot)) }
	var knownTrucks []txn.Ref
	drawReassignment := func() func(*txn.Tx) error {
		expectedTrucks, choice, coldTruck, isTransfer := knownTrucks, c.random.Perm(trucksPerDepot), drawColdTruck(), c.random.drawBool(0.1)
		return func(tx *txn.Tx) error {
			for {
				keys := []string{depot}
				if expectedTrucks != nil {
					keys = append(keys, expectedTrucks[choice[0]].Key, expectedTrucks[choice[1]].Key)
					if isTransfer && keys[1] != coldTruck {
						keys[2] = coldTruck
					}
				}
				objects, err := tx.GetMany(keys...)
				if err != nil {
					return err
				} else if slices.Equal(objects[0].Refs, expectedTrucks) {
					return moveShipment(tx, depot, keys[1], keys[2])
				}
				expectedTrucks, choice = slices.Clone(objects[0].Refs), c.random.Perm(trucksPerDepot)
				knownTrucks = expectedTrucks
			}
		}
	}
	for at := 250 * time.Millisecond; at < warmUp+duration; at += 500 * time.Millisecond {
		added := txn.Ref{Label: "truck", Key: drawColdTruck()}
		c.runAfter(at, func() {
			c.startOnce("exchange", func(tx *txn.Tx) error {
				object, err := tx.Get(depot)
				if err != nil || slices.Contains(object.Refs, added) {
					return err
				}
				return tx.Put(depot, nil, append(slices.Clone(object.Refs[1:]), added)...)
			})
		})
	}
	c.startStream("warm-up", 2000, warmUp, drawReassignment)
	c.advance(warmUp)
	reassignments := c.startStream("hot", 2000, duration, drawReassignment)
	c.advance(duration + time.Second)
	c.expectCommits(reassignments, 250*time.Millisecond)
}
