// Package shard is the resource manager of Paxos Commit: it validates, locks, votes, applies
// decisions and remembers outcomes (rules S2-S8 and S10). It is a deterministic state machine on
// top of a paxos.Replica.
//
// Every replica has a Shard, which is a function of the chosen log. The leader also has a leader,
// which reflects the end of its log and holds everything that a failover may lose: queued requests,
// reservations and decisions that are applied but not yet chosen.
package shard

import (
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

	shards   []*Shard
	leaders  []*leader
	interest *interest.Table // which servers cache an object
	merger   vclock.Merger

	neededWatermarks    []bool
	watermarksQueriedAt time.Duration
	isTicking           bool // set by the first Tick
}

// NewHost returns a Host with no shard.
func NewHost(config Config) *Host {
	shardCount := len(config.Watermarks)
	h := &Host{Config: config, shards: make([]*Shard, shardCount), neededWatermarks: make([]bool, shardCount)}
	h.Watches = watch.NewPublisher(config.Process, config.Links, h)
	h.interest = interest.NewTable(config.InterestEntries, func(server uint32, hash, version uint64) {
		if !h.Links.IsSuspected(server) {
			batch := h.Links.Send(server)
			batch.InvalidatedHashes = append(batch.InvalidatedHashes, hash)
			batch.InvalidatedVersions = append(batch.InvalidatedVersions, version)
		}
	})
	return h
}

// findLeader returns the leader of shard if it is on this server and takes new work.
func (h *Host) findLeader(shard uint32) *leader {
	if s := h.shards[shard]; s != nil && s.leader != nil && s.replica.IsServing() {
		return s.leader
	}
	return nil
}

var notLeader = &wire.Failure{Code: wire.Code_CODE_NOT_LEADER, Message: "the shard's leader has changed"}

// HandleBatch processes the messages in batch that are for shard leaders. Decisions come first,
// because they release the locks that the other messages may need.
func (h *Host) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, inquiry := range batch.Inquiries {
		if l := h.findLeader(inquiry.Shard); l != nil {
			l.handleInquiry(from, inquiry)
			l.runRequests()
		} else {
			h.sendAnswer(from, inquiry, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
		}
	}
	for _, release := range batch.Releases {
		if l := h.findLeader(release.Shard); l != nil {
			l.endReservations(release.Release.GetTransaction())
			l.runRequests()
		}
	}
	for _, prepare := range batch.Prepares {
		h.Process.Counters.PreparesHandled++
		if l := h.findLeader(prepare.Part.Shard); l != nil {
			l.handlePrepare(from, prepare)
			l.runRequests()
		} else {
			h.sendVoteReply(from, &wire.VoteReply{Run: prepare.Run, Shard: prepare.Part.Shard, Failure: notLeader})
		}
	}
	for _, message := range batch.ShardRequests {
		if l := h.findLeader(message.Shard); l != nil {
			l.handleShardRequest(from, message)
			l.runRequests()
		} else {
			h.sendResponse(from, message, &wire.ShardResponse{Failure: notLeader})
		}
	}
	for _, acknowledgement := range batch.Acknowledgements {
		if s := h.shards[acknowledgement.Shard]; s != nil && s.leader != nil {
			s.leader.handleAcknowledgement(wire.AttemptID{Time: acknowledgement.AttemptTime, Nonce: acknowledgement.AttemptNonce})
		}
	}
	h.handleWatermarks(from, batch)
	h.Watches.HandleBatch(from, batch)
}

func (h *Host) sendAnswer(server uint32, inquiry *wire.Inquiry, answer *wire.Answer) {
	answer.Id, answer.Shard = inquiry.Id, inquiry.Shard
	batch := h.Links.Send(server)
	batch.Answers = append(batch.Answers, answer)
}

func (h *Host) sendVoteReply(server uint32, reply *wire.VoteReply) {
	batch := h.Links.Send(server)
	batch.VoteReplies = append(batch.VoteReplies, reply)
}

func (h *Host) sendResponse(server uint32, request *wire.ShardRequest, response *wire.ShardResponse) {
	response.Id, response.Shard = request.Id, request.Shard
	batch := h.Links.Send(server)
	batch.ShardResponses = append(batch.ShardResponses, response)
}

// HandleLinkChange starts recovery of the votes whose coordinator was on server, if it is gone.
func (h *Host) HandleLinkChange(server uint32) {
	if h.Links.IsAlive(server) {
		return
	}
	for _, l := range h.leaders {
		for _, v := range l.votes {
			if v.Coordinator == server && !v.isRecovering {
				v.recoverAt = h.Process.Now
			}
		}
	}
}

// Tick runs the leaders' timers.
func (h *Host) Tick() {
	h.isTicking = true
	for _, l := range h.leaders {
		if l.replica.IsServing() {
			l.tickVotes()
			l.tickRequests()
			l.tickReservations()
			l.tickForgetting()
			l.runRequests()
		}
	}
	h.queryWatermarks()
	h.Watches.Tick()
}

// CountLeaders returns the number of shards that this server leads.
func (h *Host) CountLeaders() int { return len(h.leaders) }

// AddStatus adds the pending attempts and hot keys to status.
func (h *Host) AddStatus(status *wire.NodeStatus) {
	const pendingAge, maxSampleCount = time.Second, 100
	for _, l := range h.leaders {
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
	status.Gauges["hot_objects"] = uint64(len(status.HotKeys))
	status.HotKeys = status.HotKeys[:min(len(status.HotKeys), maxSampleCount)]
}
