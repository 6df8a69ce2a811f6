package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// startSingleLeaderCluster returns three idle servers, of which server 1 leads both shards.
func startSingleLeaderCluster(t *testing.T) *simulation {
	s := newSimulation(1, nil)
	configureTwoSites(&s.config)
	configureSize(3, 1, 2)(&s.config)
	s.config.limits, s.config.latencySpread, s.config.feed.retention = node.DefaultLimits(1<<30), 1, nil
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.changeLayout(func(layout *wire.Layout) {
		layout.Shards[0].Servers, layout.Shards[1].Servers = []uint32{1, 2, 3}, []uint32{1, 2, 3}
	})
	s.waitForConvergence()
	return s
}

// startClusterWithLargeObjects also returns the keys of objects on shards whose contents together exceed keyspace.MaxRewrittenBytes.
func startClusterWithLargeObjects(t *testing.T, shards ...uint32) (s *simulation, keys []string) {
	const objectCount, objectBytes = 18, 1_000_000
	s = startSingleLeaderCluster(t)
	for suffix := 0; len(keys) < objectCount; suffix++ {
		if key := fmt.Sprint("large/", suffix); keyspace.FindShard(key, 2) == shards[len(keys)%len(shards)] {
			keys = append(keys, key)
		}
	}
	for chunk := range slices.Chunk(keys, objectCount/2) {
		s.mustCommit(t, applyToKeys(chunk, func(tx *txn.Tx, key string) error { return tx.Put(key, make([]byte, objectBytes)) }))
	}
	return s, keys
}

func applyToKeys(keys []string, operation func(tx *txn.Tx, key string) error) func(*txn.Tx) error {
	return func(tx *txn.Tx) (err error) {
		for _, key := range keys {
			err = errors.Join(err, operation(tx, key))
		}
		return err
	}
}

func addReference(tx *txn.Tx, key string) error { return tx.AddRef(key, txn.Ref{Label: "x", Key: "y"}) }

// expectNoStaleRefusal empties the objects of keys, for which operation is too large, and then runs it on the deposed leader.
func (s *simulation) expectNoStaleRefusal(t *testing.T, keys []string, operation func(*txn.Tx, string) error) {
	if err := s.runTransaction(nil, time.Second, applyToKeys(keys, operation)); !errors.Is(err, txn.ErrTooLarge) {
		t.Fatalf("got %v for the large objects, expected ErrTooLarge", err)
	}
	leader := s.waitForLeader(0)
	leader.pause(time.Hour)
	s.partitionServers(s.servers[:1], false, time.Hour)
	shrink := applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, nil) })
	if err := s.runTransaction(s.servers[1:], livenessTimeout, shrink); err != nil {
		t.Fatal(err)
	}
	leader.resume()
	if err := s.runTransaction(s.servers[:1], time.Second, applyToKeys(keys, operation)); errors.Is(err, txn.ErrTooLarge) {
		t.Errorf("got %v after a commit that has emptied the objects", err)
	}
}

// Each entry has twice the key, so the entries of 6,000 references are within their limit of 16 MiB, and those of 9,000 are not.
func TestDeposedLeaderCausesNoRefusalForIndexEntries(t *testing.T) {
	t.Parallel()
	s, key := startSingleLeaderCluster(t), "route/"+strings.Repeat("k", 1000)
	definition := &wire.IndexDefinition{Name: "stops", Prefix: "route/", Fields: []string{"stop:ref"}}
	(&indexAdministration{simulation: s, pageSize: 4}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
	var refs []txn.Ref
	for index := range 9000 {
		refs = append(refs, txn.Ref{Label: "stop", Key: fmt.Sprint(index)})
	}
	s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, nil, refs[:6000]...) })
	s.expectNoStaleRefusal(t, []string{key}, func(tx *txn.Tx, key string) (err error) {
		for _, ref := range refs[6000:] {
			err = errors.Join(err, tx.AddRef(key, ref))
		}
		return err
	})
}

func TestDeposedLeaderCausesNoRefusalForSize(t *testing.T) {
	t.Parallel()
	for name, operation := range map[string]func(*txn.Tx, string) error{
		"measurement": addReference,
		"move":        func(tx *txn.Tx, key string) error { return tx.SetGroup(key, "group") },
	} {
		t.Run(name, func(t *testing.T) {
			s, keys := startClusterWithLargeObjects(t, 0, 1)
			s.expectNoStaleRefusal(t, keys, operation)
		})
	}
}

func TestRefusalForSizeWaitsForUndecidedWrites(t *testing.T) {
	t.Parallel()
	for _, shards := range [][]uint32{{0}, {0, 1}} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			s, keys := startClusterWithLargeObjects(t, shards...)
			c := s.addClient(0)
			c.sessionServers = s.servers[1:2]
			commit := &wire.Commit{Transaction: 1, Parts: []*wire.Part{{Shard: 0}, {Shard: 1}}}
			commit.SetAttemptID(s.maxClusterTime, 1)
			for _, key := range append(keys, s.findKey(1)) {
				part := commit.Parts[keyspace.FindShard(key, 2)]
				part.Writes = append(part.Writes, &wire.Write{Key: key})
			}
			s.stalled = &stalledAttempt{id: wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}, endTime: s.now + 100*time.Millisecond}
			s.isInjectingFaults = true
			if response := s.exchangeRequest(t, c, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}); response.Failure != nil {
				t.Fatal(response.Failure)
			}
			if err := s.runTransaction(s.servers[:1], livenessTimeout, applyToKeys(keys, addReference)); err != nil {
				t.Errorf("got %v after a commit that has emptied the objects", err)
			}
		})
	}
}
