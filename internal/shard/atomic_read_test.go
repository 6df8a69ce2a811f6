package shard

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

func TestRecentWritesNeverCallAWrittenKeyUnchanged(t *testing.T) {
	var writes recentWrites
	expect := func(round uint64, key string, expected bool) {
		t.Helper()
		if actual := writes.areUnchangedSince(round, 1000, []string{"unwritten", key}); actual != expected {
			t.Errorf("%q is unchanged since round %d: got %t, expected %t", key, round, actual, expected)
		}
	}
	writes.recordWrite(keyspace.HashKey("before the ring"), 10)
	expect(9, "before the ring", false)
	expect(10, "before the ring", true)
	writes.recordWrite(keyspace.HashKey("a"), 20)
	for range recentWriteCount - 1 {
		writes.recordWrite(keyspace.HashKey("b"), 30)
	}
	expect(19, "a", false)
	expect(20, "a", true)
	expect(19, "c", true)
	writes.recordWrite(keyspace.HashKey("b"), 30) // displaces a
	expect(19, "a", false)
	expect(20, "a", true)

	writes = recentWrites{} // a new leader knows nothing of its predecessors' writes
	expect(999, "a", false)
	expect(1000, "a", true)
}
