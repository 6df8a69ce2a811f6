package shard

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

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

func (b Body) countBytes() int { return 8 + protowire.SizeBytes(len(b.Clock)) + len(b.Content) }

func (b Body) appendTo(data []byte) []byte {
	return append(protowire.AppendBytes(binary.LittleEndian.AppendUint64(data, b.Version), b.Clock), b.Content...)
}

// encodeBody returns what write stores, which is nil for a deletion.
func encodeBody(write *wire.Write, version uint64, clock vclock.Clock) []byte {
	if write.Delete {
		return nil
	}
	body := Body{version, clock, write.Content}
	return body.appendTo(make([]byte, 0, body.countBytes()))
}

// DecodeBody parses a value of storage.Bodies. The result shares memory with data.
func DecodeBody(data []byte) (Body, error) {
	if len(data) < 8 {
		return Body{}, errors.New("stored body is shorter than its version")
	}
	clock, content, ok := wire.CutLengthPrefixed(data[8:])
	if !ok {
		return Body{}, errors.New("stored body is shorter than its clock")
	}
	return Body{binary.LittleEndian.Uint64(data), clock, content}, nil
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
	return wire.Encode(&wire.CounterSet{Counters: counters})
}

func mustUnmarshal(data []byte, message interface{ UnmarshalVTUnsafe(data []byte) error }) {
	if err := message.UnmarshalVTUnsafe(data); err != nil {
		panic(fmt.Sprintf("stored %T is malformed: %v", message, err))
	}
}
