package chaos

import (
	"context"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// A busy client reads from the leaders that it knows. An isolated leader answers such reads for a
// moment after its successor has begun to commit.
func TestWatchDoesNotLoadFromADeposedLeader(t *testing.T) {
	t.Parallel()
	f := newFixtureOfConfig(t, devcluster.Config{ServerCount: 5, EnableFaults: true}, 0)
	replicas, key := f.layout.Shards[0].Servers, f.prefixes[0]+"watched"
	leaderIndex, ctx := int(replicas[0])-1, f.newTimeoutContext()
	connectToFollower := func() *qgraph.Client {
		client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: []string{f.layout.FindServer(replicas[1]).Address}})
		f.check(err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	for round := 1; round <= 2; round++ {
		writer, reader := connectToFollower(), connectToFollower()
		for start := time.Now(); time.Since(start) < 2200*time.Millisecond; time.Sleep(5 * time.Millisecond) {
			f.check(reader.View(ctx, func(tx *qgraph.Tx) error {
				_, err := tx.GetMany(key + strconv.Itoa(rand.Int()))
				return err
			}))
		}
		f.check(f.local.SetFaults(ctx, leaderIndex, transport.Faults{DropTo: replicas, DropFrom: replicas}))
		expected := strconv.Itoa(round)
		f.check(writer.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(key, []byte(expected)) }))
		if actual := f.readFirstFrame(ctx, reader, key); actual != expected {
			t.Errorf("the first frame has %q, although %q was committed before the watch began", actual, expected)
		}
		f.check(f.local.SetFaults(ctx, leaderIndex, transport.Faults{}))
	}
}

func (f *fixture) readFirstFrame(ctx context.Context, client *qgraph.Client, key string) (value string) {
	watcher, err := client.Watch(ctx, qgraph.WatchOptions{Keys: []string{key}})
	f.check(err)
	defer func() { _ = watcher.Close() }()
	frame, err := watcher.Next(ctx)
	f.check(err)
	return string(frame.Objects[0].Value)
}
