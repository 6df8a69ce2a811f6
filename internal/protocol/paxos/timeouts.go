package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

// exchangeCount is a timeout as a number of exchanges: a message to an acceptor, and its reply.
type exchangeCount int

const (
	// electionTimeout allows for a pre-vote and phase 1. Replicas that lose their leader campaign half of it apart.
	electionTimeout exchangeCount = 4
	// replyTimeout is how long a leader waits for an acknowledgement, a live quorum or the end of a leadership transfer, and
	// a follower for its leader's probe after a link reset.
	replyTimeout exchangeCount = 12
)

// getTimeout converts count with the slowest link that a quorum may use. Only one exchange is expected to take a whole
// retransmission timeout, and no timeout allows for more syncs than an election's, so one stall inflates none for long.
func (r *Replica) getTimeout(count exchangeCount) time.Duration {
	var networkTime time.Duration
	for _, server := range r.getDesiredServers() {
		if links := r.executor.Links; links.IsAlive(server) {
			baselineTime := time.Duration(count-1) * links.GetRoundTrip(server)
			networkTime = max(networkTime, baselineTime+links.GetRetransmissionTimeout(server))
		}
	}
	syncTime := time.Duration(min(count, electionTimeout)) * r.host.EstimateSyncLatency()
	return time.Duration(count)*link.TickInterval + networkTime + syncTime
}
