package scheduler

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Client is the scheduler's state of one session.
type Client struct {
	Flow
	demand clientDemand
	usage  clientUsage
}

// NewClient returns the state of a session of principal, whose connection comes from address.
func (s *Scheduler) NewClient(principal, address string) *Client {
	return &Client{Flow: Flow{scheduler: s}, usage: clientUsage{principal: principal, address: address}}
}

// Close makes the next tick drop the client's waiting tasks, all of which must have a Drop function.
func (c *Client) Close() {
	for i := range c.tasks {
		c.tasks[i].Deadline = 1
	}
}

// RecordRequest takes a foreground request that has arrived. The client has pendingCount others in progress here.
func (c *Client) RecordRequest(request *wire.Request, pendingCount int) {
	c.scheduler.rate.requestedAt = c.scheduler.now
	if request.GetCall() == nil { // the worker that runs a call has a limit of its own
		c.scheduler.limiter.recordDemand(&c.demand, request, pendingCount+1)
	}
}

// WriteLimit adds the client's limit to the response to a foreground request.
func (c *Client) WriteLimit(response *wire.Response) {
	l := &c.scheduler.limiter
	response.TransactionLimit, response.IsSaturated = l.computeLimit(&c.demand), l.isSaturated
}

// RecordUsage adds a finished request to the load of the client's principal.
func (c *Client) RecordUsage(cost time.Duration, isBackground bool) {
	c.scheduler.usage.record(&c.usage, cost, isBackground)
}
