package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func TestIndexesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/5, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		c := &s.config
		c.enableGenerator(s.random)
		c.mixedLoad.UsesIndexes = true
		return s.runScript(func() { s.runFor(c.faultPhase) })
	})
	if t.Log(counters["sim_index_audits"], "recomputations"); counters["sim_index_audits"] == 0 && !t.Failed() {
		t.Error("no index became ready")
	}
}

// newIndexScenario runs script once the unique index "slot" is ready.
func newIndexScenario(script func(*simulation, *indexAdministration)) scenario {
	return scenario{
		script: func(s *simulation) {
			indexes := &indexAdministration{simulation: s, pageSize: 4}
			definition := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, IsUnique: true}
			indexes.runToCompletion("the build", &wire.IndexRequest{Create: definition})
			script(s, indexes)
		},
	}
}

func putSlot(tx *txn.Tx, key string, slot int) error {
	return tx.Put(key, fmt.Appendf(nil, `{"slot":%d}`, slot))
}

func TestBlindWriteReleasesAUniqueValue(t *testing.T) {
	t.Parallel()
	newIndexScenario(func(s *simulation, _ *indexAdministration) {
		c := s.addClient(0)
		swaps := c.startTask(func(t *task) {
			for count := range 20 {
				err := c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
					_, err := tx.GetMany("slot/read")
					return errors.Join(err, putSlot(tx, "slot/read", count%2), putSlot(tx, "slot/blind", 1-count%2))
				})
				s.checkClientError(err)
			}
		})
		for !swaps.isFinished {
			s.runFor(pollInterval)
		}
	}).run(t)
}

func TestDropFailsTheValidationOfAnIndexRead(t *testing.T) {
	t.Parallel()
	newIndexScenario(func(s *simulation, indexes *indexAdministration) {
		hasRead, isDropped := false, false
		getResult := s.startTransaction(nil, 0, func(tx *txn.Tx) error {
			_, err := tx.Count(txn.Query{Index: "slot"})
			for hasRead = true; err == nil && !isDropped; {
				err = s.runningTask.sleep(time.Millisecond)
			}
			if err == nil { // the count has missed this object, which has no entry
				_, err = tx.Get("slot/new")
			}
			return err
		})
		for !hasRead {
			s.runFor(time.Millisecond)
		}
		indexes.runToCompletion("the drop", &wire.IndexRequest{Drop: new("slot")})
		s.checkClientError(s.runTransaction(nil, 0, func(tx *txn.Tx) error { return putSlot(tx, "slot/new", 1) }))
		isDropped = true
		s.waitUntil("the failure of the reader", livenessTimeout, func() error {
			if isDone, err := getResult(); !isDone || err == nil || !strings.Contains(err.Error(), "does not exist") {
				return fmt.Errorf("it has the result %v, expected that the index does not exist", err)
			}
			return nil
		})
	}).run(t)
}

// renewLeases makes one object expire and renews it, again and again. A renewed one must stay.
func (s *simulation) renewLeases(c *client, t *task, key string) {
	putLease := func(end string) error {
		return (&caller{c, t, 0}).Run(txn.Options{}, func(tx *txn.Tx) error { return tx.Put(key, fmt.Appendf(nil, `{"end":%q}`, end)) })
	}
	pause := func() error {
		return t.sleep(s.random.drawAround(20 * (s.config.networkLatency + s.config.clientLatency)))
	}
	for s.isInjectingFaults && !t.isStopped {
		err := cmp.Or(putLease("2000-01-01"), pause())
		if err == nil {
			err = cmp.Or(putLease("2100-01-01"), pause())
		}
		if err != nil { // a pending attempt may still make the object expire
			s.checkClientError(err)
			return
		}
		s.checkClientError((&caller{c, t, 0}).Run(txn.Options{}, func(tx *txn.Tx) error {
			_, err := tx.Get(key)
			return err
		}))
	}
}

