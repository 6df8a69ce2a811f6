package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// Prefetch loads what a message for the leader of shard is about to need.
func (h *Host) Prefetch(shard uint32, kind wire.MessageKind, target wire.Target, depth prefetch.Depth) {
	switch l := h.leaders[shard]; {
	case l == nil:
	case depth == 0:
		prefetch.Struct(l)
		prefetch.Struct(h.shards[shard])
	case kind == wire.KindAcknowledge && depth == 1:
		l.openVotes.Prefetch(target.AttemptNonce)
		l.garbageCollector.unacknowledged.Prefetch(target.AttemptNonce)
	case kind == wire.KindAcknowledge:
	case kind == wire.KindDecisionRequest:
		l.prefetchVote(target.AttemptNonce, depth)
	default:
		if kind == wire.KindPrepare && depth == 1 {
			l.prefetchVote(target.AttemptNonce, depth)
			l.executor.usage.Prefetch(target.KeyHash)
		}
		l.prefetchObject(target.KeyHash, target.HasAdd, depth)
	}
}

func (l *leader) prefetchVote(nonce uint64, depth prefetch.Depth) {
	if depth == 1 {
		l.openVotes.Prefetch(nonce)
		prefetch.Tail(l.unchosen)
	} else if v := l.openVotes.Peek(nonce); depth == 2 {
		prefetch.Struct(v)
	} else if v != nil {
		prefetch.Struct(v.lockOwner.GetFirstEntry())
	}
}

func (l *leader) prefetchObject(keyHash uint64, hasAdd bool, depth prefetch.Depth) {
	if depth == 1 {
		prefetch.Struct(l.partition)
		l.locks.Prefetch(keyHash)
		return
	}
	load := l.partition.Prefetch
	if depth == 3 {
		load = l.partition.PrefetchItem
	}
	if load(storage.Bodies, keyHash); hasAdd {
		load(storage.Counters, keyHash)
	}
}

// prefetchBodies overlaps the cache misses of a request's keyCount objects. Host.Prefetch has loaded the first.
func (l *leader) prefetchBodies(keyCount int, getKeyHash func(index int) uint64) {
	for index := 1; index < min(keyCount, prefetch.Window); index++ {
		l.partition.Prefetch(storage.Bodies, getKeyHash(index))
	}
	for index := 1; index < min(keyCount, prefetch.Window); index++ {
		l.partition.PrefetchItem(storage.Bodies, getKeyHash(index))
	}
}

// PrefetchApply implements paxos.StateMachine.
func (s *Shard) PrefetchApply(chosenIndex uint64, depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Struct(s)
		return
	case 1:
		prefetch.Struct(s.partition)
		prefetch.Struct(s.leader)
		prefetch.Head(s.undecided)
		s.records.Prefetch()
		return
	}
	if s.leader != nil {
		s.leader.prefetchOwnEntries(chosenIndex, depth)
	} else if depth == 2 {
		for _, v := range s.undecided[:min(len(s.undecided), prefetch.Window)] {
			prefetch.Head(v.encoded)
		}
	}
}

func (l *leader) prefetchOwnEntries(chosenIndex uint64, depth prefetch.Depth) {
	if depth == 2 {
		prefetch.Head(l.unchosen)
		prefetch.Head(l.votes)
		return
	}
	for i := 0; i < min(len(l.unchosen), prefetch.Window) && l.unchosen[i].index <= chosenIndex; i++ {
		switch v := l.unchosen[i].vote; {
		case depth == 3 || v == nil:
			prefetch.Struct(v)
		case !v.isDecideLogged || v.lastIndex != l.unchosen[i].index:
		case depth == 4:
			l.openVotes.Prefetch(v.AttemptNonce)
			l.garbageCollector.unacknowledged.Prefetch(v.AttemptNonce)
			l.locks.Prefetch(v.firstKeyHash)
			l.partition.Prefetch(v.getChangedColumnFamily(), v.firstKeyHash)
			prefetch.Struct(v.lockOwner.GetFirstEntry())
			if position, found := l.findUndecided(v.index); found {
				prefetch.Head(l.undecided[position].encoded)
			}
		default:
			l.partition.PrefetchItem(v.getChangedColumnFamily(), v.firstKeyHash)
		}
	}
}

func (v *vote) getChangedColumnFamily() storage.ColumnFamily {
	if len(v.Part.Writes) == 0 {
		return storage.Counters
	}
	return storage.Bodies
}
