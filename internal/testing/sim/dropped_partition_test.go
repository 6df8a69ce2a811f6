package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// An index is replaced by one with fewer partitions, and a shard that only the former used then loses its majority.
// A front end refuses requests for that shard by itself, so no leader tells it of the new catalog.
func TestPartitionOfADroppedIndexNeedNotBeAvailable(t *testing.T) {
	t.Parallel()
	for _, isQuery := range []bool{false, true} {
		t.Run(fmt.Sprint("isQuery=", isQuery), func(t *testing.T) {
			runSeeds(t, 1, func(seed uint64, trace io.Writer) Result {
				s := newSimulation(seed, trace)
				c := &s.config
				configureSize(6, 1, 8)(c)
				c.faults, c.limits, c.transactionCount, c.latencySpread = nil, node.DefaultLimits(64<<20), 1, 1
				c.networkLatency, c.clientLatency, c.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
				c.watcherCount, c.takesSnapshots, c.limits.MovesPerSecond = 0, false, 0
				return s.runScript(func() { s.useIndexBesideADroppedPartition(isQuery) })
			})
		})
	}
}

func (s *simulation) listPartitionShards(id uint64, definition *wire.IndexDefinition, equalValues ...string) (shards []uint32) {
	compiled, err := index.Compile(&wire.CatalogIndex{Id: id, Definition: definition})
	if err != nil {
		s.failf("the set-up failed: %w", err)
	}
	for _, prefix := range compiled.ListPartitionPrefixes(equalValues...) {
		shards = append(shards, keyspace.FindShard(prefix, uint32(s.config.shardCount)))
	}
	return shards
}

func (s *simulation) useIndexBesideADroppedPartition(isQuery bool) {
	former := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, PartitionCount: 16}
	current := former.CloneVT()
	current.PartitionCount = 2
	currentShards := s.listPartitionShards(2, current)
	lost := slices.DeleteFunc(s.listPartitionShards(1, former), func(shard uint32) bool { return slices.Contains(currentShards, shard) })[0]
	s.changeLayout(func(layout *wire.Layout) {
		for _, shard := range layout.Shards {
			shard.Servers = []uint32{1, 2, 3}
		}
		layout.Shards[lost].Servers = []uint32{4, 5, 6}
	})
	s.waitForConvergence()
	useIndexThroughEachServer := func(state string) {
		for i := range 3 {
			err := s.runTransaction(s.servers[i:i+1], 0, func(tx *txn.Tx) (err error) {
				if isQuery {
					_, err = tx.Count(txn.Query{Index: "slot"})
					return err
				}
				for number := range 64 { // enough for every partition
					err = errors.Join(err, putSlot(tx, s.findKeyWithPrefix(fmt.Sprint("slot/", state, i, "/", number), currentShards[0]), number))
				}
				return err
			})
			if err != nil {
				s.failf("%s the outage, the transaction through server %d failed: %w", state, i+1, err)
			}
		}
	}
	indexes := &indexAdministration{simulation: s, pageSize: 64}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: former})
	useIndexThroughEachServer("before")
	indexes.runToCompletion("the replacement", &wire.IndexRequest{Drop: &former.Name}, &wire.IndexRequest{Create: current})
	for _, v := range s.servers[3:] {
		v.processes[0].pause(30 * time.Second)
	}
	s.runFor(5 * time.Second)
	useIndexThroughEachServer("during")
}
