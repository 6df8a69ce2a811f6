package server

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// maxOutputStall is how long a client may take none of its output while other clients' results wait for that memory.
const maxOutputStall = 10 * time.Second

// outputBudget shares memoryShares.outputBytes among the clients. Backlogs may fill half of it, and the limits of each client
// shrink with the free part of that half. A client without a backlog gets a result even beyond the limit, since it would otherwise
// wait for the slowest links (journal/slow-clients-blocked-others.md).
type outputBudget struct {
	transport.OutputAccount
	limitBytes int
	checkedAt  time.Time // by evictStalledClients
}

// weighBacklog returns queuedBytes as the limits of slow_links.go and of watches count them.
func (b *outputBudget) weighBacklog(queuedBytes int) int {
	const unlimitedFreeBytes = 2 * maxReadQueueBytes
	if queuedBytes <= transport.UnchargedBytes {
		return queuedBytes
	}
	freeBytes := max(b.limitBytes/2-b.GetUsedBytes(), 1)
	return min(queuedBytes*unlimitedFreeBytes/min(freeBytes, unlimitedFreeBytes), math.MaxInt32)
}

// hasRoomForSmallResult lets a client that only has many small results in one batch pass the backlogs of others.
func (b *outputBudget) hasRoomForSmallResult(queuedBytes int) bool {
	const minClientCount = 64
	return queuedBytes < min(b.limitBytes/minClientCount, maxSmallReadQueueBytes) && !b.isFull() || b.weighBacklog(queuedBytes) < maxSmallReadQueueBytes
}

func (b *outputBudget) isFull() bool { return b.GetUsedBytes() >= b.limitBytes }

// outputProgress is a session's last observed write while the outputBudget was full.
type outputProgress struct {
	writeCount uint64
	observedAt time.Time // zero without a backlog
}

// evictStalledClients runs on the event loop when a large result finds the outputBudget full.
func (b *outputBudget) evictStalledClients(i *instance) {
	now := time.Now()
	if now.Sub(b.checkedAt) < time.Second {
		return
	}
	b.checkedAt = now
	for _, s := range i.sessions {
		switch writeCount := s.conn.CountWrites(); {
		case s.conn.GetQueuedBytes() == 0:
			s.output = outputProgress{}
		case s.output.observedAt.IsZero() || s.output.writeCount != writeCount:
			s.output = outputProgress{writeCount, now}
		case now.Sub(s.output.observedAt) >= maxOutputStall && !s.isEvicted:
			s.isEvicted = true
			s.conn.Close()
			i.server.metrics.slowClients.Add(1)
			i.server.logger.Warn("disconnected a client that does not read its responses", "client", s.actor.Address)
		}
	}
}
