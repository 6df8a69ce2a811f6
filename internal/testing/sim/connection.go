package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
)

var (
	errConnectionClosed = errors.New("connection closed")
	errHandshakeTimeout = errors.New("the handshake timed out")
)

// connection is the connpool.Stream between a client and one process. Each direction keeps its order.
type connection struct {
	client           *client
	pooled           *connpool.Connection
	process          *process
	id               uint32 // 0 until the process has accepted the handshake
	acknowledgements *auth.AcknowledgementFilter
	isCommitByID     map[uint64]bool // of the unanswered requests

	requestLink, responseLink link
	isOpen, isClosed          bool // at the client
}

// Dial implements connpool.Environment.
func (c *client) Dial(pooled *connpool.Connection) connpool.Stream {
	s, latency := c.simulation, c.simulation.config.clientLatency
	opened := &connection{client: c, pooled: pooled, isCommitByID: map[uint64]bool{}}
	if c.ownProcess != nil {
		latency = handoffLatency
	} else {
		opened.acknowledgements = new(auth.AcknowledgementFilter)
	}
	v, dialedAt := c.resolveAddress(pooled.GetAddress()), s.now
	if v != nil && c.ownProcess == nil {
		latency += v.extraClientLatency
	}
	opened.requestLink.latency, opened.responseLink.latency = latency, latency
	if v != nil && c.ownProcess == nil {
		opened.requestLink.hostDelay, opened.responseLink.hostDelay = c.hostDelay+v.hostDelay, c.hostDelay+v.hostDelay
	}
	s.runAfter(c.dialDelay+s.random.drawAround(3*latency), func() { opened.receiveHello(v, dialedAt) })
	s.runAfter(transport.HandshakeTimeout, func() {
		if !opened.isOpen {
			opened.closeWithCause(errHandshakeTimeout)
		}
	})
	return opened
}

// receiveHello follows the TCP handshake with v, which may be nil.
func (c *connection) receiveHello(v *server, dialedAt time.Duration) {
	s := c.client.simulation
	if v != nil {
		c.process = cmp.Or(c.client.ownProcess, v.findProcess(uint32(c.client.number)))
	}
	p := c.process
	if p == nil || p.isDead {
		if v == nil || !v.isPoweredOff {
			c.closeWithCause(errConnectionRefused)
		}
		return
	}
	p.handleInput(clientSource, func() {
		if c.isClosed {
			return
		}
		s.tracef("c%d connects to %v", c.client.number, p)
		p.connections = append(p.connections, c)
		c.id = uint32(len(p.connections))
		identity := c.client.rights
		if identity.Principal = fmt.Sprint("client ", c.client.number); c.client.ownProcess != nil {
			identity.Principal = frontend.WorkerPrincipal
		}
		p.node.OpenSession(c.id, identity)
		welcome := p.newWelcome()
		arrival, _ := s.drawArrival(&c.responseLink) // a new link is not blocked
		s.runAt(arrival, func() { c.receiveWelcome(welcome, dialedAt) })
	})
}

func (p *process) newWelcome() *wire.Welcome {
	welcome := p.disk.layout.NewWelcome(p.server.id)
	welcome.Time, welcome.IsUnhealthySessionServer = p.node.GetClusterTime(), p.node.IsUnhealthySessionServer()
	if p.simulation.config.usesPrincipalPrefix { // the generator's calls and transactions share idempotency keys
		welcome.IdempotencyPrefix = auth.Anonymous.GetIdempotencyPrefix()
	}
	return welcome
}

func (c *connection) receiveWelcome(welcome *wire.Welcome, dialedAt time.Duration) {
	if err := c.pooled.CheckWelcome(welcome); err != nil {
		c.closeWithCause(err)
	}
	if !c.isClosed {
		c.isOpen = true
		c.pooled.HandleWelcome(welcome, c.client.simulation.now-dialedAt)
		c.client.wakeSignalledSleepers()
	}
}

