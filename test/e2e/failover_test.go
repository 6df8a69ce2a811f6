package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const (
	accountCount = 2000
	workerCount  = 14
)

// transferWorker moves 1 between two accounts. Each transfer also increments the worker's own count,
// which exposes a lost or doubled commit, and creates a receipt.
type transferWorker struct {
	name         string
	acknowledged atomic.Int64
	maxLatency   atomic.Int64 // nanoseconds, since it was last taken
	balances     [accountCount]int64
	err          error // the first error, which ends the worker
	lastFrom     int
	lastTo       int
}

type transferLoad struct {
	workers   []*transferWorker
	stopping  atomic.Bool
	failed    atomic.Pointer[error]
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
}

func formatAccount(index int) string { return "account/" + strconv.Itoa(index) }

func (w *transferWorker) formatReceipt(sequence int64) string {
	return fmt.Sprintf("receipt/%s/%d", w.name, sequence)
}

// parseNumber returns 0 for an absent object.
func parseNumber(object qgraph.Object) int64 {
	number, _ := strconv.ParseInt(string(object.Value), 10, 64)
	return number
}

func (w *transferWorker) transfer(ctx context.Context, client *qgraph.Client) error {
	return client.Update(ctx, func(tx *qgraph.Tx) error {
		objects, err := tx.GetMany(formatAccount(w.lastFrom), formatAccount(w.lastTo), w.name)
		if err != nil {
			return err
		}
		for index, delta := range []int64{-1, 1, 1} {
			err = cmp.Or(err, tx.Put(objects[index].Key, strconv.AppendInt(nil, parseNumber(objects[index])+delta, 10)))
		}
		return cmp.Or(err, tx.Put(w.formatReceipt(w.acknowledged.Load()), []byte("paid")))
	})
}

func (w *transferWorker) recordCommit() {
	w.balances[w.lastFrom]--
	w.balances[w.lastTo]++
	w.acknowledged.Add(1)
}

// startTransferLoad gives every server a client, so that any failure hits a session server.
func startTransferLoad(t *testing.T, local *devcluster.Cluster) *transferLoad {
	return startTransferLoadAt(t, local.GetAddresses())
}

func startTransferLoadAt(t *testing.T, addresses []string) *transferLoad {
	ctx, cancel := context.WithCancel(t.Context())
	load := &transferLoad{cancel: cancel}
	t.Cleanup(load.waitGroup.Wait)
	for index := range workerCount {
		worker, client := &transferWorker{name: "worker/" + strconv.Itoa(index)}, connect(t, qgraph.Config{Addresses: []string{addresses[index%len(addresses)]}})
		load.workers = append(load.workers, worker)
		load.waitGroup.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(index), 0)); !load.stopping.Load(); {
				worker.lastFrom = random.IntN(accountCount)
				worker.lastTo = (worker.lastFrom + 1 + random.IntN(accountCount-1)) % accountCount
				start := time.Now()
				if worker.err = worker.transfer(ctx, client); worker.err != nil {
					load.failed.CompareAndSwap(nil, &worker.err)
					return
				}
				worker.maxLatency.Store(max(worker.maxLatency.Load(), int64(time.Since(start))))
				worker.recordCommit()
			}
		})
	}
	return load
}

// awaitProgress waits for 50 more commits of each worker, fails the test on any error, and returns the
// longest transaction since the previous call.
func (l *transferLoad) awaitProgress(t *testing.T) (maxLatency time.Duration) {
	t.Helper()
	var targets []int64
	for _, worker := range l.workers {
		targets = append(targets, worker.acknowledged.Load()+50)
	}
	for index, worker := range l.workers {
		waitUntil(t, func() error {
			if err := l.failed.Load(); err != nil {
				t.Fatalf("an error reached the application: %v", *err)
			}
			if count := worker.acknowledged.Load(); count < targets[index] {
				return fmt.Errorf("%s has %d commits, expected %d", worker.name, count, targets[index])
			}
			return nil
		})
		maxLatency = max(maxLatency, time.Duration(worker.maxLatency.Swap(0)))
	}
	return maxLatency.Round(time.Millisecond)
}

