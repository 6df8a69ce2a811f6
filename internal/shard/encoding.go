package shard

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Body is a stored object without its counters. It is encoded as the version (8 bytes, little
// endian), the length of the clock (varint), the clock and the encoded wire.Content.
type Body struct {
	Version uint64
	Clock   vclock.Clock
	Content []byte
}

// encodeBody returns what write stores, which is nil for a deletion.
func encodeBody(write *wire.Write, version uint64, clock vclock.Clock) []byte {
	if write.Delete {
		return nil
	}
	data := make([]byte, 0, 8+2+len(clock)+len(write.Content))
	data = binary.AppendUvarint(binary.LittleEndian.AppendUint64(data, version), uint64(len(clock)))
	return append(append(data, clock...), write.Content...)
}

// DecodeBody parses a value of storage.Bodies. The result shares memory with data.
func DecodeBody(data []byte) (Body, error) {
	if len(data) < 8 {
		return Body{}, errors.New("stored body is shorter than its version")
	}
	clock, content, ok := cutLengthPrefixed(data[8:])
	if !ok {
		return Body{}, errors.New("stored body is shorter than its clock")
	}
	return Body{binary.LittleEndian.Uint64(data), clock, content}, nil
}

func cutLengthPrefixed(data []byte) (field, rest []byte, ok bool) {
	length, headerLength := binary.Uvarint(data)
	if headerLength <= 0 || length > uint64(len(data)-headerLength) {
		return nil, nil, false
	}
	end := headerLength + int(length)
	return data[headerLength:end:end], data[end:], true
}

// mustDecodeBody is for data that has passed a checksum, where a failure is a programming error.
func mustDecodeBody(data []byte) Body {
	body, err := DecodeBody(data)
	if err != nil {
		panic(err)
	}
	return body
}

func encodeCounters(counters []*wire.Counter) []byte {
	return mustMarshal(&wire.CounterSet{Counters: counters})
}

func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encoding %T: %v", message, err))
	}
	return data
}

func mustUnmarshal(data []byte, message interface{ UnmarshalVTUnsafe(data []byte) error }) {
	if err := message.UnmarshalVTUnsafe(data); err != nil {
		panic(fmt.Sprintf("stored %T is malformed: %v", message, err))
	}
}
