package sim

import (
	"encoding/binary"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

var damagedBlockFault = &faultKind{name: "damaged_block", weight: 2, inject: (*simulation).injectDamagedBlocks}

// injectDamagedBlocks damages the stores of up to all servers at once. The fault bound applies per shard.
func (s *simulation) injectDamagedBlocks() {
	for range 1 + s.random.IntN(len(s.servers)) {
		v := s.drawServer()
		store, keys := v.disk.store, v.disk.store.drawBlock(s.random)
		if s.random.drawBool(0.1) && store.hasRecordCopies() {
			keys = storage.KeyRange{Start: []byte("n"), End: []byte("s")}
		}
		previous := store.damaged
		if store.damaged = previous.Add(keys); s.countFaultyReplicas(nil) > s.config.faultTolerance {
			store.damaged = previous
			continue
		}
		if keys.Overlaps(changeKeys) {
			v.hasLostChanges, v.hadDamagedChanges = true, true
		}
		s.tracef("server %d has a damaged block with the keys from %x to %x", v.id, keys.Start, keys.End)
		s.runAfter(s.drawFaultDuration(), store.scrub)
	}
}

func (s *memoryStore) hasRecordCopies() bool {
	return s.items.Has(storage.Mutation{Key: []byte{storage.CopyKeyPrefix, 'n'}})
}

// drawBlock returns the keys of a few consecutive items, which may be of several shards or generations.
func (s *memoryStore) drawBlock(r random) storage.KeyRange {
	var keys [][]byte
	s.items.AscendLessThan(storage.Mutation{Key: []byte("n")}, func(item storage.Mutation) bool {
		keys = append(keys, item.Key)
		return true
	})
	if len(keys) == 0 {
		return storage.KeyRange{}
	}
	first := r.IntN(len(keys))
	last := min(first+r.IntN(8), len(keys)-1)
	return storage.KeyRange{Start: keys[first], End: storage.NewSingleKeyRange(keys[last]).End}
}

// scrub finds the damage that no read has found.
func (s *memoryStore) scrub() { s.unreadable = s.damaged }

// isShardDamaged reports whether a generation of shard that the node may use overlaps a damaged block.
func (s *memoryStore) isShardDamaged(shard uint32) bool {
	if len(s.damaged) == 0 {
		return false
	}
	isGenerationDamaged := func(generation uint64) bool {
		prefix := storage.EncodePartitionPrefix(shard, generation)
		return s.damaged.Overlaps(storage.KeyRange{Start: prefix, End: append(slices.Clip(prefix), 0xff)})
	}
	record, _ := s.items.Get(storage.Mutation{Key: binary.BigEndian.AppendUint32([]byte("r"), shard)})
	var saved wire.ReplicaCheckpoint
	isDamaged := wire.Decode(record.Value, &saved) != nil || isGenerationDamaged(saved.Generation)
	start, end := storage.EncodePartitionPrefix(shard, 0), storage.EncodePartitionPrefix(shard+1, 0)
	s.items.AscendRange(storage.Mutation{Key: start}, storage.Mutation{Key: end}, func(item storage.Mutation) bool {
		_, generation := storage.DecodePartitionPrefix(item.Key)
		isDamaged = isDamaged || isGenerationDamaged(generation)
		return !isDamaged
	})
	return isDamaged
}

// countFaultyReplicas returns the highest number, over all shards, of the servers other than excluded that
// are faulty or have a damaged replica of that shard.
func (s *simulation) countFaultyReplicas(excluded *server) (highestCount int) {
	for shard := range uint32(s.config.shardCount) {
		count := 0
		for _, v := range s.servers {
			if v != excluded && (v.isFaulty && !s.clearRejoinedServer(v) || v.disk.store.isShardDamaged(shard) || s.lacksChanges(v)) {
				count++
			}
		}
		highestCount = max(highestCount, count)
	}
	return highestCount
}
