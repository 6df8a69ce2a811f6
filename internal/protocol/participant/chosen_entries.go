package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// applyOwnEntry executes the next entry, which is chosen, and tells those who wait for that (S4).
func (d *decider) applyOwnEntry(index uint64, data []byte) {
	entry := d.log.unchosen[0]
	if entry.index != index {
		panic("the leader's unchosen entries do not match its log")
	}
	d.log.unchosen = fifo.RemoveAt(d.log.unchosen, 0)
	if data[0] == deltaEntry {
		data = entry.expanded
	}
	d.execute(index, data, entry.vote)
	switch kind, v := data[0], entry.vote; {
	case kind == voteEntry:
		if d.log.addChosenVote(v); v.undecidedDependencyCount == 0 {
			d.log.sendVote(v)
		}
	case kind == decidedVoteEntry:
		d.publisher.makeCommitVisible(v, v.Clock)
		d.publisher.publishCommit(v, v.Clock, v.Time)
		d.log.sendVote(v)
		d.log.closeVote(v)
	case kind == lowWatermarkEntry:
		d.log.garbageCollector.isCollecting = false
	case kind == catalogEntry:
		d.requests.wakeCatalogRequests()
	case kind == digestEntry, kind == retentionEntry:
	case kind == sealEntry:
		v.isSealed = true
	case v != nil:
		if v.abortReason != nil {
			d.executor.Links.SendVoteReply(v.Coordinator, &wire.VoteReply{Run: v.Run, Shard: d.number, Failure: v.abortReason})
		}
		d.log.votes = fifo.RemoveAt(d.log.votes, slices.Index(d.log.votes, v))
		d.log.closeVote(v)
	default:
		var decision wire.Decision
		wire.MustDecode(data[1:], &decision)
		d.log.unchosenAborts.delete(wire.AttemptID{Time: decision.AttemptTime, Nonce: decision.AttemptNonce})
	}
	if entry.decideSender != 0 {
		d.respondToDecide(entry.decideSender, entry.decideID)
	}
	for _, pending := range entry.decisionRequests {
		d.respondToDecisionRequest(pending.from, pending.decisionRequest)
	}
	d.requests.runRequests()
}
