package feed

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

const (
	maxCopyCount = 8 // in flight
	// sweepInterval is the pause after all servers have been asked for a gap in vain.
	sweepInterval = 250 * time.Millisecond
	// A gap is abandoned after these many sweeps in which every server has said that it lacks the changes. In one
	// sweep, they could pass from a server that is asked later to one that has been asked.
	conclusiveSweepCount = 2
	// disabledMaxAge is the retention under a layout without one. It covers the time that a new layout takes to spread.
	disabledMaxAge = time.Second
	// maxConfirmationAge is how long after its last confirmation a layout's size limit applies.
	maxConfirmationAge = 10 * time.Second
)

// backfill enforces the retention, and fills the gaps in this server's change log from other servers. A replica that
// a transfer has installed votes at once, and its changes follow, the newest first.
type backfill struct {
	*environment
	searches  map[uint32]*search // by shard
	copyCount int
}

// search asks one server after another for a shard's gap.
type search struct {
	servers         []uint32 // that the sweep has yet to ask
	isRequesting    bool
	isInconclusive  bool // a server of this sweep may have the changes
	hasSkipped      bool // this sweep has not asked a suspected server
	isExpired       bool // a replica of this sweep no longer retains the changes, so no suspected server is awaited
	emptySweepCount int
	resumesAt       time.Duration
	endCount        uint64 // of the gap
}

func (b *backfill) countGaps() int {
	gapCount := len(b.Log.ListGaps())
	if b.Log.HasUnsavedCopies() {
		return max(gapCount, 1)
	}
	return gapCount
}

// getOldestTime returns the time below which changes have expired. Ages count only up to the layout's confirmation,
// because a later layout may retain more.
func (b *backfill) getOldestTime() committime.Time {
	maxAge := disabledMaxAge
	if b.Process.Layout.RetainsChanges() {
		maxAge = b.Process.Layout.ChangeRetention.GetMaxAge()
	}
	confirmedTime := b.GetLayoutConfirmedTime()
	return committime.FromMicroseconds(confirmedTime - min(confirmedTime, uint64(maxAge.Microseconds())))
}

// isLayoutRecent reports whether the layout's size limit may be enforced. That does not wait for shard 0, during whose
// outage the log would otherwise fill the disk.
func (b *backfill) isLayoutRecent() bool {
	now := b.Process.GetClusterTime()
	return b.HasLayoutConfirmationsSince(now - min(now, uint64(maxConfirmationAge.Microseconds())))
}

// copySpanCount is the number of segments per retention age among which copies are divided. A segment expires with its
// newest change, and copies of all ages arrive together.
const copySpanCount = 100

func (b *backfill) advance() {
	oldestTime := b.getOldestTime()
	b.Log.CopySpan = committime.FromMicroseconds(uint64(b.Process.Layout.ChangeRetention.GetMaxAge().Microseconds())) / copySpanCount
	b.Log.EnforceRetention(oldestTime, b.Process.Layout.ChangeRetention.GetMaxBytes(), b.Process.Layout.RetainsChanges() && b.isLayoutRecent())
	gaps := b.Log.ListGaps()
	if len(gaps)+b.copyCount == 0 {
		clear(b.searches)
	}
	for _, gap := range gaps {
		if gap.End.HighestTime < oldestTime {
			b.Log.ExpireThrough(gap.End.HighestTime)
		} else if b.copyCount < maxCopyCount && b.Log.HasRoomForCopies() {
			b.continueSearch(gap)
		}
	}
	b.Log.StartWrites()
}

