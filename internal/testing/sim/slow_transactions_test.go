package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedbench"
)

// The successor could run phase 1 while the leader finishes its entries.
func TestPlannedHandoverAddsAtMostTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip, shard = 2 * time.Millisecond, 1
	c := startDepotClusterWith(t, roundTrip, 7, 8)
	measureMaxLatency := func(hasHandover bool) time.Duration {
		updates := c.startStream("updates", 1000, 200*time.Millisecond, c.drawRewrites(shard))
		c.advance(100 * time.Millisecond)
		if leader := c.findLeader(shard); hasHandover {
			leader.handleInput(localSource, func() { leader.node.SetDegraded(true) })
		}
		c.advance(time.Second)
		c.expectCommits(updates, time.Second)
		return findPercentile(updates.latencies, 100)
	}
	measureMaxLatency(false) // opens the sessions
	limit := measureMaxLatency(false) + 2*roundTrip
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasHandover bool) error {
		if latency := measureMaxLatency(hasHandover); latency > limit {
			return fmt.Errorf("the slowest update took %v, expected at most %v", latency, limit)
		}
		return nil
	}))
}

// Each reassignment exchanges the trucks of two random depots, and views read a depot with its current trucks.
func TestPlacementDoesNotSlowViewsOfChangingGroups(t *testing.T) {
	t.Parallel()
	measureMedian := func(movesPerSecond int, hasReassignments bool) time.Duration {
		const duration = 2 * time.Second
		c := startPlacementCluster(t, movesPerSecond)
		var depots [][]string
		for depot := range placementDepotCount {
			depots = append(depots, listDepotKeys(depot))
		}
		if hasReassignments {
			c.startStream("reassignments", 120, 2*duration, func() func(*txn.Tx) error {
				pair, truck := c.random.Perm(placementDepotCount), 1+c.random.IntN(placementTruckCount)
				first, second := depots[pair[0]], depots[pair[1]]
				first[truck], second[truck] = second[truck], first[truck]
				return rewriteObjects([]string{first[truck], second[truck]})
			})
		}
		var views *stream
		for range 2 { // the first is a warm-up
			views = c.startStream("views", 400, duration, func() func(*txn.Tx) error {
				keys := slices.Clone(drawElement(c.random, depots...))
				return func(tx *txn.Tx) error { _, err := tx.GetMany(keys...); return err }
			})
			views.options.ReadOnly = true
			c.advance(duration)
		}
		c.expectCommits(views, time.Second)
		return findPercentile(views.latencies, 50)
	}
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasReassignments bool) error {
		if placed, fixed := measureMedian(1000, hasReassignments), measureMedian(0, hasReassignments); placed > fixed*11/10 {
			return fmt.Errorf("the p50 of views is %v with automatic placement, and %v without", placed, fixed)
		}
		return nil
	}))
}

// A server sends nothing else while it encodes the messages of the large update.
func TestLargeUpdatesDoNotTripleTheP99OfOtherWriters(t *testing.T) {
	t.Parallel()
	const duration = time.Second
	c := startDepotClusterWith(t, hotRoundTrip, 5, 8)
	c.config.cpu = cpuModel{perBatch: 10 * time.Microsecond, perMessage: 2 * time.Microsecond, perKiB: 30 * time.Microsecond}
	measureP99 := func(largeObjectCount int) time.Duration {
		updates := c.startStream("updates", 500, duration, c.drawRewrites(1))
		c.advance(duration / 2)
		large := c.startOnce("large update", applyToKeys(listNumberedKeys("large/", largeObjectCount), func(tx *txn.Tx, key string) error {
			return tx.Put(key, make([]byte, 400))
		}))
		c.advance(duration)
		c.expectCommits(large, duration)
		c.expectCommits(updates, duration)
		return findPercentile(updates.latencies, 99)
	}
	measureP99(1) // opens the sessions
	limit := 3 * measureP99(1)
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isLarge bool) error {
		objectCount := 50
		if isLarge {
			objectCount = 5000
		}
		if p99 := measureP99(objectCount); p99 > limit {
			return fmt.Errorf("beside an update of %d objects the p99 is %v, expected at most %v", objectCount, p99, limit)
		}
		return nil
	}))
}

// The rates and limits are those of a round trip of 1 ms, so the longer one stands for a contended machine.
func TestApplicationHasNoCliffOnAContendedMachine(t *testing.T) {
	t.Parallel()
	application := mixedbench.DrawApplication(6)
	application.AssignRates(14_000, hotRoundTrip)
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isContended bool) error {
		if isContended {
			return loadApplicationWith(t, application, 4*hotRoundTrip).checkNoCliff()
		}
		return loadApplicationWith(t, application, hotRoundTrip).checkNoCliff()
	}))
}
