package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A segment's wire.SegmentHeader has the key storage.ChangeKeyPrefix and the segment's number. The key of each of its
// wire.ChangeBlocks continues with the shard and the block's end. Numbers ascend, so a segment's tables overlap no
// others, and the Store never has to compact them.
const headerKeyBytes = 9

// expiryHeaderNumber is the number of a header without a segment, which has the latest expired time.
const expiryHeaderNumber = 0

var allKeys = storage.KeyRange{Start: []byte{storage.ChangeKeyPrefix}, End: []byte{storage.ChangeKeyPrefix + 1}}

func encodeHeaderKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), storage.ChangeKeyPrefix), number)
}

func encodeBlockKey(number uint64, shard uint32, end position) []byte {
	key := binary.BigEndian.AppendUint32(encodeHeaderKey(number), shard)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, end.highestTime), end.count)
}

func getSegmentKeys(number uint64) storage.KeyRange {
	return storage.KeyRange{Start: encodeHeaderKey(number), End: encodeHeaderKey(number + 1)}
}

// segment is what a server keeps in memory of a stored segment. It is immutable.
type segment struct {
	number, byteCount uint64
	lowestTime        committime.Time
	highestTime       committime.Time // of the ends of its blocks
	highestWallTimeUs int64           // 0: unknown
	hasKeyIndex       bool
	shards            big.Int // a bit for each
}

func compareSegments(a, b *segment) int {
	return cmp.Or(cmp.Compare(a.highestTime, b.highestTime), cmp.Compare(a.number, b.number))
}

func newSegment(number uint64, header *wire.SegmentHeader) *segment {
	s := &segment{number: number, byteCount: header.ByteCount, lowestTime: header.LowestTime}
	s.highestWallTimeUs, s.hasKeyIndex = header.HighestWallTimeUs, header.HasKeyIndex
	for _, r := range header.Ranges {
		s.highestTime = max(s.highestTime, r.End.GetHighestTime())
		s.shards.SetBit(&s.shards, int(r.Shard), 1)
	}
	return s
}

// scanBlocks passes the blocks of shard that end at or after start to visit, in order, until that returns false.
// A block is valid only during the call.
func (s *segment) scanBlocks(snapshot storage.Snapshot, shard uint32, start position, visit func(*wire.ChangeBlock) bool) error {
	if s.shards.Bit(int(shard)) == 0 {
		return nil
	}
	var decodeErr error
	err := snapshot.Scan(encodeBlockKey(s.number, shard, start), encodeBlockKey(s.number, shard+1, position{}), func(_, value []byte) bool {
		var stored wire.ChangeBlock
		decodeErr = stored.UnmarshalVTUnsafe(value)
		return decodeErr == nil && visit(&stored)
	})
	return errors.Join(err, decodeErr)
}

type shardBlock struct {
	shard uint32
	block
}

// segmentBuilder has the content of a segment that is still to be written.
type segmentBuilder struct {
	number uint64
	blocks []shardBlock
}

// writeSegments blocks until the segments are durable.
func writeSegments(store storage.Store, builders []segmentBuilder, expiredTime committime.Time) (written []*segment, _ error) {
	batch := &storage.Batch{}
	for _, builder := range builders {
		written = append(written, builder.addTo(batch, expiredTime))
	}
	return written, store.Write(batch)
}

