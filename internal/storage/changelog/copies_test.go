package changelog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

func TestOldCopiesExpireWithoutTheNewOnes(t *testing.T) {
	openLog := func() *Log {
		store, err := pebblestore.Open(pebblestore.Options{FS: vfs.NewMem(), Directory: "/store", MemoryBytes: 64 << 20})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = store.Close() })
		runAtOnce := func(work func() error, done func()) {
			if err := work(); err != nil {
				t.Fatal(err)
			}
			done()
		}
		l, err := Open(Config{Store: store, RunAsync: runAtOnce, ShardCount: 1, SegmentBytes: 1 << 20, BlockBytes: 1, HandleFlush: func() {}})
		if err != nil {
			t.Fatal(err)
		}
		return l
	}
	source, rebuilt := openLog().GetShard(0), openLog()
	for _, commitTime := range []uint64{100, 5000} {
		source.Append(&wire.LoggedChange{CommitTime: commitTime})
	}
	rebuilt.CopySpan = 1000
	for _, b := range source.buffered[applied] {
		rebuilt.GetShard(0).AddCopies(b.encode(0), []*wire.ChangeBlock{{Start: b.start.encode(), Changes: b.changes}})
	}
	rebuilt.ListGaps()
	rebuilt.StartWrites()
	if rebuilt.EnforceRetention(2000, 1<<30, true); rebuilt.GetExpiredTime() != 100 || len(rebuilt.segments) != 1 {
		t.Errorf("changes through %d have expired and %d segments remain, expected 100 and 1", rebuilt.GetExpiredTime(), len(rebuilt.segments))
	}
}
