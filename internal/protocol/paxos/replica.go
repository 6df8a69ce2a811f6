package paxos

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Replica is one server's copy of one shard's log. It is always an acceptor. Whether its replies
// count is decided by the proposer, so a learner runs the same code as a voter.
type Replica struct {
	host     *Host
	executor *Executor
	machine  StateMachine
	shard    uint32

	promise         Ballot
	promiseOwner    uint32 // the server that owns promise, if this process has heard from it
	log             shardLog
	appliedIndex    uint64
	prefetchedIndex uint64 // of the last entry that prefetchApply has covered
	// A follower applies chosen entries in batches. The rest of the package treats those after
	// appliedIndex as it would if the leader's notice were still on its way.
	chosenIndex, replicatedIndex uint64
	logSequence                  uint64 // the write-ahead log batch with the replica's last record
	skippedSequence              uint64 // replay ignores the accepts of the batches up to this one
	isApplyBlocked               bool   // see blocked_apply.go
	isTombstone                  bool   // the data is deleted; the log is only its last position (S13)
	isInstalling                 bool   // a checkpoint has replaced the state, and is not durable yet

	leader   uint32    // the live leader, or 0
	proposer *proposer // set while this replica campaigns or leads

	earlyPreVote *earlyPreVote

	damagedServers []uint32 // see damage.go

	// While there is no leader:
	campaignAt          time.Duration
	promisedAt          time.Duration // when the promise for a running phase 1 was synced, or 0
	failedCampaignCount int
	electionCause       electionCause
	isYieldingPriority  bool // campaignAt only lets the preferred servers go first

	transferCount                                                int
	isActive, isPeriodic, isUnflushed, isConfirming, isUnapplied bool // membership of the Executor's lists
}

// GetShard returns the replica's shard number.
func (r *Replica) GetShard() uint32 { return r.shard }

// GetAppliedIndex returns the index of the last entry known to be chosen.
func (r *Replica) GetAppliedIndex() uint64 { return r.appliedIndex }

// GetLastIndex returns the index of the last entry, chosen or not.
func (r *Replica) GetLastIndex() uint64 { return r.log.getLastIndex() }

// GetPromise returns the highest ballot promised. At a leader that is its own ballot.
func (r *Replica) GetPromise() Ballot { return r.promise }

func (r *Replica) hasData() bool { return r.log.getLastIndex() > 0 && !r.isTombstone }

func (r *Replica) isLeader() bool { return r.proposer != nil && r.proposer.phase >= phaseRecovering }

func (r *Replica) getDesiredServers() []uint32 {
	return r.executor.Process.Layout.Shards[r.shard].Servers
}

func (r *Replica) isDesired() bool { return r.host.isDesired(r.shard) }

func (r *Replica) activate() {
	if !r.isActive {
		r.isActive = true
		r.executor.active = append(r.executor.active, r)
	}
}

func (r *Replica) activatePeriodically() {
	if !r.isPeriodic {
		r.isPeriodic = true
		r.executor.periodic = append(r.executor.periodic, r)
	}
}

// tick reports whether the replica still needs its timer.
func (r *Replica) tick() bool {
	r.tickBlockedApply()
	if r.isLeader() {
		return r.tickLeader()
	}
	if !r.hasData() || r.leader != 0 && r.isDesired() {
		return false
	}
	if r.executor.Process.Now >= r.campaignAt && !r.isInstalling && !r.isWaitingForSlowSync() {
		switch {
		case r.leader != 0:
			r.requestRetirement()
		case r.isWaitingForSlowPromise():
			r.campaignAt = r.executor.Process.Now + r.getTimeout(electionTimeout)
		case r.executor.campaignBudget > 0:
			r.executor.campaignBudget--
			r.startPreVote()
		}
	}
	return true
}

func (r *Replica) handleLinkChange(server uint32, isReset bool) {
	links := r.executor.Links
	switch {
	case r.isLeader():
		r.handleMemberChange(server, isReset)
	case server == r.leader && !links.IsAlive(server):
		if r.electionCause = causeLinkFailure; links.IsSilent(server) {
			r.electionCause = causeSilence
		}
		r.loseLeader(0)
		r.answerEarlyPreVote()
	case server == r.leader && isReset:
		r.electionCause = causeLinkFailure
		r.loseLeader(r.getTimeout(replyTimeout)) // the leader probes this replica again, if it still leads
	case r.leader == 0 && r.isYieldingPriority && !links.IsAlive(server):
		r.raiseElectionPriority()
	case r.leader == 0 && r.hasData() && r.failedCampaignCount > 1 && links.IsAlive(server):
		r.failedCampaignCount = 0
		r.campaignAt = min(r.campaignAt, r.executor.Process.Now+r.getElectionTimeout())
	}
}

// GetStatus describes the replica, or returns nil if it has no data.
func (r *Replica) GetStatus() *wire.ReplicaStatus {
	if !r.hasData() {
		return nil
	}
	last := r.log.getLastConfiguration()
	status := &wire.ReplicaStatus{
		Shard: r.shard, IsLeader: r.IsServing(), IsVoter: r.IsVoter(), Leader: r.leader,
		Configuration: last.Configuration, ConfigurationChosen: last.index <= r.appliedIndex,
		LastIndex: r.log.getLastIndex(), AppliedIndex: r.appliedIndex, IsDamaged: r.isAwaitingRepair(),
		LastBallot: r.log.getLastBallot().Encode(), LogIncarnations: r.getLogIncarnations(),
	}
	self := r.executor.Process
	status.CountsAsEmpty = r.countsAsEmpty() && findVoter(last.Voters, self.Server).GetIncarnation() != self.Incarnation
	if r.isLeader() {
		for _, m := range r.proposer.members {
			if voter := findVoter(last.Voters, m.server); r.executor.Links.IsAlive(m.server) && voter.GetIncarnation() != m.incarnation {
				status.Learners = append(status.Learners, m.server)
			} else if voter != nil && m.isProbing && m.matchIndex < r.log.baseIndex {
				status.LaggingVoters = append(status.LaggingVoters, m.server)
			}
		}
	} else if r.leader == 0 {
		status.WaitingFor = slices.DeleteFunc(listServers(last.Configuration), r.executor.Links.IsAlive)
	}
	return status
}

// IsVoter reports whether the last chosen configuration is final and names this process.
func (r *Replica) IsVoter() bool {
	if !r.hasData() {
		return false
	}
	c := r.log.configurations[0]
	return len(c.Outgoing) == 0 && findVoter(c.Voters, r.executor.Process.Server).GetIncarnation() == r.executor.Process.Incarnation
}
