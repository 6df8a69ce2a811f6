package link

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// causeSet has the reasons why a batch must leave at the next flush.
type causeSet uint8

const (
	causeReplication causeSet = 1 << iota
	causeCommit
	causeRead
	causeEchoRequest
	causeProbe
	causeEcho
	causeDeferral
)

// sendFor is Send, and records cause.
func (t *Table) sendFor(server uint32, cause causeSet) *wire.PeerBatch {
	t.get(server).causes |= cause
	return t.Send(server)
}

// countBatch charges batch to the most urgent of its causes.
func countBatch(counters *nodestate.Counters, causes causeSet, batch *wire.PeerBatch) {
	counters.BatchesSent++
	switch {
	case causes&causeReplication != 0:
		counters.ReplicationBatches++
	case causes&causeCommit != 0, len(batch.ForwardedCommits)+len(batch.ForwardedCalls)+len(batch.ForwardedResponses)+len(batch.Releases) > 0:
		counters.CommitBatches++
	case causes&causeRead != 0:
		counters.ReadBatches++
	case len(batch.WatchPushes)+len(batch.RelayedWatchPushes)+len(batch.WatchSubscriptions) > 0:
		counters.WatchBatches++
	case causes&causeEchoRequest != 0:
		counters.EchoRequestBatches++
	case causes&causeProbe != 0:
		counters.ProbeBatches++
	case causes&causeEcho != 0:
		counters.EchoBatches++
	case causes&causeDeferral != 0:
		counters.DeferredBatches++
	default:
		counters.OtherBatches++
	}
}
