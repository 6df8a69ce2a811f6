package sim

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// link is one direction between two servers.
type link struct {
	latency      time.Duration
	extraLatency time.Duration
	distance     time.Duration // a delay that does not vary
	hostDelay    time.Duration // the mean of an exponential delay, as on machines whose CPU time is stolen
	lastArrival  time.Duration
	blockedUntil time.Duration
	// buffersWhileBlocked delivers the messages late, as TCP does, instead of losing them.
	buffersWhileBlocked bool
}

// linkNoise is the probability of each mishap, per message.
type linkNoise struct{ loss, duplication, reordering, delaySpike, retransmission float64 }

// retransmissionTimeout is the lowest of TCP before Linux 6.15. A retransmitted message delays the later ones of its link.
const retransmissionTimeout = 200 * time.Millisecond

// delaySpikeFactor multiplies the latency of a message that has a delay spike.
const delaySpikeFactor = 8

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

// encodeMessage also adds the message to the digest of the run.
func (s *simulation) encodeMessage(m message) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		s.failf("encoding %T: %v", m, err)
	}
	_, _ = s.digest.Write(data) // documented never to fail
	return data
}

func (s *simulation) decodeMessage(data []byte, m message) {
	if err := m.UnmarshalVTUnsafe(data); err != nil {
		s.failf("decoding %T: %v", m, err)
	}
}

// extendLinks adds the missing links between the first serverCount servers.
func (s *simulation) extendLinks(serverCount int) {
	maxLatency := s.config.networkLatency * max(s.config.latencySpread, 1)
	for len(s.links) < serverCount {
		s.links = append(s.links, nil)
	}
	for from := range s.links {
		for len(s.links[from]) < serverCount {
			s.links[from] = append(s.links[from], link{latency: s.random.drawDuration(s.config.networkLatency, maxLatency)})
		}
	}
}

func (s *simulation) getLink(from, to uint32) *link { return &s.links[from-1][to-1] }

// blockLink cuts one direction for duration.
func (s *simulation) blockLink(from, to uint32, duration time.Duration, buffers bool) {
	l := s.getLink(from, to)
	l.blockedUntil, l.buffersWhileBlocked = max(l.blockedUntil, s.now+duration), buffers
}

// drawArrival returns when a message that is sent now arrives, or false if a partition loses it.
func (s *simulation) drawArrival(l *link) (time.Duration, bool) {
	if s.now < l.blockedUntil && !l.buffersWhileBlocked {
		return 0, false
	}
	delay := s.random.drawAround(l.latency + l.extraLatency)
	if s.noise.delaySpike > 0 && s.random.drawBool(s.noise.delaySpike) {
		delay *= delaySpikeFactor
	}
	if l.hostDelay > 0 {
		delay += time.Duration(s.random.ExpFloat64() * float64(l.hostDelay))
	}
	if s.noise.retransmission > 0 && s.random.drawBool(s.noise.retransmission) {
		delay += retransmissionTimeout
	}
	l.lastArrival = max(l.lastArrival, max(s.now, l.blockedUntil)+delay+l.distance)
	return l.lastArrival, true
}

func (s *simulation) sendPeerBatch(sender *process, to uint32, batch *wire.PeerBatch) {
	if sender.isDead {
		return
	}
	s.maxClusterTime = max(s.maxClusterTime, batch.Time)
	messages := decodeMessages(batch)
	s.checkChosenEntries(sender, messages)
	if slices.ContainsFunc(messages.ShardRequests, (*wire.ShardRequest).GetMayDeferConfirmation) {
		s.counters["sim_wide_reads"]++
	}
	s.checkInheritance(sender, batch)
	s.recordResolvedTimes(batch)
	s.traceBatch(sender, to, batch)
	receiver := s.getServer(to).findProcess(sender.server.id)
	if s.filterStalledAttempt(sender, receiver, messages) {
		return
	}
	t := s.takeTrigger(func(step protocolStep) bool { return step.matches(batch) })
	s.fireTrigger(t, sender, receiver, func() { s.transmitPeerBatch(sender, to, batch) })
}

func (s *simulation) transmitPeerBatch(sender *process, to uint32, batch *wire.PeerBatch) {
	l := s.getLink(sender.server.id, to)
	arrival, arrives := s.drawArrival(l)
	if !arrives || s.random.drawBool(s.noise.loss) {
		return
	}
	if rate := s.config.transferBytesPerSecond; rate > 0 {
		for _, chunk := range batch.CheckpointChunks {
			arrival += time.Duration(chunk.SizeVT()) * time.Second / time.Duration(rate)
		}
		l.lastArrival = arrival
	}
	data := s.encodeMessage(batch)
	deliver := func() { s.deliverPeerBatch(sender, to, data) }
	if s.random.drawBool(s.noise.duplication) {
		s.runAt(arrival+s.drawFaultDuration(), deliver)
	}
	if s.random.drawBool(s.noise.reordering) {
		arrival += s.drawFaultDuration() / 8
	}
	s.runAt(arrival, deliver)
}

func (s *simulation) deliverPeerBatch(sender *process, to uint32, data []byte) {
	from, target := sender.server.id, s.getServer(to)
	receiver := target.findProcess(from)
	if receiver == nil {
		if !target.isPoweredOff {
			s.sendReset(to, sender)
		}
		return
	}
	batch := &wire.PeerBatch{}
	if err := batch.DecodeBorrowed(slices.Clone(data)); err != nil {
		s.failf("decoding a PeerBatch: %v", err)
	}
	if s.editPeerBatch != nil {
		s.editPeerBatch(sender.server, batch)
	}
	receiver.handleInput(int(from), func() {
		receiver.node.HandlePeerBatch(from, batch)
		buffer.Poison(batch.Messages)
	})
}

// sendReset tells receiver that its connection to server from has broken.
func (s *simulation) sendReset(from uint32, receiver *process) {
	if arrival, arrives := s.drawArrival(s.getLink(from, receiver.server.id)); arrives {
		s.runAt(arrival, func() { receiver.handleReset(from) })
	}
}

func (p *process) handleReset(server uint32) {
	p.handleInput(int(server), func() { p.node.HandleLinkReset(server) })
}

// resetConnections is what the kernel does for a process that was killed.
func (s *simulation) resetConnections(dead *process) {
	for peer := range s.allProcesses {
		if peer.server != dead.server {
			s.sendReset(dead.server.id, peer)
		}
	}
	for _, c := range dead.connections {
		if c != nil {
			s.runAfter(s.random.drawAround(s.config.clientLatency), c.Close)
		}
	}
}
