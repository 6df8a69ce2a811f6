package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

const placementDepotCount, placementTruckCount = 40, 4

func startPlacementCluster(t *testing.T, movesPerSecond int) *depotCluster {
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: 3, shardCount: 256, limits: node.DefaultLimits(4 << 30), segmentBytes: 1 << 20,
		networkLatency: hotRoundTrip / 8, clientLatency: hotRoundTrip / 8, diskLatency: dataCenterSync,
		flushDelay: hotRoundTrip / 40,
	}
	s.config.limits.MovesPerSecond = movesPerSecond
	t.Cleanup(s.stopTasks)
	s.startCluster()
	c := &depotCluster{simulation: s, t: t}
	for range 9 {
		c.loadClients = append(c.loadClients, s.addClient(64<<20))
	}
	c.commitOnce(func(tx *txn.Tx) error {
		err := errors.Join(tx.Put("tariff", nil), tx.Put("holidays", nil), tx.Put("currency", nil))
		for depot := range placementDepotCount {
			for _, key := range listDepotKeys(depot) {
				err = errors.Join(err, tx.Put(key, nil))
			}
		}
		return err
	})
	return c
}

func (c *depotCluster) commitOnce(function func(*txn.Tx) error) {
	c.t.Helper()
	if err := c.runTransaction(nil, 0, function); err != nil {
		c.t.Fatal(err)
	}
}

// listDepotKeys returns the key of depot and then those of its trucks. No reference links the objects.
func listDepotKeys(depot int) []string {
	keys := []string{fmt.Sprint("depot/", depot)}
	for truck := range placementTruckCount {
		keys = append(keys, fmt.Sprint("truck/", depot*placementTruckCount+truck))
	}
	return keys
}

func (c *depotCluster) drawDepotKeys(depot int) []string {
	keys, trucks := listDepotKeys(depot), c.random.Perm(placementTruckCount)
	return []string{keys[0], keys[1+trucks[0]], keys[1+trucks[1]]}
}

func (c *depotCluster) drawLocalUpdate() func(*txn.Tx) error {
	return rewriteObjects(c.drawDepotKeys(c.random.IntN(placementDepotCount)))
}

// measurePlacement runs about count transactions, and returns their shards per commit and the objects moved.
func (c *depotCluster) measurePlacement(count int, draw func() func(*txn.Tx) error) (float64, uint64) {
	c.t.Helper()
	const rate = 400
	commits, shards := c.sumCounter("client_commits"), c.sumCounter("client_commit_shards")
	moves, duration := c.sumCounter("objects_moved"), time.Duration(count)*time.Second/rate
	result := c.startStream("load", rate, duration, draw)
	if c.advance(duration + time.Second); result.lastError != nil {
		c.t.Fatal(result.lastError)
	}
	commits, shards = c.sumCounter("client_commits")-commits, c.sumCounter("client_commit_shards")-shards
	shardsPerCommit := float64(shards) / float64(max(commits, 1))
	moves = c.sumCounter("objects_moved") - moves
	c.t.Logf("%d transactions: %.2f shards per commit, %d moves", len(result.latencies), shardsPerCommit, moves)
	return shardsPerCommit, moves
}

func (c *depotCluster) countShards(keys ...string) uint64 {
	c.t.Helper()
	c.commitOnce(rewriteObjects(keys)) // updates the client's hints
	before := c.sumCounter("client_commit_shards")
	c.commitOnce(rewriteObjects(keys))
	return c.sumCounter("client_commit_shards") - before
}

func TestPlacementGroupsDepotsAndFollowsATruck(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.measurePlacement(1600, c.drawLocalUpdate)
	if shards, moves := c.measurePlacement(200, c.drawLocalUpdate); shards > 1.1 || moves > 10 {
		t.Fatalf("%.2f shards per commit and %d moves, expected at most 1.1 and 10", shards, moves)
	}
	truck := listDepotKeys(0)[1]
	drawWithTruck := func() func(*txn.Tx) error { return rewriteObjects(append(c.drawDepotKeys(1), truck)) }
	_, moves := c.measurePlacement(20, drawWithTruck) // the depot may also be given its own group
	if shardCount := c.countShards(append(listDepotKeys(1), truck)...); shardCount != 1 || moves > 2 {
		t.Errorf("the truck's new depot is on %d shards after %d moves, expected 1 and at most 2", shardCount, moves)
	}
}

func TestPlacementMovesNothingWithoutLocality(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	_, moves := c.measurePlacement(3000, func() func(*txn.Tx) error {
		depots := c.random.Perm(placementDepotCount)
		return rewriteObjects([]string{
			c.drawDepotKeys(depots[0])[0], c.drawDepotKeys(depots[1])[1], c.drawDepotKeys(depots[2])[1],
		})
	})
	if moves > 2 {
		t.Errorf("%d objects have moved, expected at most 2", moves)
	}
}

func TestPlacementDoesNotCollapseOntoObjectsThatEveryTransactionReads(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.measurePlacement(2000, func() func(*txn.Tx) error {
		update := c.drawLocalUpdate()
		return func(tx *txn.Tx) error {
			_, err := tx.GetMany("tariff", "holidays", "currency")
			return errors.Join(err, update(tx))
		}
	})
	if shards, _ := c.measurePlacement(200, c.drawLocalUpdate); shards > 1.2 {
		t.Errorf("a depot's commits have %.2f shards, expected at most 1.2", shards)
	}
	var depots []string
	for depot := range placementDepotCount {
		depots = append(depots, listDepotKeys(depot)[0])
	}
	if shardCount := c.countShards(depots...); shardCount < placementDepotCount*3/4 {
		t.Errorf("%d depots are on %d shards", placementDepotCount, shardCount)
	}
}

