package participant

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// prefetchedKey is a key whose slot is being loaded, and whose item is next.
type prefetchedKey struct {
	partition *storage.Partition
	family    storage.ColumnFamily
	keyHash   uint64
}

// PrefetchApply implements paxos.StateMachine. Its last two depths load the slots and the items that the entries change.
func (s *Shard) PrefetchApply(lastIndex uint64, depth prefetch.Depth) {
	switch {
	case depth == 0:
		prefetch.Struct(s)
	case depth == 1:
		prefetch.Struct(s.partition)
		prefetch.Struct(s.changes)
		prefetch.Struct(s.leader)
		prefetch.Head(s.undecided)
		s.records.Prefetch()
	case depth == 5:
		s.executor.prefetchItems()
	case s.leader != nil:
		s.leader.log.prefetchOwnEntries(lastIndex, depth)
	case depth == 2:
		s.partition.PrefetchTables()
		for _, v := range s.undecided[:min(len(s.undecided), prefetch.Window)] {
			prefetch.Head(v.encoded)
		}
	case depth == 4:
		s.prefetchLoggedWrites(lastIndex)
	}
}

func (s *Shard) prefetchSlot(family storage.ColumnFamily, key string) {
	s.prefetchHashedSlot(family, keyspace.HashKey(key))
}

func (s *Shard) prefetchHashedSlot(family storage.ColumnFamily, keyHash uint64) {
	s.partition.Prefetch(family, keyHash)
	s.executor.prefetchedKeys = append(s.executor.prefetchedKeys, prefetchedKey{s.partition, family, keyHash})
}

// prefetchItems loads the items of the keys that prefetchSlot has been given.
func (n *Executor) prefetchItems() {
	for _, key := range n.prefetchedKeys {
		key.partition.PrefetchItem(key.family, key.keyHash)
	}
	clear(n.prefetchedKeys)
	n.prefetchedKeys = n.prefetchedKeys[:0]
}

func (s *Shard) prefetchWrites(writes []*wire.Write) {
	for _, write := range writes {
		s.prefetchSlot(storage.Bodies, write.Key)
	}
	s.executor.prefetchItems()
}

// prefetchLoggedWrites covers every vote up to lastIndex, because a follower usually applies a vote with its decision.
func (s *Shard) prefetchLoggedWrites(lastIndex uint64) {
	for _, v := range s.undecided[:min(len(s.undecided), prefetch.Window)] {
		s.prefetchEncodedVote(v.encoded)
	}
	for index := s.replica.GetAppliedIndex() + 1; index <= lastIndex; index++ {
		switch data := s.replica.GetEntry(index); data[0] {
		case voteEntry, decidedVoteEntry:
			s.prefetchEncodedVote(data[1:])
		case deltaEntry:
			parts := s.executor.deltas.parseEntry(data[1:])
			for i := range min(len(parts), maxPrefetchedKeys) {
				s.prefetchSlot(storage.Bodies, wire.ViewString(parts[i].Key))
			}
			s.executor.deltas.expander.Reset()
		}
	}
}

func (s *Shard) prefetchEncodedVote(encoded []byte) {
	const partField, writesField, addsField, keyField = 6, 3, 4, 1
	const maxPartBytes = 64 << 10 // a larger one is loaded as it is applied
	part, keyCount := wire.PeekBytes(encoded, partField), 0
	if len(part) > maxPartBytes {
		return
	}
	wire.VisitFields(part, func(field protowire.Number, change []byte) {
		family := storage.Bodies
		if field == addsField {
			family = storage.Counters
		} else if field != writesField {
			return
		}
		if keyCount++; keyCount <= maxPrefetchedKeys {
			s.prefetchSlot(family, wire.ViewString(wire.PeekBytes(change, keyField)))
		}
	})
}

func (vl *voteLog) prefetchOwnEntries(lastIndex uint64, depth prefetch.Depth) {
	if depth == 2 {
		prefetch.Head(vl.unchosen)
		prefetch.Head(vl.votes)
		vl.partition.PrefetchTables()
		return
	}
	for i := 0; i < len(vl.unchosen) && vl.unchosen[i].index <= lastIndex; i++ {
		switch v := vl.unchosen[i].vote; {
		case depth == 3 || v == nil:
			prefetch.Struct(v)
		case v.isDecideLogged && v.lastIndex == vl.unchosen[i].index:
			vl.openVotes.Prefetch(v.AttemptNonce)
			vl.garbageCollector.unacknowledged.Prefetch(v.AttemptNonce)
			_, writes, adds := v.lockOwner.SplitEntries(v.Part)
			for _, o := range writes[:min(len(writes), maxPrefetchedKeys)] {
				vl.prefetchHashedSlot(storage.Bodies, o.KeyHash)
			}
			for _, o := range adds[:min(len(adds), maxPrefetchedKeys)] {
				vl.prefetchHashedSlot(storage.Counters, o.KeyHash)
			}
		}
	}
}
