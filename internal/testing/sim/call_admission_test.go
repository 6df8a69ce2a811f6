package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// startCallStream makes rate calls a second for duration. Each increments the keys from drawKeys, and is routed by the first.
func (c *depotCluster) startCallStream(name string, rate float64, duration time.Duration, drawKeys func() []string) *stream {
	result := &stream{name: name}
	if c.sentCalls == nil {
		c.sentCalls = map[uint64]*sentCall{}
	}
	for at := c.now; at < c.now+duration; at += time.Duration(c.random.ExpFloat64() / rate * float64(time.Second)) {
		c.runAt(at, func() {
			c.startTask(func(running *task) {
				keys := drawKeys()
				_, err := (&caller{drawElement(c.random, c.loadClients...), running, hotTimeout}).Call(txn.Options{}, keys[0],
					func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
						return incrementKeys(tx, keys...)
					})
				if err == nil {
					result.latencies = append(result.latencies, c.now-at)
				} else {
					result.errorLatencies, result.lastError = append(result.errorLatencies, c.now-at), err
				}
			})
		})
	}
	return result
}

// drawNewKeys returns a source of new keys, one on each of shards.
func (c *depotCluster) drawNewKeys(shards ...uint32) func() []string {
	return func() (keys []string) {
		for _, shard := range shards {
			keys = append(keys, c.findKeyWithPrefix(fmt.Sprint(c.random.Uint64()), shard))
		}
		return keys
	}
}

// startCallCluster returns five servers with a round trip of 20 ms, and the leader of shard 0.
func startCallCluster(t *testing.T) (*depotCluster, *server) {
	c := startPlacedCluster(t, 5, 5, 20*time.Millisecond)
	c.addLoadClients(10)
	return c, c.servers[c.layout.Shards[0].Servers[0]-1]
}

// The calls need about 100 slots. Fewer would not shorten the server's iterations.
func TestServerWithLongIterationsRefusesNoCallThatItCanFinish(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	c, leader := startCallCluster(t)
	c.stallPeriodically(leader, duration+hotTimeout)
	calls := c.startCallStream("calls", 1200, duration, c.drawNewKeys(0))
	c.advance(duration + hotTimeout)
	if err := checkLatencies(calls, 300*time.Millisecond); err != nil {
		t.Error(err)
	}
}

// All servers stop, so no shard changes its leader. The calls that have arrived by then have time left.
func TestStallRefusesNoCall(t *testing.T) {
	t.Parallel()
	const duration, stallTime = 3 * time.Second, 1100 * time.Millisecond
	for name, drawKeys := range map[string]func(*depotCluster) func() []string{
		"new objects": func(c *depotCluster) func() []string { return c.drawNewKeys(0) },
		"one object":  func(*depotCluster) func() []string { return func() []string { return []string{"{depot}"} } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := startCallCluster(t)
			calls := c.startCallStream("calls", 1000, duration, drawKeys(c))
			c.advance(time.Second)
			for _, v := range c.servers {
				v.processes[0].busyUntil = c.now + stallTime
			}
			c.advance(duration + hotTimeout)
			if err := checkLatencies(calls, 2*stallTime); err != nil {
				t.Error(err)
			}
		})
	}
}

// The writes of the burst are several times the size of a server's log buffer.
func TestBurstOfCallsWithLargeWritesFitsInCommitMemory(t *testing.T) {
	t.Parallel()
	const (
		memoryBytes, valueBytes, callCount = 256 << 20, 60_000, 400
		maxRunningBytes                    = 2 * workcost.InitialLimit * valueBytes
	)
	c := startPlacedCluster(t, 5, 5, 20*time.Millisecond, func(c *config) {
		limits := node.DefaultLimits(memoryBytes)
		c.limits.CommitBytes, c.limits.UnsyncedLogBytes = limits.CommitBytes, limits.UnsyncedLogBytes
	})
	c.addLoadClients(10)
	c.sentCalls = map[uint64]*sentCall{}
	value, runningKeys, peakBytes, commitCount := make([]byte, valueBytes), map[string]bool{}, 0, 0
	for range callCount {
		key := c.drawNewKeys(0)()[0]
		c.startTask(func(running *task) {
			_, err := (&caller{drawElement(c.random, c.loadClients...), running, hotTimeout}).Call(txn.Options{}, key,
				func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
					runningKeys[key] = true
					peakBytes = max(peakBytes, len(runningKeys)*valueBytes)
					return nil, tx.Put(key, value)
				})
			if delete(runningKeys, key); err == nil {
				commitCount++
			}
		})
	}
	c.advance(hotTimeout)
	if commitCount != callCount || peakBytes > maxRunningBytes {
		t.Errorf("%d of %d calls committed, with up to %d bytes in progress; expected all, and at most %d bytes",
			commitCount, callCount, peakBytes, maxRunningBytes)
	}
}

// The large calls wait for over a second for the server's memory for commits.
func TestBacklogOfCallsWithLargeWritesDelaysNoOtherFunction(t *testing.T) {
	t.Parallel()
	const memoryBytes, valueBytes, largeCount, duration = 256 << 20, 60_000, 300, time.Second
	c := startPlacedCluster(t, 5, 5, 20*time.Millisecond, func(c *config) {
		limits := node.DefaultLimits(memoryBytes)
		c.limits.CommitBytes, c.limits.UnsyncedLogBytes = limits.CommitBytes, limits.UnsyncedLogBytes
	})
	c.addLoadClients(10)
	small := c.startCallStream("small calls", 100, duration, c.drawNewKeys(0))
	value, writer := make([]byte, valueBytes), c.addClient(0)
	for range largeCount {
		c.startTask(func(running *task) {
			key := c.drawNewKeys(0)()[0]
			defer (&caller{writer, running, hotTimeout}).applyTimeout()()
			running.calledFunction = func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
				return nil, tx.Put(key, value)
			}
			if _, err := writer.engine.Call(running, txn.Options{}, "large", key, nil); err != nil {
				t.Error(err)
			}
		})
	}
	c.advance(duration + hotTimeout)
	if err := checkLatencies(small, 200*time.Millisecond); err != nil {
		t.Error(err)
	}
}
