// Package inheritance lets the successor of a cleanly stopped process take over its vote (S11).
//
// A stop record proves that a disk has everything that its process ever acknowledged. But the disk may be
// copied, so the record names grantors, which ensure that at most one process uses it:
//
//  1. A process stops replying for good, and then syncs a record that names a fixed set of incarnations.
//  2. Its successor inherits its vote once a strict majority of those have granted the record to it.
//  3. A grantor grants each record to one process. It answers only for its own incarnation and for those
//     that it has inherited, and passes its grants on in its own stop record.
//
// spec/membership/inheritance.go is the model.
package inheritance

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

const (
	// maxIncarnationCount is how many clean restarts in a row a vote survives while its shard has no leader.
	maxIncarnationCount = 64
	// maxClaimCount is how many clean restarts in a row a vote survives while its grantors are down. A
	// grantor keeps as many grants per server.
	maxClaimCount = 8
	// maxAnnouncementCount is per server. Late batches of its dead processes must not displace the live one's.
	maxAnnouncementCount = 4
)

// Table is one process's state as a successor and as a grantor, and what its peers have inherited. It
// needs no timer: a link loses messages only with a reset, after which they are sent again.
type Table struct {
	process *nodestate.State
	links   *link.Table

	// claims starts with the predecessor's record. The claims that the predecessor had not completed follow,
	// and each is pursued only after those before it.
	claims          []*wire.InheritanceClaim
	grantingServers []uint32                  // of the first claim
	grants          []*wire.InheritanceGrant  // those with the highest stop times of each server
	announcements   map[uint32][]announcement // by server, this one included; newest first
	lastGrantors    []*wire.Voter             // see updateLastGrantors; at first the predecessor's
	livePeers       []uint32
	recentPeers     []uint32 // the servers whose links were alive, in the order of their loss
}

// announcement says that successor also votes as each of inherited.
type announcement struct {
	successor uint64
	inherited []uint64
}

// NewTable returns the table of a process that has inherited nothing.
func NewTable(state *nodestate.State, links *link.Table) *Table {
	return &Table{process: state, links: links, announcements: map[uint32][]announcement{}}
}

// ClaimRecord makes the process ask for the vote of record, whose state it has recovered completely.
// It precedes all other calls.
func (t *Table) ClaimRecord(record *wire.StopRecord) {
	t.grants, t.lastGrantors = record.Grants, record.Grantors
	t.claims = slices.Insert(record.PendingClaims, 0, &wire.InheritanceClaim{
		Successor: t.process.Incarnation, StopTime: record.Time,
		Incarnations: record.Incarnations, Grantors: record.Grantors,
	})
}

// ListInherited returns the incarnations whose votes the given process of server is known to have inherited.
func (t *Table) ListInherited(server uint32, incarnation uint64) []uint64 {
	for _, a := range t.announcements[server] {
		if a.successor == incarnation {
			return a.inherited
		}
	}
	return nil
}

func (t *Table) listOwnInherited() []uint64 {
	return t.ListInherited(t.process.Server, t.process.Incarnation)
}

// BuildStopRecord returns the record of a process that will send nothing more.
func (t *Table) BuildStopRecord() *wire.StopRecord {
	t.updateLastGrantors()
	incarnations := slices.Concat([]uint64{t.process.Incarnation}, t.listOwnInherited())
	return &wire.StopRecord{
		Time: t.process.GetClusterTime(), Incarnations: incarnations[:min(len(incarnations), maxIncarnationCount)],
		Grantors: t.lastGrantors, Grants: slices.Clone(t.grants),
		PendingClaims: t.claims[:min(len(t.claims), maxClaimCount-1)],
	}
}

// chooseGrantors returns the live replication peers; any set would be safe. It omits the late and the
// degraded ones, unless none would remain. A late one may just have failed. A degraded one may be stopping,
// and two processes that named each other could each need the other's grant first.
func (t *Table) chooseGrantors() []*wire.Voter {
	var responsive, others []*wire.Voter
	for _, server := range t.process.Layout.Servers {
		id := server.Id
		if id == t.process.Server || !t.links.IsReplicationPeer(id) || !t.links.IsAlive(id) || t.process.Layout.IsForgotten(id) {
			continue
		}
		if grantor := (&wire.Voter{Server: id, Incarnation: t.links.GetIncarnation(id)}); t.links.IsResponsive(id) {
			responsive = append(responsive, grantor)
		} else {
			others = append(others, grantor)
		}
	}
	if len(responsive) == 0 {
		return others
	}
	return responsive
}

// chooseRecentGrantors is for a process that reaches no peer, and cannot tell which of them have failed. It returns the
// 2F-1 replication peers whose links it has lost last, whose majority is the F that a quorum needs anyway. It omits
// the degraded ones, which may have stopped, and keeps the count odd.
func (t *Table) chooseRecentGrantors() (grantors []*wire.Voter) {
	for _, id := range slices.Backward(t.recentPeers) {
		if t.links.IsReplicationPeer(id) && !t.links.IsDegraded(id) && !t.process.Layout.IsForgotten(id) {
			grantors = append(grantors, &wire.Voter{Server: id, Incarnation: t.links.GetIncarnation(id)})
		}
	}
	majority := min(int(t.process.Layout.FaultTolerance), (len(grantors)+1)/2)
	return grantors[:max(2*majority-1, 0)]
}

