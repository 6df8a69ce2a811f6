package participant

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/barrier"
	"github.com/dalmoor-freight/qgraph/internal/protocol/executor"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
)

// Config is what the shards of a server use.
type Config struct {
	ExecutorSet *executor.Set
	Routes      *route.Table
	RunAsync    storage.RunAsync
	// ChangeLog takes the commits that the shards apply (H7).
	ChangeLog *changelog.Log
	// Watermarks has the highest resolved watermark heard for each shard (S5).
	Watermarks []uint64
	// Recover finishes the attempt of a vote whose coordinator has not. It returns false if it must be called again.
	Recover             func(vote UndecidedVote) bool
	SubscriptionEntries int
	ChangedKeyBytes     int
	CallResultBytes     int
	SnapshotBytes       int
	UsageEntries        int
	LowWatermarkLag     time.Duration
	OutcomeRetention    time.Duration
	BarrierInterval     time.Duration
}

// UndecidedVote is a chosen vote, as recovery sees it. Its methods may be called while the executors run.
type UndecidedVote interface {
	GetVote() *wire.Vote
	// NeedsDecision reports whether this server still leads the shard and lacks the outcome.
	NeedsDecision() bool
	// AbortExpired logs an abort of the vote, after another participant has answered expired (S6).
	AbortExpired()
}

// Host has the shards of one server.
type Host struct {
	Config
	process *nodestate.State
	links   *link.Table
	// Executors has the part of the state that each executor changes.
	Executors []*Executor
	// Watches pushes the writes of the shards that this server leads.
	Watches *watch.Publisher

	shards        []*Shard
	leaders       []*leader // by shard; nil where this server does not lead
	leaderViews   []leaderView
	recentAborts  *recentAborts
	votedVersions *votedVersions
	tickCount     int

	deltaHorizon      deltaHorizon
	loadedBaseVersion uint64 // the highest since the last tick
	hasNewLostBase    atomic.Bool

	snapshotTable
	barrierCoordinator *barrier.Coordinator
	barrierParticipant *barrier.Participant

	gossip              watermarkGossip
	neededWatermarks    []bool
	watermarksQueriedAt time.Duration
	isTicking           bool // set by the first Tick
}

// NewHost returns a Host with no shard.
func NewHost(config Config) *Host {
	shardCount := len(config.Watermarks)
	h := &Host{
		Config: config, process: config.ExecutorSet.Process, links: config.ExecutorSet.Links, shards: make([]*Shard, shardCount), leaders: make([]*leader, shardCount),
		recentAborts:     new(recentAborts),
		votedVersions:    new(votedVersions),
		leaderViews:      make([]leaderView, shardCount),
		neededWatermarks: make([]bool, shardCount),
		gossip:           watermarkGossip{queuedIn: make([]uint16, shardCount)},
	}
	h.Watches = watch.NewPublisher(h.process, h.links, h)
	h.barrierCoordinator = barrier.NewCoordinator(h.process, h.links, config.Routes, config.BarrierInterval)
	h.barrierParticipant = barrier.NewParticipant(h.process, h.links, h)
	for _, l := range config.ExecutorSet.Executors {
		h.Executors = append(h.Executors, h.newExecutor(l))
	}
	return h
}

// findLeader returns the leader of shard if it is on this server and takes new work.
func (h *Host) findLeader(shard uint32) *leader {
	if l := h.leaders[shard]; l != nil && l.replica.IsServing() {
		return l
	}
	return nil
}

func (h *Host) allLeaders(yield func(*leader) bool) {
	for _, l := range h.leaders {
		if l != nil && !yield(l) {
			return
		}
	}
}

var notLeader = &wire.Failure{Code: wire.Code_CODE_NOT_LEADER, Message: "the shard's leader has changed"}

// HandleBatch processes the watermarks, watch subscriptions, snapshot requests and barrier messages in batch.
func (h *Host) HandleBatch(from uint32, batch *wire.PeerBatch) {
	h.handleWatermarks(from, batch)
	h.deltaHorizon.recordLoad(batch.UncachedBaseVersion)
	h.Watches.HandleBatch(from, batch)
	h.handleSnapshotRequests(from, batch)
	h.barrierParticipant.HandleBatch(from, batch)
	h.barrierCoordinator.HandleBatch(from, batch)
}

// HandleLinkChange ends the advisory locks of server if it is gone, and recovers the votes that it coordinated.
func (h *Host) HandleLinkChange(server uint32) {
	if h.links.IsAlive(server) {
		return
	}
	for l := range h.allLeaders {
		for _, v := range l.log.votes {
			if v.Coordinator == server {
				l.log.recoverAtOnce(v)
			}
		}
		l.locker.releaseLocksOfServer(server)
	}
}

// CountLeaders returns the number of shards that this server leads.
func (h *Host) CountLeaders() (count int) {
	for _, l := range h.Executors {
		count += len(l.ledShards)
	}
	return count
}

// AddStatus adds the pending attempts and hot keys to status.
func (h *Host) AddStatus(status *wire.NodeStatus) {
	const pendingAge, maxSampleCount = time.Second, 100
	for l := range h.allLeaders {
		status.Gauges["waiting_requests"] += uint64(l.requests.waitingCount)
		for _, v := range l.log.votes {
			age := h.process.Now - v.votedAt
			if age < pendingAge {
				continue
			}
			status.PendingAttemptCount++
			status.PendingLockedObjectCount += uint64(len(v.lockOwner.Entries))
			if len(status.PendingAttempts) < maxSampleCount {
				status.PendingAttempts = append(status.PendingAttempts, &wire.PendingAttempt{
					AttemptTime: v.AttemptTime, AttemptNonce: l.requests.discloseAttemptID(v).Nonce, Shard: l.number,
					Participants: slices.Clone(v.Participants), // the status outlives v, whose memory is reused
					AgeMs:        uint64(age.Milliseconds()), LockedObjectCount: uint32(len(v.lockOwner.Entries)),
				})
			}
		}
		status.HotKeys = append(status.HotKeys, l.objects.hotKeys.ListKeys(h.process.Now)...)
	}
	slices.Sort(status.HotKeys)
	status.Gauges["snapshots"] = uint64(len(h.snapshots))
	status.Gauges["hot_objects"] = uint64(len(status.HotKeys))
	status.HotKeys = status.HotKeys[:min(len(status.HotKeys), maxSampleCount)]
}
