package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// backlogLength transactions fill at most backlogPageCount pages of backlogPageBytes.
const backlogLength, backlogPageCount, backlogPageBytes = 200, 12, 16 << 10

// startClusterWithBacklog has 8 leaders, and commits all transactions on shard 1. A fetch may get one page.
func startClusterWithBacklog(t *testing.T) *simulation {
	s := newSimulation(1, nil)
	limits := node.DefaultLimits(1 << 30)
	limits.FeedPageBytes, limits.FeedCacheBytes, limits.MovesPerSecond = backlogPageBytes, 4*backlogPageBytes, 0
	s.config = config{
		serverCount: 8, faultTolerance: 1, shardCount: 8, limits: limits, segmentBytes: 1 << 20, latencySpread: 1,
		networkLatency: dataCenterHop, clientLatency: dataCenterHop, diskLatency: dataCenterSync, flushDelay: dataCenterHop / 20,
	}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.changeLayout(func(layout *wire.Layout) { layout.ChangeRetention = newLongRetention() })
	s.runFor(2 * time.Second)
	value, random := make([]byte, 400), rand.NewChaCha8([32]byte{})
	for range backlogLength {
		_, _ = random.Read(value) // it never fails
		if err := s.runTransaction(s.servers, time.Second, s.putValue(fmt.Sprintf("%x", value), 1)); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestFeedCatchesUpWithAPagePerFetchIfOneLeaderHasAllChanges(t *testing.T) {
	t.Parallel()
	s := startClusterWithBacklog(t)
	fetchedTimes, transactionCount := map[uint64]bool{}, 0
	s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
		for _, request := range batch.FeedRequests {
			fetchedTimes[request.ShardChanges.GetAfter()] = true
		}
	}
	s.runTask(func(c *client, running *task) {
		err := changefeed.Client{Runtime: c}.ReadRange(running, &wire.ReadFeedRequest{After: feedcursor.Earliest}, func(page *wire.FeedPage) error {
			transactionCount += len(page.Transactions)
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
	const maxFetchCount = backlogPageCount + 4
	if t.Logf("%d fetches got %d transactions", len(fetchedTimes), transactionCount); transactionCount != backlogLength || len(fetchedTimes) > maxFetchCount {
		t.Errorf("expected %d transactions in at most %d fetches", backlogLength, maxFetchCount)
	}
}

// Each batch costs a lease and a commit of the cursor. A fetch ends at the first leader's budget, so it may have much less than a page.
func TestWaitingReceiveOfALaggingPartitionGetsFullBatches(t *testing.T) {
	t.Parallel()
	s := startClusterWithBacklog(t)
	const limit = 10
	s.runTask(func(c *client, running *task) {
		feed := changefeed.Client{Runtime: c}
		_, err := feed.PutConsumer(running, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: consumerName, Cursor: feedcursor.Earliest, PartitionCount: 2}})
		for index := 0; err == nil && index < backlogLength/limit; index++ {
			var page *wire.FeedPage
			request := &wire.ReceiveRequest{Consumer: consumerName, Limit: limit, WaitMs: 1000, Partition: new(feedcursor.FindPartition(s.findKey(1), 2))}
			if page, err = feed.ReceiveBatch(running, request); len(page.GetTransactions()) != limit {
				err = errors.Join(err, fmt.Errorf("batch %d has %d transactions, expected %d", index, len(page.GetTransactions()), limit))
			} else {
				err = feed.SettleBatch(running, &wire.SettleRequest{Consumer: consumerName, Lease: page.Lease, Settlement: wire.Settlement_SETTLEMENT_ACKNOWLEDGE})
			}
		}
		if err != nil {
			t.Error(err)
		}
	})
}
