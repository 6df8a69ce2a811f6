package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// moveLocks lists the shards on which the reads for a commit's group changes have taken shared locks.
type moveLocks struct {
	transaction uint64
	shards      []uint32 // ascending
}

// addShards adds the shard of each locking read of group, including the reads that have followed redirects.
func (l *moveLocks) addShards(group *callGroup) {
	for c := group.lastCall; c != nil; c = c.previous {
		index, found := slices.BinarySearch(l.shards, c.request.Shard)
		if !found && c.request.Read.Mode == wire.ReadMode_READ_MODE_HOLD {
			l.shards = slices.Insert(l.shards, index, c.request.Shard)
		}
	}
}

// releaseMoveLocks releases locks, which may be nil, except on the shards of parts: their Prepares do that.
// The writers of an object that does not move after all would otherwise wait until they expire.
func (cs *commitService) releaseMoveLocks(locks *moveLocks, parts []*wire.Part) {
	if locks == nil {
		return
	}
	locks.shards = slices.DeleteFunc(locks.shards, func(shard uint32) bool {
		_, isParticipant := wire.FindPart(parts, shard)
		if !isParticipant {
			cs.calls.sendRelease(shard, locks.transaction, 0)
		}
		return !isParticipant
	})
}
