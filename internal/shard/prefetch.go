package shard

import (
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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
	case kind == wire.KindAcknowledge:
	case kind == wire.KindInquiry:
		l.prefetchVote(target.AttemptNonce, depth)
	default:
		if kind == wire.KindPrepare && depth == 1 {
			l.prefetchVote(target.AttemptNonce, depth)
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
		prefetch.Struct(v.holder.inlineObjects[0])
	}
}

func (l *leader) prefetchObject(keyHash uint64, hasAdd bool, depth prefetch.Depth) {
	if depth == 1 {
		prefetch.Struct(l.partition)
		l.objects.Prefetch(keyHash)
		l.contention.Prefetch(keyHash)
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

// PrefetchApply implements paxos.StateMachine.
func (s *Shard) PrefetchApply(chosenIndex uint64, depth prefetch.Depth) {
	const maxVoteCount, maxBytesPerVote = 8, 384
	switch depth {
	case 0:
		prefetch.Struct(s)
		return
	case 1:
		prefetch.Struct(s.partition)
		prefetch.Struct(s.leader)
		prefetch.Head(s.undecided, 320)
		prefetch.Tail(s.records)
		return
	}
	if s.leader != nil {
		s.leader.prefetchOwnEntries(chosenIndex, depth)
	} else if depth == 2 {
		for _, v := range s.undecided[:min(len(s.undecided), maxVoteCount)] {
			prefetch.Head(v.encoded, maxBytesPerVote)
		}
	}
}

func (l *leader) prefetchOwnEntries(chosenIndex uint64, depth prefetch.Depth) {
	const maxEntryCount, maxBytesPerVote = 8, 384
	if depth == 2 {
		prefetch.Head(l.unchosen, 192)
		prefetch.Head(l.votes, 64)
		return
	}
	for i := 0; i < min(len(l.unchosen), maxEntryCount) && l.unchosen[i].index <= chosenIndex; i++ {
		switch v := l.unchosen[i].vote; {
		case depth == 3 || v == nil:
			prefetch.Struct(v)
		case !v.isDecideLogged || v.lastIndex != l.unchosen[i].index:
		case depth == 4:
			l.openVotes.Prefetch(v.AttemptNonce)
			l.objects.Prefetch(v.firstKeyHash)
			l.partition.Prefetch(v.getChangedSpace(), v.firstKeyHash)
			prefetch.Struct(v.holder.inlineObjects[0])
			if position, found := l.findUndecided(v.index); found {
				prefetch.Head(l.undecided[position].encoded, maxBytesPerVote)
			}
		default:
			l.partition.PrefetchItem(v.getChangedSpace(), v.firstKeyHash)
		}
	}
}

func (v *vote) getChangedSpace() storage.Space {
	if len(v.Part.Writes) == 0 {
		return storage.Counters
	}
	return storage.Bodies
}
