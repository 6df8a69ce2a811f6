package paxos

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CaptureChosenState returns the log's position at the applied index, for a transfer.
func (r *Replica) CaptureChosenState() *wire.AcceptorState {
	state := &wire.AcceptorState{AppliedIndex: r.appliedIndex, AppliedBallot: r.log.getEntry(r.appliedIndex).ballot.Encode()}
	if r.appliedIndex > 0 {
		c := r.log.configurations[0]
		state.Configuration, state.ConfigurationIndex, state.ConfigurationBallot = c.Configuration, c.index, c.ballot.Encode()
	}
	return state
}

// CaptureCheckpoint returns a copy of everything that the replica has written to the write-ahead log.
func (r *Replica) CaptureCheckpoint() *wire.AcceptorState {
	state := r.CaptureChosenState()
	state.Promise, state.Tombstone = r.promise.Encode(), r.isTombstone
	for index := r.appliedIndex; index < r.log.getLastIndex(); {
		accept := &wire.Accept{}
		r.log.fillAccept(accept, r.shard, r.promise, index, r.log.getLastIndex(), math.MaxInt)
		state.Suffix = append(state.Suffix, accept.CloneVT())
		index += uint64(len(accept.Entries))
	}
	return state
}

// RestoreCheckpoint replaces the log. The state machine must be at state.AppliedIndex. The promise
// never falls.
func (r *Replica) RestoreCheckpoint(state *wire.AcceptorState) {
	if r.proposer != nil {
		panic("the log of a candidate or leader is being replaced")
	}
	r.replayPromise(DecodeBallot(state.Promise))
	r.appliedIndex, r.chosenIndex, r.isTombstone = state.AppliedIndex, state.AppliedIndex, state.Tombstone
	r.log = shardLog{baseIndex: state.AppliedIndex, base: entry{ballot: DecodeBallot(state.AppliedBallot)}, lastBallot: DecodeBallot(state.AppliedBallot)}
	if state.Configuration != nil {
		r.log.configurations = []loggedConfiguration{{state.Configuration, state.ConfigurationIndex, DecodeBallot(state.ConfigurationBallot)}}
	}
	for _, accept := range state.Suffix {
		r.storeEntries(accept)
	}
	r.executor.havePeersChanged = true
}

// SkipReplayThrough follows RestoreCheckpoint of a state that was captured after the given batch of
// the write-ahead log, whose accepts it therefore covers.
func (r *Replica) SkipReplayThrough(sequence uint64) { r.skippedSequence = sequence }

// GetPendingSkip returns the argument of SkipReplayThrough until the replay has reached that batch, and then 0.
func (r *Replica) GetPendingSkip() (sequence uint64) {
	if r.skippedSequence > r.host.issuedSequence {
		return r.skippedSequence
	}
	return 0
}

// NeedsCheckpoint reports whether a checkpoint from the current leader would advance the replica.
// If its log already has the checkpoint's last entry, it must keep the entries after it (S1), and
// only a checkpoint at least as long replaces a tombstone (S13).
func (r *Replica) NeedsCheckpoint(state *wire.AcceptorState) bool {
	switch index := state.AppliedIndex; {
	case r.isInstalling:
		return false
	case r.isTombstone:
		return index >= r.appliedIndex
	case index <= r.appliedIndex:
		return false
	default:
		return index > r.log.getLastIndex() || r.log.getEntry(index).ballot != DecodeBallot(state.AppliedBallot)
	}
}

// BeginInstall replaces the log with a leader's checkpoint. The replica accepts and promises
// nothing until FinishInstall reports that the new state is durable.
func (r *Replica) BeginInstall(state *wire.AcceptorState) {
	r.proposer = nil // a pre-vote that began during the transfer has the members of the old configuration
	r.RestoreCheckpoint(state)
	r.recordLostLog()
	r.isInstalling = true
}

// FinishInstall follows BeginInstall.
func (r *Replica) FinishInstall() {
	r.isInstalling = false
	r.activate()
}

// FinishTransfer tells a leader that server has installed its checkpoint.
func (r *Replica) FinishTransfer(server uint32) {
	if m, _ := r.proposer.findMember(server); m != nil {
		m.isAfterTransfer = true
		r.Probe(server)
	}
}

// isLogNeededByTransfer stays true until the receiver has the entries that follow its checkpoint.
// If they were dropped before that, it would need one transfer after another.
func (r *Replica) isLogNeededByTransfer() bool {
	return r.transferCount > 0 || r.isLeader() && slices.ContainsFunc(r.proposer.members, func(m *member) bool {
		return m.isAfterTransfer && r.executor.Links.IsAlive(m.server)
	})
}

// RetainLog asks the replica to keep its applied entries while a transfer that they follow is in
// progress. The result ends that.
func (r *Replica) RetainLog() (release func()) {
	r.transferCount++
	return func() { r.transferCount-- }
}
