package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// openLoad is a stream of transactions with Poisson arrivals.
type openLoad struct {
	rate     float64
	readOnly bool
	draw     func() func(*txn.Tx) error

	startedCount, attemptCount int
	latencies                  []time.Duration
}

// startContendedCluster starts a cluster without faults or the usual load, in which every message
// and sync takes about latency.
func startContendedCluster(t *testing.T, latency time.Duration) *simulation {
	s := newSimulation(1, nil)
	configureSize(3, 1, 64)(&s.config)
	s.config.limits, s.config.segmentBytes, s.config.flushDelay = node.DefaultLimits(4<<30), 1<<20, 100*time.Microsecond
	s.config.networkLatency, s.config.clientLatency, s.config.diskLatency = latency, latency, latency
	t.Cleanup(s.stopTasks)
	s.startCluster()
	return s
}

// runOpenLoads fails the test unless every transaction commits, with at most maxAttempts on average.
func (s *simulation) runOpenLoads(t *testing.T, duration time.Duration, maxAttempts float64, loads ...*openLoad) {
	const timeout, clientCount = 3 * time.Second, 20
	var clients []*client
	for range clientCount {
		clients = append(clients, s.addClient(64<<20))
	}
	for _, load := range loads {
		for at := s.now; at < s.now+duration; at += time.Duration(s.random.ExpFloat64() / load.rate * float64(time.Second)) {
			load.startedCount++
			s.runAt(at, func() {
				s.startTask(func(running *task) {
					var stats txn.Stats
					if (&caller{drawElement(s.random, clients...), running, timeout}).Run(txn.Options{ReadOnly: load.readOnly, Stats: &stats}, load.draw()) == nil {
						load.latencies = append(load.latencies, s.now-at)
					}
					load.attemptCount += stats.Attempts
				})
			})
		}
	}
	s.runFor(duration + timeout)
	for _, load := range loads {
		attempts, count := float64(load.attemptCount)/float64(load.startedCount), len(load.latencies)
		if count < load.startedCount || attempts > maxAttempts {
			t.Fatalf("%d of %d transactions committed, with %.2f attempts each", count, load.startedCount, attempts)
		}
		slices.Sort(load.latencies)
		t.Logf("read-only %t: %.2f attempts, p50 %v, p99 %v", load.readOnly, attempts, load.latencies[count/2], load.latencies[count*99/100])
	}
}

// rewriteObjects reads each batch of keys in turn, and writes the objects back.
func rewriteObjects(batches ...[]string) func(*txn.Tx) error {
	return func(tx *txn.Tx) (err error) {
		for _, keys := range batches {
			objects, readError := tx.GetMany(keys...)
			for _, object := range objects {
				err = errors.Join(err, tx.Put(object.Key, nil, object.Refs...))
			}
			err = errors.Join(err, readError)
		}
		return err
	}
}

func TestHotObjectsInOppositeOrdersDoNotDeadlock(t *testing.T) {
	t.Parallel()
	s := startContendedCluster(t, 250*time.Microsecond)
	s.runOpenLoads(t, 2*time.Second, 3, &openLoad{rate: 150, draw: func() func(*txn.Tx) error {
		first := s.random.IntN(2)
		return rewriteObjects([]string{s.findKey(first)}, []string{s.findKey(1 - first)})
	}})
}

