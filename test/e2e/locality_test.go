package e2e

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// countReplicas returns, by server ID, how many of the shards of keys each server holds, and the
// number of those shards.
func countReplicas(layout *wire.Layout, keys []string) (replicaCounts map[uint32]uint64, shardCount uint64) {
	replicaCounts, seen := map[uint32]uint64{}, map[uint32]bool{}
	for _, key := range keys {
		if shard := keyspace.FindShard(key, uint32(len(layout.Shards))); !seen[shard] {
			seen[shard] = true
			for _, server := range layout.Shards[shard].Servers {
				replicaCounts[server]++
			}
		}
	}
	return replicaCounts, uint64(len(seen))
}

func readAndWrite(t *testing.T, client *qgraph.Client, keys []string) (attemptCount uint64) {
	t.Helper()
	var stats qgraph.Stats
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		objects, err := tx.GetMany(keys...)
		for _, object := range objects {
			err = cmp.Or(err, tx.Put(object.Key, append([]byte("+"), object.Value...)))
		}
		return err
	}, qgraph.WithStats(&stats)))
	return uint64(stats.Attempts)
}

// checkReplicasAgree returns an error while a replica has applied less than its log or another replica of its shard, so
// that each vote is counted for its own transaction.
func checkReplicasAgree(answers map[uint32]status.Answer) error {
	appliedIndexes := map[uint32]uint64{}
	for _, answer := range answers {
		for _, replica := range answer.Status.GetReplicas() {
			if replica.AppliedIndex < replica.LastIndex {
				return fmt.Errorf("a replica of shard %d has applied index %d of %d", replica.Shard, replica.AppliedIndex, replica.LastIndex)
			}
			if other, found := appliedIndexes[replica.Shard]; found && other != replica.AppliedIndex {
				return fmt.Errorf("replicas of shard %d have applied indexes %d and %d", replica.Shard, other, replica.AppliedIndex)
			}
			appliedIndexes[replica.Shard] = replica.AppliedIndex
		}
	}
	return nil
}

// counterDeltas holds the increase of each counter, by name and server ID.
type counterDeltas map[string]map[uint32]uint64

func (d counterDeltas) sumCounter(name string) (total uint64) {
	for _, delta := range d[name] {
		total += delta
	}
	return total
}

// fetchAllStatuses asks again until every server has answered in time. Counters only grow, so that hides nothing.
func fetchAllStatuses(t *testing.T, layout *wire.Layout) (answers map[uint32]status.Answer) {
	t.Helper()
	waitUntil(t, func() (err error) {
		answers = status.Caller{}.FetchStatuses(t.Context(), layout)
		for _, answer := range answers {
			err = cmp.Or(err, answer.Err)
		}
		return err
	})
	return answers
}

func subtractCounters(after, before map[uint32]status.Answer) counterDeltas {
	deltas := counterDeltas{}
	for _, name := range []string{"commits_coordinated", "commits_forwarded", "prepares_handled", "votes_applied"} {
		deltas[name] = map[uint32]uint64{}
		for server, answer := range after {
			if delta := answer.Status.Counters[name] - before[server].Status.Counters[name]; delta > 0 {
				deltas[name][server] = delta
			}
		}
	}
	return deltas
}

