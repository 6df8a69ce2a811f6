package scheduler

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// signals are what servers tell each other about their load, with every batch.
type signals struct {
	slowdown      float64 // 0: no foreground work
	queueingDelay time.Duration
}

type peerReport struct {
	signals
	needsRepair bool
	expiresAt   time.Duration
}

// peerTable has the last report of each server, by ID.
type peerTable []peerReport

// WriteSignals adds this server's signals to an outgoing batch.
func (s *Scheduler) WriteSignals(batch *wire.PeerBatch) {
	batch.SlowdownPercent = uint32(100 * s.rate.slowdown)
	batch.QueueingDelayUs = uint32(s.limiter.queueingDelay.Microseconds())
	batch.NeedsRepair = s.repair.isNeeded
}

// ReadSignals takes the signals of a batch from server.
func (s *Scheduler) ReadSignals(server uint32, batch *wire.PeerBatch) {
	s.CountInput()
	if missingCount := int(server) + 1 - len(s.peers); missingCount > 0 {
		s.peers = append(s.peers, make(peerTable, missingCount)...)
	}
	received := signals{float64(batch.SlowdownPercent) / 100, time.Duration(batch.QueueingDelayUs) * time.Microsecond}
	s.peers[server] = peerReport{received, batch.NeedsRepair, s.now + quietPeriod/2}
}

// summarize returns the signals of the cluster. The slowdown is the root mean square, so that a job that slows down
// a few servers a lot is noticed. The delay is the mean, so that one slow machine does not limit every client.
func (t peerTable) summarize(now time.Duration, own signals) (cluster signals) {
	serverCount, foregroundCount := 0, 0
	add := func(added signals) {
		serverCount++
		cluster.queueingDelay += min(added.queueingDelay, 4*targetQueueingDelay)
		if cluster.slowdown += added.slowdown * added.slowdown; added.slowdown != 0 {
			foregroundCount++
		}
	}
	add(own)
	for _, report := range t {
		if now < report.expiresAt {
			add(report.signals)
		}
	}
	cluster.slowdown = math.Sqrt(cluster.slowdown / float64(max(foregroundCount, 1)))
	cluster.queueingDelay /= time.Duration(serverCount)
	return cluster
}
