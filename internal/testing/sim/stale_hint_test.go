package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// An object whose directory is shard 0 has moved from shard 1 to shard 2, and then shard 1 loses its leader and its majority.
// The trigger is a read through the session server before the move, which leaves a hint in its location cache.
func TestReadWithAStaleHintDoesNotNeedTheHintedShard(t *testing.T) {
	t.Parallel()
	err := checkAfterControl(t, func(hasHint bool) error {
		c := startClusterWithThreeSeparateShards(t)
		key, writerServers, readerServers := c.findKeyWithPrefix("shipment", 0), c.servers[:1], c.servers[9:]
		runOn := func(servers []*server, function func(*txn.Tx) error) {
			if err := c.runTransaction(servers, livenessTimeout, function); err != nil {
				t.Fatal(err)
			}
			c.runFor(time.Second)
		}
		moveObject := func(shard uint32) {
			group := "group"
			for keyspace.FindGroupShard(keyspace.HashGroup(group), 3) != shard {
				group += "x"
			}
			runOn(writerServers, func(tx *txn.Tx) error { return errors.Join(tx.Put(key, nil), tx.SetGroup(key, group)) })
		}
		readObject := func(tx *txn.Tx) error {
			_, err := tx.Get(key)
			return err
		}
		if moveObject(1); hasHint {
			runOn(readerServers, readObject)
		}
		moveObject(2)
		c.waitForLeader(1).pause(time.Hour)
		c.pauseMajority(time.Hour)
		return c.runTransaction(readerServers, livenessTimeout, readObject)
	})
	if err != nil {
		t.Fatal(err)
	}
}
