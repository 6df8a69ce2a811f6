package txn

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A run under an advisory lock takes an absent idempotency record from the cache. The clock of its next read then
// refreshes that record, which another client has committed.
// A commit with the new version would apply the request twice.
func TestRefreshOfIdempotencyRecordEndsTheRun(t *testing.T) {
	const recordKey = IdempotencyPrefix + "request"
	engine, runtime := newScriptedEngine(t)
	runtime.setObject("a", "", 1).Hot = true
	commitCount := 0
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		lock := request.GetLock()
		if request.GetCommit() != nil {
			if commitCount++; commitCount == 1 {
				return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_LOCKED, StaleKeys: []string{recordKey, "a"}}}, nil
			}
		}
		if lock != nil && commitCount == 0 { // a run under a second grant would bypass the cache
			return newFailureResponse(wire.Code_CODE_RETRY), nil
		}
		if lock == nil || commitCount != 1 || runtime.items[recordKey] != nil {
			return nil, nil
		}
		runtime.sessionServer.Cache.storeItems([]*wire.Item{{Key: recordKey, Absent: true, ReadIndex: 1}})
		runtime.items[recordKey] = &wire.Item{
			Key: recordKey, Version: 5, ReadIndex: 5, Content: encodeIdempotencyRecord(recordKey, "", false),
		}
		var merger vclock.Merger
		merger.Add(vclock.Entry{Shard: keyspace.FindShard(recordKey, testShardCount), Index: 5}, 0)
		changed := runtime.setObject("a", "", 5)
		changed.Hot, changed.Clock = true, merger.Finish()
		grant := &wire.LockGrant{Lock: testLockID, Key: "a", Members: []uint64{lock.Member}, Shards: []uint32{lock.Parts[0].Shard}}
		return &wire.Response{Grant: grant, Items: []*wire.Item{changed}}, nil
	}
	var stats Stats
	err := engine.Run(t.Context(), Options{IdempotencyKey: "request", HasIdempotencyKey: true, Stats: &stats}, rewriteKeys("a"))
	if err != nil || commitCount != 1 || !stats.Replayed {
		t.Fatalf("got %v after %d commits with Replayed = %t, expected a replay after 1 refused commit", err, commitCount, stats.Replayed)
	}
}
