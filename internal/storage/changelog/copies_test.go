package changelog

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

// countingStore counts the bytes that the scans of its snapshots visit.
type countingStore struct {
	storage.Store
	scannedBytes int
}

type countingSnapshot struct {
	storage.Snapshot
	store *countingStore
}

func (s *countingStore) OpenSnapshot() storage.Snapshot {
	return countingSnapshot{s.Store.OpenSnapshot(), s}
}

func (s countingSnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.Snapshot.Scan(start, end, func(key, value []byte) bool {
		s.store.scannedBytes += len(value)
		return visit(key, value)
	})
}

// openLog returns an empty Log on a countingStore, whose reads and writes run at once.
func openLog(t *testing.T, shardCount, segmentBytes int) *Log {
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
	l, err := Open(Config{Store: &countingStore{Store: store}, RunAsync: runAtOnce, ShardCount: shardCount, SegmentBytes: segmentBytes, BlockBytes: 1, HandleFlush: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// copyChanges adds the buffered changes of source to target, and writes them.
func copyChanges(source *Shard, target *Log) {
	for _, b := range source.buffered[applied] {
		target.GetShard(source.number).AddCopies(b.encode(source.number), []*wire.ChangeBlock{{Start: b.start.encode(), Changes: b.changes}})
	}
	target.RequestFlush()
}

// Copies arrive by shard, so each of their segments has a long period of few shards.
func TestBacklogOfCopiedChangesIsReadInProportionToItsSize(t *testing.T) {
	t.Run("small changes", func(t *testing.T) { checkBacklogAmplification(t, 16, 4096, 1<<10, 5) })
	t.Run("a change per page", func(t *testing.T) { checkBacklogAmplification(t, 64, 256, 32<<10, 8) })
}

func checkBacklogAmplification(t *testing.T, shardCount, changeCount uint32, changeBytes, maxAmplification int) {
	const segmentBytes, pageBytes = 256 << 10, 32 << 10
	retention := &wire.ChangeRetention{MaxAgeMs: uint64(wire.DefaultRetentionAge.Milliseconds()), MaxBytes: wire.DefaultRetentionBytes}
	source, original, rebuilt := openLog(t, int(shardCount), segmentBytes), openLog(t, int(shardCount), segmentBytes), openLog(t, int(shardCount), segmentBytes)
	original.Retention, rebuilt.Retention = retention, retention
	var lastTime committime.Time
	for number := range changeCount {
		lastTime = committime.Add(lastTime, time.Millisecond)
		change := &wire.LoggedChange{CommitTime: lastTime, Writes: []*wire.Write{{Key: "key", Content: make([]byte, changeBytes)}}}
		source.GetShard(number % shardCount).Append(change)
		original.GetShard(number % shardCount).Append(change)
		original.StartWrites()
	}
	var shards []uint32
	for shard := range shardCount {
		shards = append(shards, shard)
		copyChanges(source.GetShard(shard), rebuilt)
	}
	checkReads := func(l *Log) error {
		readBytes := 0
		for request := (&wire.ShardChangesRequest{Shards: shards, MaxBytes: pageBytes}); request.After < lastTime; {
			l.ReadChanges(request, lastTime, func(response *wire.ShardChangesResponse, err error) {
				if err != nil {
					t.Fatal(err)
				}
				request.After, readBytes = response.Through, readBytes+response.SizeVT()
			})
		}
		if expected := int(changeCount) * changeBytes; readBytes < expected || readBytes > expected+expected/8 {
			t.Fatalf("the pages have %d bytes, expected about %d", readBytes, expected)
		}
		if scannedBytes := l.Store.(*countingStore).scannedBytes; scannedBytes > maxAmplification*readBytes {
			return fmt.Errorf("pages of %d bytes have scanned %d, expected at most %d times as many", readBytes, scannedBytes, maxAmplification)
		}
		return nil
	}
	if err := checkReads(original); err != nil {
		t.Fatalf("without copies: %v", err)
	}
	if err := checkReads(rebuilt); err != nil {
		t.Errorf("with copies: %v", err)
	}
}

func TestOldCopiesExpireWithoutTheNewOnes(t *testing.T) {
	oldTime, newTime := committime.Add(0, time.Second), committime.Add(0, 50*time.Second)
	source, rebuilt := openLog(t, 1, 1<<20).GetShard(0), openLog(t, 1, 1<<20)
	for _, commitTime := range []uint64{oldTime, newTime} {
		source.Append(&wire.LoggedChange{CommitTime: commitTime})
	}
	rebuilt.Retention = &wire.ChangeRetention{MaxAgeMs: 100_000, MaxBytes: 1 << 30}
	copyChanges(source, rebuilt)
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
