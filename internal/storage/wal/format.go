package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// The layout of a segment; docs/formats.md describes it field by field.
const (
	segmentMagic       = "qgraphWL"
	formatVersion      = 1
	segmentHeaderBytes = 40
	recordHeaderBytes  = 40
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	littleEndian = binary.LittleEndian
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: write-ahead log: %s", storage.ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// segmentHeader starts a segment. It is a group of its own, with a parity mark.
type segmentHeader struct {
	number        uint64 // orders the segments
	firstSequence uint64
	// salt is random and starts each record of the segment. It tells them from the records of the
	// file's previous use, and from user data that imitates a record.
	salt uint64
}

func (h segmentHeader) encode() []byte {
	data := littleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	data = littleEndian.AppendUint64(data, h.number)
	data = littleEndian.AppendUint64(data, h.firstSequence)
	data = littleEndian.AppendUint64(data, h.salt)
	return littleEndian.AppendUint32(data, computeChecksum(data))
}

func decodeSegmentHeader(path string, data []byte) (segmentHeader, error) {
	if !hasValidChecksum(data, segmentHeaderBytes) || !bytes.HasPrefix(data, []byte(segmentMagic)) {
		return segmentHeader{}, newCorruptionError("%s has an invalid header", path)
	}
	if version := littleEndian.Uint32(data[8:]); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("%s has format version %d, and this binary reads version %d", path, version, formatVersion)
	}
	return segmentHeader{
		number:        littleEndian.Uint64(data[12:]),
		firstSequence: littleEndian.Uint64(data[20:]),
		salt:          littleEndian.Uint64(data[28:]),
	}, nil
}

// hasValidChecksum reports whether data starts with size bytes that end in their own checksum.
func hasValidChecksum(data []byte, size int) bool {
	return len(data) >= size && computeChecksum(data[:size-4]) == littleEndian.Uint32(data[size-4:])
}

type recordKind uint32

const (
	kindBatch recordKind = 1
	// kindSyncMark has no payload. It publishes syncedSequence when no batch follows a sync.
	kindSyncMark recordKind = 2
	// kindSuccessorMark has no payload. It states that a later segment is durable.
	kindSuccessorMark recordKind = 3
	// kindParityMark ends each write; see parity.go.
	kindParityMark recordKind = 4
)

type recordHeader struct {
	kind     recordKind
	sequence uint64 // of this batch; in a mark, of the next batch
	// syncedSequence was durable before this record was written, so damage up to it is corruption.
	syncedSequence  uint64
	payloadBytes    uint32
	payloadChecksum uint32
}

func (h recordHeader) encodeTo(data []byte, salt uint64) {
	littleEndian.PutUint64(data, salt)
	littleEndian.PutUint64(data[8:], h.sequence)
	littleEndian.PutUint64(data[16:], h.syncedSequence)
	littleEndian.PutUint32(data[24:], uint32(h.kind))
	littleEndian.PutUint32(data[28:], h.payloadBytes)
	littleEndian.PutUint32(data[32:], h.payloadChecksum)
	littleEndian.PutUint32(data[36:], computeChecksum(data[:36]))
}

func decodeRecordHeader(data []byte, salt uint64) (header recordHeader, valid bool) {
	if !hasValidChecksum(data, recordHeaderBytes) || littleEndian.Uint64(data) != salt {
		return recordHeader{}, false
	}
	return recordHeader{
		sequence:        littleEndian.Uint64(data[8:]),
		syncedSequence:  littleEndian.Uint64(data[16:]),
		kind:            recordKind(littleEndian.Uint32(data[24:])),
		payloadBytes:    littleEndian.Uint32(data[28:]),
		payloadChecksum: littleEndian.Uint32(data[32:]),
	}, true
}

func decodeRecord(data []byte, salt uint64) (header recordHeader, payload []byte, valid bool) {
	header, valid = decodeRecordHeader(data, salt)
	if !valid || uint64(header.payloadBytes) > uint64(len(data)-recordHeaderBytes) {
		return recordHeader{}, nil, false
	}
	payload = data[recordHeaderBytes:][:header.payloadBytes]
	return header, payload, computeChecksum(payload) == header.payloadChecksum
}

// allRecordHeaders iterates over every valid record header in data, at any offset, with that offset.
func allRecordHeaders(data []byte, salt uint64) iter.Seq2[int, recordHeader] {
	pattern := littleEndian.AppendUint64(nil, salt)
	return func(yield func(int, recordHeader) bool) {
		for offset := 0; ; offset++ {
			index := bytes.Index(data[offset:], pattern)
			if index < 0 {
				return
			}
			offset += index
			if header, valid := decodeRecordHeader(data[offset:], salt); valid && !yield(offset, header) {
				return
			}
		}
	}
}

// fillRecord sets the header of record, which has its payload already.
func fillRecord(record []byte, header recordHeader, salt uint64) {
	payload := record[recordHeaderBytes:]
	header.payloadBytes, header.payloadChecksum = uint32(len(payload)), computeChecksum(payload)
	header.encodeTo(record, salt)
}
