// Package shard is the resource manager of Paxos Commit: it validates, locks, votes, applies
// decisions and remembers outcomes (rules S2-S8 and S10). It is a deterministic state machine on
// top of a paxos.Replica.
//
// Every replica has a Shard, which is a function of the chosen log. The leader also has a leader,
// which reflects the end of its log and holds everything that a failover may lose: queued requests,
// reservations and decisions that are applied but not yet chosen.
package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/interest"
	"github.com/dalmoor-freight/qgraph/internal/link"
	"github.com/dalmoor-freight/qgraph/internal/process"
	"github.com/dalmoor-freight/qgraph/internal/route"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/watch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Config is what the shards of a server use.
type Config struct {
	Process  *process.State
	Links    *link.Table
	Routes   *route.Table
	RunAsync storage.RunAsync
	// Watermarks has the highest resolved watermark heard for each shard (S5).
	Watermarks []uint64
	// Recover finishes the attempt of a vote whose coordinator has not.
	Recover          func(vote UndecidedVote)
	InterestEntries  int
	FloorLag         time.Duration
	OutcomeRetention time.Duration
}

// UndecidedVote is a chosen vote, as recovery sees it.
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
	// Watches pushes the writes of the shards that this server leads.
	Watches *watch.Publisher

	shards      []*Shard
	leaders     []*leader // by shard; nil where this server does not lead
	leaderCount int
	interest    *interest.Table // which servers cache an object
	merger      vclock.Merger
	// tickUntil has, by shard, how long its leader needs every tick. Otherwise it gets one in
	// slowTickPeriod, which spares the cache misses of visiting it.
	tickUntil []time.Duration
	tickCount int

	pendingBodies []pendingBody // of the shard that is applying entries

	snapshotTable

	// Reused messages:
	decodedVote                    wire.Vote
	decodedPart                    wire.Part
	decodedDecision, builtDecision wire.Decision
	decodedRequest                 wire.ShardRequest
	decodedRead                    wire.ReadRequest
	builtItem                      wire.Item

	neededWatermarks    []bool
	watermarksQueriedAt time.Duration
	isTicking           bool // set by the first Tick
}

