package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func startSmallCluster(t *testing.T) *qgraph.Client {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 32, MemoryBytes: 1 << 30})
	return connect(t, qgraph.Config{Addresses: local.GetAddresses()})
}

// updateInBatches calls write with each index below count, batchSize in one transaction.
func updateInBatches(t *testing.T, client *qgraph.Client, count, batchSize int, write func(*qgraph.Tx, int) error) error {
	for first := 0; first < count; first += batchSize {
		err := client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
			for index := first; index < min(first+batchSize, count) && err == nil; index++ {
				err = write(tx, index)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func requireTooLarge(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, qgraph.ErrTooLarge) {
		t.Fatalf("got %.200v, expected ErrTooLarge", err)
	}
}

// One add to an object logs all of its counters, here 71 KiB. 1,500 such adds once disabled their shard.
func TestAddsThatRewriteTooManyCountersAreRefused(t *testing.T) {
	const objectCount, allowedCount = 260, 200
	client := startSmallCluster(t)
	formatCounter := func(index int) string { return fmt.Sprintf("%0*d", keyspace.MaxCounterNameBytes, index) }
	for _, prefix := range []string{"{one-shard}/", "all-shards/"} {
		requireNoError(t, updateInBatches(t, client, objectCount, 10, func(tx *qgraph.Tx, index int) error {
			err := tx.Put(fmt.Sprint(prefix, index), nil)
			for counter := range keyspace.MaxCountersPerKey {
				err = errors.Join(err, tx.Add(fmt.Sprint(prefix, index), formatCounter(counter), 1))
			}
			return err
		}))
		// The bound fails if the refused transaction has left a trace.
		add := func(tx *qgraph.Tx, index int) error {
			return tx.Add(fmt.Sprint(prefix, index), formatCounter(0), 1, qgraph.Max(2))
		}
		requireTooLarge(t, updateInBatches(t, client, objectCount, objectCount, add))
		requireNoError(t, updateInBatches(t, client, objectCount, allowedCount, add))
	}
}

func TestReferenceEditsCountWithTheSizeOfTheirObjects(t *testing.T) {
	const objectCount, allowedCount = 400, 160
	client, value := startSmallCluster(t), []byte(strings.Repeat("x", 100_000))
	requireNoError(t, updateInBatches(t, client, objectCount, 20, func(tx *qgraph.Tx, index int) error {
		return tx.Put(fmt.Sprint("large/", index), value)
	}))
	addRef := func(tx *qgraph.Tx, index int) error {
		return tx.AddRef(fmt.Sprint("large/", index), qgraph.Ref{Label: "next", Key: "large/0"})
	}
	requireTooLarge(t, updateInBatches(t, client, objectCount, objectCount, addRef))
	if refs := getObjects(t, client, "large/0")[0].Refs; len(refs) != 0 {
		t.Fatalf("the refused transaction added the references %v", refs)
	}
	requireNoError(t, updateInBatches(t, client, objectCount, allowedCount, addRef))
}

func TestCommitWithTooManyOperationsIsRefused(t *testing.T) {
	const counterCount = 36
	client, runCount := startSmallCluster(t), 0
	requireTooLarge(t, updateInBatches(t, client, qgraph.MaxWrittenObjects, qgraph.MaxWrittenObjects, func(tx *qgraph.Tx, index int) error {
		if index == 0 {
			runCount++
		}
		err := tx.Put(fmt.Sprint("k/", index), nil)
		for counter := range counterCount {
			err = errors.Join(err, tx.Add(fmt.Sprint("k/", index), fmt.Sprint("c", counter), 1))
		}
		return err
	}))
	if runCount != 1 {
		t.Errorf("the function ran %d times, expected once", runCount)
	}
	putObject(t, client, "k/0", "the connection still works")
}
