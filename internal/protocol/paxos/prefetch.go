package paxos

import (
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// applyWindow is how many replicas have the memory for applying their entries in flight together.
	applyWindow = 12
	// Applying reads memory that is this many pointers from a replica.
	applyDepthCount prefetch.Depth = 6
)

// Prefetch loads what a message for shard is about to need.
func (h *Host) Prefetch(shard uint32, kind wire.MessageKind, depth prefetch.Depth) {
	if depth > 1 {
		return
	}
	switch r := h.replicas[shard]; {
	case r == nil || kind == wire.KindAcknowledge:
	case depth == 0:
		prefetch.Struct(r)
	case kind == wire.KindAccept:
		prefetch.Tail(r.log.entries)
	case r.proposer == nil:
	case kind == wire.KindShardRequest:
		prefetch.Struct(&r.proposer.phase)
	case kind == wire.KindAccepted:
		prefetch.Struct(r.proposer)
	default:
		prefetch.Struct(r.proposer)
		prefetch.Head(r.log.entries)
		prefetch.Tail(r.log.entries)
	}
}

// prefetchContinuations loads what phase 2b is about to need.
func (l *Executor) prefetchContinuations(continuations []continuation) {
	for i := range continuations {
		if c := &continuations[i]; c.sequence > l.continuedSequence || c.replica == nil {
			break
		} else if c.server == l.Process.Server {
			prefetch.Struct(c.replica)
		} else {
			prefetch.Struct(&c.replica.promise)
		}
	}
}

// prefetchApply loads what applying the next entries up to chosenIndex is about to need.
func (r *Replica) prefetchApply(chosenIndex uint64, depth prefetch.Depth) {
	if chosenIndex <= r.appliedIndex {
		return
	}
	r.prefetchedIndex = min(chosenIndex, r.appliedIndex+prefetch.Window)
	r.machine.PrefetchApply(r.prefetchedIndex, depth)
	entries := r.log.entries[r.appliedIndex-r.log.baseIndex : r.prefetchedIndex-r.log.baseIndex]
	switch depth {
	case 0:
		prefetch.All(entries)
	case 1:
		for i := range entries {
			if r.proposer == nil {
				prefetch.All(entries[i].data)
			} else { // a leader has its votes in memory, and other entries are short
				prefetch.Struct(&entries[i].data[0])
			}
		}
	}
}
