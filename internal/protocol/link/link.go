package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

const (
	// deferralTimeout is for messages whose delay a client can notice, such as invalidations.
	deferralTimeout = nodestate.BackgroundPeriod / 2
	// cleanupDeferralTimeout is for messages that only let the receiver free a record. It is well below
	// the interval at which a coordinator repeats a Decide.
	cleanupDeferralTimeout = 3 * nodestate.BackgroundPeriod
	// maxUnansweredCount batches may go to a silent server without a ping. Most links of a large cluster carry a few a second.
	maxUnansweredCount = 4
)

// Observer is told about changes of a link.
type Observer interface {
	// HandleLinkChange reports that IsAlive, IsDegraded or HasFailedRepeatedly changed or, if isReset, that
	// messages in either direction may have been lost.
	HandleLinkChange(server uint32, isReset bool)
}

type link struct {
	server      uint32
	incarnation uint64 // 0 until the server is first heard
	// outgoing is the next batch. It and its buffer are reused, and created on first use.
	outgoing      *wire.PeerBatch
	isUnflushed   bool
	causes        causeSet
	deferredUntil time.Duration // when outgoing must go although nothing in it is urgent; or 0

	isActive, isUncopied bool // it is in those lists of its Table

	sentSequence     uint64
	receivedSequence uint64
	// incarnations has the current process of the server and the last few others, newest first.
	incarnations   [5]incarnationRecord
	receivedRound  uint64
	receivedEpoch  uint64 // of the last batch from incarnation
	echoedRound    uint64
	minEchoedRound uint64 // an echo of this round has arrived after the link's last failure
	contact        contactPeriod

	syncedTimeLimit uint64
	sessionCount    uint32

	accrual *accrual.Detector
	detector
	path
}

// Table has a link to every server, this one included.
type Table struct {
	// LocalLeaders must be set before this server sends a request to itself.
	LocalLeaders LocalLeaders
	// SessionCount is what GetSessionCount returns on the other servers.
	SessionCount int

	process    *nodestate.State
	observer   Observer
	links      []*link // by server ID
	active     []*link // see active.go
	uncopied   []*link // have become inactive since the last UpdateCopies
	unflushed  []*link
	epoch      uint64 // see wire.Marker
	localBatch *wire.PeerBatch
	round      uint64 // the number of the next flush
	isDegraded bool
	isIdle     bool
	monitor    accrual.Monitor
	lastTick   time.Duration
	connected  connectedPeriod
	holders    replicaHolders

	nearestRoundTrip      time.Duration
	resamplesUntil        time.Duration
	isIsolated            bool
	peerScores            []time.Duration
	unresponsiveServers   []uint32
	tickLag               time.Duration // smoothed
	storageDelay          time.Duration
	tickLateness          time.Duration
	loopTimes             health.LoopTimes
	starvation            health.Starvation
	peerStolenDelays      []time.Duration
	silences, newSilences []Silence
}

// NewTable returns the links of a process.
func NewTable(state *nodestate.State, observer Observer) *Table {
	t := &Table{process: state, observer: observer, round: 1}
	t.activate(state.Server).incarnation = state.Incarnation
	return t
}

func (t *Table) get(server uint32) *link {
	for int(server) >= len(t.links) {
		t.links = append(t.links, &link{server: uint32(len(t.links)), accrual: t.monitor.NewDetector()})
	}
	return t.links[server]
}

// Send returns the batch that the next flush sends to server, for the caller to add one message.
func (t *Table) Send(server uint32) *wire.PeerBatch {
	t.countMessage(server)
	return t.openBatch(t.get(server))
}

func (t *Table) countMessage(server uint32) {
	if server != t.process.Server {
		t.process.Counters.MessagesSent++
	}
}

// sendDeferred is Send for a message that nobody waits for. It travels with the link's next batch,
// or after timeout. Between servers that rarely talk, that saves a frame.
func (t *Table) sendDeferred(server uint32, timeout time.Duration) *wire.PeerBatch {
	if server == t.process.Server {
		return t.Send(server)
	}
	t.countMessage(server)
	l := t.activate(server)
	l.limitDeferral(t.process.Now + timeout)
	return l.getOutgoing()
}

