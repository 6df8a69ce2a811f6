package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// checkSchedules is checkAfterControl for a bug that a schedule may miss. It returns the first violation of trialCount runs
// with the trigger, whose loads start after different idle times, and so get different random numbers.
func checkSchedules(t *testing.T, trialCount int, check func(hasTrigger bool, idleTime time.Duration) error) error {
	t.Helper()
	return checkAfterControl(t, func(hasTrigger bool) error {
		for trial := 0; ; trial++ {
			violation := check(hasTrigger, time.Duration(trial)*37*time.Millisecond)
			if violation != nil || !hasTrigger || trial+1 == trialCount {
				return violation
			}
		}
	})
}

// loseShardAndCoordinator makes shard 1 lose its majority while server 7 coordinates an attempt on it and on
// findKey(0). If killsCoordinator, that attempt stays pending. It first lets the earlier updates end, so that none aborts it.
func (c *depotCluster) loseShardAndCoordinator(killsCoordinator bool) {
	c.advance(100 * time.Millisecond)
	c.pauseMajority(time.Hour)
	c.startRawCommit(c.servers[6], nil, map[int]string{0: "1", 1: "1"})
	if c.advance(30 * time.Millisecond); killsCoordinator {
		c.killServer(c.servers[6], false, time.Hour)
	}
}

// startUpdatesOfBoth updates first, second, and both in one transaction.
func (c *depotCluster) startUpdatesOfBoth(first, second string, duration time.Duration) (ofSecond *stream) {
	c.startRewrites(first, 100, duration)
	c.startStream("both", 100, duration, func() func(*txn.Tx) error { return rewriteObjects([]string{first, second}) })
	return c.startRewrites(second, 100, duration)
}

func TestPendingAttemptDoesNotBlockAnotherHotObject(t *testing.T) {
	t.Parallel()
	err := checkSchedules(t, 4, func(isPending bool, idleTime time.Duration) error {
		const duration = 3 * time.Second
		c := startClusterWithSeparateShards(t, configureMillisecondLatencies)
		c.advance(idleTime)
		c.addLoadClients(10)
		locked, other := c.findKey(0), c.findKeyWithPrefix("other", 0)
		c.streamTimeout = 10 * time.Second
		c.startUpdatesOfBoth(locked, other, time.Second)
		c.advance(time.Second)
		c.loseShardAndCoordinator(isPending)
		c.startUpdatesOfBoth(locked, other, duration)
		c.advance(duration)
		updates := c.startUpdatesOfBoth(locked, other, duration)
		c.advance(duration + c.streamTimeout)
		return checkLatencies(updates, 500*time.Millisecond)
	})
	if err != nil {
		t.Error(err)
	}
}

func configureMillisecondLatencies(c *config) {
	c.networkLatency, c.clientLatency, c.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
}

// startClusterWithThreeSeparateShards returns idle servers, of which 1 to 3 have shard 0, 4 to 6 shard 1, 7 to 9 shard 2, and 10 none.
func startClusterWithThreeSeparateShards(t *testing.T, options ...func(*config)) *depotCluster {
	c := startClusterWithSeparateShards(t, append(options, configureMillisecondLatencies, configureSize(10, 1, 3))...)
	c.changeLayout(func(layout *wire.Layout) { layout.Shards[2].Servers = []uint32{7, 8, 9} })
	c.waitForConvergence()
	return c
}

// In the control, the object is not hot when the attempt locks it.
func TestUpdatesOfAHotObjectFailFastBehindAPendingAttempt(t *testing.T) {
	t.Parallel()
	err := checkSchedules(t, 4, func(isHot bool, idleTime time.Duration) error {
		const duration, maxP90 = 2 * time.Second, 300 * time.Millisecond
		c := startClusterWithSeparateShards(t, configureMillisecondLatencies)
		c.advance(idleTime)
		c.addLoadClients(10)
		if c.streamTimeout = 10 * time.Second; isHot {
			c.startRewrites(c.findKey(0), 500, time.Second)
		}
		c.advance(time.Second)
		if c.loseShardAndCoordinator(true); isHot {
			c.startRewrites(c.findKey(0), 200, 3*time.Second)
		}
		c.advance(3 * time.Second)
		updates := c.startRewrites(c.findKey(0), 200, duration)
		if c.advance(duration + c.streamTimeout); len(updates.latencies) > 0 {
			t.Fatalf("%d updates of the locked object committed, expected none", len(updates.latencies))
		}
		if p90 := findPercentile(updates.errorLatencies, 90); p90 > maxP90 || !errors.Is(updates.lastError, txn.ErrUnavailable) {
			return fmt.Errorf("the updates failed with a p90 of %v, the last with %q; expected ErrUnavailable within %v", p90, updates.lastError, maxP90)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

// Each update writes a hot object on shard 0, and an object on shard 1 or on shard 2. In the control, those two kinds have
// different hot objects. The leader of shard 0 does not fail.
func TestPendingBatchLocksNoShardThatSharesNoTransactionWithTheLostOne(t *testing.T) {
	t.Parallel()
	const trialCount = 30 // fewer than half of the failures leave such a batch pending
	knownbug.ExpectFailure(t, checkSchedules(t, trialCount, func(sharesHotObject bool, idleTime time.Duration) error {
		return checkShardBesidePendingBatch(t, sharesHotObject, idleTime)
	}))
}

// checkShardBesidePendingBatch makes shard 1 and the only server without replicas fail under load.
func checkShardBesidePendingBatch(t *testing.T, sharesHotObject bool, idleTime time.Duration) error {
	const workerCount = 24
	c := startClusterWithThreeSeparateShards(t)
	c.advance(idleTime)
	owner, coordinator := c.addClient(0), c.servers[9]
	owner.sessionServers = []*server{coordinator}
	var healthyKeys []string
	for worker := range workerCount {
		shard, hotKey := uint32(1+worker%2), c.findKey(0)
		key := c.findKeyWithPrefix(fmt.Sprint("truck", worker), shard)
		if shard == 2 {
			if healthyKeys = append(healthyKeys, key); !sharesHotObject {
				hotKey = c.findKeyWithPrefix("other", 0)
			}
		}
		owner.startTask(func(running *task) {
			for err := error(nil); err == nil; {
				err = owner.engine.Run(running, txn.Options{}, rewriteObjects([]string{hotKey, key}))
			}
		})
	}
	c.advance(300 * time.Millisecond)
	c.pauseMajority(time.Hour)
	c.advance(20 * time.Millisecond)
	c.killServer(coordinator, false, time.Hour)
	c.killClient(owner)
	c.advance(5 * time.Second)
	err := c.runTransaction(c.listReplicaServers(2), hotTimeout, rewriteObjects(healthyKeys))
	if err != nil && !strings.Contains(err.Error(), "is locked by attempt") {
		t.Fatalf("got %v, expected a commit or a lock of a pending attempt", err)
	}
	return err
}
