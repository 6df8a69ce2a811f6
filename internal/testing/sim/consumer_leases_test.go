package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func startClusterWithConsumer(t *testing.T, isShared bool) *simulation {
	s := startSingleLeaderCluster(t)
	s.changeLayout(func(layout *wire.Layout) {
		layout.ChangeRetention = &wire.ChangeRetention{MaxAgeMs: uint64(time.Hour.Milliseconds()), MaxBytes: 1 << 30}
	})
	s.runFor(2 * time.Second)
	s.runTask(func(c *client, running *task) {
		put := &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: consumerName, IsShared: isShared}}
		if _, err := (changefeed.Client{Runtime: c}).PutConsumer(running, put); err != nil {
			t.Error(err)
		}
	})
	return s
}

// receivePendingBatch fails if the consumer reports that it has caught up, or leases nothing for a minute.
func receivePendingBatch(c *client, running *task, lease time.Duration) (page *wire.FeedPage, err error) {
	feed, deadline := changefeed.Client{Runtime: c}, c.GetMonotonicTime()+time.Minute
	request := &wire.ReceiveRequest{Consumer: consumerName, LeaseMs: changefeed.ConvertDuration(lease), PartitionCount: 1}
	for err == nil && page.GetLease() == 0 {
		if count := page.GetPartitionCount(); count != 0 {
			request.Partition, request.PartitionCount = new(feedcursor.FindPartition("truck/1", count)), count
		} else if page != nil && !page.HasMore || c.GetMonotonicTime() > deadline {
			return nil, fmt.Errorf("the last page is {%v}, expected a batch", page)
		}
		err = feed.OutlastOutages(running, func() (err error) {
			page, err = feed.ReceiveBatch(running, request.CloneVT())
			return err
		})
	}
	return page, err
}

func TestConsumerLeaseStaysExclusiveInAFailover(t *testing.T) {
	t.Parallel()
	const lease = 10 * time.Second
	for _, test := range []struct {
		isShared                    bool
		renewalCount, failoverCount int
		partitionCount              uint32
	}{{false, 0, 1, 0}, {true, 0, 1, 0}, {false, 12, 2, 0}, {true, 12, 2, 0}, {false, 0, 1, 8}, {false, 12, 2, 8}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := startClusterWithConsumer(t, test.isShared)
			if test.partitionCount > 0 {
				s.runTask(func(c *client, running *task) {
					put := &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: consumerName, PartitionCount: test.partitionCount}, Replaces: true}
					if _, err := (changefeed.Client{Runtime: c}).PutConsumer(running, put); err != nil {
						t.Error(err)
					}
				})
			}
			s.mustCommit(t, applyToKeys([]string{"truck/1"}, func(tx *txn.Tx, key string) error { return tx.Put(key, []byte("1")) }))
			var renewedAt, takenAt time.Duration
			var activeErr, standbyErr error
			active, standby := s.addClient(0), s.addClient(0)
			s.startTask(func(running *task) {
				var page *wire.FeedPage
				renewedAt = s.now
				page, activeErr = receivePendingBatch(active, running, lease)
				feed := changefeed.Client{Runtime: active}
				renewal := &wire.SettleRequest{Consumer: consumerName, Lease: page.GetLease(), Settlement: wire.Settlement_SETTLEMENT_RENEW}
				for range test.renewalCount {
					activeErr = errors.Join(activeErr, running.sleep(lease/4))
					renewedAt = s.now
					activeErr = errors.Join(activeErr, feed.OutlastOutages(running, func() error { return feed.SettleBatch(running, renewal) }))
				}
			})
			s.runFor(2 * time.Second)
			s.startTask(func(running *task) {
				for s.now < renewedAt+2*lease && takenAt == 0 && standbyErr == nil {
					if _, err := receivePendingBatch(standby, running, time.Second); err == nil {
						takenAt = s.now
					}
					standbyErr = running.sleep(pollInterval)
				}
			})
			for range test.failoverCount {
				s.killProcess(s.findLeader(keyspace.FindShard(keyspace.ConsumerTableKey, 2)), false, 2*time.Second)
				s.runFor(15 * time.Second)
			}
			s.runFor(3 * lease)
			if err := errors.Join(activeErr, standbyErr); err != nil || takenAt < renewedAt+lease {
				t.Errorf("the standby got the batch at %v (0: never), expected %v after the last renewal at %v; errors: %v", takenAt, lease, renewedAt, err)
			}
		})
	}
}

