package paxos

import "github.com/dalmoor-freight/qgraph/internal/prefetch"

// Prefetch loads what a message for shard is about to need.
func (h *Host) Prefetch(shard uint32, depth prefetch.Depth) {
	switch r := h.replicas[shard]; {
	case depth == 0 || r == nil:
		prefetch.Struct(r)
	case depth == 1:
		prefetch.Tail(r.log.entries)
		prefetch.Struct(r.proposer)
	case depth == 2 && r.proposer != nil:
		prefetch.Head(r.log.entries, 256)
	}
}

// prefetchBacklog loads the entries that applyBacklog is about to read.
func (r *Replica) prefetchBacklog() {
	const maxBytesPerEntry = 512
	if r.chosenIndex <= r.appliedIndex {
		return
	}
	entries := r.log.entries[r.appliedIndex-r.log.baseIndex : r.chosenIndex-r.log.baseIndex]
	prefetch.Head(entries[:len(entries):len(entries)], 4096)
	for i := range min(len(entries), 64) {
		prefetch.Head(entries[i].data, maxBytesPerEntry)
	}
}
