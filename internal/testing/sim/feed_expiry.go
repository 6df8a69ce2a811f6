package sim

import (
	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// expiryAudit checks that no change expires early.
type expiryAudit struct {
	expiryTime committime.Time // the highest of any process so far
	isStopped  bool
}

// checkChangeExpiry fails the run if p is the first to expire a change, and no limit of the retention allows that.
func (s *simulation) checkChangeExpiry(p *process) {
	expiryTime, retention := p.node.GetChangeExpiryTime(), s.layout.ChangeRetention
	if expiryTime <= s.expiry.expiryTime {
		return
	}
	s.expiry.expiryTime = expiryTime
	if s.expiry.isStopped || s.config.feed.startsAt > 0 || retention == nil {
		return
	}
	now := committime.FromMicroseconds(p.node.GetClusterTime())
	if committime.Add(expiryTime, retention.GetMaxAge()) < now {
		s.counters["sim_expiries_for_age"]++
		return
	}
	if byteCount := countChangeBytes(p.disk.store, expiryTime, now); byteCount < retention.MaxBytes {
		s.failf("%v expired the changes through %d at %d, with %d bytes of later changes under the retention %v", p, expiryTime, now, byteCount, retention)
	}
	s.counters["sim_expiries_for_size"]++
}

// countChangeBytes returns the size of the stored blocks whose changes all have a time in (after, through], with the headers of
// their segments.
func countChangeBytes(store *memoryStore, after, through committime.Time) (byteCount uint64) {
	const headerKeyBytes = 9
	headerBytes := 0
	store.items.AscendRange(storage.Mutation{Key: changeKeys.Start}, storage.Mutation{Key: changeKeys.End}, func(item storage.Mutation) bool {
		if len(item.Key) == headerKeyBytes {
			headerBytes = len(item.Value)
			return true
		}
		var block wire.ChangeBlock
		wire.MustDecode(item.Value, &block)
		for commitTime := range wire.SplitChanges(block.Changes) {
			if commitTime <= after || commitTime > through {
				return true
			}
		}
		byteCount, headerBytes = byteCount+uint64(headerBytes+len(item.Key)+len(item.Value)), 0
		return true
	})
	return byteCount
}