func (b *backfill) continueSearch(gap *wire.ChangeRange) {
	s := b.searches[gap.Shard]
	if s == nil {
		s = &search{}
		b.searches[gap.Shard] = s
	}
	if s.isRequesting || b.Process.Now < s.resumesAt {
		return
	}
	if s.endCount != gap.End.Count {
		s.endCount, s.emptySweepCount, s.isInconclusive = gap.End.Count, 0, true
	}
	if len(s.servers) == 0 {
		s.servers, s.isInconclusive, s.hasSkipped, s.isExpired = b.listServers(gap.Shard), false, false, false
	}
	for len(s.servers) > 0 && b.Links.IsSuspected(s.servers[0]) {
		b.Links.Ping(s.servers[0]) // its answer would end the suspicion
		s.servers, s.hasSkipped = s.servers[1:], true
	}
	if len(s.servers) == 0 {
		b.finishSweep(s, gap)
		return
	}
	s.isRequesting, b.copyCount = true, b.copyCount+1
	b.SendRequest(s.servers[0], &wire.PeerFeedRequest{Copy: gap}, 0, b.deferReply(func(response *wire.Response) {
		b.RunExclusively(func() { b.handleCopy(s, gap, response) })
	}))
}

// listServers returns the other servers, with the shard's replicas first. A former replica keeps its changes too.
func (b *backfill) listServers(shard uint32) (servers []uint32) {
	layout, replicaCount := b.Process.Layout, 0
	for _, server := range layout.Servers {
		switch {
		case server.Id == b.Process.Server || layout.IsForgotten(server.Id):
		case slices.Contains(layout.Shards[shard].Servers, server.Id):
			replicaCount++
			servers = slices.Insert(servers, int(shard)%replicaCount, server.Id)
		default:
			servers = append(servers, server.Id)
		}
	}
	return servers
}

func (b *backfill) handleCopy(s *search, gap *wire.ChangeRange, response *wire.Response) {
	s.isRequesting, b.copyCount = false, b.copyCount-1
	copied := response.Feed.GetCopy()
	if addedBytes := b.Log.GetShard(gap.Shard).AddCopies(gap, copied.GetBlocks()); addedBytes > 0 {
		b.Process.Counters.CopiedChangeBytes += uint64(addedBytes)
		s.emptySweepCount, s.isInconclusive = 0, true
	} else {
		s.isExpired = s.isExpired || copied.GetIsExpired()
		s.isInconclusive = s.isInconclusive || response.Failure != nil || copied.GetIsUnapplied() || len(copied.GetBlocks()) > 0
		if s.servers = s.servers[1:]; len(s.servers) == 0 {
			b.finishSweep(s, gap)
		}
	}
	b.advance()
}

func (b *backfill) finishSweep(s *search, gap *wire.ChangeRange) {
	s.resumesAt = b.Process.Now + sweepInterval
	s.isInconclusive = s.isInconclusive || s.hasSkipped && !s.isExpired
	if s.emptySweepCount++; s.isInconclusive {
		s.emptySweepCount = 0
	}
	if s.emptySweepCount >= conclusiveSweepCount {
		b.Process.Counters.AbandonedChangeGaps++
		b.Log.ExpireThrough(gap.End.HighestTime)
	}
}

// serveCopy answers another server's request for a gap.
func (b *backfill) serveCopy(gap *wire.ChangeRange, reply replyFunc) {
	b.Process.Scheduler.Repair.SubmitCopy(func(finish scheduler.FinishCopy) {
		b.RunExclusively(func() {
			changes := b.Log.GetShard(gap.Shard)
			isReplica := slices.Contains(b.Process.Layout.Shards[gap.Shard].Servers, b.Process.Server)
			isUnapplied, isExpired := isReplica && !changes.HasApplied(gap.End), isReplica && b.Log.GetExpiredTime() >= gap.End.GetHighestTime()
			b.Log.ReadRange(gap, b.PageBytes, func(blocks []*wire.ChangeBlock, err error) {
				copied := &wire.ChangeCopyResponse{Blocks: blocks, IsUnapplied: isUnapplied, IsExpired: isExpired}
				if finish(len(blocks), copied.SizeVT()); err != nil {
					reply(newRefusal(wire.Code_CODE_RETRY, "server %d is repairing its change log", b.Process.Server))
				} else {
					reply(&wire.Response{Feed: &wire.FeedResponse{Copy: copied}})
				}
			})
		})
	})
}
