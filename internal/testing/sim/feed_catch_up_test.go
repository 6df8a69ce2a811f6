package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// backlogLength transactions fill at most backlogPageCount pages of backlogPageBytes.
const backlogLength, backlogPageCount, backlogPageBytes = 200, 12, 16 << 10

// startClusterWithFeed has 8 leaders, and a feed cache of 4 pages. A fetch may get one page.
func startClusterWithFeed(t *testing.T, shardCount, pageBytes int, networkLatency time.Duration) *simulation {
	s := newSimulation(1, nil)
	limits := node.DefaultLimits(1 << 30)
	limits.FeedPageBytes, limits.FeedCacheBytes, limits.MovesPerSecond = pageBytes, 4*pageBytes, 0
	s.config = config{
		serverCount: 8, faultTolerance: 1, shardCount: shardCount, limits: limits, segmentBytes: 1 << 20, latencySpread: 1,
		networkLatency: networkLatency, clientLatency: dataCenterHop, diskLatency: dataCenterSync, flushDelay: dataCenterHop / 20,
	}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.changeLayout(func(layout *wire.Layout) { layout.ChangeRetention = newLongRetention() })
	s.runFor(2 * time.Second)
	return s
}

// commitBacklog writes an incompressible value on each of shards, in consecutive transactions.
func (s *simulation) commitBacklog(t *testing.T, shards []int, randomByteCount int) {
	t.Helper()
	value, random := make([]byte, randomByteCount), rand.NewChaCha8([32]byte{})
	for _, shard := range shards {
		_, _ = random.Read(value) // it never fails
		if err := s.runTransaction(s.servers, time.Second, s.putValue(fmt.Sprintf("%x", value), shard)); err != nil {
			t.Fatal(err)
		}
	}
}

// startClusterWithBacklog commits all transactions on shard 1.
func startClusterWithBacklog(t *testing.T) *simulation {
	s := startClusterWithFeed(t, 8, backlogPageBytes, dataCenterHop)
	s.commitBacklog(t, slices.Repeat([]int{1}, backlogLength), 400)
	return s
}

// countFeedTransactions reads the whole feed.
func (s *simulation) countFeedTransactions(t *testing.T) (transactionCount int) {
	s.runTask(func(c *client, running *task) {
		err := changefeed.Client{Runtime: c}.ReadRange(running, &wire.ReadFeedRequest{After: feedcursor.Earliest}, func(page *wire.FeedPage) error {
			transactionCount += len(page.Transactions)
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
	return transactionCount
}

func TestFeedCatchesUpWithAPagePerFetchIfOneLeaderHasAllChanges(t *testing.T) {
	t.Parallel()
	s := startClusterWithBacklog(t)
	fetchedTimes := map[uint64]bool{}
	s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
		for _, request := range batch.FeedRequests {
			fetchedTimes[request.ShardChanges.GetAfter()] = true
		}
	}
	transactionCount := s.countFeedTransactions(t)
	const maxFetchCount = backlogPageCount + 4
	if t.Logf("%d fetches got %d transactions", len(fetchedTimes), transactionCount); transactionCount != backlogLength || len(fetchedTimes) > maxFetchCount {
		t.Errorf("expected %d transactions in at most %d fetches", backlogLength, maxFetchCount)
	}
}

// The trigger is a backlog whose shard changes every runLength transactions. The next leader has no part in the last chunks,
// which the budgets follow. In the control, one shard has the same backlog.
func TestFeedReadsWithSmallPagesEndWithinTheLivenessTimeout(t *testing.T) {
	t.Parallel()
	const shardCount, transactionCount, runLength = 24, 1200, 4
	err := checkAfterControl(t, func(changesShard bool) error {
		s, shards := startClusterWithFeed(t, shardCount, 2<<10, 30*time.Millisecond), make([]int, transactionCount)
		for index := 0; changesShard && index < transactionCount; index++ {
			shards[index] = index / runLength % shardCount
		}
		s.commitBacklog(t, shards, 100)
		startTime := s.now
		if count := s.countFeedTransactions(t); count != transactionCount {
			t.Fatalf("the feed has %d transactions, expected %d", count, transactionCount)
		}
		duration := s.now - startTime
		if t.Logf("changesShard=%t: %v", changesShard, duration); duration > livenessTimeout {
			return fmt.Errorf("a read of the whole feed took %v, expected at most %v", duration, livenessTimeout)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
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

// A fetch waits for every leader, and the next one starts only at its result. So the slowest of all servers limits a reader to one
// fetch per round trip, even if that server has none of the changes.
func TestSlowServerDoesNotDelayEachPageOfTheFeed(t *testing.T) {
	t.Parallel()
	const slowRoundTrip, maxDuration = 80 * time.Millisecond, 400 * time.Millisecond
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasSlowServer bool) (violation error) {
		s := startClusterWithBacklog(t)
		busy := s.findLeader(1).server
		others := s.listOtherServers(busy)
		slow := others[slices.IndexFunc(others, func(v *server) bool { return v.processes[0].node.CountLedShards() > 0 })]
		if hasSlowServer {
			s.setLatencyBetweenSites([2][]*server{{busy}, {slow}}, slowRoundTrip/2)
		}
		s.runTask(func(c *client, running *task) {
			c.sessionServers = []*server{busy}
			startTime, request := s.now, &wire.ReadFeedRequest{After: feedcursor.Earliest}
			if err := (changefeed.Client{Runtime: c}).ReadRange(running, request, func(*wire.FeedPage) error { return nil }); err != nil {
				t.Error(err)
			}
			if duration := s.now - startTime; duration > maxDuration {
				violation = fmt.Errorf("a read of about %d pages took %v, expected at most %v", backlogPageCount, duration, maxDuration)
			}
		})
		return violation
	}))
}
