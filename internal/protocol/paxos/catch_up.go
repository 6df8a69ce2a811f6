package paxos

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A follower that lacks chosen entries gets them in the background, unless its shard has no quorum without it. One
// server's replicas take turns, and share a window of maxAcceptBytes. So neither the link nor the receiver's event loop
// has more than that ahead of new entries and pings.

// catchUp is one follower in its server's queue.
type catchUp struct {
	replica    *Replica
	proposer   *proposer
	member     *member
	finalIndex uint64 // set once everything has been sent; its acknowledgement ends the catch-up
}

// queueCatchUp is called when the leader has learned where the log of m ends.
func (r *Replica) queueCatchUp(m *member) {
	if m.isCatchingUp || m.sentIndex >= r.appliedIndex {
		return
	}
	m.isCatchingUp = true
	h, queued := r.host, catchUp{replica: r, proposer: r.proposer, member: m}
	r.executor.RunExclusively(func() {
		for int(m.server) >= len(h.catchUps) {
			h.catchUps = append(h.catchUps, nil)
		}
		h.catchUps[m.server] = append(h.catchUps[m.server], queued)
	})
}

// hasCurrentQuorum reports whether the leader can choose entries without the followers that are far behind.
func (r *Replica) hasCurrentQuorum() bool {
	var current memberSet
	for i, m := range r.proposer.members {
		needsTransfer := m.isProbing && m.matchIndex < r.log.baseIndex
		if r.executor.Links.IsAlive(m.server) && !m.isCatchingUp && !needsTransfer {
			current |= 1 << i
		}
	}
	return r.proposer.quorum.isMet(current)
}

// AdvanceCatchUps fills each server's window, which grows with the round trip. The executors must not be running.
func (h *Host) AdvanceCatchUps() {
	for server, queue := range h.catchUps {
		if len(queue) == 0 {
			continue
		}
		freeBytes := maxAcceptBytes * int(1+h.links.GetRoundTrip(uint32(server))/deferralPeriod)
		for i := 0; i < len(queue) && freeBytes > 0; {
			if !queue[i].advance(freeBytes) {
				queue = slices.Delete(queue, i, i+1)
				continue
			}
			freeBytes -= queue[i].member.inflightBytes
			i++
		}
		h.catchUps[server] = queue
	}
}

// advance sends about maxBytes once the previous entries are acknowledged, and reports whether c stays in the queue.
func (c *catchUp) advance(maxBytes int) bool {
	r, m := c.replica, c.member
	if r.proposer != c.proposer || !slices.Contains(c.proposer.members, m) {
		return false
	}
	isInterrupted := m.isProbing || m.sentIndex < r.log.baseIndex || !r.executor.Links.IsAlive(m.server)
	isFinished := c.finalIndex != 0 && m.matchIndex >= c.finalIndex
	if isInterrupted || isFinished {
		m.isCatchingUp = false
		r.scheduleFlush()
		return false
	}
	publishedIndex := c.proposer.publishedIndex
	if m.inflightBytes == 0 && m.sentIndex < publishedIndex {
		r.sendAccept(m, r.encodeAccept(m.sentIndex, publishedIndex, maxBytes, false, r.executor.reserveScratch), false)
	}
	if c.finalIndex == 0 && m.sentIndex >= publishedIndex {
		c.finalIndex = publishedIndex
	}
	return true
}

// recordBehind records that the replica lacks entries which its leader has chosen. If that lasts, the leader's next
// probe renews the record.
func (r *Replica) recordBehind(accept *wire.Accept) {
	until := int64(r.executor.Process.Now + r.getTimeout(4*replyTimeout))
	r.host.behindUntil.Store(until)
	if r.IsVoter() && r.log.getLastIndex() < accept.ReplicatedIndex {
		r.host.voterLagsUntil.Store(until)
	}
}

// HasLaggingVoter reports whether a voter has recently lacked entries that its leader has dropped. It cannot be part of
// a quorum until it has a checkpoint.
func (h *Host) HasLaggingVoter() bool { return h.process.Now < time.Duration(h.voterLagsUntil.Load()) }

// IsBehind reports whether a replica has recently lacked entries that its leader had chosen.
func (h *Host) IsBehind() bool { return h.process.Now < time.Duration(h.behindUntil.Load()) }
