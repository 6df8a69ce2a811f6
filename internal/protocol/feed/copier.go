package feed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

const (
	maxCopyCount = 8 // in flight
	// sweepInterval is the pause after all servers have been asked for a gap in vain.
	sweepInterval = 250 * time.Millisecond
	// A gap's changes are lost once every server has said in these many sweeps that it lacks them. In one sweep, they
	// could pass from a server that is asked later to one that has been asked.
	conclusiveSweepCount = 2
)

// Gap is a range of one shard's retained changes that this server needs.
type Gap struct {
	*wire.ChangeRange
	// Sender is the server whose transfer waits for the changes, or 0 if a replica has lost them.
	Sender uint32
	// Configuration, unless it is nil, is that of the transfer's checkpoint.
	Configuration *wire.Configuration
}

// Transfers is the checkpoints that a server is receiving. Each is installed only once the server has its changes (H7).
type Transfers interface {
	// ListAwaitedGaps returns at most one gap per shard.
	ListAwaitedGaps() []Gap
	// HandleCopy follows each response about a gap of shard. That has added addedBytes of changes, and may have ended any gap.
	HandleCopy(shard uint32, addedBytes int)
	// SkipGap ends the wait for the changes of shard, which none of its replicas has. The installed replica keeps searching.
	SkipGap(shard uint32)
}

// copier fetches the changes that this server lacks. They are chosen and immutable, so any server's copy is right, and
// a transfer that starts again needs only the rest.
type copier struct {
	*environment
	searches  map[uint32]*search // by shard
	copyCount int
}

// search asks one server after another for a shard's gap.
type search struct {
	servers         []uint32 // that the sweep has yet to ask
	isRequesting    bool
	isInconclusive  bool // a replica may have the changes
	hasSilentServer bool // a server that is no replica has not answered in one of the empty sweeps
	emptySweepCount int
	resumesAt       time.Duration
	endCount        uint64 // of the gap
}

// listGaps returns at most one gap per shard, the shortest first: a long transfer then delays no replica that lacks little.
func (c *copier) listGaps() []Gap {
	gaps := c.Transfers.ListAwaitedGaps()
	awaited := gaps
	for _, lost := range c.Log.ListGaps() {
		if !hasGapOfShard(awaited, lost.Shard) {
			gaps = append(gaps, Gap{ChangeRange: lost})
		}
	}
	slices.SortStableFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.End.Count-a.Start.Count, b.End.Count-b.Start.Count) })
	return gaps
}

func hasGapOfShard(gaps []Gap, shard uint32) bool {
	return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Shard == shard })
}

func (c *copier) listRanges() (ranges []*wire.ChangeRange) {
	for _, gap := range c.listGaps() {
		ranges = append(ranges, gap.ChangeRange)
	}
	return ranges
}

func (c *copier) advance() {
	gaps := c.listGaps()
	maps.DeleteFunc(c.searches, func(shard uint32, s *search) bool { return !s.isRequesting && !hasGapOfShard(gaps, shard) })
	for _, gap := range gaps {
		if c.copyCount < maxCopyCount && c.Log.HasRoomForCopies() {
			c.continueSearch(gap)
		}
	}
	if len(gaps) == 0 && c.Log.HasBufferedCopies() {
		c.Log.RequestFlush()
	}
	c.Log.StartWrites()
}

func (c *copier) continueSearch(gap Gap) {
	s := c.searches[gap.Shard]
	if s == nil {
		s = &search{}
		c.searches[gap.Shard] = s
	}
	if s.isRequesting || c.Process.Now < s.resumesAt {
		return
	}
	if s.endCount != gap.End.Count {
		s.endCount, s.emptySweepCount, s.isInconclusive = gap.End.Count, 0, true
	}
	if len(s.servers) == 0 {
		s.servers, s.isInconclusive = c.listServers(gap), false
	}
	for len(s.servers) > 0 && c.Links.IsSuspected(s.servers[0]) {
		c.Links.Ping(s.servers[0]) // its answer would end the suspicion
		c.skipSilentServer(s, gap)
	}
	if len(s.servers) == 0 {
		c.finishSweep(s, gap)
		return
	}
	s.isRequesting, c.copyCount = true, c.copyCount+1
	c.SendRequest(s.servers[0], &wire.PeerFeedRequest{Copy: gap.ChangeRange}, 0, c.deferReply(func(response *wire.Response) {
		c.RunExclusively(func() { c.handleCopy(s, gap, response) })
	}))
}

