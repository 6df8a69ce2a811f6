// Package route tracks the leader of every shard. Leaders announce themselves to all servers, and a
// server that lacks a route asks for it. A route is a hint: no safety rule depends on it.
package route

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// maxUnlikelyTargetCount bounds the servers outside a shard's replica sets that one query asks. Asking all would make
// an outage cost each pair of servers a message per shard and second.
const maxUnlikelyTargetCount = 8

// target is the part of a route that every request reads. Those of all shards fit the processor's cache.
type target struct{ leader, epoch uint32 }

type entry struct {
	*target
	round           uint64
	servers         []uint32
	missingSince    time.Duration // 0 unless the shard is in Table.missing
	queryAt         time.Duration
	suggestedLeader uint32 // by another server
}

// Table has a route for each shard.
type Table struct {
	// MaxParkedCount and MaxParkedBytes limit the requests that wait for a leader.
	MaxParkedCount, MaxParkedBytes int
	parkedCount, parkedBytes       int

	process    *nodestate.State
	links      *link.Table
	targets    []target
	entries    []entry
	missing    []uint32
	hasChanged bool

	isDown     map[uint32]bool // by server: as of its link's last change
	graceUntil time.Duration
}

// NewTable returns a table with no known leader.
func NewTable(state *nodestate.State, links *link.Table) *Table {
	t := &Table{process: state, links: links, entries: make([]entry, len(state.Layout.Shards)), isDown: map[uint32]bool{}}
	t.targets = make([]target, len(t.entries))
	for shard, replicaSet := range state.Layout.Shards {
		t.entries[shard] = entry{target: &t.targets[shard], servers: replicaSet.Servers}
	}
	return t
}

// FindLeader returns the shard's leader, or 0 if none is reachable; the table then looks for one.
func (t *Table) FindLeader(shard uint32) uint32 {
	if t.isRoutable(shard) {
		return t.targets[shard].leader
	}
	if e := &t.entries[shard]; e.missingSince == 0 {
		e.missingSince, e.queryAt = t.process.Now, t.process.Now
		t.missing = append(t.missing, shard)
	}
	return 0
}

func (t *Table) isRoutable(shard uint32) bool {
	leader := t.targets[shard].leader
	return leader != 0 && t.links.IsAlive(leader)
}

// GetEpoch returns a number that changes whenever a message sent along the shard's route may have
// been lost.
func (t *Table) GetEpoch(shard uint32) uint32 { return t.targets[shard].epoch }

// GetServers returns the shard's last known replica set.
func (t *Table) GetServers(shard uint32) []uint32 { return t.entries[shard].servers }

// CheckAvailability returns a failure if the shard has had no reachable leader for timeouts.Outage. If a majority of its
// replicas is unreachable, that includes the time which the failure detector may have taken.
func (t *Table) CheckAvailability(shard uint32) *wire.Failure {
	e, now := &t.entries[shard], t.process.Now
	if t.isRoutable(shard) || e.missingSince == 0 || now-e.missingSince < timeouts.Outage-accrual.MaxTimeout || now < t.graceUntil {
		return nil
	}
	unreachable := t.ListUnreachableMajority(shard)
	if unreachable == nil && now-e.missingSince < timeouts.Outage {
		return nil
	}
	failure := wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "shard %d has no reachable leader", shard)
	failure.UnavailableShard, failure.UnreachableReplicas, failure.IsTotalOutage = new(shard), unreachable, !t.hasRoutableShard()
	return failure
}

