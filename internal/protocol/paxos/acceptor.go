package paxos

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// raisePromise promises ballot, which is at least the current promise, to its owner.
func (r *Replica) raisePromise(ballot Ballot, owner uint32) {
	if ballot != r.promise {
		r.stepDown(0)
		r.promise, r.leader = ballot, 0
		r.executor.logPromise(r)
		// The previous leader counts this acceptor towards its ballot confirmations until it hears
		// otherwise, so the notice must precede any later batch on that link (S8).
		if r.promiseOwner != 0 && r.promiseOwner != owner && r.promiseOwner != r.executor.Process.Server {
			r.rejectAccept(r.promiseOwner, 0)
		}
	}
	r.promiseOwner = owner
}

// FollowLeader accepts server as the leader of ballot, unless a higher ballot is promised or has chosen an entry.
func (r *Replica) FollowLeader(server uint32, ballot Ballot) bool {
	if chosen := r.getChosenPosition().ballot; ballot.Less(chosen) && r.promise.Less(chosen) {
		r.handlePreemption(chosen)
	}
	if ballot.Less(r.promise) {
		r.rejectAccept(server, 0)
		return false
	}
	r.raisePromise(ballot, server)
	if r.leader != server {
		r.proposer, r.leader, r.failedCampaignCount, r.electionCause = nil, server, 0, causeOther
		r.recordLogIncarnation()
		if !r.executor.Links.IsReplicationPeer(server) {
			r.executor.havePeersChanged = true
		}
		if !r.executor.Links.IsAlive(server) {
			r.loseLeader(r.getTimeout(replyTimeout))
		}
	}
	return true
}

// handleAccept is the acceptor's side of phase 2.
func (r *Replica) handleAccept(from uint32, accept *wire.Accept, encoded []byte) {
	ballot := Ballot{accept.Round, accept.Incarnation}
	if accept.ConfigurationIndex > r.appliedIndex {
		r.recordConfigurationIndex(accept.ConfigurationIndex)
	}
	if !r.FollowLeader(from, ballot) || r.isInstalling || len(accept.Entries) > 0 && !r.hasRoomForEntries() {
		return // the leader sends again after its timeout
	}
	if r.isTombstone || !r.matchesPrevious(accept) {
		hint := r.log.getLastIndex()
		if accept.PreviousIndex <= hint {
			hint = r.appliedIndex
		}
		r.recordBehind(accept)
		r.rejectAccept(from, hint)
		return
	}
	if len(accept.Entries) > 0 {
		r.executor.logAccept(r, encoded)
	}
	matchIndex := r.storeEntries(accept)
	if len(accept.Entries) > 0 && matchIndex < accept.ChosenIndex {
		r.recordBehind(accept)
	}
	if len(accept.Entries) > 0 || accept.ReplyRequested {
		r.executor.continueAfterSync(continuation{replica: r, server: from, ballot: ballot, index: matchIndex, isDeferred: accept.IsDeferred})
	}
}

func decodeBallotOr(message *wire.Ballot, accept *wire.Accept) Ballot {
	if message == nil {
		return Ballot{accept.Round, accept.Incarnation}
	}
	return DecodeBallot(message)
}

func (r *Replica) matchesPrevious(accept *wire.Accept) bool {
	if accept.PreviousIndex > r.log.getLastIndex() {
		return false
	}
	// Every leader's log has the chosen entries.
	return accept.PreviousIndex <= r.appliedIndex ||
		r.log.getBallot(accept.PreviousIndex) == decodeBallotOr(accept.PreviousBallot, accept)
}

// storeEntries drops entries only from the first conflict on (S1). It returns the index up to which
// the log is known to match the leader's.
func (r *Replica) storeEntries(accept *wire.Accept) (matchIndex uint64) {
	ballot := decodeBallotOr(accept.EntryBallot, accept)
	index := accept.PreviousIndex
	for _, data := range accept.Entries {
		index++
		if index <= r.log.getLastIndex() {
			if index <= r.appliedIndex || r.log.getEntry(index).ballot == ballot {
				continue
			}
			if index <= r.chosenIndex {
				panic(fmt.Sprintf("entry %d of shard %d is chosen, but ballot %v has another", index, r.shard, ballot))
			}
			r.log.dropSuffix(index)
			r.executor.Process.Counters.LogTruncations++
		}
		r.appendToLog(data, ballot)
	}
	r.chosenIndex, r.replicatedIndex = max(r.chosenIndex, min(accept.ChosenIndex, index)), accept.ReplicatedIndex
	if len(r.log.configurations) > 1 || r.appliedIndex == 0 || r.chosenIndex > r.appliedIndex+maxUnappliedEntries {
		r.applyBacklog()
	} else if r.chosenIndex > r.appliedIndex && !r.isUnapplied {
		r.isUnapplied = true
		r.executor.unapplied = append(r.executor.unapplied, unappliedReplica{r, r.executor.Process.Now + applyDelay})
	}
	return index
}

func (r *Replica) appendToLog(data []byte, ballot Ballot) {
	r.log.append(data, ballot)
	if data[0] == configurationEntry {
		r.executor.havePeersChanged = true
		r.recordLostLog()
		r.activate()
	}
}

// acknowledge sends phase 2b for a synced log.
func (r *Replica) acknowledge(leader uint32, ballot Ballot, index uint64, isDeferred bool) {
	accepted := wire.Accepted{Shard: r.shard, Round: ballot.Round, Incarnation: ballot.Incarnation, Index: index}
	switch {
	case r.promise != ballot:
		// raisePromise has told the leader, and an acknowledgement now would contradict that.
	case leader == r.executor.Process.Server:
		if r.isLeader() {
			r.recordMatch(r.proposer.members[0], index)
		}
	case isDeferred:
		r.executor.Links.SendDeferredAccepted(leader, &accepted)
	default:
		r.executor.Links.SendAccepted(leader, &accepted)
	}
}

func (r *Replica) rejectAccept(leader uint32, hint uint64) {
	r.executor.Links.SendAccepted(leader, &wire.Accepted{
		Shard: r.shard, Round: r.promise.Round, Incarnation: r.promise.Incarnation,
		Index: hint, Rejected: true, NeedsCheckpoint: r.isTombstone,
	})
}

// replayAccept stores entries that were accepted before a restart.
func (r *Replica) replayAccept(accept *wire.Accept) {
	r.replayPromise(Ballot{accept.Round, accept.Incarnation})
	if !r.isTombstone && r.matchesPrevious(accept) {
		r.storeEntries(accept)
	}
}

func (r *Replica) replayPromise(ballot Ballot) {
	if r.promise.Less(ballot) {
		r.promise = ballot
	}
}
