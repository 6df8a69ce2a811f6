package e2e

import (
	"cmp"
	"fmt"
	"slices"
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

// checkReplicasAgree returns an error while a replica has applied less than another of its shard, so
// that no vote is counted for the next transaction.
func checkReplicasAgree(answers map[uint32]status.Answer) error {
	appliedIndexes := map[uint32]uint64{}
	for _, answer := range answers {
		for _, replica := range answer.Status.GetReplicas() {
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

func TestCommitInvolvesOnlyItsCoordinatorAndReplicas(t *testing.T) {
	const serverCount, sessionServer = 30, 1
	local := clustertest.Start(t, devcluster.Config{ServerCount: serverCount})
	var caller status.Caller
	layout, err := caller.FetchLayout(newStepContext(t), local.GetAddresses()...)
	requireNoError(t, err)
	// With discovery, the client would leave a session server that is late on a busy machine.
	client := connect(t, qgraph.Config{Addresses: local.GetAddresses()[sessionServer-1 : sessionServer], DisableDiscovery: true})

	var keysWithoutSessionServer []string
	hasSingleAttempt := false
	for transaction := range 12 {
		var keys []string
		for index := range 1 + transaction%4 {
			keys = append(keys, fmt.Sprintf("object/%d/%d", transaction, index))
		}
		replicaCounts, shardCount := countReplicas(layout, keys)
		before := fetchAllStatuses(t, layout)
		attemptCount := readAndWrite(t, client, keys)
		hasSingleAttempt = hasSingleAttempt || attemptCount == 1 && shardCount > 1
		var deltas counterDeltas
		waitUntil(t, func() error {
			after := fetchAllStatuses(t, layout)
			deltas = subtractCounters(after, before)
			for server, replicaCount := range replicaCounts {
				if deltas["votes_applied"][server] < replicaCount {
					return fmt.Errorf("votes applied by server: %v, expected %v", deltas["votes_applied"], replicaCounts)
				}
			}
			return checkReplicasAgree(after)
		})
		t.Logf("%d shards on %d servers: %v", shardCount, len(replicaCounts), deltas)
		checkLocality(t, deltas, replicaCounts, shardCount, attemptCount, sessionServer)
		if shardCount == 2 && replicaCounts[sessionServer] == 0 {
			keysWithoutSessionServer = keys
		}
	}

	if !hasSingleAttempt {
		t.Error("every transaction on several shards took more than one attempt")
	}

	// The counters could miss a dependency, so remove every other server.
	if keysWithoutSessionServer == nil {
		t.Fatal("the session server is a replica in every transaction on two shards")
	}
	replicaCounts, _ := countReplicas(layout, keysWithoutSessionServer)
	for server := uint32(1); server <= serverCount; server++ {
		if server != sessionServer && replicaCounts[server] == 0 {
			requireNoError(t, local.Kill(int(server-1)))
		}
	}
	readAndWrite(t, client, keysWithoutSessionServer)
	if objects := getObjects(t, client, keysWithoutSessionServer...); slices.ContainsFunc(objects, func(o qgraph.Object) bool { return string(o.Value) != "++" }) {
		t.Errorf("got %v, expected the value ++ twice", objects)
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
