package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// incrementKeys adds 1 to the number in each of keys, and returns the new number of the first.
func incrementKeys(tx *txn.Tx, keys ...string) (result []byte, err error) {
	objects, err := tx.GetMany(keys...)
	for _, object := range slices.Backward(objects) {
		count, _ := strconv.Atoi(string(object.Value)) // 0 if the object is absent
		result = []byte(strconv.Itoa(count + 1))
		err = errors.Join(err, tx.Put(object.Key, result))
	}
	return result, err
}

// hotCallScenario increments one object for a second, with a round trip of 1 ms. One call in ten also changes and
// moves an object of another shard.
type hotCallScenario struct {
	callRate, updateRate int
	usesIdempotencyKeys  bool
	maxRunsPerCall       float64
	maxP99               time.Duration // of calls and updates, each
	// extraSeedCount covers the sizes of the worker's cache. Without one, calls run as ordinary transactions.
	extraSeedCount uint64
}

// hotCallRun is a hotCallScenario in progress.
type hotCallRun struct {
	*simulation
	runCount int
	results  map[string]bool
}

// startRequests runs request rate times within a second, and returns where their latencies will be.
func (r *hotCallRun) startRequests(rate int, request func(c *caller, index int) ([]byte, error)) *[]time.Duration {
	latencies := new([]time.Duration)
	for index := range rate {
		c := drawElement(r.random, r.clients...)
		r.runAfter(time.Duration(r.random.Int64N(int64(time.Second))), func() {
			r.startTask(func(t *task) {
				startedAt := r.now
				result, err := request(&caller{c, t, 3 * time.Second}, index)
				if !t.isStopped && (err != nil || r.results[string(result)]) {
					r.failf("got %q and %w, expected a number that no other request has returned", result, err)
				}
				r.results[string(result)], *latencies = true, append(*latencies, r.now-startedAt)
			})
		})
	}
	return latencies
}

func (r *hotCallRun) callIncrement(c *caller, index int, usesIdempotencyKey bool) ([]byte, error) {
	options := txn.Options{IdempotencyKey: fmt.Sprint(index), HasIdempotencyKey: usesIdempotencyKey}
	return c.Call(options, "{depot}", func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
		if r.runCount++; index%10 != 0 {
			return incrementKeys(tx, "{depot}")
		}
		key := fmt.Sprint("shipment/", index%500)
		result, err := incrementKeys(tx, "{depot}", key)
		return result, errors.Join(err, tx.SetGroup(key, fmt.Sprint("group/", index)))
	})
}

func (c hotCallScenario) run(t *testing.T) {
	for offset := range 1 + c.extraSeedCount {
		c.runSeed(t, *firstSeed+offset)
	}
}

func (c hotCallScenario) runSeed(t *testing.T, seed uint64) {
	const hopLatency = 500 * time.Microsecond
	r := &hotCallRun{simulation: newSimulation(seed, nil), results: map[string]bool{}}
	r.config = config{
		serverCount: 5, faultTolerance: 2, shardCount: 64, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20,
		networkLatency: hopLatency, clientLatency: hopLatency, diskLatency: hopLatency, flushDelay: hopLatency / 20,
	}
	defer r.stopTasks()
	defer func() {
		if r.err != nil {
			t.Fatal(recover(), r.err)
		}
	}()
	r.sentCalls = map[uint64]*sentCall{}
	r.startCluster()
	for from := range r.links {
		for to := range r.links[from] {
			r.links[from][to].latency = hopLatency
		}
	}
	for range 8 {
		r.addClient(1 << 20)
	}
	calls := r.startRequests(c.callRate, func(caller *caller, index int) ([]byte, error) {
		return r.callIncrement(caller, index, c.usesIdempotencyKeys)
	})
	updates := r.startRequests(c.updateRate, func(caller *caller, _ int) (result []byte, err error) {
		err = caller.Run(txn.Options{}, func(tx *txn.Tx) (err error) {
			result, err = incrementKeys(tx, "{depot}")
			return err
		})
		return result, err
	})
	for ; len(r.results) < c.callRate+c.updateRate; r.eventCount = 0 {
		r.runFor(pollInterval)
	}
	if !r.results[fmt.Sprint(len(r.results))] {
		t.Errorf("no request has returned %d, so an increment was lost or repeated", len(r.results))
	}
	runsPerCall := float64(r.runCount) / float64(c.callRate)
	for _, latencies := range [][]time.Duration{*calls, append(*updates, 0)} {
		p99 := slices.Sorted(slices.Values(latencies))[len(latencies)*99/100]
		if t.Logf("p99 %v, %.2f runs per call", p99, runsPerCall); p99 > c.maxP99 || runsPerCall > c.maxRunsPerCall {
			t.Errorf("expected a p99 of at most %v, and %v runs per call", c.maxP99, c.maxRunsPerCall)
		}
	}
}

func TestCallsOnAHotObject(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]hotCallScenario{
		"alone":            {callRate: 3000, maxRunsPerCall: 1.2, maxP99: 30 * time.Millisecond},
		"idempotency keys": {callRate: 1000, usesIdempotencyKeys: true, maxRunsPerCall: 1.3, maxP99: 40 * time.Millisecond},
		"rare updates":     {callRate: 2000, updateRate: 10, maxRunsPerCall: 2, maxP99: 50 * time.Millisecond},
		"frequent updates": {callRate: 500, updateRate: 500, maxRunsPerCall: 6, maxP99: 100 * time.Millisecond, extraSeedCount: 7},
	} {
		t.Run(name, scenario.run)
	}
}

func TestSequencedCallsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/5, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		c := &s.config
		c.enableGenerator(s.random)
		c.mixedLoad.UsesOnlyBodies = true
		c.extraWorkerCount, c.alignsBursts = max(c.extraWorkerCount, 2), true
		return s.runScript(func() { s.runFor(c.faultPhase) })
	})
	if t.Log(counters["sim_sequenced_batches"], "batches"); counters["sim_sequenced_batches"] == 0 && !t.Failed() {
		t.Error("no batch had several calls")
	}
}
