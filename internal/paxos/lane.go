package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/lane"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Lane is the state that the replicas of one lane share. Its exported methods may run in parallel with
// those of the other lanes, and only read the Host.
type Lane struct {
	*lane.Lane
	host *Host

	unflushed  []*Replica         // leaders with something to send
	active     []*Replica         // replicas that need every tick
	periodic   []*Replica         // leaders that need one tick per deferralPeriod
	unapplied  []unappliedReplica // followers with chosen entries to apply, by deadline
	advanced   []*Replica         // leaders with chosen entries to apply
	confirming []*Replica         // leaders that wait for ballot confirmations

	// The last flush with a call of ConfirmBallotDeferred, and the smoothed time between such flushes.
	deferrableRound    uint64
	deferrableAt       time.Duration
	deferrableInterval time.Duration

	logRecords
	// The Accept being handled, and the one being built.
	received, built wire.Accept

	handoverBudget   int
	havePeersChanged bool
}

func (l *Lane) decodeAccept(encoded []byte) (*wire.Accept, error) {
	l.received = wire.Accept{Entries: l.received.Entries[:0]}
	return &l.received, l.received.UnmarshalVTUnsafe(encoded)
}

// HandleAccept processes an encoded phase 2a message for an open replica. The log keeps its memory.
func (l *Lane) HandleAccept(from uint32, encoded []byte) error {
	accept, err := l.decodeAccept(encoded)
	if err == nil {
		l.host.replicas[accept.Shard].handleAccept(from, accept, encoded)
	}
	return err
}

// HandleAccepted processes an encoded phase 2b message.
func (l *Lane) HandleAccepted(from uint32, encoded []byte) error {
	var accepted wire.Accepted
	err := accepted.UnmarshalVTUnsafe(encoded)
	if r := l.host.replicas[accepted.Shard]; err == nil && r != nil {
		r.handleAccepted(from, &accepted)
	}
	return err
}

func (l *Lane) tick(isNewPeriod bool) {
	l.handoverBudget = max(1, maxHandoversPerTick/len(l.host.Lanes))
	active := l.active
	l.active = nil
	for _, r := range active {
		r.isActive = false
		if r.tick() {
			r.activate()
		}
	}
	if !isNewPeriod {
		return
	}
	periodic := l.periodic
	l.periodic = nil
	for _, r := range periodic {
		if r.isPeriodic = false; r.isLeader() && r.tickLeader() {
			r.activate()
		}
	}
}

// Flush runs the confirmations that have a quorum and turns appended entries into Accept messages.
// The lane must have handled every message that has arrived, because one may report a higher ballot (S8).
func (l *Lane) Flush() {
	confirming := l.confirming
	l.confirming = nil
	for _, r := range confirming {
		r.isConfirming = false
		r.runConfirmations()
	}
	for i := 0; i < len(l.unflushed); i++ {
		r := l.unflushed[i]
		r.isUnflushed = false
		if r.isLeader() {
			r.flush()
		}
	}
	l.unflushed = l.unflushed[:0]
}

// CountWork estimates the number of steps that RunContinuations and Flush would take.
func (l *Lane) CountWork() int {
	if l.continuedSequence == l.host.syncedSequence {
		return len(l.unflushed)
	}
	return len(l.unflushed) + len(l.continuations)/4
}
