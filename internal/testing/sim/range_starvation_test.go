package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// checkReaderOfBusyObject repeats function while write changes the object c/1, which stays in the range of
// restrictedPrincipal. The trigger is that the reader has that range right, instead of all rights.
func checkReaderOfBusyObject(t *testing.T, options txn.Options, write, function func(*txn.Tx) error) error {
	const transactionCount, maxRunsPerTransaction, duration = 5, 6, 2 * time.Second
	return checkAfterControl(t, func(hasRangeRight bool) error {
		c := startDepotClusterWith(t, 4*time.Millisecond, 5, 0)
		c.mustCommit(t, func(tx *txn.Tx) error { return tx.Put("c/1", []byte(rangeValue)) })
		reader := c.addClient(0)
		if hasRangeRight {
			reader = c.connectRestrictedClient()
		}
		c.startClosedLoop("writes", 16, duration+time.Second, write)
		c.advance(300 * time.Millisecond)
		runCount, commitCount := 0, 0
		c.startTask(func(running *task) {
			running.deadline = c.now + duration
			for ; commitCount < transactionCount; commitCount++ {
				err := reader.engine.Run(running, options, func(tx *txn.Tx) error {
					runCount++
					return function(tx)
				})
				if err != nil {
					c.checkClientError(err)
					return
				}
			}
		})
		if c.advance(duration + 100*time.Millisecond); commitCount < transactionCount || runCount > transactionCount*maxRunsPerTransaction {
			return fmt.Errorf("%d of %d transactions committed in %v, after %d runs; expected all, after at most %d runs each",
				commitCount, transactionCount, duration, runCount, maxRunsPerTransaction)
		}
		return nil
	})
}

func TestViewWithARangeRightReadsABusyCounter(t *testing.T) {
	t.Parallel()
	add := func(tx *txn.Tx) error { return tx.Add("c/1", "load", 1) }
	knownbug.ExpectFailure(t, checkReaderOfBusyObject(t, txn.Options{ReadOnly: true}, add, func(tx *txn.Tx) error {
		_, counterError := tx.GetCounter("c/1", "load")
		_, err := tx.GetMany(permittedKeys[0])
		return errors.Join(counterError, err)
	}))
}

func TestUpdateWithARangeRightCommitsBesideABusyObject(t *testing.T) {
	t.Parallel()
	overwrite := func(tx *txn.Tx) error {
		_, err := tx.Get("c/1")
		return errors.Join(err, tx.Put("c/1", []byte(rangeValue)))
	}
	knownbug.ExpectFailure(t, checkReaderOfBusyObject(t, txn.Options{}, overwrite, func(tx *txn.Tx) error {
		_, err := tx.Get("c/1")
		return errors.Join(err, tx.Put(permittedKeys[0], nil))
	}))
}
