package qgraph_test

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/janitor"
	"github.com/dalmoor-freight/qgraph/internal/session"
)

func TestJanitorDeletesOnlyExpiredIdempotencyKeys(t *testing.T) {
	const keyCount = 1100 // more than a page
	f := newFixture(t)
	runOnce := func(client *fixture, index int) error {
		return client.Update(f.ctx, func(*qgraph.Tx) error { return nil }, qgraph.WithIdempotencyKey(f.formatKey("{d}")+f.formatKey(index)))
	}
	f.runConcurrently(20, keyCount/20, runOnce)
	sweep := func(retention time.Duration) int {
		deletedCount, err := janitor.Janitor{
			Connect: func(ctx context.Context) (*session.Session, error) {
				return session.Connect(ctx, session.Config{Addresses: addresses})
			},
			IsLeader: func(uint32) bool { return true }, Retention: retention,
		}.Sweep(f.ctx)
		requireError(t, err, nil)
		return deletedCount
	}
	requireEqual(t, sweep(time.Hour), 0)
	time.Sleep(200 * time.Millisecond)
	if deletedCount := sweep(time.Millisecond); deletedCount < keyCount {
		t.Fatalf("deleted %d records, expected at least %d", deletedCount, keyCount)
	}
	requireEqual(t, sweep(time.Millisecond), 0)
}
