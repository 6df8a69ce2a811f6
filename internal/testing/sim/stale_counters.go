package sim

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// counterCopies has a client's last answer for each counter, by key and name. The Go client caches no counters, but
// the protocol must be safe for a client that does, or that reads a counter before it gets a prepared value.
type counterCopies map[[2]string]*wire.Response

// callReusingCounters is callServer, except that it sometimes answers the read of one counter from c.counterCopies while
// faults are injected. Each copy is reused at most once, so that a rerun gets the current value.
func (c *client) callReusingCounters(request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	s, read := c.simulation, request.GetRead()
	if !s.config.reusesCounters || len(read.GetCounters()) != 1 {
		return c.callServer(request, options)
	}
	name := [2]string{read.Keys[0], read.Counters[0]}
	if earlier := c.counterCopies[name]; earlier != nil && s.isInjectingFaults && s.random.drawBool(0.8) {
		s.counters["sim_reused_counters"]++
		delete(c.counterCopies, name)
		return earlier, true, nil
	}
	response, sent, err := c.callServer(request, options)
	if err == nil && response.Failure == nil {
		if c.counterCopies == nil {
			c.counterCopies = counterCopies{}
		}
		c.counterCopies[name] = new(wire.Response) // response is in options.Buffer
		s.decodeMessage(wire.Encode(response), c.counterCopies[name])
	}
	return response, sent, err
}
