package paxos

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A replica is damaged if some of its stored items are unreadable or wrong. Its promise and log are intact, so it
// remains an acceptor and a voter, even while it cannot apply an entry. It leads only while no intact voter can (S14).

// SetDamaged records whether server's replica of this shard is damaged.
func (r *Replica) SetDamaged(server uint32, isDamaged bool) {
	if r.IsDamaged(server) == isDamaged {
		return
	}
	if isDamaged {
		r.damagedServers = append(r.damagedServers, server)
	} else {
		r.damagedServers = slices.DeleteFunc(r.damagedServers, func(other uint32) bool { return other == server })
	}
	if r.isLeader() {
		r.proposer.isSettled = false
		r.activate()
	}
}

// IsDamaged returns the last value that SetDamaged has recorded for server.
func (r *Replica) IsDamaged(server uint32) bool { return slices.Contains(r.damagedServers, server) }

// HasDamagedMember reports whether IsDamaged is true of any server.
func (r *Replica) HasDamagedMember() bool { return len(r.damagedServers) > 0 }

// HasItems reports whether the replica has a state machine with data, unlike an empty one or a tombstone.
func (r *Replica) HasItems() bool { return r.hasData() }

// HasIntactPeer reports whether another live server of the replica set has a replica that is not damaged.
func (r *Replica) HasIntactPeer() bool {
	return slices.ContainsFunc(r.getDesiredServers(), func(server uint32) bool {
		return server != r.executor.Process.Server && r.executor.Links.IsAlive(server) && !r.IsDamaged(server)
	})
}

// CanRepair reports whether this replica is an intact leader that replicates to server. It need not serve yet: its
// first entry may need that replica, which refuses entries once too many wait for its repair.
func (r *Replica) CanRepair(server uint32) bool {
	if !r.isLeader() || r.proposer.phase == phaseTransferringLeadership || r.IsDamaged(r.executor.Process.Server) {
		return false
	}
	m, _ := r.proposer.findMember(server)
	return m != nil
}

// ReplaceMachineState lets restore set a follower's state machine to its state at a leader's chosen position, and
// then applies the later chosen entries, again if it already has. The promise and the log do not change. The log must match
// the leader's up to that position. The result is false, and nothing changes, if the entries after it are no
// longer in memory, or if it precedes the first configuration.
func (r *Replica) ReplaceMachineState(state *wire.AcceptorState, restore func()) bool {
	index := state.AppliedIndex
	if r.isInstalling || r.isLeader() || !r.hasData() || index == 0 || index < r.log.baseIndex || index > r.log.getLastIndex() {
		return false
	}
	restore()
	r.chosenIndex, r.appliedIndex = max(r.chosenIndex, r.appliedIndex, index), index
	r.log.configurations = []loggedConfiguration{{state.Configuration, state.ConfigurationIndex, DecodeBallot(state.ConfigurationBallot)}}
	for later := index + 1; later <= r.log.getLastIndex(); later++ {
		r.log.recordConfiguration(later)
	}
	r.applyChosen(r.chosenIndex)
	return true
}

// isAwaitingRepair reports whether a follower has to keep its applied entries for ReplaceMachineState.
func (r *Replica) isAwaitingRepair() bool { return r.IsDamaged(r.executor.Process.Server) }

// YieldToIntactReplica makes a damaged or blocked leader resign in favour of an intact replica that has its log. It
// covers the cases that a leadership transfer does not: the leader cannot serve because its quorum needs a replica to
// which it cannot send a checkpoint, or the only intact replica is degraded or outside the layout.
func (r *Replica) YieldToIntactReplica() {
	p := r.proposer
	if !r.isLeader() || p.phase == phaseTransferringLeadership || r.executor.Process.Now-p.electedAt < timeouts.Settling {
		return
	}
	if r.IsServing() && r.considerLeadershipTransfer() && p.phase == phaseTransferringLeadership {
		return
	}
	for _, m := range p.members[1:] {
		if !r.IsDamaged(m.server) && !r.isExcused(m.server) && r.isCaughtUp(m) {
			r.stepDown(m.server)
			r.postponeCampaign(3)
			return
		}
	}
	// If all are damaged, one that is not blocked can still serve the readable objects. The leader does not know which.
	if !r.isApplyBlocked {
		return
	}
	if m := p.members[r.executor.Process.DrawID()%uint64(len(p.members))]; m != p.members[0] && r.isCaughtUp(m) {
		r.stepDown(m.server)
		r.postponeCampaign(3)
	}
}
