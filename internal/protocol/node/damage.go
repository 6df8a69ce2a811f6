package node

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// A server with damaged replicas reports them at this interval. Its peers forget a report that is not
// repeated within damageReportExpiry.
const (
	damageReportInterval = 250 * time.Millisecond
	damageReportExpiry   = 8 * damageReportInterval
)

// damageTable tracks which replicas have unreadable items, on this server and on its peers. The leader
// of such a replica's shard sends it a checkpoint, and only then are its own items deleted (S14).
type damageTable struct {
	damagedShards    []uint32 // of this server, ascending
	damageReportedAt time.Duration
	reportExpiries   map[uint32]time.Duration // by server
}

// ScheduleScrub calls start when byteCount bytes of the Store may be checked for damage.
func (n *Node) ScheduleScrub(byteCount int, start func()) {
	n.process.Scheduler.Inspection.Submit(scheduler.Task{Cost: workcost.EstimateCopyCost(0, byteCount) / 4, Start: start})
}

func (n *Node) tickDamage() {
	n.reportDamage()
	for _, shard := range n.damagedShards {
		n.replicas[shard].replica.YieldToIntactReplica()
	}
	if len(n.reportExpiries) == 0 {
		return
	}
	for _, server := range slices.Sorted(maps.Keys(n.reportExpiries)) {
		if n.process.Now > n.reportExpiries[server] {
			n.handleDamageReport(server, &wire.DamageReport{})
			delete(n.reportExpiries, server)
		}
	}
}

// reportDamage updates damagedShards from the Store, and sends it to the peers if that is due.
func (n *Node) reportDamage() {
	unreadable := n.store.GetUnreadableRanges()
	if !n.shards.TakeLostBase() && len(unreadable)+len(n.damagedShards) == 0 {
		return
	}
	var shards []uint32
	for replica := range n.paxos.AllReplicas {
		shard := replica.GetShard()
		generation := n.replicas[shard].generation
		isDamaged := replica.HasItems() && unreadable.Overlaps(getPartitionRange(shard, generation, generation)) || n.replicas[shard].shard.HasLostBase()
		if replica.SetDamaged(n.process.Server, isDamaged); isDamaged {
			shards = append(shards, shard)
		}
	}
	isRepetitionDue := len(shards) > 0 && n.process.Now-n.damageReportedAt >= damageReportInterval
	if slices.Equal(shards, n.damagedShards) && !isRepetitionDue {
		return
	}
	n.damagedShards, n.damageReportedAt = shards, n.process.Now
	for _, server := range n.process.Layout.Servers {
		if server.Id != n.process.Server && n.links.IsReplicationPeer(server.Id) {
			n.links.Send(server.Id).DamageReport = &wire.DamageReport{Shards: shards}
		}
	}
}

func (n *Node) handleDamageReport(from uint32, report *wire.DamageReport) {
	if n.reportExpiries == nil {
		n.reportExpiries = map[uint32]time.Duration{}
	}
	n.reportExpiries[from] = n.process.Now + damageReportExpiry
	for replica := range n.paxos.AllReplicas {
		_, isDamaged := slices.BinarySearch(report.Shards, replica.GetShard())
		if replica.SetDamaged(from, isDamaged); isDamaged && replica.CanRepair(from) {
			n.queueTransfer(replica, from)
		}
	}
}

// repairReplica switches a damaged replica to the items that a transfer has written to generation, and
// reports whether it could. The replica's log does not change, so its record in the Store remains valid
// until the next checkpoint saves the switch.
func (n *Node) repairReplica(data *replicaData, received *wire.ReplicaCheckpoint, generation uint64) bool {
	restore := func() {
		n.replaceData(data, received.Shard, generation)
		data.shard.RaiseWatermark(received.Acceptor.GetAppliedIndex())
	}
	if !data.replica.IsDamaged(n.process.Server) || !data.replica.ReplaceMachineState(received.Acceptor, restore) {
		return false
	}
	n.process.Counters.ReplicasRepaired++
	n.next.hasRepairs = true
	return true
}
