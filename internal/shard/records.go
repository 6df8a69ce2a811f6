package shard

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// record is the outcome of an attempt at one shard. Nearly all are forgotten within seconds, so a
// shard keeps them in one byte slice, which costs the garbage collector and a checkpoint little.
//
// The encoding is the attempt's time and nonce (8 bytes each, big endian; also its key in
// storage.Records), the run (8 bytes), a flags byte, the clock's length (varint) and the clock.
type record struct {
	id                 wire.AttemptID
	run                uint64 // if committed
	isCommitted        bool
	isFirstParticipant bool         // this shard retains a commit that the client has not acknowledged
	ownClock           vclock.Clock // if committed: the index of every participant's vote
}

const (
	recordKeyBytes    = 16
	recordHeaderBytes = recordKeyBytes + 8 + 1

	committedFlag        = 1
	firstParticipantFlag = 2
)

func appendRecordKey(data []byte, id wire.AttemptID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, id.Time), id.Nonce)
}

func appendRecord(data []byte, r record) []byte {
	var flags byte
	if r.isCommitted {
		flags |= committedFlag
	}
	if r.isFirstParticipant {
		flags |= firstParticipantFlag
	}
	data = append(binary.BigEndian.AppendUint64(appendRecordKey(data, r.id), r.run), flags)
	return append(binary.AppendUvarint(data, uint64(len(r.ownClock))), r.ownClock...)
}

func decodeRecord(data []byte) (r record, length int, err error) {
	if len(data) < recordHeaderBytes {
		return r, 0, errors.New("outcome record is shorter than its header")
	}
	clock, rest, ok := wire.CutLengthPrefixed(data[recordHeaderBytes:])
	if !ok {
		return r, 0, errors.New("outcome record is shorter than its clock")
	}
	flags := data[recordHeaderBytes-1]
	return record{
		id:  wire.AttemptID{Time: binary.BigEndian.Uint64(data), Nonce: binary.BigEndian.Uint64(data[8:])},
		run: binary.BigEndian.Uint64(data[16:]), ownClock: clock,
		isCommitted: flags&committedFlag != 0, isFirstParticipant: flags&firstParticipantFlag != 0,
	}, len(data) - len(rest), nil
}

func mustDecodeRecord(data []byte) (record, int) {
	r, length, err := decodeRecord(data)
	if err != nil {
		panic(err)
	}
	return r, length
}

// allRecords iterates over the records in data with their offsets.
func allRecords(data []byte) iter.Seq2[int, record] {
	const maxPrefetchedBytes = 16 << 10
	return func(yield func(int, record) bool) {
		prefetch.Head(data[:len(data):len(data)], maxPrefetchedBytes)
		for offset := 0; offset < len(data); {
			r, length := mustDecodeRecord(data[offset:])
			if !yield(offset, r) {
				return
			}
			offset += length
		}
	}
}

func (s *Shard) addRecord(r record) {
	s.records = appendRecord(s.records, r)
	if s.leader != nil {
		s.leader.newestRecordTime = max(s.leader.newestRecordTime, r.id.Time)
	}
}

// recordIndex finds a leader's records. It is built on demand, because a Prepare is nearly always
// newer than all of them.
type recordIndex struct {
	newestRecordTime uint64
	recordOffsets    map[wire.AttemptID]int
	indexedBytes     int
	// unacknowledged has the commits that this shard must retain for their clients.
	unacknowledged map[wire.AttemptID]bool
}

// findRecord returns the attempt's record if it is in memory.
func (l *leader) findRecord(id wire.AttemptID) (r record, found bool) {
	if id.Time > l.newestRecordTime {
		return r, false
	}
	if l.recordOffsets == nil {
		l.recordOffsets = map[wire.AttemptID]int{}
	}
	for offset, indexed := range allRecords(l.records[l.indexedBytes:]) {
		l.recordOffsets[indexed.id] = l.indexedBytes + offset
	}
	l.indexedBytes = len(l.records)
	offset, found := l.recordOffsets[id]
	if found {
		r, _ = mustDecodeRecord(l.records[offset:])
	}
	return r, found
}

// raiseFloor applies a Floor entry. The leader has decided which records S5 lets go.
func (s *Shard) raiseFloor(entry *wire.Floor) {
	counters := &s.lane.Process.Counters
	s.floor = max(s.floor, entry.Floor)
	s.lane.Process.ObserveClusterTime(s.floor)
	if entry.RetentionFloor != 0 {
		for _, key := range entry.ExpiredKeys {
			s.partition.Put(storage.Records, string(key), nil)
			counters.RecordsExpired++
		}
		s.retentionFloor, s.oldestRetainedTime = max(s.retentionFloor, entry.RetentionFloor), entry.OldestRetainedTime
		return
	}
	kept, retainedOffsets := s.records[:0], entry.RetainedOffsets
	if s.areRecordsShared || cap(s.records) > 4*len(s.records) {
		kept, s.areRecordsShared = make([]byte, 0, len(s.records)), false
	}
	for offset, r := range allRecords(s.records[:entry.RecordBytes]) {
		switch {
		case r.id.Time > entry.Floor:
			kept = appendRecord(kept, r)
			continue
		case len(retainedOffsets) > 0 && retainedOffsets[0] == uint64(offset):
			retainedOffsets = retainedOffsets[1:]
			data := appendRecord(nil, r)
			s.partition.Put(storage.Records, string(data[:recordKeyBytes]), data)
			if s.oldestRetainedTime == 0 || r.id.Time < s.oldestRetainedTime {
				s.oldestRetainedTime = r.id.Time
			}
			counters.RecordsRetained++
		default:
			counters.RecordsForgotten++
		}
		if s.leader != nil && len(s.leader.unacknowledged) > 0 {
			delete(s.leader.unacknowledged, r.id)
		}
	}
	if s.leader != nil {
		s.leader.recordOffsets, s.leader.indexedBytes = nil, 0
	}
	if s.records = append(kept, s.records[entry.RecordBytes:]...); len(s.records) == 0 {
		s.records = nil
	}
}
