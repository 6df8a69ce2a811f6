package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

func TestDeltasWithSmallCachesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/10, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		c := &s.config
		c.enableGenerator(newConfigRandom(seed, 3))
		c.mixedLoad.UsesSimilarValues, c.limits.CacheBytes = true, 4<<10
		c.faults = append(c.faults, damagedBlockFault)
		return s.runScript(func() { s.runFor(c.faultPhase) })
	})
	for _, name := range []string{"delta_votes", "delta_base_loads", "replicas_repaired"} {
		if t.Log(name, counters[name]); counters[name] == 0 && !t.Failed() {
			t.Errorf("counter %s is zero", name)
		}
	}
}

var initialText = strings.Repeat("text that every version has ", 8)

// appendToValues returns a transaction function that appends suffix to the value of each of keys, or to initialText.
func appendToValues(suffix string, keys ...string) func(*txn.Tx) error {
	return applyToKeys(keys, func(tx *txn.Tx, key string) error {
		object, err := tx.Get(key)
		if errors.Is(err, txn.ErrNotFound) {
			object.Value, err = []byte(initialText), nil
		}
		return errors.Join(err, tx.Put(key, slices.Concat(object.Value, []byte(suffix))))
	})
}

// expectValueAt lets v lead shard 0, and reads key there.
func (s *simulation) expectValueAt(t *testing.T, v *server, key, expected string) {
	t.Helper()
	for _, other := range s.listOtherServers(v) {
		p := other.processes[0]
		p.handleInput(0, func() { p.node.SetDegraded(true) })
	}
	s.waitUntil("the leadership transfer", livenessTimeout, func() error {
		if leader := s.findLeader(0); leader == nil || leader.server != v {
			return fmt.Errorf("server %d does not lead", v.id)
		}
		return nil
	})
	s.mustCommit(t, func(tx *txn.Tx) error {
		object, err := tx.Get(key)
		if err == nil && string(object.Value) != expected {
			return fmt.Errorf("%s has the value %.300q, expected %.300q", key, object.Value, expected)
		}
		return err
	})
}

// startWithUncachedObject returns a cluster in which only the stores have key, and a follower of its shard.
func startWithUncachedObject(t *testing.T, key string) (s *simulation, follower *server) {
	s = startClusterWithCache(t, 1)
	s.mustCommit(t, appendToValues("", key))
	return s, s.listOtherServers(s.waitForLeader(0).server)[0]
}

func (s *simulation) expectCounter(t *testing.T, name string, expected uint64) {
	t.Helper()
	if count := s.sumCounter(name); count != expected {
		t.Fatalf("counter %s is %d, expected %d", name, count, expected)
	}
}

// The final checks compare the replicas, and require one mismatch.
func TestFollowerWithAnotherVersionOfABaseIsRepaired(t *testing.T) {
	t.Parallel()
	script := func(s *simulation) {
		appendToObject := func(suffix string) {
			if err := s.runTransaction(nil, livenessTimeout, appendToValues(suffix, "object")); err != nil {
				s.failf("appending %q: %w", suffix, err)
			}
			s.runFor(time.Second)
		}
		s.waitForConvergence()
		appendToObject("")
		store := s.listOtherServers(s.waitForLeader(0).server)[0].disk.store
		item, _ := store.items.Get(storage.Mutation{Key: append(storage.EncodePartitionPrefix(0, 0), "\x00object"...)})
		item.Value = bytes.ReplaceAll(item.Value, []byte("every"), []byte("other"))
		binary.LittleEndian.PutUint64(item.Value, binary.LittleEndian.Uint64(item.Value)-1) // the version
		store.items.ReplaceOrInsert(item)
		s.counters["sim_outdated_bases"]++
		appendToObject("1")
	}
	runSeeds(t, 1, func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, 1)
		s.config.limits.CacheBytes, s.config.limits.CheckpointInterval, s.config.clientCount = 1, 100*time.Millisecond, 0
		return s.runScript(func() { script(s) })
	})
}

// The expanded entries are larger than a server may apply in one tick.
func TestReturningFollowerAppliesManyDeltasOfALargeObject(t *testing.T) {
	t.Parallel()
	const writeCount = 80
	s, text := startClusterWithCache(t, 64<<20), strings.Repeat("x", 900<<10)
	s.mustCommit(t, appendToValues(text, "object"))
	follower := s.listOtherServers(s.waitForLeader(0).server)[0]
	s.killServer(follower, false, time.Hour)
	for range writeCount {
		if err := s.runTransaction(s.listOtherServers(follower), livenessTimeout, appendToValues("y", "object")); err != nil {
			t.Fatal(err)
		}
	}
	s.expectCounter(t, "delta_votes", writeCount)
	follower.downUntil = 0
	s.restartServer(follower)
	var previousCount uint64
	for range 3 * time.Second / node.TickInterval {
		s.runFor(node.TickInterval)
		count := follower.processes[0].node.GetStatus().Counters["votes_applied"]
		if count-previousCount > writeCount/2 {
			t.Fatalf("the follower applied %d votes in one tick, expected at most %d", count-previousCount, writeCount/2)
		}
		previousCount = count
	}
	s.expectValueAt(t, follower, "object", initialText+text+strings.Repeat("y", writeCount))
	s.expectCounter(t, "checkpoints_installed", 0)
}

