package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// runContendedBursts runs function in bursts of transactions of c, which contend for one object and so form batches.
// The transactions have distinct serial numbers from 0 on.
func (s *simulation) runContendedBursts(t *testing.T, c *client, burstCount int, function func(tx *txn.Tx, serialNumber int) error) {
	const burstLength = 8
	for range burstCount {
		for range burstLength {
			s.startTask(func(running *task) {
				err := (&caller{client: c, task: running}).Run(txn.Options{}, func(tx *txn.Tx) error {
					objects, err := tx.GetMany("hot")
					if err != nil {
						return err
					}
					return errors.Join(tx.Put("hot", append(slices.Clone(objects[0].Value), 0)), function(tx, len(objects[0].Value)))
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		s.runFor(2 * time.Second)
	}
	if s.counters["sim_batches"] == 0 {
		t.Error("no transactions have shared an attempt")
	}
}

// replyLosingRuntime loses the reply to each batch that commits.
type replyLosingRuntime struct{ *client }

func (r replyLosingRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, sent, err := r.client.Call(ctx, request, options)
	if err == nil && response.Failure == nil && request.GetCommit() != nil && len(options.Members) > 1 {
		return nil, true, txn.ErrConnectionLost
	}
	return response, sent, err
}

// Each transaction creates one object, and keeps that of its predecessor.
func TestBatchWithALostReplyLeavesNoUnstoredVersion(t *testing.T) {
	t.Parallel()
	s := startSingleLeaderCluster(t)
	c := s.addClient(1 << 20)
	c.engine = txn.NewEngine(replyLosingRuntime{c})
	kept, unknownCount := map[int]txn.Object{}, 0
	s.runContendedBursts(t, c, 6, func(tx *txn.Tx, serialNumber int) error {
		objects, err := tx.GetMany(fmt.Sprint("object/", serialNumber-1))
		if err == nil {
			kept[serialNumber] = objects[0]
		}
		return errors.Join(err, tx.Put(fmt.Sprint("object/", serialNumber), nil))
	})
	for serialNumber := 1; serialNumber < len(kept); serialNumber++ {
		var stored txn.Object
		s.mustCommit(t, func(tx *txn.Tx) (err error) { stored, err = tx.Get(kept[serialNumber].Key); return err })
		if version := kept[serialNumber].Version(); version == 0 {
			unknownCount++
		} else if version != stored.Version() {
			t.Errorf("%s was kept with the version %d, and is stored with %d", stored.Key, version, stored.Version())
		}
	}
	if unknownCount == 0 {
		t.Error("no object has an unknown version")
	}
}

// One transaction deletes an object of a group, and the next one creates it again.
func TestObjectCreatedAfterABatchedDeleteHasNoGroup(t *testing.T) {
	t.Parallel()
	const objectCount = 24
	s := startSingleLeaderCluster(t)
	var keys []string
	groupShard := keyspace.FindShard("{group}", 2)
	for suffix := 0; len(keys) < objectCount; suffix++ {
		if key := fmt.Sprint("object/", suffix); keyspace.FindShard(key, 2) != groupShard {
			keys = append(keys, key)
		}
	}
	s.mustCommit(t, applyToKeys(keys, func(tx *txn.Tx, key string) error { return errors.Join(tx.Put(key, nil), tx.SetGroup(key, "group")) }))
	s.runContendedBursts(t, s.addClient(1<<20), objectCount/4, func(tx *txn.Tx, serialNumber int) error {
		if serialNumber%2 == 0 {
			return tx.Delete(keys[serialNumber/2])
		}
		return tx.Put(keys[serialNumber/2], nil)
	})
	for _, key := range keys {
		var shard uint32
		s.mustCommit(t, func(tx *txn.Tx) (err error) { shard, err = txn.LocateKey(tx, key, 1-groupShard); return err })
		if shard == groupShard {
			t.Errorf("%s is still on the shard of its former group", key)
		}
	}
}
