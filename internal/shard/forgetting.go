package shard

import (
	"bytes"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// maxExpiredRecords bounds one pass over the records in storage.
const maxExpiredRecords = 4096

// forgetting raises the floor and drops outcome records (S5, S6).
type forgetting struct {
	loggedFloor  uint64 // at the end of the log
	floorIndex   uint64 // of the entry that set it
	isForgetting bool   // a Floor entry is being built or is not chosen yet
	forgetAt     time.Duration
}

// subtractTime returns the cluster time that lies duration before now, or 0.
func subtractTime(now uint64, duration time.Duration) uint64 {
	return now - min(now, uint64(duration.Microseconds()))
}

func (l *leader) tickForgetting() {
	state := l.lane.Process
	if state.Now < l.forgetAt || l.isForgetting {
		return
	}
	l.forgetAt = state.Now + state.AddJitter(l.host.FloorLag/3)
	retentionFloor := min(subtractTime(state.GetClusterTime(), l.host.OutcomeRetention), l.floor)
	// The two kinds of pass take turns when both are due.
	if l.oldestRetainedTime != 0 && l.oldestRetainedTime <= retentionFloor && state.DrawID()%2 == 0 {
		l.expireRetainedRecords(retentionFloor)
	} else if len(l.records) > 0 {
		l.forgetRecords()
	}
}

// isResolved reports whether every participant has durably logged r's outcome (S5), and otherwise
// asks for the watermarks that would tell.
func (l *leader) isResolved(r record) bool {
	isResolved := true
	for entry := range r.ownClock.All() {
		if entry.Index > l.lane.watermarks[entry.Shard] {
			l.host.neededWatermarks[entry.Shard], isResolved = true, false
		}
	}
	return isResolved
}

// forgetRecords logs a floor below which records leave memory. A commit record moves to storage if
// a participant may still need it, or if this shard must keep it for a client that has not
// acknowledged it.
func (l *leader) forgetRecords() {
	now := l.lane.Process.GetClusterTime()
	entry := &wire.Floor{Floor: max(l.floor, subtractTime(now, l.host.FloorLag)), RecordBytes: uint64(len(l.records))}
	nextFloor := subtractTime(now, l.host.FloorLag/2)
	hasOldRecord := false
	for offset, r := range allRecords(l.records) {
		if r.id.Time > nextFloor {
			continue
		}
		isResolved := l.isResolved(r)
		if r.id.Time > entry.Floor {
			continue
		}
		hasOldRecord = true
		if r.isCommitted && (!isResolved || r.isFirstParticipant && l.unacknowledged[r.id]) {
			entry.RetainedOffsets = append(entry.RetainedOffsets, uint64(offset))
		}
	}
	if hasOldRecord {
		l.isForgetting, l.loggedFloor = true, entry.Floor
		l.floorIndex = l.appendEntry(floorEntry, entry, nil)
	}
}

// expireRetainedRecords drops the records in storage whose retention period has ended.
func (l *leader) expireRetainedRecords(retentionFloor uint64) {
	l.isForgetting = true
	cursor := l.partition.OpenCursor(storage.Records, "", "", nil)
	var oldest []record
	l.host.RunAsync(func() error {
		_, err := cursor.Read(func(_ storage.Space, _, value []byte) bool {
			r, _ := mustDecodeRecord(bytes.Clone(value))
			oldest = append(oldest, r)
			return r.id.Time <= retentionFloor && len(oldest) <= maxExpiredRecords
		})
		return errors.Join(err, cursor.Close())
	}, func() {
		if !l.isCurrent() {
			return
		}
		entry := &wire.Floor{RetentionFloor: retentionFloor}
		for i, r := range oldest {
			if r.id.Time <= retentionFloor && i < maxExpiredRecords && l.isResolved(r) {
				entry.ExpiredKeys = append(entry.ExpiredKeys, appendRecordKey(nil, r.id))
			} else if entry.OldestRetainedTime == 0 {
				entry.OldestRetainedTime = r.id.Time
			}
		}
		if l.isForgetting = len(entry.ExpiredKeys) > 0; l.isForgetting {
			l.appendEntry(floorEntry, entry, nil)
		}
	})
}

// shareWatermarks merges the lanes' copies of the watermarks. A copy that lags only delays forgetting
// and the pruning of clocks.
func (h *Host) shareWatermarks() {
	if len(h.Lanes) == 1 {
		return
	}
	for shard, highest := range h.Watermarks {
		h.Watermarks[shard] = max(highest, h.Lanes[h.LaneSet.GetIndex(uint32(shard))].watermarks[shard])
	}
	for _, l := range h.Lanes {
		copy(l.watermarks, h.Watermarks)
	}
}

// queryWatermarks asks for the watermarks that forgetting waits for, and that neither gossip nor
// vote replies have brought.
func (h *Host) queryWatermarks() {
	if h.process.Now-h.watermarksQueriedAt < h.FloorLag/6 {
		return
	}
	h.watermarksQueriedAt = h.process.Now
	for shard, isNeeded := range h.neededWatermarks {
		if !isNeeded {
			continue
		}
		h.neededWatermarks[shard] = false
		if server := h.Routes.FindLeader(uint32(shard)); server != 0 && server != h.process.Server {
			h.process.Counters.WatermarkQueries++
			batch := h.links.Send(server)
			batch.WatermarkQueries = append(batch.WatermarkQueries, uint32(shard))
		}
	}
}

func (h *Host) handleWatermarks(from uint32, batch *wire.PeerBatch) {
	for _, shard := range batch.WatermarkQueries {
		reply := h.links.Send(from)
		reply.WatermarkShards = append(reply.WatermarkShards, shard)
		reply.Watermarks = append(reply.Watermarks, h.Watermarks[shard])
	}
	for i, shard := range batch.WatermarkShards {
		h.Watermarks[shard] = max(h.Watermarks[shard], batch.Watermarks[i])
	}
}
