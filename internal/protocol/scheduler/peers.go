package scheduler

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// peerReport is what servers tell each other about their load, with every batch.
type peerReport struct {
	slowdown    float64 // 0: no foreground work
	needsRepair bool
	expiresAt   time.Duration
	// oversizedBytes and turnRequestedAt are explained in commit_memory.go.
	oversizedBytes  int
	turnRequestedAt uint64
}

// peerTable has the last report of each server, by ID.
type peerTable []peerReport

// WriteSignals adds this server's signals to an outgoing batch.
func (s *Scheduler) WriteSignals(batch *wire.PeerBatch) {
	batch.SlowdownPercent = uint32(100 * s.rate.slowdown)
	batch.NeedsRepair = s.repair.isNeeded
	batch.OversizedCommitBytes, batch.TurnRequestedAt = 0, 0
	if s.memory.runningBytes > s.getShareBytes() {
		batch.OversizedCommitBytes = uint32(s.memory.runningBytes)
	}
	if s.memory.isRequestingTurn {
		batch.TurnRequestedAt = s.memory.turnRequestedAt
	}
}

// ReadSignals takes the signals of a batch from server.
func (s *Scheduler) ReadSignals(server uint32, batch *wire.PeerBatch) {
	s.CountInput()
	if missingCount := int(server) + 1 - len(s.peers); missingCount > 0 {
		s.peers = append(s.peers, make(peerTable, missingCount)...)
	}
	s.peers[server] = peerReport{
		float64(batch.SlowdownPercent) / 100, batch.NeedsRepair, s.now + quietPeriod/2, int(batch.OversizedCommitBytes), batch.TurnRequestedAt,
	}
}

// computeClusterSlowdown returns the root mean square, so that a job that slows down a few servers a lot is noticed.
func (t peerTable) computeClusterSlowdown(now time.Duration, own float64) float64 {
	squareSum, foregroundCount := 0.0, 0
	add := func(slowdown float64) {
		if squareSum += slowdown * slowdown; slowdown != 0 {
			foregroundCount++
		}
	}
	add(own)
	for _, report := range t {
		if now < report.expiresAt {
			add(report.slowdown)
		}
	}
	return math.Sqrt(squareSum / float64(max(foregroundCount, 1)))
}