// listServers returns the other servers: gap.Sender, the shard's replicas, and then those that may be former replicas.
func (c *copier) listServers(gap Gap) (servers []uint32) {
	layout := c.Process.Layout
	candidates := append([]uint32{gap.Sender}, layout.Shards[gap.Shard].Servers...)
	for _, server := range layout.Servers {
		candidates = append(candidates, server.Id)
	}
	for _, server := range candidates {
		if server != 0 && server != c.Process.Server && !layout.IsRemoved(server) && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

func (c *copier) handleCopy(s *search, gap Gap, response *wire.Response) {
	s.isRequesting, c.copyCount = false, c.copyCount-1
	copied := response.Feed.GetCopy()
	addedBytes := c.Log.GetShard(gap.Shard).AddCopies(gap.ChangeRange, copied.GetBlocks())
	switch {
	case addedBytes > 0:
		c.Process.Counters.CopiedChangeBytes += uint64(addedBytes)
		s.emptySweepCount, s.isInconclusive = 0, true
	case copied.GetIsExpired():
		c.Log.ExpireThrough(gap.End.HighestTime)
	case response.Failure != nil:
		c.skipSilentServer(s, gap)
	default:
		s.isInconclusive = s.isInconclusive || copied.GetIsUnapplied() || len(copied.GetBlocks()) > 0
		s.servers = s.servers[1:]
	}
	if len(s.servers) == 0 {
		c.finishSweep(s, gap)
	}
	c.Transfers.HandleCopy(gap.Shard, addedBytes)
	c.advance()
}

func (c *copier) skipSilentServer(s *search, gap Gap) {
	server := s.servers[0]
	isServer := func(voter *wire.Voter) bool { return voter.Server == server }
	isReplica := slices.Contains(c.Process.Layout.Shards[gap.Shard].Servers, server) ||
		slices.ContainsFunc(gap.Configuration.GetVoters(), isServer) || slices.ContainsFunc(gap.Configuration.GetOutgoing(), isServer)
	s.servers, s.isInconclusive, s.hasSilentServer = s.servers[1:], s.isInconclusive || isReplica, s.hasSilentServer || !isReplica
}

// finishSweep handles changes that no replica has, which takes more than F faults or an earlier release. If a silent server
// may still have them, they delay no transfer. Otherwise the cursors before them expire.
func (c *copier) finishSweep(s *search, gap Gap) {
	s.resumesAt = c.Process.Now + sweepInterval
	s.emptySweepCount++
	switch {
	case s.isInconclusive:
	case s.emptySweepCount < conclusiveSweepCount:
		return
	case !s.hasSilentServer:
		c.Process.Counters.AbandonedChangeGaps++
		c.expireThrough(gap.End.HighestTime)
	case gap.Sender != 0:
		c.Transfers.SkipGap(gap.Shard)
	}
	s.emptySweepCount, s.hasSilentServer = 0, false
}

// serveCopy answers another server's request for a gap.
func (c *copier) serveCopy(gap *wire.ChangeRange, reply replyFunc) {
	c.Process.Scheduler.Repair.SubmitCopy(func(finish scheduler.FinishCopy) {
		c.RunExclusively(func() {
			copied := &wire.ChangeCopyResponse{IsUnapplied: c.mayApplyLater(gap), IsExpired: c.Log.GetExpiredTime() >= gap.End.GetHighestTime()}
			c.Log.ReadRange(gap, c.PageBytes, func(blocks []*wire.ChangeBlock, err error) {
				copied.Blocks = blocks
				finish(len(blocks), copied.SizeVT())
				if err != nil {
					reply(newRefusal(wire.Code_CODE_RETRY, "server %d is repairing its change log", c.Process.Server))
				} else {
					reply(&wire.Response{Feed: &wire.FeedResponse{Copy: copied}})
				}
			})
		})
	})
}

// mayApplyLater reports whether this server's replica can still reach the end of gap through its log. One that waits for
// a transfer's changes cannot, and two of those would otherwise wait for each other.
func (c *copier) mayApplyLater(gap *wire.ChangeRange) bool {
	return slices.Contains(c.Process.Layout.Shards[gap.Shard].Servers, c.Process.Server) &&
		!c.Log.GetShard(gap.Shard).HasApplied(gap.End) && !hasGapOfShard(c.Transfers.ListAwaitedGaps(), gap.Shard)
}