func TestPlacementGroupsObjectsThatAreOnlyReadTogether(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.measurePlacement(1200, func() func(*txn.Tx) error {
		keys := listDepotKeys(c.random.IntN(placementDepotCount))
		return func(tx *txn.Tx) error { _, err := tx.GetMany(keys...); return err }
	})
	if shards, _ := c.measurePlacement(40, c.drawLocalUpdate); shards > 1.2 {
		t.Errorf("%.2f shards per commit, expected at most 1.2", shards)
	}
}

func TestPlacementDoesNotMergeDepotsThatViewsCombineAtRandom(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.measurePlacement(1600, c.drawLocalUpdate)
	var depots []string
	for depot := range placementDepotCount {
		depots = append(depots, listDepotKeys(depot)[0])
	}
	shardCount := c.countShards(depots...)
	c.measurePlacement(2000, func() func(*txn.Tx) error {
		pair := c.random.Perm(placementDepotCount)
		keys := slices.Concat(listDepotKeys(pair[0]), listDepotKeys(pair[1]))
		return func(tx *txn.Tx) error { _, err := tx.GetMany(keys...); return err }
	})
	if remaining := c.countShards(depots...); remaining != shardCount {
		t.Errorf("the depots are on %d shards, expected %d as before the views", remaining, shardCount)
	}
}

func TestPlacementJoinsObjectsThatItMayNotMove(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	fixedKeys := []string{"declared", "{north}/tagged"}
	c.commitOnce(func(tx *txn.Tx) error {
		return errors.Join(tx.Put(fixedKeys[0], nil), tx.SetGroup(fixedKeys[0], "south"), tx.Put(fixedKeys[1], nil))
	})
	for depot, key := range fixedKeys {
		keys := append(listDepotKeys(depot), key)
		c.measurePlacement(600, func() func(*txn.Tx) error {
			return func(tx *txn.Tx) error { _, err := tx.GetMany(keys...); return err }
		})
		if shardCount := c.countShards(keys...); shardCount != 1 {
			t.Errorf("%q and its companions are on %d shards, expected 1", key, shardCount)
		}
	}
	if c.countShards("declared", "{south}/other") != 1 {
		t.Error("the object with a declared group has left its shard")
	}
}

func TestPlacementMovesElementsWithTheirContainer(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	truck, shipments := listDepotKeys(0)[1], []string{"shipment/0", "shipment/1", "shipment/2", "shipment/3"}
	c.commitOnce(func(tx *txn.Tx) (err error) {
		refs := []txn.Ref{{Key: "tariff"}}
		for _, key := range shipments {
			refs, err = append(refs, txn.Ref{Key: key}), errors.Join(err, tx.Put(key, nil, txn.Ref{Key: truck}))
		}
		return errors.Join(err, tx.Put(truck, nil, refs...))
	})
	c.measurePlacement(1600, c.drawLocalUpdate)
	if shardCount := c.countShards(slices.Concat(listDepotKeys(0), shipments)...); shardCount != 1 {
		t.Errorf("the depot and the unused shipments are on %d shards, expected 1", shardCount)
	}
	if c.countShards("tariff", "{tariff}") != 1 {
		t.Errorf("the object that does not refer back has left shard %d", keyspace.FindShard("tariff", 256))
	}
}

func TestPlacementMovesAnElementAfterItChangesItsContainer(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	const shipment = "shipment"
	loadOnto := func(truck string, otherKeys ...string) func(*txn.Tx) error {
		refs := []txn.Ref{{Key: "tariff"}, {Key: "holidays"}, {Key: "currency"}, {Key: shipment}}
		return func(tx *txn.Tx) error {
			err := rewriteObjects(append(otherKeys, shipment, truck))(tx)
			return errors.Join(err, tx.Put(shipment, nil, txn.Ref{Key: truck}), tx.Put(truck, nil, refs...))
		}
	}
	source, target := listDepotKeys(0), listDepotKeys(1)
	c.commitOnce(loadOnto(source[1]))
	c.measurePlacement(1600, c.drawLocalUpdate)
	c.commitOnce(loadOnto(target[1], source[0], source[1]))
	c.advance(time.Second)
	before := c.sumCounter("client_commit_shards")
	c.commitOnce(rewriteObjects(append(target, shipment)))
	if shardCount := c.sumCounter("client_commit_shards") - before; shardCount != 1 {
		t.Errorf("the shipment's first transaction in its new depot has %d shards, expected 1", shardCount)
	}
}

func TestPlacementDampsAnObjectBetweenTwoGroups(t *testing.T) {
	t.Parallel()
	c := startPlacementCluster(t, 1000)
	c.measurePlacement(1600, c.drawLocalUpdate)
	draw := func() func(*txn.Tx) error {
		keys := append(c.drawDepotKeys(c.random.IntN(2)), "tariff")
		if c.random.IntN(4) > 0 {
			keys = keys[:3]
		}
		return func(tx *txn.Tx) error { _, err := tx.GetMany(keys...); return err }
	}
	if _, moves := c.measurePlacement(3000, draw); moves > 6 {
		t.Errorf("the object has moved %d times, expected at most 6", moves)
	}
}

func TestPlacementObeysItsRateLimit(t *testing.T) {
	t.Parallel()
	for _, movesPerSecond := range []int{0, 1} {
		c := startPlacementCluster(t, movesPerSecond)
		_, moves := c.measurePlacement(800, c.drawLocalUpdate)
		// Each server may start one batch with its first token.
		if maxMoves := uint64(movesPerSecond) * 30; moves > maxMoves || moves < uint64(movesPerSecond) {
			t.Errorf("%d moves with a limit of %d per second, expected at most %d", moves, movesPerSecond, maxMoves)
		}
	}
}
