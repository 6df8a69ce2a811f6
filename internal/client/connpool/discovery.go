package connpool

import (
	"time"
	"unique"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// rediscoveryInterval is how long an idle client stays disconnected. It learns of new servers only while it is
// connected, and all those that it knows may be replaced.
const rediscoveryInterval = time.Minute

// handleAddresses takes the addresses that the server of c has announced after its Welcome.
func (p *Pool) handleAddresses(c *Connection, batch *wire.ResponseBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.state == stateOpen && c.sessionServer.ClusterID == p.clusterID {
		p.setDiscoveredLocked(batch.Addresses)
		p.setPreferredZoneLocked(batch.PreferredZone)
		p.scheduleZoneMoveLocked(idleTimeout) // all clients get the announcement at once
	}
}

func (p *Pool) setDiscoveredLocked(addresses []string) {
	if p.config.DisableDiscovery {
		return
	}
	p.discovered = make([]string, len(addresses))
	for i, address := range addresses {
		p.discovered[i] = unique.Make(address).Value() // does not pin the frame, in each of many clients
	}
}

// scheduleRediscoveryLocked follows the loss of the session server. It starts a search once per rediscoveryInterval,
// until the client is connected.
func (p *Pool) scheduleRediscoveryLocked() {
	if p.isRediscoveryDue || p.config.DisableDiscovery {
		return
	}
	p.isRediscoveryDue = true
	p.startTimer(rediscoveryInterval, func() {
		if p.isRediscoveryDue = false; p.sessionServer.Load() != nil {
			return
		}
		if p.search == nil {
			p.startSearchLocked(nil)
		}
		p.scheduleRediscoveryLocked()
	})
}
