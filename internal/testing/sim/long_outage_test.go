package sim

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/footprint"
)

var (
	outageTransactionCount = flag.Int("outage-transactions", 2000, "the transactions in flight in the test of a long majority outage")
	longOutageDuration     = flag.Duration("outage-duration", time.Minute, "the duration of the outage in the test of a long majority outage")
)

// startClusterWithSeparateShards returns idle servers, of which 1 to 3 have shard 0, 4 to 6 shard 1, and 7 none.
func startClusterWithSeparateShards(t *testing.T, options ...func(*config)) *depotCluster {
	s := newSimulation(1, nil)
	configureTwoSites(&s.config)
	configureSize(7, 1, 2)(&s.config)
	s.config.limits = node.DefaultLimits(1 << 30)
	s.config.latencySpread, s.config.feed.retention, s.config.sendsDeadlines, s.config.limits.MovesPerSecond = 1, nil, true, 0
	for _, configure := range options {
		configure(&s.config)
	}
	t.Cleanup(s.stopTasks)
	t.Cleanup(func() {
		if s.err != nil {
			t.Error(s.err)
		}
	})
	s.startCluster()
	s.changeLayout(func(layout *wire.Layout) {
		layout.Shards[0].Servers, layout.Shards[1].Servers = []uint32{1, 2, 3}, []uint32{4, 5, 6}
	})
	s.waitForConvergence()
	s.runFor(time.Second)
	return &depotCluster{simulation: s, t: t}
}

// findKeyWithPrefix returns a key on shard that starts with prefix.
func (s *simulation) findKeyWithPrefix(prefix string, shard uint32) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint(prefix, "/", suffix); keyspace.FindShard(key, uint32(s.config.shardCount)) == shard {
			return key
		}
	}
}

// pauseMajority makes shard 1 unavailable for duration.
func (c *depotCluster) pauseMajority(duration time.Duration) {
	for _, v := range c.servers[4:6] {
		v.processes[0].pause(duration)
	}
}

func (c *depotCluster) addLoadClients(count int) {
	for range count {
		added := c.addClient(0)
		added.sessionServers = c.servers[:1]
		c.loadClients = append(c.loadClients, added)
	}
}

// countTableElements returns the sum over all servers of the sizes of their largest tables.
func (s *simulation) countTableElements() (elementCount int) {
	for p := range s.allProcesses {
		for _, size := range footprint.CountElements(p.node, func(target reflect.Type) bool {
			return target.PkgPath() == reflect.TypeFor[process]().PkgPath() || strings.HasPrefix(target.PkgPath(), "google.golang.org/protobuf")
		}) {
			elementCount += size
		}
	}
	return elementCount
}

// Each transaction writes two objects of its own, of which one or both are on the lost shard. None has a deadline.
func TestLongMajorityOutageKeepsTablesBoundedAndOutcomesAtomic(t *testing.T) {
	t.Parallel()
	c := startClusterWithSeparateShards(t)
	c.addLoadClients(*outageTransactionCount / 50)
	for index, client := range c.loadClients {
		client.sessionServers = []*server{c.servers[[]int{0, 1, 2, 6}[index%4]]}
	}
	keys, results, finishedCount := make([][]string, *outageTransactionCount), make([]error, *outageTransactionCount), 0
	c.pauseMajority(*longOutageDuration)
	for index := range keys {
		keys[index] = []string{c.findKeyWithPrefix(fmt.Sprint("a", index), min(uint32(index%7), 1)), c.findKeyWithPrefix(fmt.Sprint("b", index), 1)}
		c.startTask(func(running *task) {
			write := applyToKeys(keys[index], func(tx *txn.Tx, key string) error { return tx.Put(key, nil) })
			results[index] = (&caller{client: c.loadClients[index%len(c.loadClients)], task: running}).Run(txn.Options{}, write)
			finishedCount++
		})
	}
	var elementCounts [20]int // the queues of timers shrink periodically, so only their peaks are comparable
	for index := range elementCounts {
		c.advance((*longOutageDuration - time.Second) / time.Duration(len(elementCounts)))
		elementCounts[index] = c.countTableElements()
	}
	pendingCount := len(keys) - finishedCount
	t.Logf("%d transactions are pending; the tables have had %v elements", pendingCount, elementCounts)
	if slices.Max(elementCounts[10:]) > slices.Max(elementCounts[:10])*5/4 || pendingCount < len(keys)/2 {
		t.Error("expected half of the transactions to be pending, and the peak of the tables to grow by at most 25%")
	}
	if c.advance(10 * time.Second); finishedCount < len(keys) {
		t.Fatalf("%d of %d transactions have ended 9 s after the outage, expected all", finishedCount, len(keys))
	}
	committedCount := 0
	for start := 0; start < len(keys); start += 500 {
		var objects []txn.Object
		chunk := keys[start:min(start+500, len(keys))]
		c.mustCommit(t, func(tx *txn.Tx) (err error) {
			objects, err = tx.GetMany(slices.Concat(chunk...)...)
			return err
		})
		for index, object := range objects {
			if result := results[start+index/2]; object.Exists != (result == nil) {
				t.Fatalf("transaction %d returned %v, but its object is %v", start+index/2, result, object)
			} else if result == nil && index%2 == 0 {
				committedCount++
			}
		}
	}
	if t.Logf("%d transactions committed", committedCount); committedCount == 0 {
		t.Error("expected a commit after the outage")
	}
}