func TestWideViewsAndWritersDoNotStarveEachOther(t *testing.T) {
	t.Parallel()
	const groupCount, memberCount = 50, 110
	s := startContendedCluster(t, 2*time.Millisecond)
	formatKey := func(group, member int) string { return fmt.Sprint(group, "/", member) }
	drawRoot := func() string { return formatKey(s.random.IntN(groupCount), 0) }
	drawMember := func() string { return formatKey(s.random.IntN(groupCount), 1+s.random.IntN(memberCount)) }
	for group := range groupCount {
		var refs []txn.Ref
		for member := range memberCount {
			refs = append(refs, txn.Ref{Key: formatKey(group, 1+member)})
		}
		if err := s.runTransaction(nil, 0, func(tx *txn.Tx) error { return tx.Put(formatKey(group, 0), nil, refs...) }); err != nil {
			t.Fatal(err)
		}
	}
	writers := &openLoad{rate: 1000, draw: func() func(*txn.Tx) error {
		return rewriteObjects([]string{drawRoot(), drawMember(), drawMember(), drawMember()})
	}}
	views := &openLoad{rate: 50, readOnly: true, draw: func() func(*txn.Tx) error {
		traversal := txn.Traversal{Depth: 1}
		for range 1 + s.random.IntN(7) {
			traversal.Roots = append(traversal.Roots, drawRoot())
		}
		return func(tx *txn.Tx) error { _, err := tx.Traverse(traversal); return err }
	}}
	s.runOpenLoads(t, 2*time.Second, 4, writers, views)
}

func TestOverloadedHotObjectCausesNoRefusalOfOthers(t *testing.T) {
	t.Parallel()
	t.Run("clients with batches", func(t *testing.T) { overloadHotObject(t, 20) })
	t.Run("full queue", func(t *testing.T) {
		if s := overloadHotObject(t, 6000); s.sumCounter("overload_refusals") == 0 {
			t.Error("the hot object's queue was never full")
		}
	})
}

// overloadHotObject fails t if a transaction of clientCount clients is refused, on the hot object or on another.
func overloadHotObject(t *testing.T, clientCount int) *simulation {
	const hotCount = 12_000
	s := startContendedCluster(t, 2*time.Millisecond)
	var clients []*client
	for range clientCount {
		clients = append(clients, s.addClient(64<<20))
	}
	refusedCounts := map[bool]int{}
	start := func(delay time.Duration, key string) {
		s.runAt(s.now+delay, func() {
			s.startTask(func(running *task) {
				err := (&caller{drawElement(s.random, clients...), running, time.Minute}).Run(txn.Options{}, rewriteObjects([]string{key}))
				if errors.Is(err, txn.ErrOverloaded) {
					refusedCounts[key == "hot"]++
				}
			})
		})
	}
	for index := range hotCount {
		delay := time.Duration(index) * 300 * time.Microsecond
		if start(delay, "hot"); index%10 == 0 {
			start(delay, fmt.Sprint("cold/", index))
		}
	}
	s.runFor(4 * time.Second)
	if len(refusedCounts) > 0 {
		t.Errorf("%d transactions on the hot object and %d others were refused, expected none", refusedCounts[true], refusedCounts[false])
	}
	return s
}

func TestWaitForAFullQueueReservesNoOtherObject(t *testing.T) {
	t.Parallel()
	const clientCount, hotCount, otherInterval = 20, 12_000, 30
	s := startContendedCluster(t, 2*time.Millisecond)
	var clients []*client
	for range clientCount {
		clients = append(clients, s.addClient(64<<20))
	}
	otherClient, otherCommitCount := s.addClient(64<<20), 0
	start := func(delay time.Duration, c *client, keys ...string) {
		s.runAt(s.now+delay, func() {
			s.startTask(func(running *task) {
				if (&caller{c, running, time.Minute}).Run(txn.Options{}, rewriteObjects(keys)) == nil && c == otherClient {
					otherCommitCount++
				}
			})
		})
	}
	for index := range hotCount {
		delay := time.Duration(index) * 300 * time.Microsecond
		if start(delay, clients[index%clientCount], "hot"); index%otherInterval == 0 {
			start(delay, otherClient, "other")
		}
		if index > hotCount/2 && index%100 == 0 {
			start(delay, drawElement(s.random, clients...), "other", "hot")
		}
	}
	s.runFor(12 * time.Second)
	if expected := hotCount / otherInterval; otherCommitCount != expected {
		t.Errorf("%d transactions on the other object have committed, expected %d", otherCommitCount, expected)
	}
}