// ListDownShards returns, in ascending order, the shards whose leader FindLeader has missed, and that are in no ordinary
// failover: a majority of their replicas is unreachable, or they have had no leader for timeouts.Stall.
func (t *Table) ListDownShards() (shards []uint32) {
	for _, shard := range t.missing {
		if !t.isRoutable(shard) && (t.process.Now-t.entries[shard].missingSince > timeouts.Stall || t.ListUnreachableMajority(shard) != nil) {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

func (t *Table) hasRoutableShard() bool {
	return slices.ContainsFunc(t.targets, func(known target) bool { return known.leader != 0 && t.links.IsAlive(known.leader) })
}

// ListUnreachableMajority returns the shard's replicas that this server cannot reach, or nil if they are too few to
// serve the shard by themselves.
func (t *Table) ListUnreachableMajority(shard uint32) (endpoints []*wire.Endpoint) {
	servers := t.GetServers(shard)
	for _, id := range servers {
		if server := t.process.Layout.FindServer(id); server != nil && !t.links.IsAlive(id) {
			endpoints = append(endpoints, &wire.Endpoint{Address: server.Address, HttpAddress: server.HttpAddress})
		}
	}
	if 2*len(endpoints) <= len(servers) {
		return nil
	}
	return endpoints
}

// CountRoutable returns the number of shards with a reachable leader, and looks for the others.
func (t *Table) CountRoutable() (count int) {
	for shard := range t.entries {
		if t.FindLeader(uint32(shard)) != 0 {
			count++
		}
	}
	return count
}

// TakeChange reports whether any route or epoch has changed since the last call.
func (t *Table) TakeChange() bool {
	hasChanged := t.hasChanged
	t.hasChanged = false
	return hasChanged
}

// HandleRoute records an announcement by a current or former leader.
func (t *Table) HandleRoute(from uint32, route *wire.Route) {
	e := &t.entries[route.Shard]
	switch {
	case route.Leader == 0:
		t.HandleNotLeader(from, route.Shard)
		if suggested := route.SuggestedLeader; e.missingSince != 0 && suggested != e.suggestedLeader && suggested != 0 {
			e.suggestedLeader, e.queryAt = suggested, t.process.Now
		}
	case route.Round >= e.round || !t.isRoutable(route.Shard):
		if e.leader != route.Leader || e.round != route.Round {
			e.epoch++
		}
		e.leader, e.round, e.servers = route.Leader, route.Round, route.Servers
		t.hasChanged = true
	}
}

// HandleNotLeader records that from has refused a request because it does not lead the shard.
func (t *Table) HandleNotLeader(from, shard uint32) {
	if e := &t.entries[shard]; e.leader == from {
		e.leader = 0
		e.epoch++
		t.hasChanged = true
		t.FindLeader(shard)
	}
}

// HandleLinkChange invalidates what was sent to server, if it was reset or is not alive.
func (t *Table) HandleLinkChange(server uint32, isReset bool) {
	t.hasChanged = true
	if t.links.IsIsolated() && t.links.IsAlive(server) {
		// The time for which this server was cut off says nothing about the shards. Peers forward
		// commits to it from its first link on, before its other links and routes have returned.
		for _, shard := range t.missing {
			t.entries[shard].missingSince, t.entries[shard].queryAt = t.process.Now, t.process.Now
		}
	}
	isAlive := t.links.IsAlive(server)
	if isAlive && t.isDown[server] {
		t.handleReturn(server)
	}
	if t.isDown[server] = !isAlive; isAlive && !isReset {
		return
	}
	for shard := range t.entries {
		if e := &t.entries[shard]; e.leader == server {
			e.epoch++
			t.FindLeader(uint32(shard))
		}
	}
}

// handleReturn asks server for the missing routes, and postpones refusals until the other links have
// had time to return. A flapping link cannot postpone them for good.
func (t *Table) handleReturn(server uint32) {
	if len(t.missing) == 0 {
		return
	}
	batch := t.links.Send(server)
	batch.RouteQueries = append(batch.RouteQueries, t.missing...)
	if now := t.process.Now; now > t.graceUntil+timeouts.Outage {
		t.graceUntil = now + timeouts.Settling
	}
}

// Tick asks for the missing routes: the replica set at first, later also other servers in turn.
func (t *Table) Tick() {
	t.missing = slices.DeleteFunc(t.missing, func(shard uint32) bool {
		e := &t.entries[shard]
		if t.isRoutable(shard) {
			e.missingSince = 0
			return true
		}
		if t.process.Now >= e.queryAt {
			t.sendQueries(shard, e)
		}
		return false
	})
}

func (t *Table) sendQueries(shard uint32, e *entry) {
	missingDuration := t.process.Now - e.missingSince
	e.queryAt = t.process.Now + min(max(missingDuration/2, timeouts.Poll), timeouts.Settling)
	layout := t.process.Layout
	targets := slices.Concat(e.servers, layout.Shards[shard].Servers, []uint32{e.suggestedLeader})
	if missingDuration > timeouts.Settling { // the same ones for all shards, so that their queries share frames
		first := int(t.process.Server) + int(t.process.Now/timeouts.Settling)*maxUnlikelyTargetCount
		for offset := range maxUnlikelyTargetCount {
			targets = append(targets, layout.Servers[(first+offset)%len(layout.Servers)].Id)
		}
	}
	slices.Sort(targets)
	for _, server := range slices.Compact(targets) {
		if layout.FindServer(server) != nil && !t.links.IsSuspected(server) {
			batch := t.links.Send(server)
			batch.RouteQueries = append(batch.RouteQueries, shard)
		}
	}
}

// SuggestLeader answers a query for a shard that this server does not lead, if it knows a leader that the layout does not name.
func (t *Table) SuggestLeader(from, shard uint32) {
	leader := t.targets[shard].leader
	if t.isRoutable(shard) && leader != t.process.Server && !slices.Contains(t.process.Layout.Shards[shard].Servers, leader) {
		batch := t.links.Send(from)
		batch.Routes = append(batch.Routes, &wire.Route{Shard: shard, SuggestedLeader: leader})
	}
}
