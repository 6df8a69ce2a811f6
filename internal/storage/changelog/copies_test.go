package changelog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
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
	oldTime, newTime := committime.Add(0, time.Second), committime.Add(0, 50*time.Second)
	source, rebuilt := openLog().GetShard(0), openLog()
	for _, commitTime := range []uint64{oldTime, newTime} {
		source.Append(&wire.LoggedChange{CommitTime: commitTime})
	}
	rebuilt.Retention = &wire.ChangeRetention{MaxAgeMs: 100_000, MaxBytes: 1 << 30}
	for _, b := range source.buffered[applied] {
		rebuilt.GetShard(0).AddCopies(b.encode(0), []*wire.ChangeBlock{{Start: b.start.encode(), Changes: b.changes}})
	}
	rebuilt.RequestFlush()
	rebuilt.ExpireThrough(rebuilt.FindExpiryTime(rebuilt.Retention, nil, uint64((120 * time.Second).Microseconds()), nil))
	rebuilt.StartWrites()
	if rebuilt.GetExpiredTime() != oldTime || len(rebuilt.segments) != 1 {
		t.Errorf("changes through %d have expired and %d segments remain, expected %d and 1", rebuilt.GetExpiredTime(), len(rebuilt.segments), oldTime)
	}
}

func TestAgeOfChangesIgnoresJumpsOfTheCommitClock(t *testing.T) {
	const second, floor = 1_000_000, 1 << 48
	layout, retention := new(wire.Layout), &wire.ChangeRetention{MaxAgeMs: 100_000, MaxBytes: 1 << 30}
	layout.RaiseCommitClock(20*second, floor)
	beforeJump, afterJump := committime.FromMicroseconds(10*second), committime.FromMicroseconds(floor+10*second)
	l := &Log{segments: []*segment{{highestTime: beforeJump}, {highestTime: afterJump}}}
	for clusterTime, expected := range map[uint64]committime.Time{109 * second: 0, 111 * second: beforeJump, 129 * second: beforeJump, 131 * second: afterJump} {
		if actual := l.FindExpiryTime(retention, layout, clusterTime, nil); actual != expected {
			t.Errorf("at the cluster time %d, changes through %d expire, expected %d", clusterTime, actual, expected)
		}
	}
}
