package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// damageBody makes key unreadable in each stored generation of v's replica of shard 0.
func (v *server) damageBody(key string) {
	store := v.disk.store
	start, end := storage.EncodePartitionPrefix(0, 0), storage.EncodePartitionPrefix(1, 0)
	store.items.AscendRange(storage.Mutation{Key: start}, storage.Mutation{Key: end}, func(item storage.Mutation) bool {
		damagedKey := slices.Concat(item.Key[:len(start)], []byte{byte(storage.Bodies)}, []byte(key))
		store.damaged = store.damaged.Add(storage.KeyRange{Start: damagedKey, End: append(slices.Clone(damagedKey), 0xff)})
		return true
	})
}

// Every object has intact copies on all servers but one.
func TestReplicasWithDifferentDamageRepairEachOther(t *testing.T) {
	t.Parallel()
	s := startClusterWithCache(t, 1)
	var keys []string
	for _, v := range s.servers {
		keys = append(keys, fmt.Sprint("object/", v.id))
	}
	s.mustCommit(t, applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, nil) }))
	for p := range s.allProcesses {
		p.handleInput(0, func() { p.node.RequestCheckpoint(func() {}) })
	}
	s.runFor(time.Second)
	for index, v := range s.servers {
		if v.damageBody(keys[index]); !v.disk.store.isShardDamaged(0) {
			t.Fatalf("server %d has no damage", v.id)
		}
		v.disk.store.scrub()
	}
	s.runFor(30 * time.Second)
	var violation error
	if index := slices.IndexFunc(s.servers, func(v *server) bool { return v.disk.store.isShardDamaged(0) }); index >= 0 {
		violation = fmt.Errorf("server %d is still damaged", s.servers[index].id)
	}
	knownbug.ExpectFailure(t, violation)
}
