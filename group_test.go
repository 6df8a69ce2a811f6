package qgraph_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// findRemoteGroup returns a group whose shard is the directory shard of key plus offset.
func findRemoteGroup(key string, offset uint32) string {
	expected := (keyspace.FindShard(key, testShardCount) + offset) % testShardCount
	for number := 0; ; number++ {
		if group := fmt.Sprint(number); keyspace.FindGroupShard(keyspace.HashGroup(group), testShardCount) == expected {
			return group
		}
	}
}

func (f *fixture) moveObject(key string, shardOffset uint32) {
	f.t.Helper()
	f.update(func(tx *qgraph.Tx) error { return tx.SetGroup(key, findRemoteGroup(key, shardOffset)) })
}

func TestMoveKeepsTheObjectAndRerunsNoTransaction(t *testing.T) {
	f := newFixture(t)
	key, mover := f.formatKey("truck"), f.connectPeer()
	f.update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(key, []byte("red"), qgraph.Ref{Key: "depot"}), tx.Add(key, "trips", 1))
	})
	for _, shardOffset := range []uint32{1, 2, 2, 0} {
		before := f.get(key)
		stats := f.update(func(tx *qgraph.Tx) error {
			_, err := tx.Get(key)
			mover.moveObject(key, shardOffset)
			return errors.Join(err, tx.Add(key, "trips", 1))
		})
		after := f.connectPeer().get(key)
		requireEqual(t, []any{stats.Attempts, after.Value, after.Refs, after.Version()}, []any{1, before.Value, before.Refs, before.Version()})
		if mover.put(key, "blue"); f.get(key).Version() <= before.Version() {
			t.Fatalf("a write has left the version %d, expected more than %d", f.get(key).Version(), before.Version())
		}
	}
	f.update(func(tx *qgraph.Tx) error { return tx.Add(key, "trips", 0, qgraph.Min(5), qgraph.Max(5)) })
}

func TestSetGroupRefusesBadArguments(t *testing.T) {
	f := newFixture(t)
	for arguments, expected := range map[[2]string]error{
		{"absent", "g"}: qgraph.ErrNotFound, {"{tag}", "g"}: qgraph.ErrInvalid, {"key", "\xff"}: qgraph.ErrInvalid,
	} {
		requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error {
			return errors.Join(tx.Put(f.formatKey("other"), nil), tx.SetGroup(f.formatKey(arguments[0]), arguments[1]))
		}), expected)
	}
	requireEqual(t, f.get(f.formatKey("other")).Exists, false)
}

func TestWaitIgnoresAMoveAndIsWokenOnTheNewShard(t *testing.T) {
	const waiterCount = 21
	f := newFixture(t)
	keys, writer := f.listKeys(waiterCount), f.connectPeer()
	results := make([]chan int, waiterCount)
	var firstRuns sync.WaitGroup
	firstRuns.Add(waiterCount)
	for i, key := range keys {
		writer.put(key, "")
		results[i] = make(chan int, 1)
		go func() {
			var stats qgraph.Stats
			finishFirstRun := sync.OnceFunc(firstRuns.Done)
			_ = f.View(f.ctx, func(tx *qgraph.Tx) error { // an error shows as a wrong count of attempts
				defer finishFirstRun()
				if object, err := tx.Get(key); err != nil || len(object.Value) > 0 {
					return err
				}
				return tx.Wait()
			}, qgraph.WithStats(&stats))
			results[i] <- stats.Attempts
		}()
	}
	firstRuns.Wait()
	for _, key := range keys {
		writer.moveObject(key, 1)
	}
	for i, key := range keys {
		writer.put(key, "set")
		requireEqual(t, <-results[i], 2)
	}
}

func TestWatchFollowsMovesAndFillsTheCache(t *testing.T) {
	f := newFixture(t)
	key, member, dispatcher := f.formatKey("truck"), f.formatKey("{depot}/1"), f.connectPeer()
	r := dispatcher.watch(qgraph.WatchOptions{Keys: []string{key}, Prefixes: []string{f.formatKey("{depot}")}, Interval: time.Millisecond})
	requireValues := func(expected map[string]string) {
		t.Helper()
		_, err := r.applyNextFrame(f.ctx)
		requireEqual(t, []any{err, r.values}, []any{nil, expected})
	}
	requireValues(nil)
	for _, shardOffset := range []uint32{1, 2, 0, 3} {
		value := fmt.Sprint(shardOffset)
		f.update(func(tx *qgraph.Tx) error {
			return errors.Join(tx.Put(key, []byte(value)), tx.Put(member, []byte(value)))
		})
		requireValues(map[string]string{key: value, member: value})
		stats := dispatcher.update(func(tx *qgraph.Tx) error {
			_, err := tx.GetMany(key, member)
			return err
		})
		requireEqual(t, []int{stats.Attempts, stats.CacheMisses}, []int{1, 0})
		f.moveObject(key, shardOffset)
	}
	f.update(func(tx *qgraph.Tx) error { return errors.Join(tx.Delete(key), tx.Delete(member)) })
	requireValues(nil)
	f.update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(key, nil), tx.SetGroup(key, findRemoteGroup(key, 1)))
	})
	requireValues(map[string]string{key: ""})
}
