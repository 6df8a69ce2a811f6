package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

const replayedObjectBytes = 50_000

// startClusterForReplay makes no checkpoint. It returns the keys of its objects, and a follower.
func startClusterForReplay(t *testing.T, objectCount int, retainedBytes uint64) (s *simulation, keys []string, follower *server) {
	s = newQuietSimulation(1, nil, 1)
	s.config.limits, s.config.feed.retention = node.DefaultLimits(64<<20), nil
	s.config.limits.CheckpointInterval, s.config.limits.CacheBytes = time.Hour, 256<<20
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.setRetention(newRetention(72*time.Hour, retainedBytes))
	s.runFor(time.Second)
	for index := range objectCount {
		keys = append(keys, fmt.Sprint("key", index))
		s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(keys[index], make([]byte, replayedObjectBytes)) })
	}
	s.runFor(time.Second)
	_, followers := (&feedScript{simulation: s}).findRoles()
	return s, keys, followers[0]
}

func (s *simulation) restartAtOnce(t *testing.T, v *server) *process {
	t.Helper()
	s.killServer(v, false, time.Hour)
	p := s.startProcess(v, v.disk)
	if p == nil {
		t.Fatalf("server %d did not restart", v.id)
	}
	return p
}

// Each commit is a small delta in the write-ahead log, and a whole object in the change log, where most have expired.
func TestReplayBuffersABoundedAmountOfChanges(t *testing.T) {
	t.Parallel()
	const commitCount, retainedBytes, maxLogBytes = 400, 1 << 20, 6 << 20
	s, keys, restarted := startClusterForReplay(t, 1, retainedBytes)
	for range commitCount {
		s.mustCommit(t, appendToValues("x", keys[0]))
	}
	s.runFor(5 * time.Second)
	previousBytes := getGauge(restarted, "change_log_bytes")
	if previousBytes > maxLogBytes {
		t.Fatalf("the change log has %d bytes before the restart, expected at most %d", previousBytes, maxLogBytes)
	}
	p := s.restartAtOnce(t, restarted)
	if bufferedBytes := p.node.GetBufferedChangeBytes(); bufferedBytes > retainedBytes {
		t.Errorf("the replay has buffered %d bytes of changes, expected at most %d; the whole log had %d", bufferedBytes, retainedBytes, previousBytes)
	}
}

// The follower accepts the deltas of an outage at once, and is killed before it has expanded them.
func TestReplayOfAnUnfinishedCatchUpBuffersABoundedAmountOfChanges(t *testing.T) {
	t.Parallel()
	const commitCount, maxBytes = 400, 3 << 20
	s, keys, restarted := startClusterForReplay(t, 1, 1<<30)
	s.killServer(restarted, false, time.Hour)
	for range commitCount {
		s.mustCommit(t, appendToValues("x", keys[0]))
	}
	s.startProcess(restarted, restarted.disk).storeStalledUntil = s.now + time.Hour
	s.runFor(3 * time.Second)
	if bufferedBytes := s.restartAtOnce(t, restarted).node.GetBufferedChangeBytes(); bufferedBytes > maxBytes {
		t.Errorf("the replay has buffered %d bytes of changes, expected at most %d", bufferedBytes, maxBytes)
	}
	s.runFor(3 * time.Second)
	if storedBytes := getGauge(restarted, "change_log_bytes"); storedBytes < commitCount*replayedObjectBytes {
		t.Errorf("the change log has %d bytes after the restart, expected %d objects of %d", storedBytes, commitCount, replayedObjectBytes)
	}
}

// The second restart begins at a checkpoint that the first has written.
func TestReplayWritesCheckpointsWhenTheCacheIsFull(t *testing.T) {
	t.Parallel()
	const objectCount, cacheBytes = 200, 1 << 20
	s, keys, restarted := startClusterForReplay(t, objectCount, 1<<30)
	for _, key := range keys {
		s.mustCommit(t, appendToValues("x", key))
	}
	s.runFor(time.Second)
	s.config.limits.CacheBytes, s.config.limits.LogBytes = cacheBytes, 4<<10
	for range 2 {
		if usedBytes := s.restartAtOnce(t, restarted).node.GetCacheBytes(); usedBytes > 3*cacheBytes {
			t.Errorf("the cache has %d bytes after the replay, with a limit of %d", usedBytes, cacheBytes)
		}
	}
	s.runFor(3 * time.Second)
	for _, key := range []string{keys[0], keys[objectCount/2], keys[objectCount-1]} {
		s.expectValueAt(t, restarted, key, strings.Repeat("\x00", replayedObjectBytes)+"x")
	}
}