// Send implements connpool.Stream.
func (c *connection) Send(frame *transport.Frame) {
	s, p := c.client.simulation, c.process
	arrival, arrives := s.drawArrival(&c.requestLink)
	payload := frame.TakePayload()
	if !arrives || c.isClosed {
		return
	}
	_, _ = s.digest.Write(payload) // documented never to fail
	decoded, err := wire.DecodeRequestFrame(payload)
	if err != nil {
		s.failf("client %d sent a malformed frame: %w", c.client.number, err)
		return
	}
	received := decoded.RequestBatch
	s.traceMessage(c, "->", received)
	checkRequest := wire.CheckRequest
	if c.client.ownProcess != nil {
		checkRequest = wire.CheckWorkerRequest
	}
	for _, request := range received.Requests {
		c.isCommitByID[request.Id] = request.GetCommit() != nil
		if failure := checkRequest(request, uint32(s.config.shardCount)); failure != nil {
			s.failf("client %d sent an invalid request: %s", c.client.number, failure.Message)
			return
		}
	}
	if c.pooled.IsDirect() {
		s.counters["sim_direct_calls"] += uint64(len(received.Requests))
	}
	s.runAt(arrival, func() {
		p.handleInput(clientSource, func() {
			if p.connections[c.id-1] != nil {
				c.acknowledgements.FilterRequests(received)
				p.node.HandleRequestFrame(c.id, decoded)
			}
		})
	})
}

func (c *connection) sendResponses(sent *wire.ResponseBatch) {
	s := c.client.simulation
	s.traceMessage(c, "<-", sent)
	if s.observeResponses != nil {
		s.observeResponses(sent)
	}
	c.acknowledgements.ObserveResponses(sent)
	isCommitted := func(response *wire.Response) bool {
		return len(response.Versions) > 0 || response.Call.GetIsCommitted()
	}
	t := s.takeTrigger(func(step protocolStep) bool {
		return step.name == replyStep.name && slices.ContainsFunc(sent.Responses, isCommitted)
	})
	if t != nil && t.losesMessage {
		c.loseResponses(s.drawFaultDuration())
	}
	payload, ids := s.encodeMessage(sent), make([]uint64, len(sent.Responses))
	for i, response := range sent.Responses {
		ids[i] = response.Id
	}
	s.fireTrigger(t, c.process, nil, func() {
		if arrival, arrives := s.drawArrival(&c.responseLink); arrives {
			s.runAt(arrival, func() { c.receiveResponses(payload, ids) })
		}
	})
}

func (c *connection) receiveResponses(payload []byte, ids []uint64) {
	s := c.client.simulation
	if c.isClosed {
		return
	}
	for _, id := range ids {
		if _, isUnanswered := c.isCommitByID[id]; !isUnanswered {
			s.failf("%v answered request %d of client %d twice", c.process, id, c.client.number)
		}
		delete(c.isCommitByID, id)
	}
	if err := c.pooled.HandleBatch(payload); err != nil {
		s.failf("client %d cannot decode a batch of %v: %w", c.client.number, c.process, err)
	}
	clear(payload) // as a socket's buffer is reused
	c.client.wakeSignalledSleepers()
}

// hasUnansweredCommit reports whether the client of c, which may be nil, waits for the answer to a commit.
func (c *connection) hasUnansweredCommit() bool {
	if c != nil {
		for _, isCommit := range c.isCommitByID {
			if isCommit {
				return true
			}
		}
	}
	return false
}

// loseResponses breaks the connection so that requests still arrive. The client gets a reset after resetDelay, unless it
// has given the connection up by then.
func (c *connection) loseResponses(resetDelay time.Duration) {
	c.responseLink.blockedUntil = never
	c.client.simulation.runAfter(resetDelay, c.Close)
}

// FlushAndClose implements connpool.Stream.
func (c *connection) FlushAndClose() { c.Close() }

// Close implements connpool.Stream. It also stands for a reset that arrives at the client.
func (c *connection) Close() { c.closeWithCause(errConnectionClosed) }

// closeWithCause closes the client's end. The server closes the session after the requests in flight.
func (c *connection) closeWithCause(cause error) {
	s, p := c.client.simulation, c.process
	if c.isClosed {
		return
	}
	c.isClosed = true
	s.tracef("c%d loses its connection to %s: %v", c.client.number, c.pooled.GetAddress(), cause)
	c.client.runAfter(0, func() { c.pooled.HandleClose(cause) })
	if c.id == 0 {
		return
	}
	s.runAt(max(c.requestLink.lastArrival, s.now+s.drawFaultDuration()/16), func() {
		p.handleInput(clientSource, func() {
			p.connections[c.id-1] = nil
			p.node.CloseSession(c.id)
		})
	})
}
