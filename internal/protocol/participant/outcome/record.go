// Package outcome keeps the outcomes of a shard's recent attempts, until the low watermark passes them (S5, S6).
package outcome

import (
	"encoding/binary"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Record is the outcome of an attempt at one shard.
//
// The encoding is the attempt's time and nonce (8 bytes each, big endian; also its key in
// storage.Records), the run (8 bytes), a flags byte, the clock's length (varint), the clock and, with
// commitTimeFlag, the commit time (8 bytes). With callResultFlag, a result's length (varint) and bytes follow,
// and with callerFlag 8 bytes.
type Record struct {
	ID          wire.AttemptID
	Run         uint64 // if committed
	IsCommitted bool
	IsRetaining bool         // this shard retains a commit that the client has not acknowledged
	OwnClock    vclock.Clock // if committed: the index of every participant's vote
	CommitTime  uint64       // if committed (H1)
	CallResult  []byte       // of a committed call (C1)
	CallerHash  uint64       // see wire.CallRecord
}

const (
	recordKeyBytes    = 16
	recordHeaderBytes = recordKeyBytes + 8 + 1

	committedFlag  = 1
	retainingFlag  = 2
	commitTimeFlag = 4
	callResultFlag = 8
	callerFlag     = 16
)

// AppendKey appends the key of the record of id in storage.Records to data.
func AppendKey(data []byte, id wire.AttemptID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, id.Time), id.Nonce)
}

// AppendTo appends the encoding of r to data.
func (r Record) AppendTo(data []byte) []byte {
	var flags byte
	if r.IsCommitted {
		flags |= committedFlag
	}
	if r.IsRetaining {
		flags |= retainingFlag
	}
	if r.CommitTime != 0 {
		flags |= commitTimeFlag
	}
	if len(r.CallResult) > 0 {
		flags |= callResultFlag
	}
	if r.CallerHash != 0 {
		flags |= callerFlag
	}
	data = append(binary.BigEndian.AppendUint64(AppendKey(data, r.ID), r.Run), flags)
	data = append(binary.AppendUvarint(data, uint64(len(r.OwnClock))), r.OwnClock...)
	if r.CommitTime != 0 {
		data = binary.BigEndian.AppendUint64(data, r.CommitTime)
	}
	if len(r.CallResult) > 0 {
		data = append(binary.AppendUvarint(data, uint64(len(r.CallResult))), r.CallResult...)
	}
	if r.CallerHash != 0 {
		data = binary.BigEndian.AppendUint64(data, r.CallerHash)
	}
	return data
}

func decodeRecord(data []byte) (r Record, length int, err error) {
	if len(data) < recordHeaderBytes {
		return r, 0, errors.New("outcome record is shorter than its header")
	}
	clock, rest, ok := wire.CutLengthPrefixed(data[recordHeaderBytes:])
	if !ok {
		return r, 0, errors.New("outcome record is shorter than its clock")
	}
	flags, commitTime := data[recordHeaderBytes-1], uint64(0)
	if flags&commitTimeFlag != 0 {
		if len(rest) < 8 {
			return r, 0, errors.New("outcome record is shorter than its commit time")
		}
		commitTime, rest = binary.BigEndian.Uint64(rest), rest[8:]
	}
	var callResult []byte
	if flags&callResultFlag != 0 {
		if callResult, rest, ok = wire.CutLengthPrefixed(rest); !ok {
			return r, 0, errors.New("outcome record is shorter than its result")
		}
	}
	var callerHash uint64
	if flags&callerFlag != 0 {
		if len(rest) < 8 {
			return r, 0, errors.New("outcome record is shorter than its caller's hash")
		}
		callerHash, rest = binary.BigEndian.Uint64(rest), rest[8:]
	}
	return Record{
		ID:  wire.AttemptID{Time: binary.BigEndian.Uint64(data), Nonce: binary.BigEndian.Uint64(data[8:])},
		Run: binary.BigEndian.Uint64(data[16:]), OwnClock: clock, CommitTime: commitTime, CallResult: callResult, CallerHash: callerHash,
		IsCommitted: flags&committedFlag != 0, IsRetaining: flags&retainingFlag != 0,
	}, len(data) - len(rest), nil
}

// MustDecodeRecord returns the first record of data, which has passed a checksum, and its length in bytes.
func MustDecodeRecord(data []byte) (Record, int) {
	r, length, err := decodeRecord(data)
	if err != nil {
		panic(err)
	}
	return r, length
}

// peekRecord returns the attempt and the length of the first record of data, which has passed a checksum.
func peekRecord(data []byte) (id wire.AttemptID, length int) {
	flags, clockBytes := data[recordHeaderBytes-1], data[recordHeaderBytes]
	id = wire.AttemptID{Time: binary.BigEndian.Uint64(data), Nonce: binary.BigEndian.Uint64(data[8:])}
	if flags&(callResultFlag|callerFlag) != 0 || clockBytes >= 0x80 {
		_, length = MustDecodeRecord(data)
		return id, length
	}
	length = recordHeaderBytes + 1 + int(clockBytes)
	if flags&commitTimeFlag != 0 {
		length += 8
	}
	return id, length
}
