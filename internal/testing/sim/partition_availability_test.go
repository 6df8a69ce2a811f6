package sim

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// Every other shard is down, the directories of the depot's shipments included.
func TestDepotIsListedWatchedAndWrittenOnOneShard(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		c := &s.config
		configureSize(6, 1, 8)(c)
		c.faults, c.limits, c.transactionCount, c.latencySpread = nil, node.DefaultLimits(64<<20), 1, 1
		c.networkLatency, c.clientLatency, c.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
		c.watcherCount, c.takesSnapshots, c.limits.MovesPerSecond = 0, false, 0
		return s.runScript(s.useDepotWithoutOtherShards)
	})
}

func (s *simulation) useDepotWithoutOtherShards() {
	const shipmentCount = 8
	s.changeLayout(func(layout *wire.Layout) {
		for _, shard := range layout.Shards {
			shard.Servers = []uint32{4, 5, 6}
		}
		layout.Shards[keyspace.FindShard("leeds", uint32(s.config.shardCount))].Servers = []uint32{1, 2, 3}
	})
	s.waitForConvergence()
	definition := &wire.IndexDefinition{Name: "board", Prefix: "shipment/", Fields: []string{"depot", "weight"}, PartitionBy: "depot"}
	(&indexAdministration{simulation: s, pageSize: 64}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
	err := s.runTransaction(s.servers[3:4], 0, func(tx *txn.Tx) (err error) {
		for number := range shipmentCount {
			key := fmt.Sprint("shipment/", number)
			err = errors.Join(err, tx.Put(key, []byte(`{"depot": "leeds", "weight": 1}`)), tx.SetGroup(key, "leeds"))
		}
		return err
	})
	if err != nil {
		s.failf("the set-up failed: %w", err)
	}
	for _, v := range s.servers[3:] {
		v.processes[0].pause(30 * time.Second)
	}
	s.runFor(5 * time.Second)

	leeds := txn.Query{Index: "board", Equal: []any{"leeds"}}
	var members []string
	getWatchError := s.followQuery(leeds, func(frame txn.Frame) { members = frame.Members })
	waitForLastMember := func(key string) {
		s.waitUntil("a frame", 10*time.Second, func() error {
			if len(members) != shipmentCount || members[shipmentCount-1] != key {
				return errors.Join(fmt.Errorf("the members are %q, expected %s last", members, key), getWatchError())
			}
			return nil
		})
	}
	waitForLastMember("shipment/7")
	err = s.runTransaction(s.servers[1:2], 0, func(tx *txn.Tx) error {
		page, err := tx.Query(leeds)
		if err != nil {
			return err
		}
		return tx.Put(page.Keys[0], []byte(`{"depot": "leeds", "weight": 2}`))
	})
	if err != nil {
		s.failf("the update of the depot's first shipment failed: %w", err)
	}
	waitForLastMember("shipment/0")
}