// fetchStoredLayout reads the layout from shard 0, so it has every change that the controller has committed.
func fetchStoredLayout(t *testing.T, address string) (layout *wire.Layout) {
	t.Helper()
	waitUntil(t, func() error {
		response, err := status.Caller{}.Call(newStepContext(t), address, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
		layout = response.GetLayout()
		return err
	})
	return layout
}

// commitMeasurement has the counters of one transaction, during which the layout did not change.
type commitMeasurement struct {
	layout       *wire.Layout
	deltas       counterDeltas
	attemptCount uint64
	writeCount   int // of each key, including the discarded transactions
}

// measureCommit repeats the transaction if the controller has changed the layout meanwhile, because that is a commit too. It does
// so when a server has stalled for seconds.
func measureCommit(t *testing.T, client *qgraph.Client, address string, keys []string) (m commitMeasurement) {
	t.Helper()
	const maxWriteCount = 10
	for m.writeCount = 1; m.writeCount <= maxWriteCount; m.writeCount++ {
		var before map[uint32]status.Answer
		waitUntil(t, func() error {
			m.layout = fetchStoredLayout(t, address)
			before = fetchAllStatuses(t, m.layout)
			for server, answer := range before {
				if answer.Status.LayoutVersion != m.layout.Version {
					return fmt.Errorf("server %d has layout %d, expected %d", server, answer.Status.LayoutVersion, m.layout.Version)
				}
			}
			return checkReplicasAgree(before)
		})
		replicaCounts, _ := countReplicas(m.layout, keys)
		m.attemptCount = readAndWrite(t, client, keys)
		hasLayoutChanged := false
		waitUntil(t, func() error {
			after := fetchAllStatuses(t, m.layout)
			if hasLayoutChanged = fetchStoredLayout(t, address).Version != m.layout.Version; hasLayoutChanged {
				return nil
			}
			m.deltas = subtractCounters(after, before)
			for server, replicaCount := range replicaCounts {
				if m.deltas["votes_applied"][server] < replicaCount {
					return fmt.Errorf("votes applied by server: %v, expected %v", m.deltas["votes_applied"], replicaCounts)
				}
			}
			return checkReplicasAgree(after)
		})
		if !hasLayoutChanged {
			return m
		}
		t.Logf("layout %d has changed during the transaction on %v", m.layout.Version, keys)
	}
	t.Fatalf("the layout has changed during each of %d transactions", maxWriteCount)
	return m
}

func TestCommitInvolvesOnlyItsCoordinatorAndReplicas(t *testing.T) {
	const serverCount, sessionServer = 30, 1
	local := clustertest.Start(t, devcluster.Config{ServerCount: serverCount})
	address := local.GetAddresses()[sessionServer-1]
	// With discovery, the client would leave a session server that is late on a busy machine.
	client := connect(t, qgraph.Config{Addresses: []string{address}, DisableDiscovery: true})

	var keysWithoutSessionServer []string
	var expectedValue string // of those keys, after one more transaction
	hasSingleAttempt := false
	for transaction := range 12 {
		var keys []string
		for index := range 1 + transaction%4 {
			keys = append(keys, fmt.Sprintf("object/%d/%d", transaction, index))
		}
		measured := measureCommit(t, client, address, keys)
		deltas, attemptCount := measured.deltas, measured.attemptCount
		replicaCounts, shardCount := countReplicas(measured.layout, keys)
		hasSingleAttempt = hasSingleAttempt || attemptCount == 1 && shardCount > 1
		t.Logf("%d shards on %d servers: %v", shardCount, len(replicaCounts), deltas)
		checkLocality(t, deltas, replicaCounts, shardCount, attemptCount, sessionServer)
		if shardCount == 2 && replicaCounts[sessionServer] == 0 {
			keysWithoutSessionServer, expectedValue = keys, strings.Repeat("+", measured.writeCount+1)
		}
	}

	if !hasSingleAttempt {
		t.Error("every transaction on several shards took more than one attempt")
	}

	// The counters could miss a dependency, so remove every other server.
	if keysWithoutSessionServer == nil {
		t.Fatal("the session server is a replica in every transaction on two shards")
	}
	replicaCounts, _ := countReplicas(fetchStoredLayout(t, address), keysWithoutSessionServer)
	for server := uint32(1); server <= serverCount; server++ {
		if server != sessionServer && replicaCounts[server] == 0 {
			requireNoError(t, local.Kill(int(server-1)))
		}
	}
	readAndWrite(t, client, keysWithoutSessionServer)
	if objects := getObjects(t, client, keysWithoutSessionServer...); slices.ContainsFunc(objects, func(o qgraph.Object) bool { return string(o.Value) != expectedValue }) {
		t.Errorf("got %v, expected the value %s twice", objects, expectedValue)
	}
}

func checkLocality(t *testing.T, deltas counterDeltas, replicaCounts map[uint32]uint64, shardCount, attemptCount uint64, sessionServer uint32) {
	t.Helper()
	for _, name := range []string{"prepares_handled", "votes_applied"} {
		for server := range deltas[name] {
			if replicaCounts[server] == 0 {
				t.Errorf("%s rose on server %d, which holds none of the objects", name, server)
			}
		}
	}
	if deltas.sumCounter("commits_coordinated") != 1 {
		t.Errorf("commits coordinated by server: %v, expected one in all", deltas["commits_coordinated"])
	}
	// A slow machine can abort an attempt, so the bound is per attempt.
	if prepareCount := deltas.sumCounter("prepares_handled"); prepareCount < shardCount || prepareCount > attemptCount*shardCount {
		t.Errorf("%d attempts on %d shards took %d prepares", attemptCount, shardCount, prepareCount)
	}
	if deltas.sumCounter("commits_forwarded") != deltas["commits_forwarded"][sessionServer] {
		t.Errorf("commits_forwarded rose on a server other than the session server: %v", deltas["commits_forwarded"])
	}
}