// limitDeferral makes the outgoing batch leave by deadline. A deadline of 0 sets no limit.
func (l *link) limitDeferral(deadline time.Duration) {
	if l.deferredUntil == 0 || deadline != 0 && deadline < l.deferredUntil {
		l.deferredUntil = deadline
	}
}

// SendRequest is Send for a message that has a reply: the server is suspected if it stays silent.
func (t *Table) SendRequest(server uint32) *wire.PeerBatch {
	t.ExpectReply(server)
	return t.Send(server)
}

// Ping asks server to echo the next flush, and returns the number of that flush.
func (t *Table) Ping(server uint32) (round uint64) {
	if server != t.process.Server {
		t.sendPing(t.get(server), causeEchoRequest)
	}
	return t.round
}

func (t *Table) sendPing(l *link, cause causeSet) {
	l.expectReply(t.process.Now)
	l.causes |= cause
	t.openBatch(l).Ping = true
}

func (l *link) getOutgoing() *wire.PeerBatch {
	if l.outgoing == nil {
		l.outgoing = &wire.PeerBatch{}
	}
	return l.outgoing
}

func (t *Table) openBatch(l *link) *wire.PeerBatch {
	if !l.isUnflushed {
		l.isUnflushed = true
		t.markActive(l)
		t.unflushed = append(t.unflushed, l)
	}
	return l.getOutgoing()
}

// clearOutgoing keeps the buffer, unless a rare large batch has grown it.
func (l *link) clearOutgoing() {
	*l.outgoing = wire.PeerBatch{Messages: buffer.Reset(l.outgoing.Messages)}
	l.isUnflushed, l.deferredUntil, l.causes = false, 0, 0
}

// GetEchoedRound returns the last flush that server is known to have received.
func (t *Table) GetEchoedRound(server uint32) uint64 { return t.get(server).echoedRound }

// GetSessionCount returns the sessions of a server, as of its last batch.
func (t *Table) GetSessionCount(server uint32) int { return int(t.get(server).sessionCount) }

// GetSilenceDuration returns the time since the last batch of server.
func (t *Table) GetSilenceDuration(server uint32) time.Duration {
	return t.process.Now - t.get(server).heardAt
}

// GetIncarnation returns the incarnation that was last heard from server, or 0.
func (t *Table) GetIncarnation(server uint32) uint64 { return t.get(server).incarnation }

// TakeLocalBatch returns the messages that this server has sent to itself, or nil. The caller borrows the batch
// and its Messages until the next call, and may keep the other fields.
func (t *Table) TakeLocalBatch() *wire.PeerBatch {
	l := t.get(t.process.Server)
	if !l.isUnflushed {
		return nil
	}
	l.outgoing, t.localBatch = t.localBatch, l.outgoing
	l.getOutgoing()
	l.clearOutgoing()
	return t.localBatch
}

// Flush passes each batch for another server to send, which must not keep it.
func (t *Table) Flush(send func(server uint32, batch *wire.PeerBatch)) {
	t.epoch++
	for i := 0; i < len(t.unflushed); i++ { // a relayed batch may add its relay
		l := t.unflushed[i]
		if !l.isUnflushed || l.server == t.process.Server {
			continue
		}
		batch := l.outgoing
		l.sentSequence++
		batch.Incarnation, batch.TargetIncarnation = t.process.Incarnation, l.incarnation
		batch.Sequence, batch.Round, batch.EchoedRound = l.sentSequence, t.round, l.receivedRound
		batch.Unreachable, batch.Degraded = l.isSilent(), t.isDegraded
		batch.CatchingUp = t.IsCatchingUp(t.process.Server)
		batch.Time, batch.Epoch = t.process.GetClusterTime(), t.epoch
		t.writeCommitClock(batch)
		batch.SessionCount = uint32(t.SessionCount)
		batch.ConnectedSinceMs = t.connected.getStartMs(t.process.GetClusterTime())
		// Frequent batches to a server that this one cannot hear would hide the cut from both.
		l.unansweredCount++
		if t.process.Now-l.heardAt > timeouts.Stall && (l.unansweredCount > maxUnansweredCount || t.isMonitoredOneWay(l.server)) {
			l.expectReply(t.process.Now)
		}
		if batch.Ping {
			batch.ClockUs = uint64(t.process.Now.Microseconds())
			t.recordPing(l, batch)
		}
		countBatch(&t.process.Counters, l.causes, batch)
		t.sendOnPath(l, batch, send)
		l.clearOutgoing()
	}
	t.unflushed = t.unflushed[:0]
	t.round++
}

