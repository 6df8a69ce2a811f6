package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// runTask returns once run has, on a new client.
func (s *simulation) runTask(run func(*client, *task)) {
	c := s.addClient(0)
	for started := s.startTask(func(t *task) { run(c, t) }); !started.isFinished; {
		s.runFor(pollInterval)
	}
}

func TestIndexOrdersLongKeys(t *testing.T) {
	t.Parallel()
	s := startClusterWithCache(t, 4<<20)
	var keys []string
	for _, padding := range []string{"\x01", "k"} { // the encoding doubles the first
		for number := range 8 {
			keys = append(keys, fmt.Sprint(strings.Repeat(padding, keyspace.MaxKeyBytes-1), number))
		}
	}
	value := strings.Repeat("v", 300)
	put := func(tx *txn.Tx, key string) error {
		return tx.Put(key, fmt.Appendf(nil, `{"a":%q}`, value), txn.Ref{Label: "to", Key: "target"})
	}
	s.mustCommit(t, applyToKeys(keys[:12], put))
	(&indexAdministration{simulation: s, pageSize: 4}).runToCompletion("the builds",
		&wire.IndexRequest{Create: &wire.IndexDefinition{Name: "values", Fields: []string{"a", "a", "a", "a"}}},
		&wire.IndexRequest{Create: &wire.IndexDefinition{Name: "referrers", Fields: []string{"*:ref"}}})
	s.mustCommit(t, applyToKeys(keys[12:], put))
	checkQuery := func(query txn.Query, expected []string) {
		var found []string
		s.mustCommit(t, func(tx *txn.Tx) error {
			found, query.Limit, query.Cursor = nil, 3, ""
			for {
				page, err := tx.Query(query)
				if found, query.Cursor = append(found, page.Keys...), page.Cursor; err != nil || page.Cursor == "" {
					return errors.Join(err, tx.Put("validated", nil))
				}
			}
		})
		if !slices.Equal(found, expected) {
			t.Errorf("the query of %q returned %d keys, expected %d in key order", query.Index+query.RefersTo, len(found), len(expected))
		}
	}
	checkQuery(txn.Query{Index: "values", Equal: []any{value}}, keys)
	checkQuery(txn.Query{RefersTo: "target"}, keys)
	checkQuery(txn.Query{RefersTo: "target", Start: keys[3], End: keys[13]}, keys[3:13])
	(&indexAdministration{simulation: s, pageSize: 1}).runToCompletion("the drop", &wire.IndexRequest{Drop: new("values")})
}

// Each index has about 7.5 MiB of entries for the object, so a deletion of five times that would be refused.
func TestObjectWithManyEntriesStaysDeletable(t *testing.T) {
	t.Parallel()
	const indexCount = 5
	key := strings.Repeat("\x01", keyspace.MaxKeyBytes)
	var refs []txn.Ref
	for _, target := range listNumberedKeys("target/", 3700) {
		refs = append(refs, txn.Ref{Label: "to", Key: target})
	}
	createIndexes := func(s *simulation) {
		for _, name := range listNumberedKeys("index", indexCount) {
			definition := &wire.IndexDefinition{Name: name, Fields: []string{"to:ref"}}
			(&indexAdministration{simulation: s, pageSize: 512}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
		}
	}
	t.Run("indexes are built later", func(t *testing.T) {
		s := startClusterWithCache(t, 64<<20)
		s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, nil, refs...) })
		createIndexes(s)
		s.runTask(func(c *client, task *task) {
			statuses, err := (&indexAdministration{simulation: s}).sendRequest(c, task, new(wire.IndexRequest))
			if err != nil || !strings.Contains(statuses[indexCount-1].Error, "in all indexes") {
				t.Errorf("got the error %v and the indexes %v, expected that the last has failed", err, statuses)
			}
		})
		s.mustCommit(t, func(tx *txn.Tx) error { return tx.Delete(key) })
	})
	t.Run("object grows", func(t *testing.T) {
		s := startClusterWithCache(t, 64<<20)
		createIndexes(s)
		for count := len(refs) / 4; count <= len(refs); count += len(refs) / 4 {
			err := s.runTransaction(nil, 0, func(tx *txn.Tx) error { return tx.Put(key, nil, refs[:count]...) })
			if isExpected := count == len(refs); errors.Is(err, txn.ErrTooLarge) != isExpected {
				t.Errorf("the write of %d references returned %v; expected to be too large: %t", count, err, isExpected)
			}
		}
		s.mustCommit(t, func(tx *txn.Tx) error { return tx.Delete(key) })
	})
}

