package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// checkReaderOfBusyObject repeats function while write changes the object c/1, which stays in the range of
// restrictedPrincipal. The trigger is that the reader has that range right, instead of all rights.
func checkReaderOfBusyObject(t *testing.T, options txn.Options, write, function func(*txn.Tx) error) {
	const transactionCount, maxRunsPerTransaction, duration = 5, 6, 2 * time.Second
	violation := checkAfterControl(t, func(hasRangeRight bool) error {
		c := startDepotClusterWith(t, 4*time.Millisecond, 5, 0)
		c.mustCommit(t, func(tx *txn.Tx) error { return tx.Put("c/1", []byte(rangeValue)) })
		(&indexAdministration{simulation: c.simulation, pageSize: 4}).runToCompletion("the build",
			&wire.IndexRequest{Create: &wire.IndexDefinition{Name: "docks", Prefix: "c/dock/", Fields: []string{"depot"}}})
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
	if violation != nil {
		t.Error(violation)
	}
}

func rewriteInRange(tx *txn.Tx) error {
	_, err := tx.Get("c/1")
	return errors.Join(err, tx.Put("c/1", []byte(rangeValue)))
}

func TestViewWithARangeRightReadsABusyCounter(t *testing.T) {
	t.Parallel()
	add := func(tx *txn.Tx) error { return tx.Add("c/1", "load", 1) }
	checkReaderOfBusyObject(t, txn.Options{ReadOnly: true}, add, func(tx *txn.Tx) error {
		_, counterError := tx.GetCounter("c/1", "load")
		_, err := tx.GetMany(permittedKeys[0])
		return errors.Join(counterError, err)
	})
}

func TestUpdateWithARangeRightCommitsBesideABusyObject(t *testing.T) {
	t.Parallel()
	checkReaderOfBusyObject(t, txn.Options{}, rewriteInRange, func(tx *txn.Tx) error {
		_, err := tx.Get("c/1")
		return errors.Join(err, tx.Put(permittedKeys[0], nil))
	})
}

func TestRangeRightReadsTheCounterOfABusyObject(t *testing.T) {
	t.Parallel()
	write := func(tx *txn.Tx) error { return errors.Join(rewriteInRange(tx), tx.Add("c/1", "load", 1)) }
	for _, isView := range []bool{true, false} {
		checkReaderOfBusyObject(t, txn.Options{ReadOnly: isView}, write, func(tx *txn.Tx) error {
			if _, err := tx.GetCounter("c/1", "load"); err != nil || isView {
				return err
			}
			return tx.Put(permittedKeys[0], nil)
		})
	}
}

func TestViewWithARangeRightQueriesARangeThatObjectsKeepLeaving(t *testing.T) {
	t.Parallel()
	const dockCount = 40
	writeCount := 0
	moveDock := func(tx *txn.Tx) error {
		writeCount++
		depot := []string{"leeds", forbiddenValue}[(writeCount+writeCount/dockCount)%2]
		return tx.Put(fmt.Sprint("c/dock/", writeCount%dockCount), fmt.Appendf(nil, `{"depot":%q}`, depot))
	}
	checkReaderOfBusyObject(t, txn.Options{ReadOnly: true}, moveDock, func(tx *txn.Tx) error {
		if _, err := tx.Get("c/1"); err != nil {
			return err
		}
		page, err := tx.Query(txn.Query{Index: "docks", Equal: []any{"leeds"}})
		if err == nil && slices.ContainsFunc(page.Objects, func(dock txn.Object) bool { return string(dock.Value) != rangeValue }) {
			return fmt.Errorf("the query has an object outside its range: %v", page.Objects)
		}
		return err
	})
}
