package paxos

import "slices"

// A state machine may be unable to apply a chosen entry for now (S17). The replica is then blocked: its applied index stays
// before that entry, and it tries again in each tick. It remains an acceptor, and may be elected, but it does not serve.

// blockApplying follows the state machine's refusal of an entry at or before chosenIndex.
func (r *Replica) blockApplying(chosenIndex uint64) {
	r.isApplyBlocked, r.chosenIndex = true, max(r.chosenIndex, chosenIndex)
	r.activate()
}

// ResumeApplying lets a blocked replica try again.
func (r *Replica) ResumeApplying() {
	switch {
	case !r.isApplyBlocked:
	case r.isLeader() && r.proposer.chosenIndex > r.appliedIndex:
		r.applyAsLeader()
	default:
		r.applyBacklog()
	}
}

// tickBlockedApply keeps a blocked replica from holding up its shard as the leader.
func (r *Replica) tickBlockedApply() {
	if r.ResumeApplying(); !r.isApplyBlocked {
		return
	}
	process := r.executor.Process
	if r.executor.Links.IsDegraded(process.Server) {
		r.YieldToIntactReplica()
	}
	if r.chosenIndex > r.appliedIndex+maxUnappliedEntries && !r.isAwaitingRepair() {
		r.host.behindUntil.Store(max(r.host.behindUntil.Load(), int64(process.Now+r.getTimeout(replyTimeout))))
	}
}

// ApplyReplayedEntries lets every replica apply its chosen entries, or block.
func (h *Host) ApplyReplayedEntries() {
	for r := range h.AllReplicas {
		r.applyBacklog()
	}
}

// CountBlockedBytes returns the size of the entries that blocked replicas have not applied.
func (h *Host) CountBlockedBytes() (byteCount int) {
	for r := range h.AllReplicas {
		if r.isApplyBlocked {
			byteCount += r.log.countBytes(r.appliedIndex, r.log.getLastIndex())
		}
	}
	return byteCount
}

// HasBlockedReplica reports whether a replica could not apply a chosen entry at the last check.
func (h *Host) HasBlockedReplica() bool { return h.blockedBytes > 0 }

// hasRoomForEntries bounds the entries that wait for the disk, or for a blocked replica.
func (r *Replica) hasRoomForEntries() bool {
	return !r.host.isBacklogged() && (!r.isApplyBlocked || r.host.blockedBytes <= max(r.host.limits.LogBytes, maxAcceptBytes))
}

// IsStorageFull reports whether the state machines cannot take more writes for now.
func (r *Replica) IsStorageFull() bool { return r.host.owner.IsStorageFull() }

// GetChosenIndex returns an index up to which a follower's entries are chosen.
func (r *Replica) GetChosenIndex() uint64 { return r.chosenIndex }

// GetEntry returns the data of an entry that has not been applied.
func (r *Replica) GetEntry(index uint64) []byte { return r.log.getEntry(index).data }

// CloneEntry returns a copy of data that is valid for as long as the data of the entry at index.
func (r *Replica) CloneEntry(index uint64, data []byte) []byte {
	if index <= r.log.detachedIndex || r.leader == 0 { // no sweep releases the memory during a replay
		return slices.Clone(data)
	}
	return append(r.ReserveEntry(len(data))[:0], data...)
}