// NewHost returns a Host with no shard.
func NewHost(config Config) *Host {
	shardCount := len(config.Watermarks)
	h := &Host{
		Config: config, shards: make([]*Shard, shardCount), leaders: make([]*leader, shardCount),
		neededWatermarks: make([]bool, shardCount), tickUntil: make([]time.Duration, shardCount),
	}
	h.Watches = watch.NewPublisher(config.Process, config.Links, h)
	h.interest = interest.NewTable(config.InterestEntries, func(server uint32, hash, version uint64) {
		if !h.Links.IsSuspected(server) {
			h.Links.SendInvalidation(server, &wire.Invalidation{KeyHash: hash, Version: version})
		}
	})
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

// HandleInquiry processes an encoded Decide, Probe, Seal or Revoke.
func (h *Host) HandleInquiry(from uint32, encoded []byte) error {
	inquiry := &wire.Inquiry{}
	if err := inquiry.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if l := h.findLeader(inquiry.Shard); l != nil {
		l.handleInquiry(from, inquiry)
		l.runRequests()
	} else {
		h.sendAnswer(from, inquiry, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
	}
	return nil
}

// HandlePrepare processes an encoded Prepare.
func (h *Host) HandlePrepare(from uint32, encoded []byte) error {
	memory, err := decodePrepare(encoded)
	if err != nil {
		return err
	}
	h.Process.Counters.PreparesHandled++
	from = cmp.Or(memory.prepare.Coordinator, from)
	if l := h.findLeader(memory.part.Shard); l != nil {
		l.handlePrepare(from, memory)
		l.runRequests()
	} else {
		h.Links.SendVoteReply(from, &wire.VoteReply{Run: memory.prepare.Run, Shard: memory.part.Shard, Failure: notLeader})
	}
	return nil
}

// HandleShardRequest processes an encoded read, validation or scan.
func (h *Host) HandleShardRequest(from uint32, encoded []byte) error {
	h.decodedRead = wire.ReadRequest{Keys: h.decodedRead.Keys[:0]}
	h.decodedRequest = wire.ShardRequest{Read: &h.decodedRead}
	message := &h.decodedRequest
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	switch l := h.findLeader(message.Shard); {
	case l == nil:
		h.sendResponse(from, message, &wire.ShardResponse{Failure: notLeader})
	case !l.readUncontended(from, message):
		kept := &wire.ShardRequest{Id: message.Id, Shard: message.Shard, Validate: message.Validate, Scan: message.Scan, Transaction: message.Transaction}
		if len(message.Read.Keys) > 0 {
			kept.Read = message.Read.CloneVT()
		}
		l.handleShardRequest(from, kept)
		l.runRequests()
	}
	return nil
}

// HandleAcknowledge processes a client's encoded acknowledgement.
func (h *Host) HandleAcknowledge(encoded []byte) error {
	var message wire.Acknowledge
	err := message.UnmarshalVTUnsafe(encoded)
	if s := h.shards[message.Shard]; err == nil && s != nil && s.leader != nil {
		s.leader.handleAcknowledgement(wire.AttemptID{Time: message.AttemptTime, Nonce: message.AttemptNonce})
	}
	return err
}

// HandleBatch processes the releases, watermarks, watch subscriptions and snapshot requests in batch.
func (h *Host) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, release := range batch.Releases {
		if l := h.findLeader(release.Shard); l != nil {
			l.releaseTransaction(release.Release.GetTransaction())
			l.runRequests()
		}
	}
	h.handleWatermarks(from, batch)
	h.Watches.HandleBatch(from, batch)
	h.handleSnapshotRequests(from, batch)
}

func (h *Host) sendAnswer(server uint32, inquiry *wire.Inquiry, answer *wire.Answer) {
	answer.Id, answer.Shard = inquiry.Id, inquiry.Shard
	h.Links.SendAnswer(server, answer)
}

func (h *Host) sendResponse(server uint32, request *wire.ShardRequest, response *wire.ShardResponse) {
	response.Id, response.Shard = request.Id, request.Shard
	h.Links.SendShardResponse(server, response)
}

// HandleLinkChange starts recovery of the votes whose coordinator was on server, if it is gone.
func (h *Host) HandleLinkChange(server uint32) {
	if h.Links.IsAlive(server) {
		return
	}
	for l := range h.allLeaders {
		for _, v := range l.votes {
			if v.Coordinator == server && !v.isRecovering {
				v.recoverAt = h.Process.Now
				l.scheduleTicks()
			}
		}
	}
}

const slowTickPeriod = 8

// scheduleTicks follows contention, whose timers are short.
func (l *leader) scheduleTicks() {
	const duration = 100 * time.Millisecond
	l.host.tickUntil[l.number] = l.host.Process.Now + duration
}

// Tick runs the leaders' timers.
func (h *Host) Tick() {
	h.isTicking = true
	h.tickCount++
	for shard, until := range h.tickUntil {
		if (shard+h.tickCount)%slowTickPeriod != 0 && h.Process.Now > until {
			continue
		}
		if l := h.findLeader(uint32(shard)); l != nil {
			l.tickVotes()
			l.tickRequests()
			l.tickReservations()
			l.tickForgetting()
			l.runRequests()
		}
	}
	h.queryWatermarks()
	h.Watches.Tick()
	h.expireSnapshots()
}

// CountLeaders returns the number of shards that this server leads.
func (h *Host) CountLeaders() int { return h.leaderCount }

// AddStatus adds the pending attempts and hot keys to status.
func (h *Host) AddStatus(status *wire.NodeStatus) {
	const pendingAge, maxSampleCount = time.Second, 100
	for l := range h.allLeaders {
		status.Gauges["waiting_requests"] += uint64(l.waitingCount)
		for _, v := range l.votes {
			age := h.Process.Now - v.votedAt
			if age < pendingAge {
				continue
			}
			status.PendingAttemptCount++
			status.PendingLockedObjectCount += uint64(len(v.holder.objects))
			if len(status.PendingAttempts) < maxSampleCount {
				status.PendingAttempts = append(status.PendingAttempts, &wire.PendingAttempt{
					AttemptTime: v.AttemptTime, AttemptNonce: v.AttemptNonce, Shard: l.number, Participants: v.Participants,
					AgeMs: uint64(age.Milliseconds()), LockedObjectCount: uint32(len(v.holder.objects)),
				})
			}
		}
		for key := range l.contention {
			if l.isHot(key) {
				status.HotKeys = append(status.HotKeys, key)
			}
		}
	}
	slices.Sort(status.HotKeys)
	status.Gauges["snapshots"] = uint64(len(h.snapshots))
	status.Gauges["hot_objects"] = uint64(len(status.HotKeys))
	status.HotKeys = status.HotKeys[:min(len(status.HotKeys), maxSampleCount)]
}
