package shard

import (
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// Prefetch loads what a message for the leader of shard is about to need. key is the first object
// that it reads, or empty.
func (h *Host) Prefetch(shard uint32, key string, depth prefetch.Depth) {
	switch l, s := h.leaders[shard], h.shards[shard]; {
	case l == nil:
	case depth == 0:
		prefetch.Struct(l)
		prefetch.Struct(s)
		if key != "" {
			s.lane.interest.Prefetch(keyspace.HashKey(key))
		}
	case depth == 1:
		prefetch.Struct(s.partition)
		prefetch.Head(l.unchosen, 256)
		prefetch.Head(l.votes, 64)
		prefetch.Head(s.undecided, 128)
		prefetch.Tail(s.records)
	case key != "" && depth == 2:
		s.partition.Prefetch(storage.Bodies, key)
	case key != "":
		s.partition.PrefetchItem(storage.Bodies, key)
	case len(l.votes) > 0 && depth == 2:
		prefetch.Struct(l.votes[0])
		prefetch.Head(s.undecided[0].encoded, 384)
	}
}