func TestIdleConsumerHasNoDelayAfterAFailover(t *testing.T) {
	t.Parallel()
	s := startClusterWithConsumer(t, false)
	for range 2 {
		s.mustCommit(t, applyToKeys([]string{"truck/1"}, func(tx *txn.Tx, key string) error { return tx.Put(key, fmt.Append(nil, s.now)) }))
		s.runTask(func(c *client, running *task) {
			page, err := receivePendingBatch(c, running, wire.MaxLease)
			acknowledgement := &wire.SettleRequest{Consumer: consumerName, Lease: page.GetLease(), Settlement: wire.Settlement_SETTLEMENT_ACKNOWLEDGE}
			if err = errors.Join(err, changefeed.Client{Runtime: c}.SettleBatch(running, acknowledgement)); err != nil {
				t.Error(err)
			}
		})
		s.runFor(25 * time.Second)
		s.killProcess(s.findLeader(keyspace.FindShard(keyspace.ConsumerTableKey, 2)), false, time.Second)
		s.runFor(5 * time.Second)
	}
}

func TestLongPollsDoNotExcludeAnAcknowledgement(t *testing.T) {
	t.Parallel()
	s := startClusterWithConsumer(t, true)
	s.mustCommit(t, applyToKeys([]string{"truck/1"}, func(tx *txn.Tx, key string) error { return tx.Put(key, []byte("1")) }))
	var page *wire.FeedPage
	var err error
	s.runTask(func(c *client, running *task) { page, err = receivePendingBatch(c, running, time.Minute) })
	feed, refusalCount := changefeed.Client{Runtime: s.addClient(0)}, 0
	for range 600 {
		s.startTask(func(running *task) {
			if _, err := feed.ReceiveBatch(running, &wire.ReceiveRequest{Consumer: consumerName, WaitMs: 10_000}); errors.Is(err, txn.ErrOverloaded) {
				refusalCount++
			}
		})
	}
	s.runFor(time.Second)
	s.runTask(func(_ *client, running *task) {
		acknowledgement := &wire.SettleRequest{Consumer: consumerName, Lease: page.GetLease(), Settlement: wire.Settlement_SETTLEMENT_ACKNOWLEDGE}
		err = errors.Join(err, feed.SettleBatch(running, acknowledgement))
	})
	if err != nil || refusalCount == 0 {
		t.Errorf("the acknowledgement returned %v after %d refused polls, expected nil and at least 1", err, refusalCount)
	}
}

// A late copy of an acknowledgement must not pass the next batch of its partition.
func TestRepeatedAcknowledgementKeepsTheNextRangeOfAPartition(t *testing.T) {
	t.Parallel()
	s := startClusterWithConsumer(t, false)
	const key = "truck/1"
	for range 2 {
		s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, fmt.Append(nil, s.now)) })
	}
	s.runTask(func(c *client, running *task) {
		feed := changefeed.Client{Runtime: c}
		_, err := feed.PutConsumer(running, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: "parts", Cursor: feedcursor.Earliest, PartitionCount: 2}})
		receive := func() *wire.FeedPage {
			page, receiveErr := feed.ReceiveBatch(running, &wire.ReceiveRequest{Consumer: "parts", Limit: 1, Partition: new(feedcursor.FindPartition(key, 2))})
			err = errors.Join(err, receiveErr)
			return page
		}
		settle := func(page *wire.FeedPage, settlement wire.Settlement) {
			err = errors.Join(err, feed.SettleBatch(running, &wire.SettleRequest{Consumer: "parts", Lease: page.GetLease(), Settlement: settlement}))
		}
		first := receive()
		settle(first, wire.Settlement_SETTLEMENT_ACKNOWLEDGE)
		second := receive()
		settle(first, wire.Settlement_SETTLEMENT_ACKNOWLEDGE)
		settle(second, wire.Settlement_SETTLEMENT_RELEASE)
		if again := receive(); err != nil || len(again.Transactions) != 1 || !wire.Equal(again.Transactions[0], second.Transactions[0]) {
			t.Errorf("after its release, the batch {%v} came as {%v}; errors: %v", second, again, err)
		}
	})
}