// Receive processes the header of batch, and reports whether its messages may be handled. relay
// is the server that has passed it on, or 0.
func (t *Table) Receive(from, relay uint32, batch *wire.PeerBatch) bool {
	l := t.activate(from)
	if batch.PathProbe {
		l.hasHeardProbe = true
		t.openBatch(l)
		return false
	}
	if relay != 0 && t.isNeedlessTrial(l, batch) {
		return false
	}
	wasAlive, wasDegraded := l.isAlive(), l.isDegraded
	isRestart := l.incarnation != 0 && l.incarnation != batch.Incarnation
	if l.incarnation != batch.Incarnation {
		t.switchIncarnation(l, batch.Incarnation)
	}
	if batch.Sequence <= l.receivedSequence {
		if isRestart {
			t.reportChange(l, true)
		}
		return false
	}
	isForUs := batch.TargetIncarnation == 0 || batch.TargetIncarnation == t.process.Incarnation
	hasGap := batch.Sequence != l.receivedSequence+1 || !isForUs
	l.receivedSequence, l.receivedRound = batch.Sequence, batch.Round
	l.receivedEpoch, l.sessionCount = batch.Epoch, batch.SessionCount
	isReset := isRestart || hasGap || batch.Resync
	if batch.TargetIncarnation == t.process.Incarnation {
		l.recordEcho(batch)
	}
	t.recordReceipt(l, batch, isReset)
	l.updatePath(batch, relay, wasAlive && !isRestart)
	if !wasAlive {
		l.returnRound = t.round
	}
	t.process.ObserveClusterTime(batch.Time)
	if batch.Ping {
		t.process.ObservePeerClock(from, batch.Incarnation, time.Duration(batch.ClockUs)*time.Microsecond)
	}
	t.readCommitClock(l, batch)
	if l.incarnations[0].connectedSinceMs = batch.ConnectedSinceMs; l.isAlive() {
		t.connected.recordContact(t.process.GetClusterTime())
	}
	t.handleSuspicions(batch.SilentServers)
	if hasGap {
		t.openBatch(l).Resync = true
	} else if batch.Ping {
		l.causes |= causeEcho
		t.openBatch(l)
	}
	if isReset || wasAlive != l.isAlive() || wasDegraded != l.isDegraded {
		t.reportChange(l, isReset)
	}
	return isForUs
}

// IsRoutine reports whether Receive would accept batch without any change of the link's state.
func (t *Table) IsRoutine(from uint32, batch *wire.PeerBatch) bool {
	l := t.get(from)
	return l.isAlive() && batch.Incarnation == l.incarnation && batch.TargetIncarnation == t.process.Incarnation &&
		batch.Sequence == l.receivedSequence+1 && !batch.Resync && !batch.Unreachable && batch.Degraded == l.isDegraded
}

// HandleReset reports that the connection to server broke or was refused. A link that works through
// a relay does not use that connection.
func (t *Table) HandleReset(server uint32) {
	if l := t.activate(server); !l.isBroken && server != t.process.Server && (l.relay == 0 || !l.isAlive()) {
		l.isBroken = true
		t.reportChange(l, true)
	}
}

func (t *Table) reportChange(l *link, isReset bool) {
	isHealthy := !l.isSilent() && !l.isDegraded
	if l.wasHealthy && !isHealthy {
		l.probation.RecordFailure(t.process.Now - l.changedAt)
	}
	l.changedAt, l.wasHealthy = t.process.Now, isHealthy
	if !l.isAlive() {
		l.minEchoedRound = l.echoedRound + 1
	}
	if isReset {
		t.process.Counters.LinkResets++
	}
	t.observer.HandleLinkChange(l.server, isReset)
}

// HasLocalBatch reports whether this server has sent a message to itself.
func (t *Table) HasLocalBatch() bool { return t.get(t.process.Server).isUnflushed }

// GetRound returns the number of this server's next flush.
func (t *Table) GetRound() uint64 { return t.round }
