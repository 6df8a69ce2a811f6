package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// recordUsage counts the accesses of part, for automatic placement, balancing and the detection of hot objects.
func (t *objectTable) recordUsage(part *wire.Part, isLocal bool) {
	t.countAccesses(part.CountOperations())
	t.executor.usage.RecordPart(part, isLocal)
	for _, write := range part.Writes {
		t.hotKeys.RecordWrite(write.Key)
	}
}

func (t *objectTable) countAccesses(count int) {
	t.accesses.AddEvents(count)
	t.accessCount += uint64(count)
}

// GetAccessCount returns the objects read or written since this replica became the leader, or 0 if it is none.
func (s *Shard) GetAccessCount() uint64 {
	if s.leader == nil {
		return 0
	}
	return s.leader.objects.accessCount
}

// handleUsageRequest never waits and reads no storage: a transaction has just used the objects.
func (t *objectTable) handleUsageRequest(from uint32, message *wire.ShardRequest) {
	if len(message.Usage.Candidates) > 0 {
		t.executor.usage.StoreCandidates(message.Usage)
		return
	}
	now := t.executor.Process.Now
	report := &wire.UsageReport{ShardRate: t.accesses.EstimateRate(now)}
	for index, key := range message.Usage.Keys {
		stored, _ := t.partition.Get(storage.Bodies, key)
		body := mustDecodeBody(stored)
		if body.isAbsent() {
			continue
		}
		var placement wire.Placement
		wire.MustDecode(body.Placement, &placement)
		usage := &wire.Usage{
			KeyIndex: uint32(index), Group: placement.Group, IsDeclared: placement.IsDeclared,
			ReversalCount: placement.ReversalCount, ContentBytes: uint32(len(body.Content)), IsContended: t.isHot(key),
		}
		t.executor.usage.FillUsage(usage, key, now)
		report.Usages = append(report.Usages, usage)
	}
	t.executor.sendResponse(from, message, &wire.ShardResponse{Usage: report})
}
