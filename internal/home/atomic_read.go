package home

import (
	"github.com/dalmoor-freight/qgraph/internal/link"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// atomicRead is the state of a traversal that tries to need no validation (S8, spec/read).
//
// Each item is current when its leader reads it, which is after the request arrived. It was current
// at the arrival too if the leader wrote it before a flush that this server had received by then. A
// single first key, the anchor, is exempt: the instant of its read takes the role of the arrival.
// Every leader confirms its ballot afterwards. The methods accept a nil receiver, for an ordinary read.
type atomicRead struct {
	knownFlushes []link.FlushID // by server, when the request arrived
	// unconfirmed has the leaders of earlier rounds. The last round confirms them, so that a traversal
	// waits for one confirmation and not for one per level.
	unconfirmed []shardLeader
	isBroken    bool // an item may be too new, so the client has to validate
}

type shardLeader struct {
	shard       uint32
	leaderIndex uint64
}

func (h *Home) startAtomicRead() *atomicRead {
	return &atomicRead{knownFlushes: h.links.ListReceivedFlushes()}
}

func (a *atomicRead) isIntact() bool { return a != nil && !a.isBroken }

// planRound returns reads, and in the last round an empty validation for each unconfirmed leader.
func (a *atomicRead) planRound(reads []call, isAnchor, isLast bool) []call {
	if !a.isIntact() {
		return reads
	}
	for i := range reads {
		reads[i].request.IsAnchor, reads[i].request.ConfirmsBallot = isAnchor, isLast
	}
	if !isLast || len(a.unconfirmed) == 0 {
		return reads
	}
	calls, emptyPart := append(reads, make([]call, len(a.unconfirmed))...), &wire.Part{}
	for i, leader := range a.unconfirmed {
		c := &calls[len(reads)+i]
		c.request.Shard, c.request.Validate, c.expectedLeaderIndex = leader.shard, emptyPart, leader.leaderIndex
	}
	a.unconfirmed = nil
	return calls
}

// setKnownRound precedes each sending of c, because a failover changes its server.
func (a *atomicRead) setKnownRound(c *call) {
	if !a.isIntact() || c.request.Read == nil {
		return
	}
	var known link.FlushID
	if int(c.server) < len(a.knownFlushes) && !c.request.IsAnchor {
		known = a.knownFlushes[c.server]
	}
	c.request.KnownIncarnation, c.request.KnownRound = known.Incarnation, known.Round
}

// recordResponse takes the successful response to c.
func (a *atomicRead) recordResponse(c *call, response *wire.ShardResponse) {
	switch {
	case !a.isIntact():
	case c.request.Read == nil:
		a.isBroken = response.LeaderIndex != c.expectedLeaderIndex
	case response.LeaderIndex == 0:
		a.isBroken = true
	case !c.request.ConfirmsBallot:
		a.unconfirmed = append(a.unconfirmed, shardLeader{c.request.Shard, response.LeaderIndex})
	}
}
