package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// retirementInterval is how often a removed replica asks its leader to retire it.
const retirementInterval = time.Second

// handleLeaderlessReplica answers a replica that does not know that this one leads.
func (r *Replica) handleLeaderlessReplica(server uint32) {
	if m, _ := r.proposer.findMember(server); m != nil {
		r.Probe(server)
		return
	}
	last := r.log.getLastConfiguration()
	if r.IsServing() && last.index <= r.appliedIndex && len(last.Outgoing) == 0 {
		r.sendRetire(server)
	}
}

// requestRetirement reminds the leader of a replica that the layout no longer lists.
func (r *Replica) requestRetirement() {
	r.campaignAt = r.executor.Process.Now + retirementInterval
	if leader := r.host.owner.FindLeader(r.shard); leader != 0 && leader != r.executor.Process.Server {
		r.sendElection(leader, r.buildRequest(wire.ElectionKind_ELECTION_KIND_PRE_VOTE))
	}
}

func (r *Replica) sendRetire(server uint32) {
	last := r.log.getLastConfiguration()
	r.sendElection(server, &wire.Election{
		Shard: r.shard, Kind: wire.ElectionKind_ELECTION_KIND_RETIRE, Ballot: r.promise.Encode(),
		LastIndex: last.index, LastBallot: last.ballot.Encode(), Configuration: last.Configuration,
	})
}

// handleRetire has the effect of accepting the leader's log up to a chosen, final configuration
// that excludes this server, and then deleting the data. The tombstone keeps the promise and that
// entry's position, and still answers phase 1a (S13).
func (r *Replica) handleRetire(from uint32, message *wire.Election) {
	ballot := DecodeBallot(message.Ballot)
	if !r.hasData() {
		return
	}
	// With a higher promise the replica may not accept, but it may still learn what is chosen: its
	// own last configuration, or a log that is at least as good as its own.
	last, retiring := r.log.getLastConfiguration(), DecodeBallot(message.LastBallot)
	isOwnConfiguration := last.index == message.LastIndex && last.ballot == retiring
	hasLaterConfiguration := last.index > message.LastIndex &&
		(message.LastIndex <= r.appliedIndex || r.log.getEntry(message.LastIndex).ballot == retiring)
	// The sender has chosen an entry of its own ballot, so any entry of a lower ballot that it lacks
	// will never be chosen.
	isSuperseded := r.log.getLastBallot().Less(ballot)
	if !isSuperseded && (hasLaterConfiguration || ballot.Less(r.promise) && !isOwnConfiguration && r.log.isBetterThan(retiring, message.LastIndex)) {
		return
	}
	if !ballot.Less(r.promise) {
		r.raisePromise(ballot, from)
	}
	r.stepDown(0)
	r.RestoreCheckpoint(&wire.AcceptorState{
		Promise: r.promise.Encode(), AppliedIndex: message.LastIndex, AppliedBallot: message.LastBallot, Tombstone: true,
		Configuration: message.Configuration, ConfigurationIndex: message.LastIndex, ConfigurationBallot: message.LastBallot,
	})
	r.leader = 0
	r.executor.Process.Counters.ReplicasRetired++
	r.host.owner.DeleteData(r)
}
