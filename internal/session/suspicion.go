package session

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A client cannot tell a failed server from a lost packet until silenceTicks have passed. Other servers
// can, and list the unresponsive ones in each batch. So a client whose ping is late asks another
// server, the witness, and gives up a connection as soon as the two agree.
const (
	// A reported server has confirmationTimeout plus two round trips to answer a ping.
	confirmationTimeout = 5 * time.Millisecond
	// A server that answers although it is reported is pinged at most once per reportInterval.
	reportInterval = 50 * time.Millisecond
)

// witnessDialTicks are the silent ticks at which a client without a witness dials one.
var witnessDialTicks = []int{pingTicks + 1, pingTicks + 3, pingTicks + 5}

// listOpenConnectionsLocked returns the home connection and the direct ones.
func (s *Session) listOpenConnectionsLocked() (connections []*connection) {
	if home := s.current.Load(); home != nil {
		connections = append(connections, home)
	}
	for _, server := range s.directServers {
		if c := server.findConnection(); c != nil {
			connections = append(connections, c)
		}
	}
	return connections
}

// consultWitness is called on each tick for which the ping of late has been unanswered too long.
func (s *Session) consultWitness(late *connection, silentTicks int) {
	s.mutex.Lock()
	connections := slices.DeleteFunc(s.listOpenConnectionsLocked(), func(c *connection) bool { return !c.isResponsive() })
	var addresses []string
	if len(connections) == 0 && s.current.Load() == late && slices.Contains(witnessDialTicks, silentTicks) {
		addresses = s.listAddressesLocked(late)
	}
	s.mutex.Unlock()
	if len(connections) > 0 {
		connections[rand.N(len(connections))].sendPing()
	} else if len(addresses) > 0 {
		if c := s.getDirectConnection(s.lifetime, addresses[0], late.home.ClusterID); c != nil {
			c.sendPing()
		}
	}
}

// handleUnresponsiveServers follows each batch in which witness lists servers.
func (s *Session) handleUnresponsiveServers(witness *connection, servers []uint32) {
	now := s.GetMonotonicTime()
	if slices.Equal(servers, witness.listedServers) && now-witness.listedAt < reportInterval {
		return
	}
	witness.listedServers, witness.listedAt = servers, now
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.listOpenConnectionsLocked() {
		if c.home.ClusterID == witness.home.ClusterID && slices.Contains(servers, c.server) {
			if !c.isDirect {
				s.witnessAddress = witness.address
			}
			c.confirmSilence()
		}
	}
}

// confirmSilence gives c up unless its server answers a ping soon.
func (c *connection) confirmSilence() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if c.pending == nil || c.isConfirming || c.pendingBytes >= uploadBytesPerTick {
		return
	}
	c.isConfirming = true
	c.addPingLocked()
	sentAt := c.pingSentAt
	time.AfterFunc(sentAt+confirmationTimeout+2*c.roundTrip-c.session.GetMonotonicTime(), func() {
		c.mutex.Lock()
		isSilent := c.pingSentAt == sentAt
		if c.isConfirming = false; isSilent {
			c.silentTicks = max(c.silentTicks, silenceTicks+1)
		}
		c.mutex.Unlock()
		if isSilent {
			c.session.handleSilence(c, 0)
		}
	})
}

func (c *connection) sendPing() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.addPingLocked()
}

// addPingLocked adds a ping to the batch and makes that due, unless a ping is unanswered.
func (c *connection) addPingLocked() {
	if c.pingSentAt == 0 {
		c.openBatchLocked().AppendFlag(batchPingField)
		c.isDue, c.pingSentAt = true, c.session.GetMonotonicTime()
	}
}

// isResponsive reports whether c is a good choice for a request that any server can serve.
func (c *connection) isResponsive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending != nil && c.pingSentAt == 0 && !c.isUnhealthyHome.Load()
}
