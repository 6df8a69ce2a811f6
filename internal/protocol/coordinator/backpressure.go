package coordinator

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// backpressure is the last refusal by an overloaded leader while disks were slow. Until that leader's sync
// can have ended, the coordinator repeats the refusal itself for attempts on several shards. Their votes
// and aborts would otherwise fill the other shards' logs, so that some leader would always refuse.
type backpressure struct {
	shard  uint32
	endsAt time.Duration
}

func (t *Table) recordRefusal(reply *wire.VoteReply) {
	isShardOverloaded := reply.Failure.Code == wire.Code_CODE_OVERLOADED && !reply.Failure.ConcernsOnlyResults
	if latency := t.process.RecentSyncLatency; latency >= timeouts.Poll && isShardOverloaded {
		t.backpressure = backpressure{reply.Shard, t.process.Now + min(latency, timeouts.Stall)}
	}
}

// checkBackpressure returns a failure if r, for which no Prepare has been sent, should be refused.
func (t *Table) checkBackpressure(r *row) *wire.Failure {
	if t.process.Now >= t.backpressure.endsAt || len(r.participants) == 1 || r.findParticipant(t.backpressure.shard) == nil {
		return nil
	}
	t.process.Counters.OverloadRefusals++
	t.process.Counters.ShardBacklogRefusals++
	return wire.NewFailure(wire.Code_CODE_OVERLOADED, "shard %d is overloaded", t.backpressure.shard)
}