// verify resolves the pending attempts of the stopped workers, and then compares every object with
// the outcomes that they were given.
func (l *transferLoad) verify(t *testing.T, client *qgraph.Client) {
	t.Helper()
	expected := map[string]int64{}
	var receipts []string
	for _, worker := range l.workers {
		if pending, ok := errors.AsType[*qgraph.PendingError](worker.err); ok {
			committed, err := client.Resolve(newStepContext(t), pending.Attempt)
			requireNoError(t, err)
			if worker.err = nil; committed {
				worker.recordCommit()
			}
		}
		expected[worker.name] = worker.acknowledged.Load()
		for index, balance := range worker.balances {
			expected[formatAccount(index)] += balance
		}
		for sequence := range worker.acknowledged.Load() {
			receipts = append(receipts, worker.formatReceipt(sequence))
		}
	}
	var keys []string
	for key := range expected {
		keys = append(keys, key)
	}
	for _, object := range getObjects(t, client, keys...) {
		if parseNumber(object) != expected[object.Key] {
			t.Fatalf("%s is %q, expected %d", object.Key, object.Value, expected[object.Key])
		}
	}
	for chunk := range slices.Chunk(receipts, 10_000) {
		for _, object := range getObjects(t, client, chunk...) {
			if !object.Exists {
				t.Fatalf("%s was acknowledged, but is absent", object.Key)
			}
		}
	}
	t.Logf("verified %d commits", len(receipts))
}

func applyToServers(t *testing.T, action func(index int) error, indexes ...int) {
	t.Helper()
	failures := make([]error, len(indexes))
	var waitGroup sync.WaitGroup
	for position, index := range indexes {
		waitGroup.Go(func() { failures[position] = action(index) })
	}
	waitGroup.Wait()
	requireNoError(t, errors.Join(failures...))
}

func TestAcknowledgedCommitsSurviveTwoKillsAndAFullRestart(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7})
	load := startTransferLoad(t, local)
	load.awaitProgress(t)
	t.Logf("longest transaction without a failure: %s", load.awaitProgress(t))
	for _, faultTargets := range [][]int{{0, 1}, {2, 5}} {
		applyToServers(t, local.Kill, faultTargets...)
		t.Logf("longest transaction after killing servers at %v: %s", faultTargets, load.awaitProgress(t))
		applyToServers(t, local.Restart, faultTargets...)
		requireNoError(t, local.WaitUntilReady(newStepContext(t)))
		t.Logf("longest transaction while they rejoined: %s", load.awaitProgress(t))
	}

	all := []int{0, 1, 2, 3, 4, 5, 6}
	applyToServers(t, local.Kill, all...)
	load.cancel()
	load.waitGroup.Wait()
	start := time.Now()
	applyToServers(t, local.Restart, all...)
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	t.Logf("ready %s after restarting all servers", time.Since(start).Round(time.Millisecond))
	load.verify(t, connectTo(t, local, 0))
}

func TestCommitsContinueWithTwoServersPausedOrWiped(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 7})
	load := startTransferLoad(t, local)
	load.awaitProgress(t)
	applyToServers(t, local.Pause, 3, 4)
	t.Logf("longest transaction after pausing two servers: %s", load.awaitProgress(t))
	applyToServers(t, local.Resume, 3, 4)
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	t.Logf("longest transaction after resuming them: %s", load.awaitProgress(t))

	applyToServers(t, local.Wipe, 0, 6)
	load.awaitProgress(t)
	applyToServers(t, local.Restart, 0, 6)
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	applyToServers(t, local.Kill, 1, 2) // some majorities now need both rebuilt servers
	load.awaitProgress(t)

	load.stopping.Store(true)
	load.waitGroup.Wait()
	if err := load.failed.Load(); err != nil {
		t.Fatalf("an error reached the application: %v", *err)
	}
	load.verify(t, connectTo(t, local, 0))
}
