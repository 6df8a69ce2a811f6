package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

func exceedBound(key string) func(*txn.Tx) error {
	return func(tx *txn.Tx) error { return tx.Add(key, "load", 2, txn.Max(1)) }
}

// checkRefusalsBesideWriters runs transactions that use the hot object depot and then call write, which the servers refuse.
func checkRefusalsBesideWriters(t *testing.T, write func(*txn.Tx) error, expected error) {
	const updateCount, maxP90 = 8, 500 * time.Millisecond
	for _, variant := range []struct{ writesDepot, isCall bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			t.Parallel()
			maxRunsPerUpdate := 5
			if variant.isCall { // it first runs in the batches of a sequencer
				maxRunsPerUpdate = 15
			}
			c := startDepotClusterWith(t, 4*time.Millisecond, 5, 0)
			c.sentCalls = map[uint64]*sentCall{}
			c.mustCommit(t, rewriteObjects([]string{"truck", "depot"}))
			writers := c.startClosedLoop("updates", 16, 1300*time.Millisecond, rewriteObjects([]string{"depot"}))
			c.advance(300 * time.Millisecond)
			runCount, refusalCount, lastError := 0, 0, error(nil)
			function := func(tx *txn.Tx) error {
				runCount++
				_, err := tx.GetMany("depot")
				if variant.writesDepot {
					err = errors.Join(err, tx.Put("depot", nil))
				}
				return errors.Join(err, write(tx))
			}
			for range updateCount {
				owner := c.addClient(0)
				c.startTask(func(running *task) {
					if user := (&caller{owner, running, hotTimeout}); variant.isCall {
						_, lastError = user.Call(txn.Options{}, "depot", func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
							return nil, function(tx)
						})
					} else {
						lastError = user.Run(txn.Options{}, function)
					}
					if errors.Is(lastError, expected) {
						refusalCount++
					}
				})
			}
			if c.advance(time.Second); refusalCount < updateCount || runCount > updateCount*maxRunsPerUpdate {
				t.Errorf("%d of %d transactions got %q, after %d runs and the last error %v; expected all, after at most %d runs each",
					refusalCount, updateCount, expected, runCount, lastError, maxRunsPerUpdate)
			}
			if err := checkLatencies(writers, maxP90); err != nil {
				t.Error(err)
			}
			if expiredCount := c.sumCounter("expired_locks"); expiredCount > 0 && !variant.isCall { // the lease of a call can end during a read
				t.Errorf("%d advisory locks expired, expected the release of all", expiredCount)
			}
		})
	}
}

func TestUpdateThatReadsAHotObjectGetsItsBoundViolation(t *testing.T) {
	t.Parallel()
	checkRefusalsBesideWriters(t, exceedBound("truck"), txn.ErrBound)
}

func TestUpdateOfAFullHotDepotGetsItsBoundViolation(t *testing.T) {
	t.Parallel()
	checkRefusalsBesideWriters(t, exceedBound("depot"), txn.ErrBound)
}

func TestUpdateThatReadsAHotObjectGetsNotFoundForAReferenceEdit(t *testing.T) {
	t.Parallel()
	checkRefusalsBesideWriters(t, func(tx *txn.Tx) error { return tx.AddRef("absent", txn.Ref{Key: "depot"}) }, txn.ErrNotFound)
}

func TestUpdateThatReadsAHotObjectGetsNotFoundForAMove(t *testing.T) {
	t.Parallel()
	checkRefusalsBesideWriters(t, func(tx *txn.Tx) error { return tx.SetGroup("absent", "group") }, txn.ErrNotFound)
}

// The counter has room for capacity adds. Each further one must fail, without making the other members of its batch run alone.
func TestBoundViolationsFailWithinTheirBatches(t *testing.T) {
	t.Parallel()
	const workerCount, updatesPerWorker, capacity, maxGrantCount = 32, 20, 200, 160
	c := startDepotClusterWith(t, 4*time.Millisecond, 5, 1)
	c.mustCommit(t, rewriteObjects([]string{"depot"}))
	commitCount, refusalCount := 0, 0
	for range workerCount {
		c.startTask(func(running *task) {
			for range updatesPerWorker {
				err := (&caller{c.loadClients[0], running, hotTimeout}).Run(txn.Options{}, func(tx *txn.Tx) error {
					return errors.Join(rewriteObjects([]string{"depot"})(tx), tx.Add("depot", "load", 1, txn.Max(capacity)))
				})
				if err == nil {
					commitCount++
				} else if errors.Is(err, txn.ErrBound) {
					refusalCount++
				}
			}
		})
	}
	c.advance(10 * time.Second)
	if grantCount := c.sumCounter("lock_grants"); commitCount != capacity || refusalCount != workerCount*updatesPerWorker-capacity || grantCount > maxGrantCount {
		t.Errorf("%d updates committed and %d got ErrBound, with %d grants; expected %d, all the others and at most %d",
			commitCount, refusalCount, grantCount, capacity, maxGrantCount)
	}
}
