package paxos

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/executor"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

// The deferred work of up to minDuePerTick leaders shares the first tick of a period, and so its frames and syncs.
// More is spread over the period, because it would delay commits.
const minDuePerTick = 16

// maxCampaignsPerTick bounds the campaigns that follow a timeout. Thousands at once would delay each other beyond
// their timeouts, and so be repeated without end.
const maxCampaignsPerTick = 128

// Executor is the state that the replicas of one executor share. Its exported methods may run in parallel with
// those of the other executors, and only read the Host.
type Executor struct {
	*executor.Executor
	host *Host

	unflushed  []*Replica         // leaders with something to send
	active     []*Replica         // replicas that need every tick
	periodic   []*Replica         // leaders that need one tick per deferralPeriod
	unapplied  []unappliedReplica // followers with chosen entries to apply, by deadline
	advanced   []*Replica         // leaders with chosen entries to apply
	confirming []*Replica         // leaders that wait for ballot confirmations

	// The first dueCount of periodic get their tick in the current period, duePerTick at a time.
	dueCount, duePerTick int

	// The last flush with a call of ConfirmBallotDeferred, and the smoothed time between such flushes.
	deferrableRound    uint64
	deferrableAt       time.Duration
	deferrableInterval time.Duration

	appliedAt time.Duration // the last call of ApplyBacklogs

	logRecords
	memory logMemory
	fanOut fanOut
	// The Accept being handled, and the one being built.
	received, built wire.Accept
	scratch         []byte

	leadershipTransferBudget int
	campaignBudget           int
	havePeersChanged         bool
}

func (l *Executor) decodeAccept(encoded []byte) (*wire.Accept, error) {
	l.received = wire.Accept{Entries: l.received.Entries[:0]}
	return &l.received, l.received.UnmarshalVTUnsafe(encoded)
}

// HandleAccept processes an encoded phase 2a message for an open replica.
func (l *Executor) HandleAccept(from uint32, encoded []byte) error {
	encoded = append(l.allocateLogMemory(len(encoded))[:0], encoded...) // for both the log and the write-ahead log
	accept, err := l.decodeAccept(encoded)
	if err == nil {
		l.host.replicas[accept.Shard].handleAccept(from, accept, encoded)
	}
	return err
}

// HandleAccepted processes an encoded phase 2b message.
func (l *Executor) HandleAccepted(from uint32, encoded []byte) error {
	var accepted wire.Accepted
	err := accepted.UnmarshalVTUnsafe(encoded)
	if r := l.host.replicas[accepted.Shard]; err == nil && r != nil {
		r.handleAccepted(from, &accepted)
	}
	return err
}

func (l *Executor) tick(isNewPeriod bool) {
	l.leadershipTransferBudget = max(1, maxLeadershipTransfersPerTick/len(l.host.Executors))
	l.campaignBudget = max(1, maxCampaignsPerTick/len(l.host.Executors))
	active := l.active
	l.active = nil
	for _, r := range active {
		r.isActive = false
		if r.tick() {
			r.activate()
		}
	}
	if isNewPeriod {
		const ticksPerPeriod = int(deferralPeriod / link.TickInterval)
		l.dueCount = len(l.periodic)
		l.duePerTick = max(minDuePerTick/len(l.host.Executors), l.dueCount/ticksPerPeriod) + 1
	}
	count := min(l.dueCount, l.duePerTick)
	due := l.periodic[:count]
	l.periodic, l.dueCount = l.periodic[count:], l.dueCount-count
	for _, r := range due {
		if r.isPeriodic = false; r.isLeader() && r.tickLeader() {
			r.activate()
		}
	}
}

// Flush runs the confirmations that have a quorum and turns appended entries into Accept messages.
// The executor must have handled every message that has arrived, because one may report a higher ballot (S8).
func (l *Executor) Flush() {
	confirmingCount := len(l.confirming)
	for _, r := range l.confirming {
		r.isConfirming = false
		r.runConfirmations()
	}
	l.confirming = slices.Delete(l.confirming, 0, confirmingCount)
	l.widenLateSends()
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
func (l *Executor) CountWork() int {
	if l.continuedSequence == l.host.syncedSequence {
		return len(l.unflushed)
	}
	return len(l.unflushed) + len(l.continuations)/4
}
