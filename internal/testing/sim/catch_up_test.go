package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func (s *simulation) countTransferredBytes() (totalBytes uint64) {
	for p := range s.allProcesses {
		totalBytes += p.getStatus().Counters["transferred_bytes"]
	}
	return totalBytes
}

func TestTransfersWaitForAStalledReceiver(t *testing.T) {
	t.Parallel()
	const shardCount, valueBytes, dataBytes = 32, 500 << 10, 32 * 500 << 10
	runQuietScript(t, shardCount, func(limits *node.Limits) { limits.LogBytes = 256 }, func(s *simulation) {
		receiver := s.servers[2]
		s.killServer(receiver, false, time.Hour)
		for shard := range shardCount {
			if err := s.runTransaction(s.servers[:2], 5*time.Second, s.putValue(strings.Repeat("x", valueBytes), shard)); err != nil {
				s.failf("writing shard %d: %w", shard, err)
			}
		}
		s.runFor(time.Second)
		receiver.downUntil, receiver.diskStalledUntil = 0, s.now+70*time.Second
		s.restartServer(receiver)
		s.runFor(69 * time.Second)
		if sentBytes := s.countTransferredBytes(); sentBytes == 0 || sentBytes > dataBytes/2 {
			s.failf("%d bytes were sent to a server that cannot write, expected 1 to %d", sentBytes, dataBytes/2)
		}
		s.waitForConvergence()
		if sentBytes := s.countTransferredBytes(); sentBytes > dataBytes*5/4 {
			s.failf("%d bytes were sent for %d bytes of data", sentBytes, dataBytes)
		}
	})
}

// Sending takes 100 ms per MiB here, so leaders that sent all missed entries at once would stall for half a second.
func TestReturningServerCatchesUpInTheBackgroundAndThenLeads(t *testing.T) {
	t.Parallel()
	t.Run("from the log", func(t *testing.T) { testReturningServer(t, func(limits *node.Limits) { limits.LogBytes = 64 << 20 }) })
	t.Run("beyond the log's default limit", func(t *testing.T) { testReturningServer(t, func(*node.Limits) {}) })
}

func testReturningServer(t *testing.T, configureLimits func(*node.Limits)) {
	const shardCount, writeCount, valueBytes = 32, 256, 32 << 10
	runQuietScript(t, shardCount, configureLimits, func(s *simulation) {
		returning, others := s.servers[2].processes[0], s.servers[:2]
		s.partitionServers(s.servers[2:], false, 5*time.Second)
		healsAt := s.now + 5*time.Second
		for index := range writeCount {
			write := s.putValue(strings.Repeat("x", valueBytes), index%shardCount)
			if err := s.runTransaction(others, time.Second, write); err != nil {
				s.failf("write %d: %w", index, err)
			}
		}
		missedIndexes := make([]uint64, shardCount)
		for _, replica := range others[0].processes[0].getStatus().Replicas {
			missedIndexes[replica.Shard] = replica.AppliedIndex
		}
		s.runFor(healsAt - s.now)
		s.config.cpu.perKiB = 100 * time.Microsecond
		for shard := 0; returning.node.CountLedShards() == 0; shard = (shard + 1) % shardCount {
			if s.expectCommit(others, 200*time.Millisecond, shard); s.now > healsAt+5*time.Second {
				s.failf("the server leads no shard 5 s after its return")
			}
		}
		for _, replica := range returning.getStatus().Replicas {
			if replica.LastIndex < missedIndexes[replica.Shard] {
				s.failf("the server leads, but its log of shard %d ends at %d, expected at least %d",
					replica.Shard, replica.LastIndex, missedIndexes[replica.Shard])
			}
		}
	})
}
