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

// startGroupedCluster gives each depot's objects an automatic group, as an import does. So does the tariff.
func startGroupedCluster(t *testing.T, movesPerSecond int) *depotCluster {
	c := startPlacementCluster(t, movesPerSecond)
	c.commitOnce(func(tx *txn.Tx) error {
		err := tx.ChangeGroup(&wire.GroupChange{Key: "tariff", Group: keyspace.HashGroup("prices")})
		for depot := range placementDepotCount {
			keys := listDepotKeys(depot)
			for _, key := range keys {
				err = errors.Join(err, tx.ChangeGroup(&wire.GroupChange{Key: key, Group: keyspace.HashGroup(keys[0])}))
			}
		}
		return err
	})
	return c
}

func (c *depotCluster) locateObject(key string) (location txn.Location) {
	c.t.Helper()
	c.commitOnce(func(tx *txn.Tx) (err error) {
		location, err = tx.Locate(key)
		return err
	})
	return location
}

// createLinked reads the tariff, rewrites keys, and puts shipment without a read, with a reference to each of referents.
func createLinked(shipment string, keys []string, referents ...string) func(*txn.Tx) error {
	return func(tx *txn.Tx) error {
		var refs []txn.Ref
		for _, key := range referents {
			refs = append(refs, txn.Ref{Key: key})
		}
		_, err := tx.Get("tariff")
		return errors.Join(err, rewriteObjects(keys)(tx), tx.Put(shipment, nil, refs...))
	}
}

func TestNewObjectStartsBesideTheObjectThatItRefersTo(t *testing.T) {
	t.Parallel()
	for _, movesPerSecond := range []int{1000, 0} {
		c := startGroupedCluster(t, movesPerSecond)
		moveCount := c.sumCounter("objects_moved")
		for depot := range placementDepotCount {
			keys, shipment := listDepotKeys(depot)[:2], fmt.Sprint("shipment/", depot)
			c.commitOnce(createLinked(shipment, keys, "tariff", keys[1]))
			location := c.locateObject(shipment)
			expected := location.DirectoryShard
			if movesPerSecond > 0 {
				expected = c.locateObject(keys[1]).Shard
			}
			if location.Shard != expected {
				t.Fatalf("with %d moves per second, %s is on shard %d, expected %d", movesPerSecond, shipment, location.Shard, expected)
			}
		}
		if count := c.sumCounter("objects_moved") - moveCount; count > 0 {
			t.Errorf("%d objects have moved, expected none", count)
		}
	}
}

func TestNewObjectsDoNotFollowATariffOrOneOfTwoGroups(t *testing.T) {
	t.Parallel()
	c := startGroupedCluster(t, 1000)
	const objectCount, maxJoinCount = 400, 40
	joinCount := 0
	for index := range objectCount {
		key := fmt.Sprint("invoice/", index)
		c.commitOnce(createLinked(key, nil, "tariff"))
		if location := c.locateObject(key); location.Shard != location.DirectoryShard {
			joinCount++
		}
	}
	if joinCount > maxJoinCount {
		t.Errorf("%d of %d objects have joined the tariff, expected at most %d", joinCount, objectCount, maxJoinCount)
	}
	trucks := []string{listDepotKeys(1)[1], listDepotKeys(2)[1]}
	c.commitOnce(createLinked("handover", trucks, trucks...))
	if location := c.locateObject("handover"); location.Shard != location.DirectoryShard {
		t.Errorf("the object that links two groups is on shard %d, expected its directory", location.Shard)
	}
}

func TestBlindWriteLeavesAnObjectInItsGroup(t *testing.T) {
	t.Parallel()
	c := startGroupedCluster(t, 1000)
	source, target := listDepotKeys(0), listDepotKeys(1) // a depot is on its directory shard, as a new object would be
	c.commitOnce(createLinked(source[0], target[:2], target[1]))
	if actual, expected := c.locateObject(source[0]).Shard, c.locateObject(source[1]).Shard; actual != expected {
		t.Errorf("%s is on shard %d, expected %d", source[0], actual, expected)
	}
}