func (t *Table) recordLiveness(server uint32) {
	isServer := func(id uint32) bool { return id == server }
	switch isAlive, wasAlive := t.links.IsAlive(server), slices.Contains(t.livePeers, server); {
	case server == t.process.Server:
	case isAlive && !wasAlive:
		t.livePeers = append(t.livePeers, server)
	case wasAlive && !isAlive:
		t.livePeers = slices.DeleteFunc(t.livePeers, isServer)
		t.recentPeers = append(slices.DeleteFunc(t.recentPeers, isServer), server)
	}
}

// updateLastGrantors keeps the earlier set if it finds none, because nobody could grant a record without grantors.
func (t *Table) updateLastGrantors() {
	grantors := t.chooseGrantors()
	if len(grantors) == 0 {
		grantors = t.chooseRecentGrantors()
	}
	if len(grantors) > 0 {
		t.lastGrantors = grantors
	}
}

// HandleLinkChange sends server this process's request or announcement again.
func (t *Table) HandleLinkChange(server uint32) {
	t.recordLiveness(server)
	t.updateLastGrantors()
	t.sendRequest(server)
	t.sendAnnouncement(server)
}

// HandleMessage processes a message from the given process of server from. It returns the servers for
// which the result of ListInherited has changed.
func (t *Table) HandleMessage(from uint32, incarnation uint64, message *wire.Inheritance) (changed []uint32) {
	if message.StopTime != 0 && t.grantRecord(from, message) {
		t.openMessage(from).GrantedSuccessor = message.Successor
	}
	if t.countGrant(from, message.GrantedSuccessor) {
		t.completeClaim()
		changed = append(changed, t.process.Server)
	}
	if len(message.InheritedIncarnations) > len(t.ListInherited(from, incarnation)) {
		t.addAnnouncement(from, announcement{incarnation, message.InheritedIncarnations})
		t.sendRequest(from) // it can now answer for a grantor that has restarted
		changed = append(changed, from)
	}
	return changed
}

// grantRecord reports whether the request's successor may use the requested record of server. It refuses a
// record that precedes maxClaimCount granted ones, because it may have dropped that record's grant.
func (t *Table) grantRecord(server uint32, request *wire.Inheritance) bool {
	grantor := request.GrantorIncarnation
	if grantor != t.process.Incarnation && !slices.Contains(t.listOwnInherited(), grantor) {
		return false
	}
	var stopTimes []uint64
	for _, grant := range t.grants {
		if grant.Server == server && grant.StopTime == request.StopTime {
			return grant.Successor == request.Successor
		} else if grant.Server == server {
			stopTimes = append(stopTimes, grant.StopTime)
		}
	}
	if len(stopTimes) >= maxClaimCount {
		oldest := slices.Min(stopTimes)
		if request.StopTime < oldest {
			return false
		}
		t.grants = slices.DeleteFunc(t.grants, func(g *wire.InheritanceGrant) bool {
			return g.Server == server && g.StopTime == oldest
		})
	}
	grant := &wire.InheritanceGrant{Server: server, StopTime: request.StopTime, Successor: request.Successor}
	t.grants = append(t.grants, grant)
	return true
}

// countGrant reports whether server's grant to successor gives the first claim a strict majority of its grantors.
func (t *Table) countGrant(server uint32, successor uint64) bool {
	if t.findPendingGrantor(server) == nil || successor != t.claims[0].Successor {
		return false
	}
	t.grantingServers = append(t.grantingServers, server)
	return 2*len(t.grantingServers) > len(t.claims[0].Grantors)
}

// completeClaim takes the vote of the first claim, and starts the next claim.
func (t *Table) completeClaim() {
	inherited := slices.Concat(t.listOwnInherited(), t.claims[0].Incarnations)
	t.addAnnouncement(t.process.Server, announcement{t.process.Incarnation, inherited})
	t.claims, t.grantingServers = t.claims[1:], nil
	t.process.Counters.InheritedVotes++
	for _, peer := range t.process.Layout.Servers {
		t.HandleLinkChange(peer.Id)
	}
}

// findPendingGrantor returns the first claim's grantor on server, or nil if there is none or it has granted.
func (t *Table) findPendingGrantor(server uint32) *wire.Voter {
	if len(t.claims) == 0 || slices.Contains(t.grantingServers, server) {
		return nil
	}
	for _, grantor := range t.claims[0].Grantors {
		if grantor.Server == server {
			return grantor
		}
	}
	return nil
}

// addAnnouncement drops the earlier announcements of the same process and of its predecessors.
func (t *Table) addAnnouncement(server uint32, added announcement) {
	kept := slices.DeleteFunc(t.announcements[server], func(a announcement) bool {
		return a.successor == added.successor || slices.Contains(added.inherited, a.successor)
	})
	t.announcements[server] = slices.Insert(kept[:min(len(kept), maxAnnouncementCount-1)], 0, added)
}

func (t *Table) sendRequest(server uint32) {
	if grantor := t.findPendingGrantor(server); grantor != nil && t.links.IsAlive(server) {
		request, claim := t.openMessage(server), t.claims[0]
		request.StopTime, request.Successor, request.GrantorIncarnation = claim.StopTime, claim.Successor, grantor.Incarnation
	}
}

func (t *Table) sendAnnouncement(server uint32) {
	if inherited := t.listOwnInherited(); inherited != nil && server != t.process.Server && t.links.IsAlive(server) {
		t.openMessage(server).InheritedIncarnations = inherited
	}
}

func (t *Table) openMessage(server uint32) *wire.Inheritance {
	batch := t.links.Send(server)
	if batch.Inheritance == nil {
		batch.Inheritance = &wire.Inheritance{}
	}
	return batch.Inheritance
}
