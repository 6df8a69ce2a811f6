package paxos

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

const (
	maxAcceptBytes = 256 << 10
	// Unacknowledged entries per server, over all shards. A backlog may use a quarter of it, so
	// that new entries still flow.
	maxInflightBytes = 24 << 20
	// A deferred Accept, its sync and its reply each wait for other work, until the first tick after their timeout.
	maxReplyDeferral = 2*link.ReplicationDeferralTimeout + syncDeferralTimeout + 3*link.TickInterval
)

// progress is how far a leader has replicated its log to one acceptor.
type progress struct {
	matchIndex uint64 // acknowledged in this ballot
	sentIndex  uint64
	// While probing, the leader does not know where the logs diverge, and sends no entries.
	isProbing  bool
	needsProbe bool
	// isEstablished is set if the acceptor has acknowledged this ballot since its link's last reset.
	isEstablished bool
	// isAfterTransfer is set from the end of a checkpoint transfer until the acceptor has caught up.
	isAfterTransfer  bool
	isCatchingUp     bool // it is in its server's queue; see catch_up.go
	hasDeferredReply bool // the last entries were sent as deferred work
	sentChosenIndex  uint64
	waitingSince     time.Duration // for the next acknowledgement
	sample           latencySample

	inflightBytes       int
	serverInflightBytes *atomic.Int64
}

// setInflightBytes rounds down its share of serverInflightBytes, so that the executors rarely write that.
func (p *progress) setInflightBytes(bytes int) {
	const unitBytes = 2 << 10
	if change := bytes/unitBytes - p.inflightBytes/unitBytes; change != 0 {
		p.serverInflightBytes.Add(int64(change * unitBytes))
	}
	p.inflightBytes = bytes
}

func (r *Replica) startProbing(m *member, index uint64) {
	m.isProbing, m.needsProbe, m.sentIndex = true, true, index
	m.sample = latencySample{}
	m.setInflightBytes(0)
	r.scheduleFlush()
	r.activate()
}

// Probe makes a leader find out again how much of the log server has.
func (r *Replica) Probe(server uint32) {
	if m, bit := r.proposer.findMember(server); bit > 1 {
		r.startProbing(m, r.proposer.publishedIndex)
	}
}

// encodedAccept is an Accept as the leader sends it.
type encodedAccept struct {
	data                        []byte
	after, through, chosenIndex uint64
	bytes                       int // of its entries in the log
}

// publish writes the new entries to the leader's own write-ahead log, in parallel with phase 2a. It
// returns them as an Accept, which has no data if there are none.
func (r *Replica) publish(isDeferred bool) encodedAccept {
	p := r.proposer
	lastIndex := r.log.getLastIndex()
	if p.publishedIndex == lastIndex {
		if !isDeferred {
			r.executor.requestSync(r)
		}
		return encodedAccept{}
	}
	accept := r.encodeAccept(p.publishedIndex, lastIndex, math.MaxInt, false, r.ReserveEntry)
	p.publishedIndex = lastIndex
	if !isDeferred {
		p.members[0].sample.start(lastIndex, r.executor.Process.Now)
	}
	r.executor.logAccept(r, accept.data)
	r.executor.continueAfterSync(continuation{replica: r, server: r.executor.Process.Server, ballot: r.promise, index: lastIndex, isDeferred: isDeferred})
	return accept
}

// reserveScratch returns memory that is valid until the next call.
func (l *Executor) reserveScratch(size int) []byte {
	if size > 2*maxAcceptBytes {
		return make([]byte, size)
	}
	l.scratch = slices.Grow(l.scratch[:0], size)
	return l.scratch[:size]
}

func (r *Replica) encodeAccept(after, through uint64, maxBytes int, isReplyRequested bool, reserveBytes func(size int) []byte) encodedAccept {
	accept := &r.executor.built
	r.log.fillAccept(accept, r.shard, r.promise, after, through, maxBytes)
	accept.ChosenIndex, accept.ReplicatedIndex, accept.ReplyRequested = r.appliedIndex, r.log.baseIndex, isReplyRequested
	if isReplyRequested && r.executor.Process.Layout.HasVersion(wire.Version4) {
		accept.ConfigurationIndex = r.log.configurations[0].index
	}
	through = after + uint64(len(accept.Entries))
	data := reserveBytes(accept.SizeVT())
	wire.MustEncode(accept.MarshalToSizedBufferVT(data))
	return encodedAccept{data, after, through, min(r.appliedIndex, through), r.log.countBytes(after, through)}
}

