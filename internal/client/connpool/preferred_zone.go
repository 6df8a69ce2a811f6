package connpool

import (
	"context"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// preferredZoneState is the part of a Pool that moves its session to the zone of the leaders, if the cluster has one. Wherever
// the client is, a request then crosses between zones at most once.
type preferredZoneState struct {
	preferredServers   []uint32
	preferredAddresses []string
	isMoveScheduled    bool
	advisedServer      uint32 // see followAdvice; 0 once a session server is adopted
}

// setPreferredZoneLocked takes the zone, which may be nil, of a Welcome or an announcement.
func (p *Pool) setPreferredZoneLocked(zone *wire.ZoneServers) {
	if p.config.DisableDiscovery {
		return
	}
	p.preferredServers, p.preferredAddresses = slices.Clone(zone.GetIds()), nil
	for _, address := range zone.GetAddresses() {
		p.preferredAddresses = append(p.preferredAddresses, unique.Make(address).Value())
	}
}

func (p *Pool) isOutsidePreferredZoneLocked(c *Connection) bool {
	return c != nil && len(p.preferredServers) > 0 && !slices.Contains(p.preferredServers, c.server)
}

// isStandbyPreferredLocked reports whether the standby is the advised server, or only it is in the preferred zone.
func (p *Pool) isStandbyPreferredLocked(sessionServer *Connection) bool {
	return p.standby != nil && (p.advisedServer != 0 && p.standby.server == p.advisedServer ||
		p.isOutsidePreferredZoneLocked(sessionServer) && !p.isOutsidePreferredZoneLocked(p.standby))
}

// followAdvice dials the server that c has advised, once.
func (p *Pool) followAdvice(c *Connection, advised *wire.AdvisedServer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c == p.sessionServer.Load() && p.search == nil && !p.config.DisableDiscovery {
		p.advisedServer = advised.Id
		p.startSearchAmongLocked(c, []string{strings.Clone(advised.Address)})
	}
}

// drawPreferredAddressLocked returns "" if no zone is preferred.
func (p *Pool) drawPreferredAddressLocked() string {
	if len(p.preferredAddresses) == 0 {
		return ""
	}
	return p.preferredAddresses[p.random.IntN(len(p.preferredAddresses))]
}

func (p *Pool) startZoneMoveLocked() {
	if c := p.sessionServer.Load(); p.search == nil && p.isOutsidePreferredZoneLocked(c) {
		p.startSearchAmongLocked(c, []string{p.drawPreferredAddressLocked()})
	}
}

// WaitForPreferredZone lets a new pool finish its move before its first calls, unless that zone is slow to answer.
func (p *Pool) WaitForPreferredZone(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startZoneMoveLocked(); p.search != nil && len(p.preferredServers) > 0 {
		_ = p.waitForSearchLocked(ctx, p.search.startedAt+2*timeouts.Stall) // the session server stays usable
	}
}

// scheduleZoneMoveLocked dials one server of the preferred zone within maxDelay, and then about once per idleTimeout, while
// the session server is outside that zone.
func (p *Pool) scheduleZoneMoveLocked(maxDelay time.Duration) {
	if p.isMoveScheduled || !p.isOutsidePreferredZoneLocked(p.sessionServer.Load()) {
		return
	}
	p.isMoveScheduled = true
	p.startTimer(maxDelay/2+p.drawDelay(maxDelay/2+1), func() {
		p.startZoneMoveLocked()
		p.isMoveScheduled = false
		p.scheduleZoneMoveLocked(idleTimeout)
	})
}
