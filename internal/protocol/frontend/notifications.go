package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// These messages to leaders have no response. They are dropped if the shard has no leader.

func (ct *callTable) sendAcknowledgement(acknowledgement *wire.Acknowledge) {
	if leader := ct.routes.FindLeader(acknowledgement.Shard); leader != 0 {
		ct.links.SendAcknowledge(leader, acknowledgement)
	}
}

// sendRelease makes the advisory locks of transaction on shard end after lease, which may be 0.
func (ct *callTable) sendRelease(shard uint32, transaction uint64, lease time.Duration) {
	if leader := ct.routes.FindLeader(shard); leader != 0 {
		outgoing := ct.links.Send(leader)
		outgoing.Releases = append(outgoing.Releases, &wire.ShardRelease{
			Shard: shard, Release: &wire.Release{Transaction: transaction}, LeaseUs: uint32(lease.Microseconds()),
		})
	}
}

func (ct *callTable) forwardRelease(release *wire.Release) {
	slices.Sort(release.Shards)
	for _, shard := range slices.Compact(release.Shards) {
		if int(shard) < len(ct.process.Layout.Shards) {
			ct.sendRelease(shard, release.Transaction, 0)
		}
	}
}