func TestExpiryKeepsRenewedObjects(t *testing.T) {
	t.Parallel()
	scenario{
		faults:   []string{"crash", "partition", "lost_reply"},
		counters: []string{"sim_expired_objects"},
		script: func(s *simulation) {
			indexes := &indexAdministration{simulation: s, pageSize: 2}
			s.indexes = indexes // finishLoad waits for its task
			definition := &wire.IndexDefinition{Name: "leases", Prefix: "lease/", Fields: []string{"end:time"}, PartitionCount: 2, ExpireAfterSeconds: new(uint32(0))}
			for number := range 4 {
				c := s.addClient(0)
				c.startTask(func(t *task) { s.renewLeases(c, t, fmt.Sprint("lease/", number)) })
			}
			indexes.startLoop(func(c *client, t *task) (time.Duration, error) {
				statuses, err := indexes.sendRequest(c, t, &wire.IndexRequest{Create: definition})
				if err != nil {
					return pollInterval, err
				} else if statuses[0].State != wire.IndexState_INDEX_STATE_READY {
					_, err = indexes.newBuilder(c).Step(t)
					return 0, err
				}
				expiring, err := indexes.newBuilder(c).WaitForExpiringIndexes(t)
				if err == nil {
					var count int
					count, err = indexes.newBuilder(c).DeleteExpired(t, expiring[0], time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
					s.counters["sim_expired_objects"] += uint64(count)
				}
				return 10 * time.Millisecond, err
			})
			s.runFor(s.config.faultPhase)
		},
	}.run(t)
}

func TestContendedBlindWritesOfAUniqueValueFinish(t *testing.T) {
	t.Parallel()
	newIndexScenario(func(s *simulation, _ *indexAdministration) {
		const writerCount, writesPerWriter = 12, 10
		clients, writeCount := []*client{s.addClient(0), s.addClient(0), s.addClient(0)}, 0
		for writer := range writerCount {
			c := clients[writer%len(clients)]
			c.startTask(func(t *task) {
				for count := range writesPerWriter {
					s.checkClientError(c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error { return putSlot(tx, "slot/hot", writer*writesPerWriter+count) }))
					writeCount++
				}
			})
		}
		s.waitUntil("the writes", 10*time.Second, func() error {
			if writeCount < writerCount*writesPerWriter {
				return fmt.Errorf("%d have returned", writeCount)
			}
			return nil
		})
	}).run(t)
}

// fetchMeter records the most bytes of objects that consecutive reads have fetched.
type fetchMeter struct {
	*client
	fetchedBytes, maxFetchedBytes int
}

func (m *fetchMeter) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, isSent, err := m.client.Call(ctx, request, options)
	if read := request.GetRead(); read == nil || read.Keys[0] == "slot/00" { // a smaller batch starts with the same key
		m.fetchedBytes = 0
	}
	for _, item := range response.GetItems() {
		m.fetchedBytes += len(item.Content)
	}
	m.maxFetchedBytes = max(m.maxFetchedBytes, m.fetchedBytes)
	return response, isSent, err
}

func TestIndexBuildFetchesLargeObjectsInSmallBatches(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
		for number := range 24 {
			if err := s.runTransaction(nil, 0, func(tx *txn.Tx) error { return tx.Put(fmt.Sprintf("slot/%02d", number), make([]byte, 500_000)) }); err != nil {
				s.failf("the set-up failed: %w", err)
			}
		}
		meter, indexes := &fetchMeter{client: s.addClient(0)}, &indexAdministration{simulation: s, pageSize: 512}
		meter.engine = txn.NewEngine(meter)
		building := s.startTask(func(t *task) {
			_, err := indexes.sendRequest(meter.client, t, &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}}})
			for hasWork := true; hasWork && err == nil; {
				hasWork, err = indexes.newBuilder(meter.client).Step(t)
			}
			if err != nil || meter.maxFetchedBytes == 0 || meter.maxFetchedBytes > 8<<20 {
				s.failf("the build returned %v, and fetched up to %d bytes at once; expected at most 8 MiB", err, meter.maxFetchedBytes)
			}
		})
		for !building.isFinished {
			s.runFor(pollInterval)
		}
	})
}
