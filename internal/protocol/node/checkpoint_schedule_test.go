package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestLogBetweenCheckpointsGrowsWithTheChangesUpToALimit(t *testing.T) {
	s := newTestServer(t)
	s.node.Bootstrap()
	s.completeWrites()
	n := s.node
	logLimitBytes := n.limits.CheckpointLogBytes
	n.cache.SetLimitBytes(100 * logLimitBytes)
	for _, c := range []struct {
		valueBytes, loggedBytes int
		isDue                   bool
	}{
		{1, logLimitBytes / 2, false}, {1, logLimitBytes + 1, true},
		{logLimitBytes / 4, logLimitBytes + 1, false}, {logLimitBytes / 4, 3 * logLimitBytes, true},
		{logLimitBytes, 3 * logLimitBytes, false}, {logLimitBytes, 4*logLimitBytes + 1, true},
	} {
		n.replicas[0].shard.GetPartition().Put(storage.Bodies, "key", make([]byte, c.valueBytes))
		n.checkpointedBytes = n.paxos.GetLoggedBytes() - c.loggedBytes
		if fraction := n.computeDueFraction(); fraction > 1 != c.isDue {
			t.Errorf("the due fraction is %.2f for %+v", fraction, c)
		}
	}
}

func TestRequestEndsThePausesOfTheCheckpointInProgress(t *testing.T) {
	s := newTestServer(t)
	s.node.Bootstrap()
	s.completeWrites()
	s.defersWork, s.now = true, s.now+s.node.limits.CheckpointInterval
	s.completeWrites()
	s.completeWrites()
	if permille := s.node.scheduledPermille.Load(); !s.node.isCheckpointing || permille > 100 {
		t.Fatalf("isCheckpointing is %t with %d permille scheduled, expected a checkpoint that has just begun", s.node.isCheckpointing, permille)
	}
	s.node.RequestCheckpoint(func() {})
	if s.completeWrites(); s.node.scheduledPermille.Load() <= 1000 {
		t.Errorf("%d permille are scheduled, expected all", s.node.scheduledPermille.Load())
	}
}

func TestReplayCleansTheCache(t *testing.T) {
	n := newTestServer(t).node
	partition := n.cache.OpenPartition(0, 1)
	for index := range 1000 {
		partition.Put(storage.Bodies, "key", make([]byte, index%2*10_000))
		if err := n.Replay(&wire.LogBatch{Sequence: n.GetLogSequence() + 1}); err != nil || n.GetCacheBytes() > 100_000 {
			t.Fatalf("the cache has %d bytes for one item; error %v", n.GetCacheBytes(), err)
		}
	}
}

// A full cache refuses writes, so neither the log nor the changes grow to make the next checkpoint due.
func TestCheckpointDoesNotPauseWhileItsChangesFillTheCache(t *testing.T) {
	const valueBytes = 1 << 20
	for limitBytes, isFull := range map[int]bool{valueBytes / 2: true, 2 * valueBytes: false} {
		s := newTestServer(t)
		s.node.Bootstrap()
		s.completeWrites()
		s.node.replicas[0].shard.GetPartition().Put(storage.Bodies, "key", make([]byte, valueBytes))
		s.defersWork, s.now = true, s.now+s.node.limits.CheckpointInterval
		s.completeWrites()
		s.node.ResizeCache(limitBytes)
		s.completeWrites()
		if permille := s.node.scheduledPermille.Load(); (*replicaOwner)(s.node).IsStorageFull() != isFull || permille > 1000 != isFull {
			t.Errorf("%d permille are scheduled with a limit of %d bytes; expected a full cache: %t", permille, limitBytes, isFull)
		}
	}
}

// The figures are those of journal/replay-time.md. The control has a quarter of the rate.
func TestCheckpointIsDueBeforeAReplayWouldTakeFiveSeconds(t *testing.T) {
	const memoryBytes, dirtyBytes, maxReplayTime = 3 << 30, 1 << 20, 5 * time.Second
	const loggedBytesPerSecond, replayedBytesPerSecond = 772_000_000 / 55, 772_000_000 / 11
	checkReplayTime := func(bytesPerSecond int) error {
		s := newTestServer(t)
		s.node.Bootstrap()
		s.completeWrites()
		n := s.node
		n.limits = DefaultLimits(memoryBytes)
		n.cache.SetLimitBytes(n.limits.CacheBytes)
		n.replicas[0].shard.GetPartition().Put(storage.Bodies, "key", make([]byte, dirtyBytes))
		loggedBytes := 0
		for ; n.computeDueFraction() <= 1; loggedBytes += bytesPerSecond {
			n.checkpointedBytes, n.checkpointedAt = n.checkpointedBytes-bytesPerSecond, n.checkpointedAt-time.Second
		}
		if replayTime := time.Duration(loggedBytes) * time.Second / replayedBytesPerSecond; replayTime > maxReplayTime {
			return fmt.Errorf("a checkpoint is due after %d bytes, whose replay takes %v, expected at most %v", loggedBytes, replayTime, maxReplayTime)
		}
		return nil
	}
	if err := checkReplayTime(loggedBytesPerSecond / 4); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkReplayTime(loggedBytesPerSecond))
}