func TestElementMovesInTheCommitThatChangesItsContainer(t *testing.T) {
	t.Parallel()
	c := startGroupedCluster(t, 1000)
	const shipment = "shipment"
	source, target := listDepotKeys(0), listDepotKeys(1)
	c.commitOnce(createLinked(shipment, source[:2], source[1]))
	c.commitOnce(func(tx *txn.Tx) error { return tx.Add(shipment, "scans", 3) })
	attemptCount, sampleCount := c.sumCounter("move_attempts"), c.sumCounter("placement_samples")
	c.commitOnce(func(tx *txn.Tx) error {
		refs := []txn.Ref{{Key: "tariff"}, {Key: "holidays"}, {Key: "currency"}, {Key: shipment}}
		err := rewriteObjects([]string{source[0], source[1], shipment, target[1]})(tx)
		return errors.Join(err, tx.Put(shipment, nil, txn.Ref{Key: target[1]}), tx.Put(target[1], nil, refs...))
	})
	c.advance(time.Second)
	if c.sumCounter("move_attempts") != attemptCount || c.sumCounter("placement_samples") != sampleCount {
		t.Error("the transfer has caused a sample or an attempt of its own")
	}
	if actual, expected := c.locateObject(shipment).Shard, c.locateObject(target[1]).Shard; actual != expected {
		t.Errorf("the shipment is on shard %d, expected %d", actual, expected)
	}
	c.commitOnce(func(tx *txn.Tx) error {
		count, err := tx.GetCounter(shipment, "scans")
		if err == nil && count != 3 {
			err = fmt.Errorf("the counter is %d after the move, expected 3", count)
		}
		return err
	})
}

// Shard 1 is the shipment's directory, which the transfer would not touch without its move.
func TestTransferCommitsWhenTheElementsDirectoryHasJustFailed(t *testing.T) {
	t.Parallel()
	for _, isDirectoryLost := range []bool{false, true} {
		c := startClusterWithSeparateShards(t, func(c *config) { c.shardCount, c.limits.MovesPerSecond = 3, 1000 })
		c.changeLayout(func(layout *wire.Layout) { layout.Shards[2].Servers = []uint32{1, 2, 3} })
		c.waitForConvergence()
		shipment, depot := c.findKeyWithPrefix("shipment", 1), c.findKeyWithPrefix("depot", 0)
		source, target := c.findKeyWithPrefix("source", 0), c.findKeyWithPrefix("target", 0)
		keys := []string{shipment, depot, source, target}
		c.commitOnce(func(tx *txn.Tx) (err error) {
			for index, group := range []uint64{3, 3, 3, 2} { // on shards 0 and 2
				err = errors.Join(err, tx.Put(keys[index], nil), tx.ChangeGroup(&wire.GroupChange{Key: keys[index], Group: group}))
			}
			return err
		})
		isPaused := !isDirectoryLost
		err := c.runTransaction(c.servers[6:], 10*time.Second, func(tx *txn.Tx) error {
			err := rewriteObjects(keys)(tx)
			if !isPaused {
				isPaused = true
				c.pauseMajority(time.Hour)
			}
			refs := []txn.Ref{{Key: "tariff"}, {Key: "holidays"}, {Key: "currency"}, {Key: shipment}}
			return errors.Join(err, tx.Put(shipment, nil, txn.Ref{Key: target}), tx.Put(target, nil, refs...))
		})
		if err != nil {
			t.Errorf("the transfer has failed (directory lost: %t): %v", isDirectoryLost, err)
		} else if !isDirectoryLost && c.locateObject(shipment).Shard != 2 {
			t.Error("the shipment has not moved")
		}
	}
}

// A busy client sends each commit to the leader of its depot, which so sees the joins of only a fifth of the shards.
func TestNewObjectsJoinTheirDepotsAtTheDepotsLeader(t *testing.T) {
	t.Parallel()
	const depotCount, rate, duration, minJoinedFraction = 200, 250, 16 * time.Second, 0.95
	c := startPlacedCluster(t, 5, 256, 2*time.Millisecond, func(c *config) { c.limits.MovesPerSecond = 1000 })
	c.loadClients = []*client{c.addClient(64 << 20)}
	for depot := range depotCount {
		c.commitOnce(func(tx *txn.Tx) (err error) {
			keys := listDepotKeys(depot)[:2]
			for _, key := range keys {
				err = errors.Join(err, tx.Put(key, nil), tx.ChangeGroup(&wire.GroupChange{Key: key, Group: keyspace.HashGroup(keys[0])}))
			}
			return err
		})
	}
	createdCount := 0
	c.startStream("creations", rate, duration, func() func(*txn.Tx) error {
		createdCount++
		shipment, keys := fmt.Sprint("shipment/", createdCount), listDepotKeys(createdCount % depotCount)[:2]
		return func(tx *txn.Tx) error {
			return errors.Join(rewriteObjects(keys)(tx), tx.Put(shipment, nil, txn.Ref{Key: keys[1]}))
		}
	})
	c.advance(duration + time.Second)
	if joinCount := c.sumCounter("placement_joins"); float64(joinCount) < minJoinedFraction*float64(createdCount) {
		t.Errorf("%d of %d new objects have joined their depots, expected a fraction of %v", joinCount, createdCount, minJoinedFraction)
	}
}
