package sim

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// connection is a client's session with one process. Each direction keeps its order.
type connection struct {
	client   *client
	process  *process
	id       uint32
	home     *txn.Home
	openedAt time.Duration
	calls    []*call
	outgoing *wire.RequestBatch

	requestLink, responseLink link
	isClosed                  bool // at the client
}

type call struct {
	task     *task
	request  *wire.Request
	response *wire.Response
}

// openBatch returns the batch that is sent once the tasks that can run now have blocked.
func (c *connection) openBatch() *wire.RequestBatch {
	if c.outgoing == nil {
		c.outgoing = &wire.RequestBatch{}
		c.client.simulation.runAfter(time.Microsecond, c.sendRequests)
	}
	return c.outgoing
}

func (c *connection) sendRequests() {
	s, p, sent := c.client.simulation, c.process, c.outgoing
	c.outgoing = nil
	arrival, arrives := s.drawArrival(&c.requestLink)
	if !arrives || c.isClosed {
		return
	}
	s.traceMessage(c, "->", sent)
	received := &wire.RequestBatch{}
	s.decodeMessage(s.encodeMessage(sent), received)
	for _, request := range received.Requests {
		if failure := wire.CheckRequest(request, c.home.ShardCount); failure != nil {
			s.failf("client %d sent an invalid request: %s", c.client.number, failure.Message)
			return
		}
	}
	s.runAt(arrival, func() {
		p.handleInput(clientSource, func() {
			if p.connections[c.id-1] != nil {
				p.node.HandleRequests(c.id, received)
			}
		})
	})
}

func (c *connection) sendResponses(sent *wire.ResponseBatch) {
	s := c.client.simulation
	s.traceMessage(c, "<-", sent)
	isCommitted := func(response *wire.Response) bool { return len(response.VoteIndexes) > 0 }
	t := s.takeTrigger(func(step protocolStep) bool {
		return step.name == replyStep.name && slices.ContainsFunc(sent.Responses, isCommitted)
	})
	if t != nil && t.losesMessage {
		c.loseResponses(s.drawFaultDuration())
	}
	s.fireTrigger(t, c.process, nil, func() {
		if arrival, arrives := s.drawArrival(&c.responseLink); arrives {
			received := &wire.ResponseBatch{}
			s.decodeMessage(s.encodeMessage(sent), received)
			s.runAt(arrival, func() { c.handleResponses(received) })
		}
	})
}

func (c *connection) findCall(id uint64) int {
	return slices.IndexFunc(c.calls, func(pending *call) bool { return pending.request.Id == id })
}

func (c *connection) handleResponses(batch *wire.ResponseBatch) {
	s := c.client.simulation
	if c.isClosed {
		return
	}
	c.client.setClusterTime(batch.Time)
	for _, response := range batch.Responses {
		index := c.findCall(response.Id)
		if index < 0 {
			s.failf("%v answered request %d of client %d twice", c.process, response.Id, c.client.number)
			return
		}
		answered := c.calls[index]
		c.calls = slices.Delete(c.calls, index, index+1)
		if answered.response = response; answered.task != nil {
			answered.task.wakeAt(s.now)
		}
	}
	if homeConnection := c.client.connection; homeConnection != nil {
		homeConnection.home.Cache.Invalidate(batch)
	}
	c.client.engine.DeliverWatchFrames(batch)
	c.client.wakeSleepers()
}

// checkSilence stands for the client's pings.
func (c *connection) checkSilence(wasSilent bool) {
	s := c.client.simulation
	isSilent := c.process.isDead || c.process.isPaused() || s.now < c.responseLink.blockedUntil
	if isSilent && wasSilent {
		c.closeAtClient()
	} else if !c.isClosed {
		s.runAfter(s.random.drawAround(silenceCheckInterval), func() { c.checkSilence(isSilent) })
	}
}

// loseResponses breaks the connection so that requests still arrive until the client notices.
func (c *connection) loseResponses(detectionDelay time.Duration) {
	c.responseLink.blockedUntil = never
	c.client.simulation.runAfter(detectionDelay, c.closeAtClient)
}

// closeAtClient fails the calls. The server closes the session after the requests in flight.
func (c *connection) closeAtClient() {
	s, p := c.client.simulation, c.process
	if c.isClosed {
		return
	}
	s.tracef("c%d loses its connection to %v", c.client.number, p)
	if c.isClosed = true; c.client.connection == c {
		c.client.connection = nil
	}
	c.client.engine.WakeWatchers()
	c.client.wakeSleepers()
	for _, pending := range c.calls {
		if pending.task != nil {
			pending.task.wakeAt(s.now)
		}
	}
	s.runAt(max(c.requestLink.lastArrival, s.now+s.drawFaultDuration()/16), func() {
		p.handleInput(clientSource, func() {
			p.connections[c.id-1] = nil
			p.node.CloseSession(c.id)
		})
	})
}
