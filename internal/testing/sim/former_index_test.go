package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func TestLiveQueryIsNotRefusedByTheFormerDefinitionOfItsIndex(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 4, func(*node.Limits) {}, func(s *simulation) {
		expectResultOnEachServer := func(expectedMembers []string, expectedErr error) {
			for _, v := range s.servers {
				s.runTask(func(c *client, t *task) {
					c.sessionServers, t.deadline = []*server{v}, s.now+livenessTimeout
					var frame txn.Frame
					watcher, err := c.engine.Watch(t, txn.WatchOptions{Query: &txn.Query{Index: "slot"}})
					if err == nil {
						defer watcher.Close()
						frame, err = watcher.Next(t)
					}
					if !slices.Equal(frame.Members, expectedMembers) || !errors.Is(err, expectedErr) {
						s.failf("server %d returned %v and %v, expected %v and %v", v.id, frame.Members, err, expectedMembers, expectedErr)
					}
				})
			}
		}
		indexes := &indexAdministration{simulation: s, pageSize: 4}
		former := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, PartitionBy: "slot"}
		current := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}}
		s.checkClientError(s.runTransaction(nil, 0, func(tx *txn.Tx) error { return putSlot(tx, "slot/1", 1) }))
		indexes.runToCompletion("the build", &wire.IndexRequest{Create: former})
		expectResultOnEachServer(nil, txn.ErrInvalid)
		indexes.runToCompletion("the replacement", &wire.IndexRequest{Drop: &former.Name}, &wire.IndexRequest{Create: current})
		expectResultOnEachServer([]string{"slot/1"}, nil)
	})
}

func TestWaitForAnEmptyRangeFollowsTheReplacementOfItsIndex(t *testing.T) {
	t.Parallel()
	const maxDelay = 5 * time.Second // a wait lasts for a minute
	runQuietScript(t, 4, func(*node.Limits) {}, func(s *simulation) {
		indexes := &indexAdministration{simulation: s, pageSize: 4}
		former := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}}
		current := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot", "owner"}}
		indexes.runToCompletion("the build", &wire.IndexRequest{Create: former})
		waiter := s.addClient(0)
		waiting := s.startTask(func(t *task) {
			s.checkClientError(waiter.engine.Run(t, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				if page, err := tx.Query(txn.Query{Index: "slot", Equal: []any{1}}); err != nil || len(page.Objects) > 0 {
					return err
				}
				return tx.Wait()
			}))
		})
		s.runFor(3 * time.Second)
		indexes.runToCompletion("the replacement", &wire.IndexRequest{Create: current, Replaces: true})
		if waiting.isFinished {
			s.failf("the wait has ended without a result")
		}
		s.checkClientError(s.runTransaction(nil, 0, func(tx *txn.Tx) error { return tx.Put("slot/1", []byte(`{"slot":1,"owner":2}`)) }))
		if s.runFor(maxDelay); !waiting.isFinished {
			s.failf("the transaction still waits %v after the write", maxDelay)
		}
	})
}

func TestSweepOfADroppedIndexEndsAtOnce(t *testing.T) {
	t.Parallel()
	const maxDuration = 5 * time.Second // a scan's timeout is a minute
	runQuietScript(t, 4, func(*node.Limits) {}, func(s *simulation) {
		indexes := &indexAdministration{simulation: s, pageSize: 4}
		definition := &wire.IndexDefinition{Name: "leases", Prefix: "lease/", Fields: []string{"end:time"}, ExpireAfterSeconds: new(uint32(0)), PartitionCount: 4}
		indexes.runToCompletion("the build", &wire.IndexRequest{Create: definition})
		var expiring []*index.Index
		s.runTask(func(c *client, t *task) {
			var err error
			if expiring, err = indexes.newBuilder(c).WaitForExpiringIndexes(t); err != nil {
				s.failf("the set-up failed: %w", err)
			}
		})
		indexes.runToCompletion("the drop", &wire.IndexRequest{Drop: &definition.Name})
		s.runTask(func(c *client, t *task) {
			startedAt := s.now
			_, err := indexes.newBuilder(c).DeleteExpired(t, expiring[0], time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
			if err != nil || s.now-startedAt > maxDuration {
				s.failf("the sweep returned %v after %v, expected no error within %v", err, s.now-startedAt, maxDuration)
			}
		})
	})
}
