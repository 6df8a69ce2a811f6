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

// isAbsent is true of the zero Body, because no log index is 0.
func (b Body) isAbsent() bool { return b.Version == 0 }

// buildBody returns what write stores.
func buildBody(write *wire.Write, version uint64, clock vclock.Clock) Body {
	if write.Delete {
		return Body{}
	}
	return Body{version, clock, write.Content}
}

// encode returns nil if b is absent.
func (b Body) encode() []byte {
	if b.isAbsent() {
		return nil
	}
	return b.appendTo(make([]byte, 0, b.countBytes()))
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
// nil is an absent body.
func mustDecodeBody(data []byte) Body {
	if data == nil {
		return Body{}
	}
	body, err := DecodeBody(data)
	if err != nil {
		panic(err)
	}
	return body
}

// splitCounterSet returns the key of an encoded CounterSet, and the rest, which is what storage keeps.
func splitCounterSet(encoded []byte) (key string, stored []byte) {
	keyBytes, stored, ok := wire.CutLengthPrefixed(encoded[1:])
	if !ok || uint64(encoded[0]) != protowire.EncodeTag(1, protowire.BytesType) {
		panic("a logged CounterSet does not start with its key")
	}
	return wire.ViewString(keyBytes), stored
}

func mustUnmarshal(data []byte, message interface{ UnmarshalVTUnsafe(data []byte) error }) {
	if err := message.UnmarshalVTUnsafe(data); err != nil {
		panic(fmt.Sprintf("stored %T is malformed: %v", message, err))
	}
}
