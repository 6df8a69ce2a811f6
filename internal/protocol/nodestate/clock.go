package nodestate

import "time"

// Cluster time is the highest that any server has reached, so one clock that runs ahead would shorten every
// retention period. A server therefore limits what its own clock adds (journal/cluster-time.md).
const (
	// maxClockStep is the most that one step of the monotonic clock adds. After a longer pause the
	// server learns the time from its peers.
	maxClockStep = 10 * time.Second
	// A peer confirms this server's clock unless that has gained maxClockLead on the peer's, beyond a
	// drift of one part in driftDivisor.
	maxClockLead = time.Minute
	driftDivisor = 1000
	// clockCheckInterval is the local time between two counts of the confirming peers.
	clockCheckInterval = 100 * time.Millisecond
)

// clockMonitor compares the local monotonic clock with those of the peers.
type clockMonitor struct {
	elapsed       time.Duration // the sum of the local steps, each limited to maxClockStep
	checkedAt     time.Duration // a value of elapsed
	isUnconfirmed bool
	peers         map[uint32]peerClock // by server
}

type peerClock struct {
	incarnation uint64
	reading     time.Duration // the last that the peer has reported
	confirmed   time.Duration // the part of clockMonitor.elapsed that the peer's clock accounts for
}

// SetTime advances Now. Cluster time advances with it only while F peers confirm the local clock. A
// server that hears fewer has no quorum, and one whose clock is fast follows the times that it hears.
func (s *State) SetTime(now time.Duration) {
	if now <= s.Now {
		return
	}
	m, step := &s.clocks, min(now-s.Now, maxClockStep)
	if m.elapsed += step; m.elapsed-m.checkedAt >= clockCheckInterval {
		m.checkedAt = m.elapsed
		m.isUnconfirmed = m.elapsed > maxClockLead && m.countConfirmingPeers() < s.Layout.GetFaultTolerance()
	}
	if m.isUnconfirmed {
		step = min(step, time.Microsecond)
	}
	s.clusterTimeOffset -= (now - s.Now - step).Microseconds()
	s.Now = now
}

func (m *clockMonitor) countConfirmingPeers() (count uint32) {
	for _, peer := range m.peers {
		if m.elapsed-peer.confirmed < maxClockLead {
			count++
		}
	}
	return count
}

// ObservePeerClock records that a process of server has reported reading as its Now. A reading of 0 stands
// for a server that reports none, which confirms any clock.
func (s *State) ObservePeerClock(server uint32, incarnation uint64, reading time.Duration) {
	m := &s.clocks
	if m.peers == nil {
		m.peers = map[uint32]peerClock{}
	}
	next := peerClock{incarnation: incarnation, reading: reading, confirmed: m.elapsed}
	if previous := m.peers[server]; previous.incarnation == incarnation && reading != 0 {
		advance := reading - previous.reading
		next.confirmed = min(m.elapsed, previous.confirmed+advance+advance/driftDivisor)
	}
	m.peers[server] = next
}