// addTo appends the segment's header, blocks and key index to batch, in the order of their keys.
func (b segmentBuilder) addTo(batch *storage.Batch, expiredTime committime.Time) *segment {
	slices.SortFunc(b.blocks, func(a, b shardBlock) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.start.count, b.start.count))
	})
	header := &wire.SegmentHeader{LowestTime: math.MaxUint64, ExpiredTime: expiredTime}
	mutations, lowestTime := make([]storage.Mutation, 1+len(b.blocks)), committime.Time(0)
	for i, next := range slices.Backward(b.blocks) {
		isLastOfShard := i+1 == len(b.blocks) || b.blocks[i+1].shard != next.shard
		if isLastOfShard || next.lowestTime < lowestTime {
			lowestTime = next.lowestTime
		}
		if isLastOfShard || b.blocks[i+1].start != next.end {
			header.Ranges = append(header.Ranges, next.encode(next.shard))
		}
		header.Ranges[len(header.Ranges)-1].Start = next.start.encode()
		key := encodeBlockKey(b.number, next.shard, next.end)
		value := wire.Encode(&wire.ChangeBlock{Start: next.start.encode(), LowestRemainingTime: lowestTime, Changes: next.changes})
		mutations[1+i] = storage.Mutation{Key: key, Value: value}
		header.LowestTime, header.ByteCount = min(header.LowestTime, lowestTime), header.ByteCount+uint64(len(key)+len(value))
	}
	slices.Reverse(header.Ranges)
	mutations = append(mutations, newSegment(b.number, header).buildKeyIndex(b.blocks, header)...)
	header.ByteCount += uint64(header.SizeVT())
	mutations[0] = storage.Mutation{Key: encodeHeaderKey(b.number), Value: wire.Encode(header)}
	batch.Mutations = append(batch.Mutations, mutations...)
	return newSegment(b.number, header)
}

// storedSegments summarizes the headers in a Store.
type storedSegments struct {
	segments         []*segment
	present          []intervalSet // by shard
	expiredTime      committime.Time
	savedExpiredTime committime.Time // in the expiry header
}

// loadSegments deletes the damaged segments of store, and reads the headers of the others. It blocks.
func loadSegments(store storage.Store, shardCount int) (*storedSegments, error) {
	for {
		if damaged := listDamagedSegments(store); len(damaged) > 0 {
			if err := store.Write(&storage.Batch{DeletedRanges: damaged}); err != nil {
				return nil, err
			}
		}
		snapshot := store.OpenSnapshot()
		stored, err := readHeaders(snapshot, shardCount)
		if err = errors.Join(err, snapshot.Close()); !errors.Is(err, storage.ErrUnreadable) {
			return stored, err
		}
		if isolationErr := store.IsolateDamage(err); isolationErr != nil || len(listDamagedSegments(store)) == 0 {
			return nil, cmp.Or(isolationErr, err)
		}
	}
}

// listDamagedSegments extends the unreadable ranges of the change log to whole segments.
func listDamagedSegments(store storage.Store) (damaged storage.RangeSet) {
	for _, keys := range store.GetUnreadableRanges() {
		if !keys.Overlaps(allKeys) {
			continue
		}
		extended := allKeys
		if bytes.Compare(keys.Start, allKeys.Start) > 0 {
			extended.Start = keys.Start[:min(len(keys.Start), headerKeyBytes)]
		}
		if bytes.Compare(keys.End, allKeys.End) < 0 {
			if extended.End = keys.End; len(keys.End) > headerKeyBytes {
				extended.End = encodeHeaderKey(binary.BigEndian.Uint64(keys.End[1:]) + 1)
			}
		}
		damaged = damaged.Add(extended)
	}
	return damaged
}

func readHeaders(snapshot storage.Snapshot, shardCount int) (*storedSegments, error) {
	stored := &storedSegments{present: make([]intervalSet, shardCount)}
	for number := uint64(0); ; number++ {
		var key, value []byte
		err := snapshot.Scan(encodeHeaderKey(number), allKeys.End, func(firstKey, firstValue []byte) bool {
			key, value = bytes.Clone(firstKey), bytes.Clone(firstValue)
			return false
		})
		if err != nil || key == nil {
			slices.SortFunc(stored.segments, compareSegments)
			return stored, err
		}
		var header wire.SegmentHeader
		if len(key) != headerKeyBytes || header.UnmarshalVTUnsafe(value) != nil {
			return nil, fmt.Errorf("%w: the key %x is not the header of a segment of the change log", storage.ErrCorrupt, key)
		}
		if number = binary.BigEndian.Uint64(key[1:]); number == expiryHeaderNumber {
			stored.savedExpiredTime = header.ExpiredTime
		} else {
			stored.segments = append(stored.segments, newSegment(number, &header))
		}
		stored.expiredTime = max(stored.expiredTime, header.ExpiredTime)
		for _, r := range header.Ranges {
			stored.present[r.Shard].add(decodeInterval(r))
		}
	}
}