func TestFollowerWithAnUnreadableBaseVotesAndIsRepaired(t *testing.T) {
	t.Parallel()
	s, follower := startWithUncachedObject(t, "object")
	other := s.listOtherServers(s.waitForLeader(0).server, follower)[0]
	s.killServer(other, false, 5*time.Second)
	follower.damageBody("object")
	s.mustCommit(t, appendToValues("1", "object"))
	s.expectCounter(t, "delta_votes", 1)
	s.mustCommit(t, appendToValues("2", "object"))
	s.runFor(10 * time.Second)
	s.expectValueAt(t, follower, "object", initialText+"12")
	s.expectCounter(t, "replicas_repaired", 1)
}

// The former leader alone has applied the delta. Its own damage concerns another object.
func TestDamagedReplicaThatIsNotBlockedLeads(t *testing.T) {
	t.Parallel()
	s, _ := startWithUncachedObject(t, "object")
	s.mustCommit(t, appendToValues("", "unreadable"))
	leader := s.waitForLeader(0)
	for _, follower := range s.listOtherServers(leader.server) {
		follower.damageBody("object")
	}
	leader.server.damageBody("unreadable")
	s.mustCommit(t, appendToValues("1", "object"))
	s.killServer(leader.server, false, time.Second)
	s.runFor(20 * time.Second)
	s.mustCommit(t, appendToValues("2", "object"))
}

// The other replicas are damaged too, so none repairs the blocked one.
func TestBlockedFollowerBoundsItsUnappliedEntries(t *testing.T) {
	t.Parallel()
	const valueBytes, writeCount = 900 << 10, 110
	s, follower := startWithUncachedObject(t, "object")
	s.mustCommit(t, appendToValues("", "unreadable"))
	follower.damageBody("object")
	for _, other := range s.listOtherServers(follower) {
		other.damageBody("unreadable")
	}
	s.mustCommit(t, appendToValues("1", "object"))
	for range writeCount {
		if err := s.runTransaction(nil, livenessTimeout, s.putValue(strings.Repeat("x", valueBytes), 0)); err != nil {
			t.Fatal(err)
		}
		s.runFor(20 * time.Millisecond)
	}
	replica := follower.processes[0].getStatus().Replicas[0]
	if lastIndex := s.waitForLeader(0).getStatus().Replicas[0].LastIndex; replica.AppliedIndex+10 > replica.LastIndex || replica.LastIndex+10 > lastIndex {
		t.Errorf("the follower has applied %d and accepted %d of %d entries, expected a bounded backlog", replica.AppliedIndex, replica.LastIndex, lastIndex)
	}
}

func TestFollowersDoNotReadBasesIfDataExceedsTheirCaches(t *testing.T) {
	t.Parallel()
	const objectCount, roundCount, maxLoadPercent = 200, 3, 25
	s, keys := startClusterWithCache(t, 16<<10), listNumberedKeys("object/", objectCount)
	for range 1 + roundCount {
		for _, key := range keys {
			if err := s.runTransaction(nil, livenessTimeout, appendToValues("x", key)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if count := s.sumCounter("delta_base_loads"); count == 0 || count > maxLoadPercent*objectCount*roundCount/100 {
		t.Errorf("followers have loaded %d bases for %d writes", count, objectCount*roundCount)
	}
	deltaCount := s.sumCounter("delta_votes")
	for range 20 {
		if err := s.runTransaction(nil, livenessTimeout, appendToValues("x", keys[0])); err != nil {
			t.Fatal(err)
		}
	}
	if count := s.sumCounter("delta_votes") - deltaCount; count < 19 {
		t.Errorf("%d of 20 consecutive writes of one object were deltas, expected at least 19", count)
	}
}

func TestDeltasNeedClusterVersion3AndAnotherReplica(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*wire.Layout){
		"version 2":         func(layout *wire.Layout) { layout.ClusterVersion = wire.Version2 },
		"fault tolerance 0": func(layout *wire.Layout) { layout.FaultTolerance = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := startClusterWithCache(t, 1<<20)
			s.mustCommit(t, appendToValues("", "object"))
			s.mustCommit(t, appendToValues("1", "object"))
			s.expectCounter(t, "delta_votes", 1)
			for p := range s.allProcesses {
				change(p.node.GetLayout())
			}
			s.mustCommit(t, appendToValues("2", "object"))
			s.expectCounter(t, "delta_votes", 1)
		})
	}
}
