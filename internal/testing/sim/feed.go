package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// feedConfig is the part of a config that concerns the change feed. Its zero value retains no changes.
type feedConfig struct {
	retention *wire.ChangeRetention
	// startsAt, unless it is 0, is how long the load runs before the retention starts. Otherwise the first layout has it,
	// as in a cluster that is being upgraded.
	startsAt time.Duration
	// mayExpire is set if the retention is short. Otherwise a cursor must never expire.
	mayExpire bool
	// raisedAfter, unless it is 0, is how long a short retention lasts.
	raisedAfter time.Duration
	// consumerWorkerCount workers use one consumer.
	consumerWorkerCount int
	isConsumerShared    bool
	partitionCount      uint32 // of the consumer; 0 if it has none
}

// feedLoad is the state of the feed's readers.
type feedLoad struct {
	feeds         []*followedFeed
	selectedFeeds []*selectedFeed
	feedTasks     []*task
	consumer      consumerAudit
	expiry        expiryAudit
	metadata      metadataDistribution
}

// followedFeed has the consecutive pages of one reader.
type followedFeed struct {
	after uint64
	pages []mixedload.FeedPage
}

func newLongRetention() *wire.ChangeRetention {
	return &wire.ChangeRetention{MaxAgeMs: uint64(time.Hour.Milliseconds()), MaxBytes: 1 << 40}
}

func (c *config) drawFeed(r random) {
	if !r.drawBool(0.4) {
		return
	}
	c.feed.retention = newLongRetention()
	switch r.IntN(8) {
	case 0:
		c.feed.startsAt = r.drawAround(c.faultPhase/4) + 1
	case 1:
		c.feed.retention.MaxAgeMs, c.feed.mayExpire = uint64(r.drawDuration(300*time.Millisecond, 3*time.Second).Milliseconds()), true
	case 2:
		c.feed.retention.MaxBytes, c.feed.mayExpire = drawElement[uint64](r, 8<<10, 32<<10), true
	default:
		c.feed.consumerWorkerCount, c.feed.isConsumerShared = r.IntN(4), r.drawBool(0.4)
		if !c.feed.isConsumerShared {
			c.feed.partitionCount = drawElement[uint32](r, 0, 2, 3)
		}
	}
	if !c.feed.mayExpire && c.feed.startsAt == 0 && !c.mixedLoad.UsesSizeLimits && c.feed.consumerWorkerCount%2 == 0 {
		c.feed.retention.PreviousPrefixes = []string{""}
	}
	if c.feed.mayExpire && c.feed.retention.MaxBytes != 32<<10 {
		c.feed.raisedAfter = c.faultPhase * 2 / 3
	}
	// A run must be able to read all its changes within the liveness timeout.
	minBytes := max(2<<10, 4*c.mixedLoad.MaxValueBytes)
	if c.mixedLoad.UsesSizeLimits {
		minBytes = max(minBytes, 256<<10)
	}
	c.limits.FeedPageBytes = drawElement(r, minBytes, 8*minBytes, max(minBytes, 1<<20))
	c.limits.FeedCacheBytes = drawElement(r, 1, 4, 64) * c.limits.FeedPageBytes
	c.limits.ChangeSegmentBytes = drawElement(r, 4, 64) * minBytes
}

// startFeed starts a reader that follows the feed during the faults, and the consumer's workers.
func (s *simulation) startFeed() {
	config := s.config.feed
	if config.retention == nil {
		return
	}
	administrator := s.addClient(0)
	s.feedTasks = append(s.feedTasks, administrator.startTask(func(t *task) {
		_ = t.sleep(config.startsAt) // commitRetention checks isStopped
		s.commitRetention(administrator, t, config.retention)
		if config.raisedAfter > 0 {
			_ = t.sleep(config.raisedAfter)
			s.commitRetention(administrator, t, newLongRetention())
		}
	}))
	s.startFeedTask(func(c changefeed.Client, t *task) {
		s.followFeed(c, t, drawElement(s.random, feedcursor.Earliest, feedcursor.Latest))
	})
	if !config.mayExpire && config.startsAt == 0 {
		s.startFeedTask(s.readSelections)
	}
	for range config.consumerWorkerCount {
		s.startFeedTask(s.runConsumerWorker)
	}
}

func (s *simulation) startFeedTask(run func(changefeed.Client, *task)) {
	c := s.addClient(0)
	s.feedTasks = append(s.feedTasks, c.startTask(func(t *task) { run(changefeed.Client{Runtime: c}, t) }))
}