// flush sends phase 2a. Acceptors that are up to date share one message.
func (r *Replica) flush() {
	p := r.proposer
	replicatedIndex := r.appliedIndex
	for _, m := range p.members {
		replicatedIndex = min(replicatedIndex, m.matchIndex)
	}
	r.log.dropPrefix(replicatedIndex)
	isExpedited, isDeferralDue := p.isExpedited, p.isDeferralDue
	recipients, timeout := allMembers, time.Duration(0)
	if isDeferralDue && !isExpedited {
		recipients = 0
	} else if !p.mustSendToAll {
		recipients, timeout = r.chooseRecipients()
	}
	p.isExpedited, p.isDeferralDue, p.mustSendToAll = false, false, false
	var shared, backlog encodedAccept
	isPublishing := isExpedited || isDeferralDue
	if isPublishing {
		shared = r.publish(!isExpedited)
	}
	if isDeferralDue || isExpedited && recipients == allMembers {
		p.deferredUntil = 0
	}
	if isExpedited && recipients != allMembers && shared.data != nil {
		r.executor.fanOut.partial = append(r.executor.fanOut.partial, partialSend{r, shared.through, r.executor.Process.Now + timeout})
	}
	for i, m := range p.members {
		if i == 0 || !r.executor.Links.IsAlive(m.server) {
			continue
		}
		if m.isProbing || m.sentIndex < r.log.baseIndex {
			r.sendProbe(m)
			continue
		}
		isDeferred := recipients&(1<<i) == 0 && r.log.countBytes(m.sentIndex, p.publishedIndex) < maxAcceptBytes
		switch {
		case m.isCatchingUp && r.hasCurrentQuorum():
		case isDeferred && !isDeferralDue:
			if m.sentIndex < p.publishedIndex {
				r.deferFlush()
			}
		case shared.data != nil && m.sentIndex == shared.after && m.serverInflightBytes.Load() < maxInflightBytes:
			r.sendAccept(m, shared, isDeferred)
		case m.sentIndex < p.publishedIndex:
			for m.sentIndex < p.publishedIndex && m.maySendBacklog() {
				r.sendBacklog(m, &backlog, isDeferred)
			}
		case isExpedited && !isDeferred && m.hasDeferredReply && m.matchIndex < m.sentIndex:
			m.hasDeferredReply = false
			r.requestReply(m)
		case isPublishing && m.sentChosenIndex < r.appliedIndex:
			r.sendBacklog(m, &backlog, isDeferred)
		}
	}
	r.activatePeriodically()
}

func (p *progress) maySendBacklog() bool {
	serverBytes := p.serverInflightBytes.Load()
	if p.isCatchingUp { // a quorum needs it, but the backlogs of all shards at once would stall the leader
		return serverBytes < maxInflightBytes/16
	}
	return serverBytes < maxInflightBytes/4 || p.inflightBytes == 0 && serverBytes < maxInflightBytes
}

// sendBacklog sends m the chosen index and its next published entries, if any. It reuses previous, the last such
// message of this flush, if that starts at the same index.
func (r *Replica) sendBacklog(m *member, previous *encodedAccept, isDeferred bool) {
	if previous.data == nil || previous.after != m.sentIndex {
		through := max(m.sentIndex, r.proposer.publishedIndex)
		*previous = r.encodeAccept(m.sentIndex, through, maxAcceptBytes, false, r.executor.reserveScratch)
	}
	r.sendAccept(m, *previous, isDeferred)
}

func (r *Replica) sendProbe(m *member) {
	if m.isProbing && !m.needsProbe {
		return
	}
	if m.sentIndex < r.log.baseIndex {
		m.sentIndex = r.proposer.publishedIndex
	}
	m.isProbing, m.needsProbe, m.waitingSince = true, false, r.executor.Process.Now
	m.setInflightBytes(0)
	r.requestReply(m)
}

// requestReply makes m sync and acknowledge the entries up to its sentIndex at once.
func (r *Replica) requestReply(m *member) {
	r.executor.Links.SendAccept(m.server, r.encodeAccept(m.sentIndex, m.sentIndex, 0, true, r.ReserveEntry).data)
}

