package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/outcome"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// raiseLowWatermark applies a Low watermark entry. The leader has decided which records S5 lets go.
func (s *Shard) raiseLowWatermark(entry *wire.LowWatermark) {
	counters := &s.executor.Process.Counters
	s.lowWatermark = max(s.lowWatermark, entry.LowWatermark)
	s.executor.Process.ObserveClusterTime(s.lowWatermark)
	if entry.RetentionLowWatermark != 0 {
		for _, key := range entry.ExpiredKeys {
			s.partition.Put(storage.Records, string(key), nil)
			counters.RecordsExpired++
		}
		s.retentionLowWatermark, s.oldestRetainedTime = max(s.retentionLowWatermark, entry.RetentionLowWatermark), entry.OldestRetainedTime
		return
	}
	counters.RecordsForgotten += s.records.Remove(entry, s.storeRecord)
}

func (s *Shard) storeRecord(r outcome.Record) {
	s.partition.Put(storage.Records, string(outcome.AppendKey(nil, r.ID)), r.AppendTo(nil))
	if s.oldestRetainedTime == 0 || r.ID.Time < s.oldestRetainedTime {
		s.oldestRetainedTime = r.ID.Time
	}
	s.executor.Process.Counters.RecordsRetained++
	if s.leader != nil {
		s.leader.log.garbageCollector.acknowledge(r.ID)
	}
}
