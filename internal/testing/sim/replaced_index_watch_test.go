package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// Servers that have sent no commit or query since an index was replaced plan a new live query with the former index.
func TestLiveQueryOnAnIdleServerUsesTheReplacementOfAnIndex(t *testing.T) {
	t.Parallel()
	for _, hasOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOutage=", hasOutage), func(t *testing.T) {
			runSeeds(t, max(*seedCount/50, 1), func(seed uint64, trace io.Writer) Result {
				s := newSimulation(seed, trace)
				c := &s.config
				configureSize(6, 1, 8)(c)
				c.faults, c.limits, c.transactionCount, c.latencySpread = nil, node.DefaultLimits(64<<20), 1, 1
				c.networkLatency, c.clientLatency, c.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
				c.watcherCount, c.takesSnapshots, c.limits.MovesPerSecond = 0, false, 0
				return s.runScript(func() { s.watchReplacedIndex(hasOutage) })
			})
		})
	}
}

// watchReplacedIndex watches one value of a unique index, which is in one partition. If hasOutage is set, the shard of
// that partition in the former index is unavailable.
func (s *simulation) watchReplacedIndex(hasOutage bool) {
	former := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, IsUnique: true, PartitionCount: 16}
	current := former.CloneVT()
	current.PartitionCount = 2
	slot, currentShards := 0, s.listPartitionShards(2, current)
	findFormerShard := func() uint32 { return s.listPartitionShards(1, former, fmt.Sprint(slot))[0] }
	for slices.Contains(currentShards, findFormerShard()) {
		slot++
	}
	s.changeLayout(func(layout *wire.Layout) {
		for _, shard := range layout.Shards {
			shard.Servers = []uint32{1, 2, 3}
		}
		layout.Shards[findFormerShard()].Servers = []uint32{4, 5, 6}
	})
	s.waitForConvergence()
	key, indexes := s.findKeyWithPrefix("slot/", currentShards[0]), &indexAdministration{simulation: s, pageSize: 64}
	if err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) error { return putSlot(tx, key, slot) }); err != nil {
		s.failf("writing %s: %w", key, err)
	}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: former})
	s.expectFirstMember(s.servers[:3], slot, key)
	indexes.runToCompletion("the replacement", &wire.IndexRequest{Drop: &former.Name}, &wire.IndexRequest{Create: current})
	if hasOutage {
		for _, v := range s.servers[3:] {
			v.processes[0].pause(30 * time.Second)
		}
	}
	s.runFor(5 * time.Second)
	s.expectFirstMember(s.servers[:3], slot, key)
}

// expectFirstMember watches the value slot of the index "slot" through each of sessionServers, until the first frame.
func (s *simulation) expectFirstMember(sessionServers []*server, slot int, expectedKey string) {
	const timeout = 2 * time.Second // before the server would report a stall
	for _, v := range sessionServers {
		c := s.addClient(0)
		c.sessionServers = []*server{v}
		var frame txn.Frame
		var err error
		c.startTask(func(t *task) {
			t.deadline = s.now + timeout
			var watcher *txn.Watcher
			if watcher, err = c.engine.Watch(t, txn.WatchOptions{Query: &txn.Query{Index: "slot", Equal: []any{slot}}}); err == nil {
				defer watcher.Close()
				frame, err = watcher.Next(t)
			}
		})
		if s.runFor(timeout + time.Second); !slices.Equal(frame.Members, []string{expectedKey}) {
			s.failf("the watch on server %d has the members %v and the error %s, expected %s", v.id, frame.Members, fmt.Sprint(err), expectedKey)
		}
	}
}