func (r *Replica) sendAccept(m *member, accept encodedAccept, isDeferred bool) {
	if m.inflightBytes == 0 {
		m.waitingSince = r.executor.Process.Now
	}
	if accept.through > accept.after {
		m.hasDeferredReply = isDeferred
		if !isDeferred {
			m.sample.start(accept.through, r.executor.Process.Now)
		}
	}
	m.sentIndex, m.sentChosenIndex = accept.through, accept.chosenIndex
	m.setInflightBytes(m.inflightBytes + accept.bytes)
	if isDeferred {
		r.executor.Links.SendDeferredAccept(m.server, accept.data)
	} else {
		r.executor.Links.SendAccept(m.server, accept.data)
	}
}

// handleAccepted is the leader's side of phase 2b.
func (r *Replica) handleAccepted(from uint32, accepted *wire.Accepted) {
	if !r.isLeader() {
		return
	}
	p, promise := r.proposer, Ballot{accepted.Round, accepted.Incarnation}
	m, _ := p.findMember(from)
	if m == nil || promise.Less(r.promise) {
		return
	}
	if r.promise.Less(promise) {
		r.handlePreemption(promise)
		return
	}
	switch {
	case !accepted.Rejected:
		r.handleAcknowledgement(m, accepted.Index)
	case !accepted.NeedsCheckpoint && accepted.Index < r.log.baseIndex && m.sentIndex > r.log.baseIndex:
		// The hint is only a lower bound, and an acceptor that matches here would refuse a checkpoint.
		r.startProbing(m, r.log.baseIndex)
	case accepted.NeedsCheckpoint || accepted.Index < r.log.baseIndex:
		m.isProbing, m.matchIndex, m.sentIndex = true, 0, p.publishedIndex
		m.setInflightBytes(0)
		r.executor.RunExclusively(func() {
			if r.proposer == p {
				r.host.owner.SendCheckpoint(r, from)
			}
		})
	case !m.isProbing || accepted.Index < m.sentIndex:
		r.startProbing(m, min(accepted.Index, p.publishedIndex))
	}
}

// handlePreemption steps down for a higher ballot, whose owner may have failed to be elected.
func (r *Replica) handlePreemption(promise Ballot) {
	r.raisePromise(promise, 0)
	r.postponeCampaign(1)
}

func (r *Replica) handleAcknowledgement(m *member, index uint64) {
	if m.isProbing {
		m.isProbing, m.sentIndex = false, max(index, m.matchIndex)
		m.sentChosenIndex = 0
		r.deferFlush()
		r.queueCatchUp(m)
	}
	m.isAfterTransfer = m.isAfterTransfer && index < r.appliedIndex
	m.sentIndex, m.waitingSince = max(m.sentIndex, index), r.executor.Process.Now
	if index == m.sentIndex {
		m.setInflightBytes(0)
	} else {
		m.setInflightBytes(r.log.countBytes(max(index, m.matchIndex), m.sentIndex))
	}
	if m.sentIndex < r.proposer.publishedIndex {
		r.scheduleFlush()
	} else if m.sentChosenIndex < r.appliedIndex {
		r.deferFlush()
	}
	r.recordMatch(m, index)
}

// retransmit probes the acceptors that owe a reply, and reports whether any live one is behind.
func (r *Replica) retransmit() (isBehind bool) {
	p := r.proposer
	for _, m := range p.members[1:] {
		if !m.isProbing && m.matchIndex >= p.publishedIndex || !r.executor.Links.IsAlive(m.server) {
			continue
		}
		isBehind = true
		isWaiting := m.isProbing || m.sentIndex > m.matchIndex
		if isWaiting && r.isReplyLate(m) {
			r.startProbing(m, m.sentIndex)
		} else if !m.isProbing && m.sentIndex < p.publishedIndex {
			r.scheduleFlush()
		}
	}
	return isBehind
}

func (r *Replica) isReplyLate(m *member) bool {
	waitTime := r.executor.Process.Now - m.waitingSince
	if m.hasDeferredReply && !m.isProbing {
		waitTime -= maxReplyDeferral
	}
	return waitTime > r.getTimeout(replyTimeout)+2*r.executor.Links.GetSyncLatency(m.server)
}

func (r *Replica) handleMemberChange(server uint32, isReset bool) {
	p := r.proposer
	m, bit := p.findMember(server)
	if m == nil {
		return
	}
	p.isSettled = false
	r.activate()
	if bit == 1 {
		return
	}
	if incarnation := r.executor.Links.GetIncarnation(server); incarnation != m.incarnation {
		m.incarnation, m.matchIndex, m.isEstablished = incarnation, 0, false
		r.rebuildQuorum()
	}
	if isReset {
		m.isEstablished = false
	}
	r.startProbing(m, p.publishedIndex)
}