// followFeed reads from keyword until it reaches the end of the final state. It starts again after its cursor has expired.
func (s *simulation) followFeed(c changefeed.Client, t *task, keyword string) {
	var followed *followedFeed
	for after := keyword; !t.isStopped; {
		request, isLast, startTime := &wire.ReadFeedRequest{After: after}, s.isStateFinal, s.now
		if t.deadline = never; s.isInjectingFaults {
			request.Limit, request.WaitMs = drawElement[uint32](s.random, 0, 0, 1, 10), drawElement[uint32](s.random, 0, 200)
		}
		wasEnabled := s.config.feed.startsAt == 0 || s.metadata.committed != nil || followed != nil
		page, err := c.ReadPage(t, request)
		switch {
		case !wasEnabled && errors.Is(err, txn.ErrInvalid):
		case s.config.feed.mayExpire && errors.Is(err, txn.ErrCursorExpired):
			s.counters["sim_expired_cursors"]++
			after, followed = keyword, nil
		case err != nil:
			s.checkClientError(err)
		default:
			if after = page.Cursor; followed == nil {
				followed = s.addFollowedFeed(keyword, page)
			}
			followed.pages = append(followed.pages, mixedload.FeedPage{FeedPage: page, StartTime: startTime})
			if isLast && !page.HasMore {
				return
			}
		}
		if pause := drawElement(s.random, 0, 0, 0, pollInterval, s.drawFaultDuration()); s.isInjectingFaults {
			_ = t.sleep(pause) // the loop checks isStopped
		} else if err != nil || !page.HasMore {
			_ = t.sleep(4 * pollInterval)
		}
	}
}

// addFollowedFeed takes the first page from keyword. Unless that is the start of the cluster, the feed is only known to be
// complete from the page's first transaction on.
func (s *simulation) addFollowedFeed(keyword string, first *wire.FeedPage) *followedFeed {
	followed := &followedFeed{}
	if keyword == feedcursor.Latest || s.config.feed.mayExpire || s.config.feed.startsAt > 0 {
		text := first.Cursor
		if len(first.Transactions) > 0 {
			text = first.Transactions[0].Cursor
		}
		cursor, _, _ := feedcursor.Parse(text) // mixedload checks the text
		followed.after = cursor.GetCompleteTime()
	}
	s.feeds = append(s.feeds, followed)
	return followed
}

// finishFeed reads the whole feed once more, from the replicas that the faults have left. It then ends the retention.
func (s *simulation) finishFeed() {
	if s.config.feed.retention == nil {
		return
	}
	s.waitForFeedTasks("the end of the change feed")
	s.startFeedTask(func(c changefeed.Client, t *task) { s.followFeed(c, t, feedcursor.Earliest) })
	s.waitForFeedTasks("a read of the whole change feed")
	var transactions []*wire.FeedTransaction
	for _, page := range s.feeds[len(s.feeds)-1].pages {
		transactions = append(transactions, page.Transactions...)
	}
	for _, t := range transactions {
		if cursor, _, _ := feedcursor.Parse(t.Cursor); cursor.Member > 0 {
			s.counters["sim_batch_members_in_feed"]++
		}
	}
	if len(s.config.feed.retention.PreviousPrefixes) > 0 {
		checkedCount, err := checkPreviousValues(transactions)
		if s.counters["sim_previous_values"] += checkedCount; err != nil {
			s.failf("%w", err)
		}
	}
	for _, selected := range s.selectedFeeds {
		if err := selected.check(transactions); err != nil {
			s.failf("a selection of the change feed is wrong: %w", err)
		}
	}
	if s.config.feed.consumerWorkerCount > 0 {
		for partition := range max(s.config.feed.partitionCount, 1) {
			selected := selectTransactions(transactions, &wire.ReadFeedRequest{PartitionIndex: partition, PartitionCount: s.config.feed.partitionCount})
			if err := s.consumer.checkDeliveries(selected, partition, s.config.feed.isConsumerShared); err != nil {
				s.failf("partition %d of the consumer is wrong: %w", partition, err)
			}
		}
		s.startFeedTask(func(c changefeed.Client, t *task) { s.checkClientError(c.DeleteConsumer(t, consumerName)) })
		s.waitForFeedTasks("the deletion of the consumer")
	}
	s.setRetention(nil)
}

func (s *simulation) waitForFeedTasks(goal string) {
	s.waitUntil(goal, livenessTimeout, func() error {
		if index := slices.IndexFunc(s.feedTasks, func(t *task) bool { return !t.isFinished }); index >= 0 {
			return fmt.Errorf("reader %d has not finished", index)
		}
		return nil
	})
}

var changeKeys = storage.KeyRange{Start: []byte{storage.ChangeKeyPrefix}, End: []byte{storage.ChangeKeyPrefix + 1}}

// lacksChanges reports whether v counts towards the fault bound because its change log was damaged, and it has not copied
// those changes again.
func (s *simulation) lacksChanges(v *server) bool {
	if s.config.feed.retention == nil {
		return false
	}
	isDamaged := v.disk.store.damaged.Overlaps(changeKeys)
	if v.hasLostChanges && !isDamaged && len(v.processes) == 1 && !v.processes[0].isFlushPending {
		status := v.processes[0].node.GetStatus()
		v.hasLostChanges = !status.Ready || slices.ContainsFunc(status.Replicas, (*wire.ReplicaStatus).GetLacksChanges)
	}
	return v.hasLostChanges || isDamaged
}
