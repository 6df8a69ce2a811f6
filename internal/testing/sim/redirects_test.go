package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const redirectedKeyCount = 100

// runRedirectScript runs script with the keys of existing objects, and expects it to cause redirects but not to increase counter.
func runRedirectScript(t *testing.T, counter string, script func(c *depotCluster, keys []string)) {
	t.Helper()
	c := startDepotClusterWith(t, hotRoundTrip, 5, 0)
	var keys []string
	for index := range redirectedKeyCount {
		keys = append(keys, fmt.Sprint("truck/", index))
		c.commitThrough(1, func(tx *txn.Tx) error { return tx.Put(keys[index], nil) })
	}
	script(c, keys)
	c.runFor(time.Second)
	if count, redirectCount := c.sumCounter(counter), c.sumCounter("redirects"); count > 0 || redirectCount == 0 {
		t.Errorf("got %d %s after %d redirects, expected 0 after at least one", count, counter, redirectCount)
	}
}

// commitThrough runs function on a client of sessionServer, and fails the test on an error.
func (c *depotCluster) commitThrough(sessionServer uint32, function func(*txn.Tx) error) {
	if err := c.runTransaction([]*server{c.getServer(sessionServer)}, 5*time.Second, function); err != nil {
		c.t.Fatalf("committing through server %d: %v", sessionServer, err)
	}
}

// One executor leads both the directory and the body of some objects. No two transactions overlap, so no read may wait.
func TestRedirectedReadDoesNotWaitForItsOwnIntent(t *testing.T) {
	t.Parallel()
	runRedirectScript(t, "intent_waits", func(c *depotCluster, keys []string) {
		for _, key := range keys {
			c.commitThrough(1, func(tx *txn.Tx) error { return tx.SetGroup(key, key+"/group") })
			for _, sessionServer := range []uint32{1, 1, 2, 3} {
				c.commitThrough(sessionServer, rewriteObjects([]string{key}))
			}
		}
	})
}

// The object moves after the client's read, so the commit takes locks on its previous shard, on its directory shard and on
// its current one. It is already in the group, so the directory shard gets no Prepare.
func TestGroupChangeReleasesItsLocksOnEveryShardOfARedirectChain(t *testing.T) {
	t.Parallel()
	runRedirectScript(t, "expired_locks", func(c *depotCluster, keys []string) {
		reader, mover := c.addClient(0), c.addClient(0)
		c.waitForTasks([]*task{c.startTask(func(running *task) {
			for _, key := range keys {
				moveObject := func(group string) error {
					return (&caller{mover, running, time.Second}).Run(txn.Options{}, func(tx *txn.Tx) error { return tx.SetGroup(key, group) })
				}
				err := errors.Join(moveObject("first"), (&caller{reader, running, time.Second}).Run(txn.Options{}, func(tx *txn.Tx) error {
					_, err := tx.Get(key)
					return errors.Join(err, moveObject("second"), tx.SetGroup(key, "second"))
				}))
				if err != nil {
					t.Errorf("moving %s: %v", key, err)
				}
			}
		})})
	})
}