// The oldest entries of each partition are of objects on a shard without a majority: their directory, or their group's.
func TestExpiryPassesTheObjectsOfAnUnavailableShard(t *testing.T) {
	t.Parallel()
	for _, isGrouped := range []bool{false, true} {
		runSeeds(t, 1, func(seed uint64, trace io.Writer) Result {
			s := newSimulation(seed, trace)
			c := &s.config
			configureSize(6, 1, 8)(c)
			c.faults, c.limits, c.transactionCount, c.latencySpread = nil, node.DefaultLimits(64<<20), 1, 1
			c.networkLatency, c.clientLatency, c.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
			c.watcherCount, c.takesSnapshots, c.limits.MovesPerSecond = 0, false, 0
			return s.runScript(func() { s.sweepBesideAnUnavailableShard(isGrouped) })
		})
	}
}

func (s *simulation) sweepBesideAnUnavailableShard(isGrouped bool) {
	const stuckCount, healthyCount = 80, 6
	shardCount := uint32(s.config.shardCount)
	indexes := &indexAdministration{simulation: s, pageSize: 4}
	definition := &wire.IndexDefinition{Name: "leases", Prefix: "lease/", Fields: []string{"end:time"}, PartitionCount: 2, ExpireAfterSeconds: new(uint32(0))}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: definition})
	var x *index.Index
	s.runTask(func(c *client, t *task) {
		expiring, err := indexes.newBuilder(c).WaitForExpiringIndexes(t)
		if err != nil {
			s.failf("the set-up failed: %w", err)
		}
		x = expiring[0]
	})
	healthy, lost := keyspace.FindShard(index.RegistryKey, shardCount), uint32(0)
	for lost == healthy || slices.ContainsFunc(x.ListPartitionPrefixes(), func(prefix string) bool { return keyspace.FindShard(prefix, shardCount) == lost }) {
		lost++
	}
	s.changeLayout(func(layout *wire.Layout) {
		for _, shard := range layout.Shards {
			shard.Servers = []uint32{1, 2, 3}
		}
		layout.Shards[lost].Servers = []uint32{4, 5, 6}
	})
	s.waitForConvergence()
	err := s.runTransaction(nil, 0, func(tx *txn.Tx) (err error) {
		for number := range stuckCount + healthyCount {
			key, end := s.findKeyWithPrefix(fmt.Sprint("lease/", number), healthy), "2001-01-01"
			if number < stuckCount {
				if end = "2000-01-01"; !isGrouped {
					key = s.findKeyWithPrefix(key, lost)
				}
			}
			if err = errors.Join(err, tx.Put(key, fmt.Appendf(nil, `{"end":%q}`, end))); isGrouped && number < stuckCount {
				err = errors.Join(err, tx.SetGroup(key, s.findKeyWithPrefix("group", lost)))
			}
		}
		return err
	})
	if err != nil {
		s.failf("the set-up failed: %w", err)
	}
	s.runFor(time.Second)
	for _, v := range s.servers[3:] {
		v.processes[0].pause(30 * time.Second)
	}
	s.runFor(5 * time.Second)
	s.runTask(func(c *client, t *task) {
		c.sessionServers = s.servers[:3]
		deletedCount, err := indexes.newBuilder(c).DeleteExpired(t, x, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
		if deletedCount != healthyCount || !errors.Is(err, txn.ErrUnavailable) {
			s.failf("the sweep deleted %d objects and returned %v, expected %d and %v", deletedCount, err, healthyCount, txn.ErrUnavailable)
		}
	})
}
