package sim

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// expiryAudit checks that no change expires early.
type expiryAudit struct {
	expiryTime committime.Time // the highest of any process so far
	periods    []retentionPeriod
	isStopped  bool
}

// retentionPeriod is a retention that may have been current until endTime.
type retentionPeriod struct {
	retention *wire.ChangeRetention
	endTime   committime.Time
}

func (a *expiryAudit) beginPeriod(retention *wire.ChangeRetention) {
	a.periods = append(a.periods, retentionPeriod{retention, math.MaxUint64})
}

// endRetentionPeriods follows the commit of the last period's retention.
func (s *simulation) endRetentionPeriods() {
	clusterTime := s.maxClusterTime
	for p := range s.allProcesses {
		clusterTime = max(clusterTime, p.node.GetClusterTime())
	}
	for i := range len(s.expiry.periods) - 1 {
		s.expiry.periods[i].endTime = min(s.expiry.periods[i].endTime, committime.FromMicroseconds(clusterTime))
	}
}

// checkChangeExpiry fails the run if p is the first to expire a change, and no retention allowed that while it was current.
func (s *simulation) checkChangeExpiry(p *process) {
	expiryTime := p.node.GetChangeExpiryTime()
	if expiryTime <= s.expiry.expiryTime || s.expiry.isStopped {
		return
	}
	s.expiry.expiryTime = expiryTime
	now := committime.FromMicroseconds(p.node.GetClusterTime())
	for _, period := range s.expiry.periods {
		switch endTime := min(period.endTime, now); {
		case committime.Add(expiryTime, period.retention.GetMaxAge()) < endTime:
			s.counters["sim_expiries_for_age"]++
			return
		case period.retention != nil && countChangeBytes(p.disk.store, expiryTime, endTime) >= period.retention.MaxBytes:
			s.counters["sim_expiries_for_size"]++
			return
		}
	}
	s.failf("%v expired the changes through %d at %d, with %d bytes of later changes, under the retentions %v",
		p, expiryTime, now, countChangeBytes(p.disk.store, expiryTime, now), s.expiry.periods)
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
		if item.Key[headerKeyBytes] == 0xff { // a page of the key index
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
