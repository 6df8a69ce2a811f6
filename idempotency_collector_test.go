package qgraph_test

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/idempotencygc"
)

func TestCollectorDeletesOnlyExpiredIdempotencyKeys(t *testing.T) {
	const keyCount = 1100 // more than a page
	f := newFixture(t)
	runOnce := func(client *fixture, index int) error {
		return client.Update(f.ctx, func(*qgraph.Tx) error { return nil }, qgraph.WithIdempotencyKey(f.formatKey("{d}")+f.formatKey(index)))
	}
	f.runConcurrently(20, keyCount/20, runOnce)
	requireEqual(t, f.sweep(time.Hour), 0)
	time.Sleep(200 * time.Millisecond)
	if deletedCount := f.sweep(time.Millisecond); deletedCount < keyCount {
		t.Fatalf("deleted %d records, expected at least %d", deletedCount, keyCount)
	}
	requireEqual(t, f.sweep(time.Millisecond), 0)
}

// sweep runs a janitor once on every shard, and returns the number of records that it deleted.
func (f *fixture) sweep(retention time.Duration) int {
	deletedCount, err := idempotencygc.Collector{
		Connect: func(ctx context.Context) (*session.Session, error) {
			return session.Connect(ctx, session.Config{Addresses: addresses[:1], DisableDiscovery: true})
		},
		IsLeader: func(uint32) bool { return true }, Retention: retention,
	}.Sweep(f.ctx)
	requireError(f.t, err, nil)
	return deletedCount
}

func TestIdempotencyRetentionStartsAfterTheCommit(t *testing.T) {
	const retention = 300 * time.Millisecond
	f := newFixture(t)
	slowKey, staleKey := f.formatKey("slow"), f.formatKey("stale")
	f.update(func(*qgraph.Tx) error { time.Sleep(2 * retention); return nil }, qgraph.WithIdempotencyKey(slowKey))

	// A client of an earlier release writes its session server's time, which is 1 here.
	connected, err := session.Connect(f.ctx, session.Config{Addresses: addresses})
	requireError(t, err, nil)
	defer connected.Close()
	sessionServer, err := connected.GetSessionServer(f.ctx)
	requireError(t, err, nil)
	requireError(t, connected.Engine.Run(f.ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		return tx.Put(sessionServer.IdempotencyPrefix+staleKey, []byte{7: 1})
	}), nil)

	for _, expectedReplayed := range []bool{true, false} {
		f.sweep(retention)
		for _, key := range []string{slowKey, staleKey} {
			stats := f.update(func(*qgraph.Tx) error { return nil }, qgraph.WithIdempotencyKey(key))
			if stats.Replayed != expectedReplayed {
				t.Errorf("key %s: Replayed is %t, expected %t", key, stats.Replayed, expectedReplayed)
			}
		}
		time.Sleep(2 * retention)
	}
}
