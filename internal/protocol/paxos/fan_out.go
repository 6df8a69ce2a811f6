package paxos

import (
	"math"
	"slices"
	"time"
)

// A leader sends phase 2a at once only to its primary quorum: itself and the first followers in the layout's
// order, which are also its successors. The other followers get the entries with the deferred work, or as soon
// as the primary quorum is late. No safety rule depends on this choice.

const (
	allMembers = memberSet(math.MaxUint64)
	// schedulingJitter is a delay that healthy servers often have.
	schedulingJitter = 3 * time.Millisecond
)

// addTolerance returns the time after which an acknowledgement with the expected latency is late.
func addTolerance(expected time.Duration) time.Duration { return 2*expected + schedulingJitter }

// fanOut is the state that the leaders of one executor share to choose their recipients.
type fanOut struct {
	latencies []time.Duration // by server: the smoothed time from sending an entry to its acknowledgement
	partial   []partialSend   // oldest first
}

// partialSend is a flush that went only to the primary quorum.
type partialSend struct {
	replica  *Replica
	index    uint64
	deadline time.Duration
}

// latencySample times the acknowledgement of one entry by one member.
type latencySample struct {
	index  uint64 // 0 if no entry is being timed
	sentAt time.Duration
}

func (s *latencySample) start(index uint64, now time.Duration) {
	if s.index == 0 {
		*s = latencySample{index, now}
	}
}

func (f *fanOut) getLatency(server uint32) *time.Duration {
	for int(server) >= len(f.latencies) {
		f.latencies = append(f.latencies, 0)
	}
	return &f.latencies[server]
}

// recordMatch ends m's sample if m has acknowledged its entry.
func (f *fanOut) recordMatch(m *member, now time.Duration) {
	if m.sample.index == 0 || m.matchIndex < m.sample.index {
		return
	}
	latency := f.getLatency(m.server)
	*latency += (now - m.sample.sentAt - *latency) / 8
	m.sample = latencySample{}
}

// findPrimaryQuorum returns allMembers if the live and healthy ones are no quorum.
func (r *Replica) findPrimaryQuorum() memberSet {
	primary := memberSet(1)
	for _, server := range r.listPreferredServers(true) {
		if _, bit := r.proposer.findMember(server); r.executor.Links.IsAlive(server) && !r.executor.Links.IsDegraded(server) {
			primary |= bit
		}
		if r.proposer.quorum.isMet(primary) {
			return primary
		}
	}
	return allMembers
}

// chooseRecipients returns the members that get an urgent message at once. Unless that is allMembers, the others
// get it after timeout.
func (r *Replica) chooseRecipients() (recipients memberSet, timeout time.Duration) {
	p := r.proposer
	if !p.isSettled || p.phase != phaseServing {
		return allMembers, 0
	}
	const none = time.Duration(math.MaxInt64)
	slowestPrimary, fastestOther := time.Duration(0), none
	farthestPrimary, nearestOther := time.Duration(0), none
	for i, m := range p.members {
		switch isPrimary := p.primaryQuorum&(1<<i) != 0; {
		case isPrimary && i > 0 && (m.isProbing || !r.executor.Links.IsResponsive(m.server)):
			return allMembers, 0
		case isPrimary:
			slowestPrimary = max(slowestPrimary, *r.executor.fanOut.getLatency(m.server))
			farthestPrimary = max(farthestPrimary, r.executor.Links.GetDistance(m.server))
		case !m.isProbing: // its replies are deferred, so they yield no samples
			fastestOther = min(fastestOther, r.executor.Links.EstimateAcceptLatency(m.server))
			nearestOther = min(nearestOther, r.executor.Links.GetDistance(m.server))
		}
	}
	if fastestOther == none || slowestPrimary > addTolerance(fastestOther) || farthestPrimary-nearestOther > schedulingJitter {
		return allMembers, 0
	}
	return p.primaryQuorum, min(addTolerance(slowestPrimary), deferralPeriod)
}

// widenLateSends sends to all members the entries that their primary quorum has not chosen in time. It raises
// the latency of the late members, so that the next entries do not wait for them.
func (l *Executor) widenLateSends() {
	doneCount := 0
	for ; doneCount < len(l.fanOut.partial); doneCount++ {
		send := l.fanOut.partial[doneCount]
		r := send.replica
		if !r.isLeader() || max(r.appliedIndex, r.proposer.chosenIndex) >= send.index {
			continue
		}
		if l.Process.Now <= send.deadline {
			break
		}
		for _, m := range r.proposer.members {
			if latency := l.fanOut.getLatency(m.server); m.sample.index != 0 {
				*latency = max(*latency, l.Process.Now-m.sample.sentAt)
			}
		}
		r.expediteToAll()
	}
	l.fanOut.partial = slices.Delete(l.fanOut.partial, 0, doneCount)
}

// excludeDeferredEntries lowers lastDropped below the entries that a current follower has not been sent yet. Without
// them, it would need one checkpoint after another.
func (r *Replica) excludeDeferredEntries(lastDropped uint64) uint64 {
	if !r.isLeader() {
		return lastDropped
	}
	for _, m := range r.proposer.members[1:] {
		isCurrent := !m.isProbing && m.sentIndex >= r.log.baseIndex && r.executor.Links.IsAlive(m.server)
		if isCurrent && m.sentIndex < lastDropped && r.log.countBytes(m.sentIndex, r.appliedIndex) <= maxAcceptBytes {
			lastDropped = m.sentIndex
		}
	}
	return lastDropped
}

// excludeRecentEntries lowers lastDropped below the entries that a failed leader may have deferred: up to maxAcceptBytes of
// those that have arrived in the last one or two sweeps, which is longer than any deferral. They do not age while the
// leader is late. Its successor would otherwise have no quorum until a follower had copied the whole shard.
func (r *Replica) excludeRecentEntries(lastDropped uint64) uint64 {
	oldIndex := r.log.baseIndex
	if r.isLeader() || r.leader != 0 && r.executor.Links.IsResponsive(r.leader) {
		oldIndex = max(oldIndex, r.log.detachedIndex)
	}
	for lastDropped > oldIndex && r.log.countBytes(lastDropped-1, r.appliedIndex) <= maxAcceptBytes {
		lastDropped--
	}
	return lastDropped
}

// excludeUnacknowledgedEntries lowers lastDropped below the entries that a live follower has not acknowledged, and
// subtracts their size from spareBytes. A follower whose disk is behind discards entries, and needs them again.
func (r *Replica) excludeUnacknowledgedEntries(lastDropped uint64, spareBytes *int) uint64 {
	if !r.isLeader() {
		return lastDropped
	}
	for _, m := range r.proposer.members[1:] {
		if m.matchIndex < r.log.baseIndex || m.matchIndex >= lastDropped || !r.executor.Links.IsAlive(m.server) {
			continue
		}
		if keptBytes := r.log.countBytes(m.matchIndex, lastDropped); keptBytes <= *spareBytes {
			lastDropped = m.matchIndex
			*spareBytes -= keptBytes
		}
	}
	return lastDropped
}
