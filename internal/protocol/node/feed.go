package node

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/protocol/feed"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
)

// blocksPerPage sets the size of the change log's blocks. A page reads at least one block of every shard.
const blocksPerPage = 256

func (n *Node) openChangeLog() (err error) {
	n.changes, err = changelog.Open(changelog.Config{
		Store: n.store, RunAsync: n.env.RunAsync, ShardCount: len(n.replicas), HandleFlush: n.writeCheckpointOnceSynced,
		SegmentBytes: n.limits.ChangeSegmentBytes, BlockBytes: n.limits.FeedPageBytes / blocksPerPage,
	})
	return err
}

func (n *Node) startFeed(isDiskNearlyFull func() bool) {
	n.feed = feed.NewService(feed.Config{
		Process: n.process, Links: n.links, Routes: n.routes, Log: n.changes, Leaders: n.shards,
		SendRequest: n.frontend.SendFeedRequest, Session: n.frontend.OpenInternalSession("(consumers)"),
		RunAsync: n.env.RunAsync, RunExclusively: n.executors.RunExclusively,
		AnnounceExpiry: n.pingAllServers, Transfers: (*awaitingTransfers)(n), IsDiskNearlyFull: isDiskNearlyFull,
		PageBytes: n.limits.FeedPageBytes, CacheBytes: n.limits.FeedCacheBytes,
	})
	n.frontend.ServeFeed = n.feed.HandleRequest
}

// awaitingTransfers implements feed.Transfers.
type awaitingTransfers Node

func (n *awaitingTransfers) ListAwaitedGaps() (gaps []feed.Gap) {
	for _, t := range n.incoming {
		if gap := (*Node)(n).findAwaitedGap(t); gap != nil {
			gaps = append(gaps, feed.Gap{ChangeRange: gap, Sender: t.server, Configuration: t.received.GetAcceptor().GetConfiguration()})
		}
	}
	return gaps
}

func (n *awaitingTransfers) HandleCopy(shard uint32, addedBytes int) {
	for _, t := range n.incoming {
		if t.data.replica.GetShard() == shard {
			t.copiedChangeBytes += uint64(addedBytes)
		}
	}
	(*Node)(n).advanceIncoming()
}

func (n *awaitingTransfers) SkipGap(shard uint32) {
	for _, t := range n.incoming {
		if t.data.replica.GetShard() == shard {
			t.changesEnd = nil
		}
	}
}

// GetChangeExpiryTime returns the time through which the node knows changes to have expired.
func (n *Node) GetChangeExpiryTime() committime.Time { return n.changes.GetExpiredTime() }

// GetBufferedChangeBytes returns the size of the changes that wait in memory for a segment.
func (n *Node) GetBufferedChangeBytes() int { return n.changes.GetBufferedBytes() }

// SetWallTime tells the time of day at the last SetTime. The change feed labels commits with it.
func (n *Node) SetWallTime(now time.Time) {
	n.process.WallTimeOffset = time.Duration(now.UnixNano()) - n.process.Now
}
