package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// maxPrefetchedKeys of each message are loaded together with those of the other messages.
const maxPrefetchedKeys = 8

// prefetchLeader returns the leader of shard if depth is past it.
func (h *Host) prefetchLeader(shard uint32, depth prefetch.Depth) *leader {
	l := h.leaders[shard]
	if l == nil || depth > 0 {
		return l
	}
	prefetch.Struct(l)
	prefetch.Struct(h.shards[shard])
	return nil
}

// PrefetchPrepare loads what HandlePrepare is about to need.
func (h *Host) PrefetchPrepare(prepare *wire.Prepare, depth prefetch.Depth) {
	l, part := h.prefetchLeader(prepare.Part.Shard, depth), prepare.Part
	if l == nil {
		return
	}
	if depth == 1 {
		prefetch.Struct(l.partition)
		l.log.prefetchVote(prepare.AttemptNonce, depth)
		return
	}
	if depth == 2 {
		l.partition.PrefetchTables()
	}
	for i, read := range part.Reads[:min(len(part.Reads), maxPrefetchedKeys)] {
		if i >= len(part.Writes) || part.Writes[i].Key != read.Key {
			l.prefetchItem(storage.Bodies, keyspace.HashKey(read.Key), depth)
		}
	}
	for _, write := range part.Writes[:min(len(part.Writes), maxPrefetchedKeys)] {
		keyHash := keyspace.HashKey(write.Key)
		if l.prefetchItem(storage.Bodies, keyHash, depth); depth == 2 {
			l.executor.intents.Prefetch(keyHash)
			l.executor.usage.Prefetch(keyHash)
		}
	}
	for _, add := range part.Adds[:min(len(part.Adds), maxPrefetchedKeys)] {
		keyHash := keyspace.HashKey(add.Key)
		l.prefetchItem(storage.Bodies, keyHash, depth)
		l.prefetchItem(storage.Counters, keyHash, depth)
	}
}

// PrefetchShardRequest loads what HandleShardRequest is about to need.
func (h *Host) PrefetchShardRequest(message *wire.ShardRequest, depth prefetch.Depth) {
	l := h.prefetchLeader(message.Shard, depth)
	if l == nil {
		return
	}
	if depth == 1 {
		prefetch.Struct(l.partition)
		return
	}
	if depth == 2 {
		l.partition.PrefetchTables()
	}
	keys, reads := message.Read.GetKeys(), message.Validate.GetReads()
	for _, key := range keys[:min(len(keys), maxPrefetchedKeys)] {
		keyHash := keyspace.HashKey(key)
		if l.prefetchItem(storage.Bodies, keyHash, depth); depth == 2 && usesIntents(message.Read) {
			l.executor.intents.Prefetch(keyHash)
		}
	}
	for _, read := range reads[:min(len(reads), maxPrefetchedKeys)] {
		l.prefetchItem(storage.Bodies, keyspace.HashKey(read.Key), depth)
	}
}

// PrefetchAttempt loads what an encoded DecisionRequest or Acknowledge is about to need.
func (h *Host) PrefetchAttempt(shard uint32, kind wire.MessageKind, encoded []byte, depth prefetch.Depth) {
	switch l := h.prefetchLeader(shard, depth); {
	case l == nil:
	case kind == wire.KindDecisionRequest:
		l.log.prefetchVote(wire.PeekAttemptNonce(kind, encoded), depth)
	case kind == wire.KindAcknowledge && depth == 1:
		l.log.garbageCollector.unacknowledged.Prefetch(wire.PeekAttemptNonce(kind, encoded))
	}
}

func (vl *voteLog) prefetchVote(nonce uint64, depth prefetch.Depth) {
	if depth == 1 {
		vl.openVotes.Prefetch(nonce)
		prefetch.Tail(vl.unchosen)
	} else if v := vl.openVotes.Peek(nonce); depth == 2 {
		prefetch.Struct(v)
	} else if v != nil {
		prefetch.Struct(v.lockOwner.GetFirstEntry())
	}
}

// prefetchItem loads a key's slot at depth 2, and then its item.
func (l *leader) prefetchItem(family storage.ColumnFamily, keyHash uint64, depth prefetch.Depth) {
	if depth == 2 {
		l.partition.Prefetch(family, keyHash)
	} else {
		l.partition.PrefetchItem(family, keyHash)
	}
}

// prefetchFurtherBodies overlaps the cache misses of a request's objects past those that the Host has loaded.
func (l *leader) prefetchFurtherBodies(objects []*object) {
	const maxObjectCount = 128
	if len(objects) <= maxPrefetchedKeys {
		return
	}
	for depth := prefetch.Depth(2); depth < prefetch.DepthCount; depth++ {
		for _, o := range objects[maxPrefetchedKeys:min(len(objects), maxObjectCount)] {
			l.prefetchItem(storage.Bodies, o.KeyHash, depth)
		}
	}
}
