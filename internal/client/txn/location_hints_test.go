package txn

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestHintsLeadReadsToTheirShards(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.setObject("tariff", "", 1)
	for index, depot := range []string{"north", "south"} {
		for _, suffix := range []string{"", "/listed", "/a", "/b", "/c", "/d"} {
			runtime.setObject(depot+suffix, "", 1).Location = wire.EncodeLocation(uint32(index))
		}
		runtime.items[depot].Content = encodeContent(nil, []Ref{{Label: "truck", Key: depot + "/listed"}})
		runtime.items[depot+"/listed"].Content = encodeContent(nil, []Ref{{Label: "load", Key: depot + "/d"}})
	}
	for _, step := range []struct {
		description       string
		reads             []string
		expectedMissCount int
	}{
		{"unknown keys", []string{"north south"}, 2},
		{"keys that known objects refer to", []string{"north/listed south/listed"}, 0},
		{"unknown keys beside a known one", []string{"north/a north north/b"}, 0},
		{"a key beside the previous read", []string{"south", "south/c"}, 0},
		{"a key beside its referrer", []string{"north/listed south/listed", "north/d"}, 0},
		{"a parent with a new reference", []string{"south"}, 0},
		{"the moved key that it refers to", []string{"north/listed"}, 0},
		{"a key without a group", []string{"north", "tariff"}, 1},
		{"that key again", []string{"south", "tariff"}, 0},
	} {
		if step.description == "a parent with a new reference" {
			runtime.items["south"].Content = runtime.items["north"].Content
			runtime.items["north/listed"].Location = runtime.items["south"].Location
		}
		// The hints outlive a connection.
		runtime.sessionServer = &SessionServer{ClusterID: runtime.sessionServer.ClusterID, ShardCount: testShardCount, Cache: NewCache(1 << 20)}
		runtime.requests = nil
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			for _, keys := range step.reads {
				if _, err := tx.GetMany(strings.Fields(keys)...); err != nil {
					return err
				}
			}
			return nil
		})
		missCount := 0
		for _, read := range collectRequests(runtime, (*wire.Request).GetRead) {
			for i, key := range read.Keys {
				shard := wire.DecodeLocation(runtime.items[key].Location, keyspace.FindShard(key, testShardCount))
				if read.FindShard(i, testShardCount) != shard {
					missCount++
				}
			}
		}
		if err != nil || missCount != step.expectedMissCount {
			t.Errorf("%s: got error %v and %d wrong hints, expected %d", step.description, err, missCount, step.expectedMissCount)
		}
	}
}

func TestTaggedKeyIgnoresACollidingHint(t *testing.T) {
	const key = "{north}/log"
	engine, _ := newScriptedEngine(t)
	otherShard := (keyspace.FindShard(key, testShardCount) + 1) % testShardCount
	engine.hints.storeHint(keyspace.HashKey(key), locationHint{location: uint16(wire.EncodeLocation(otherShard))})
	// The runtime fails the test if a server would refuse the request.
	if err := engine.Run(t.Context(), Options{}, func(tx *Tx) error { return tx.Put(key, nil) }); err != nil {
		t.Fatal(err)
	}
}
