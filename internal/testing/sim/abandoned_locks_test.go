package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// startUpdateBurst starts updateCount updates of key on owner, whose functions take runTime, with a timeout of a minute.
func (c *depotCluster) startUpdateBurst(owner *client, key string, updateCount int, runTime time.Duration) (cancel func()) {
	var tasks []*task
	rewrite := rewriteObjects([]string{key})
	for range updateCount {
		tasks = append(tasks, c.startTask(func(running *task) {
			err := (&caller{owner, running, time.Minute}).Run(txn.Options{}, func(tx *txn.Tx) error {
				return errors.Join(rewrite(tx), running.sleep(runTime))
			})
			if err != nil && !running.isStopped {
				c.t.Errorf("an update of %v has failed: %v", runTime, err)
			}
		}))
	}
	return func() {
		for _, running := range tasks {
			running.isStopped = true
			running.wakeAt(c.now)
		}
	}
}

// startRewrites starts a stream of updates of key, whose functions take no time.
func (c *depotCluster) startRewrites(key string, rate float64, duration time.Duration) *stream {
	return c.startStream(key, rate, duration, func() func(*txn.Tx) error { return rewriteObjects([]string{key}) })
}

func TestCancelledUpdatesHoldNoLocks(t *testing.T) {
	t.Parallel()
	for _, runTime := range []time.Duration{8 * time.Millisecond, time.Second} {
		for ownerIndex, owner := range []string{"the same client", "another client"} {
			t.Run(fmt.Sprintf("%v in %s", runTime, owner), func(t *testing.T) {
				t.Parallel()
				c := startDepotClusterWith(t, hotRoundTrip, 5, 2)
				cancel := c.startUpdateBurst(c.loadClients[ownerIndex], "busy", 100, runTime)
				c.advance(100*time.Millisecond + 10*runTime)
				cancel()
				c.loadClients = c.loadClients[:1]
				// It is the only one, because each further request would show that its client is running.
				update := c.startOnce("later update", rewriteObjects([]string{"busy"}))
				c.advance(hotTimeout + time.Second)
				c.expectCommits(update, time.Second)
			})
		}
	}
}

func TestPausedClientHoldsALockForOneLease(t *testing.T) {
	t.Parallel()
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	paused := c.addClient(64 << 20)
	cancel := c.startUpdateBurst(paused, "busy", 100, 50*time.Millisecond)
	c.advance(time.Second)
	// As after SIGSTOP, its functions stop, and its sessions stay open without any input.
	cancel()
	for _, v := range c.servers {
		for _, opened := range v.findProcess(uint32(paused.number)).connections {
			if opened != nil && opened.client == paused {
				opened.requestLink.lastArrival = c.now + time.Hour
			}
		}
	}
	c.streamTimeout = 30 * time.Second
	updates := c.startRewrites("busy", 20, time.Second)
	c.advance(20 * time.Second)
	c.expectCommits(updates, time.Second)
}

// The leader reads the key from its storage before it answers, and the release arrives during that read.
func TestLockThatIsReleasedDuringItsLoadIsNotGranted(t *testing.T) {
	t.Parallel()
	const shard = 0
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	key := c.findKeyWithPrefix("busy", shard)
	c.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
		lock := &wire.ShardLock{Transaction: c.random.Uint64(), Keys: []string{key}, Part: &wire.Part{Reads: []*wire.Read{{Key: key}}}}
		request := &wire.ShardRequest{Id: lock.Transaction, Shard: shard, Lock: lock}
		batch.Messages = slices.Clone(batch.Messages)
		wire.MustEncode(request.MarshalToSizedBufferVT(batch.ReserveMessage(wire.KindShardRequest, request.SizeVT())))
		batch.Releases = append(batch.Releases, &wire.ShardRelease{Shard: shard, Release: &wire.Release{Transaction: lock.Transaction}})
	}
	c.advance(100 * time.Millisecond)
	c.editPeerBatch = nil
	update := c.startOnce("update", rewriteObjects([]string{key}))
	c.advance(time.Second)
	c.expectCommits(update, 100*time.Millisecond)
}
