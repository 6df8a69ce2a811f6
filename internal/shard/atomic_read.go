package shard

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// recentWriteCount covers 400 ms of a shard's writes at 40,000 transactions a second.
const recentWriteCount = 64

// recentWrites tells whether a leader has revealed a write of a key since one of its server's flushes.
type recentWrites struct {
	// writeRing has the writes after forgottenRound. It is nil until the first atomic read.
	writeRing      *[recentWriteCount]recentWrite
	writeCount     uint64
	forgottenRound uint64
	lastWriteRound uint64 // 0 until this leader's first write
}

// recentWrite has the number of the flush that followed the write.
type recentWrite struct{ hash, round uint64 }

func (w *recentWrites) recordWrite(hash, round uint64) {
	if w.lastWriteRound = round; w.writeRing != nil {
		slot := &w.writeRing[w.writeCount%recentWriteCount]
		w.forgottenRound = max(w.forgottenRound, slot.round)
		*slot = recentWrite{hash, round}
		w.writeCount++
	}
}

// areUnchangedSince reports whether every write of keys, under any leader, is known to precede the flush round.
func (w *recentWrites) areUnchangedSince(round, currentRound uint64, keys []string) bool {
	if w.writeRing == nil {
		w.writeRing, w.forgottenRound = new([recentWriteCount]recentWrite), cmp.Or(w.lastWriteRound, currentRound)
	}
	if round < w.forgottenRound {
		return false
	}
	if round >= w.lastWriteRound {
		return true
	}
	for _, key := range keys {
		hash := keyspace.HashKey(key)
		for age := uint64(1); age <= recentWriteCount; age++ {
			write := &w.writeRing[(w.writeCount-age)%recentWriteCount]
			if write.round <= round {
				break
			}
			if write.hash == hash {
				return false
			}
		}
	}
	return true
}

// sendItems answers a read with the items that are current now. For a part of an atomic read (S8), it
// adds the leader's index if the items are old enough, and then confirms the ballot if asked to.
func (l *leader) sendItems(from uint32, message *wire.ShardRequest, items []*wire.Item) {
	response := wire.ShardResponse{Items: items}
	isKnown := message.KnownIncarnation == l.lane.Process.Incarnation
	if message.IsAnchor || (isKnown && l.areUnchangedSince(message.KnownRound, l.lane.Links.GetRound(), message.Read.Keys)) {
		response.LeaderIndex = l.firstIndex
	}
	if response.LeaderIndex != 0 && message.ConfirmsBallot {
		l.sendOnceConfirmed(from, message, &response)
	} else {
		l.lane.sendResponse(from, message, &response)
	}
}

// sendOnceConfirmed sends response after a ballot confirmation (S8). It keeps neither argument.
func (l *leader) sendOnceConfirmed(from uint32, message *wire.ShardRequest, response *wire.ShardResponse) {
	id := message.Id
	response.Id, response.Shard = id, l.number
	encoded := make([]byte, response.SizeVT())
	wire.MustEncode(response.MarshalToSizedBufferVT(encoded))
	confirm := l.replica.ConfirmBallot
	if message.MayDeferConfirmation {
		confirm = l.replica.ConfirmBallotDeferred
	}
	confirm(func(isConfirmed bool) {
		if isConfirmed {
			l.lane.Links.SendEncodedShardResponse(from, encoded)
		} else {
			l.lane.Links.SendShardResponse(from, &wire.ShardResponse{Id: id, Shard: l.number, Failure: notLeader})
		}
	})
}
