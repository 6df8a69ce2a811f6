package paxos

import (
	"cmp"
	"slices"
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

// estimatePromiseLatency returns the sync latency of the slowest other acceptor that candidate needs for a quorum. It
// returns 0 if the live acceptors are none.
func (r *Replica) estimatePromiseLatency(candidate uint32) time.Duration {
	links, configuration := r.executor.Links, r.log.getLastConfiguration().Configuration
	getLatency := func(m *member) time.Duration {
		if m.server == candidate { // its promise precedes phase 1a
			return 0
		}
		return links.GetSyncLatency(m.server)
	}
	var members []*member
	for _, server := range listServers(configuration) {
		m := r.newMember(server)
		m.incarnationSetIncarnation, m.isForgotten = m.incarnation, r.isExcused(server)
		m.inherited = r.host.inheritance.ListInherited(server, m.incarnation)
		members = append(members, m)
	}
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(getLatency(a), getLatency(b)) })
	quorum, promised := buildQuorum(configuration, members), memberSet(0)
	for index, m := range members {
		if m.server == r.executor.Process.Server || links.IsAlive(m.server) {
			promised |= 1 << index
		}
		if promised != 0 && quorum.isMet(promised) {
			return getLatency(m)
		}
	}
	return 0
}
