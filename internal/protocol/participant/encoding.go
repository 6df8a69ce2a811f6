package participant

import (
	"cmp"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Body is a stored object without its counters, or a forwarding record. It is encoded as a header (8 bytes,
// little endian), the clock with its length (varint), the placement with its length if the header has
// placementFlag, and the encoded wire.Content. The header's other bits are the version or, with
// forwardingFlag, ForwardedTo.
type Body struct {
	Version   uint64
	Clock     vclock.Clock
	Content   []byte
	Placement []byte // an encoded wire.Placement; empty if the object has no group
	// ForwardedTo is nonzero in a forwarding record, whose body is absent: the wire.EncodeLocation of the object's shard.
	ForwardedTo uint32
}

const (
	placementFlag  = 1 << 63
	forwardingFlag = 1 << 62
)

func (b Body) countBytes() int {
	byteCount := 8 + protowire.SizeBytes(len(b.Clock)) + len(b.Content)
	if len(b.Placement) > 0 {
		byteCount += protowire.SizeBytes(len(b.Placement))
	}
	return byteCount
}

func (b Body) appendTo(data []byte) []byte {
	header := b.Version
	if b.ForwardedTo != 0 {
		header = forwardingFlag | uint64(b.ForwardedTo)
	} else if len(b.Placement) > 0 {
		header |= placementFlag
	}
	data = protowire.AppendBytes(binary.LittleEndian.AppendUint64(data, header), b.Clock)
	if len(b.Placement) > 0 {
		data = protowire.AppendBytes(data, b.Placement)
	}
	return append(data, b.Content...)
}

// isAbsent is true of the zero Body and of a forwarding record, because no version is 0.
func (b Body) isAbsent() bool { return b.Version == 0 }

// isEmpty reports whether storage has no item for b.
func (b Body) isEmpty() bool { return b.Version == 0 && b.ForwardedTo == 0 }

// buildBody returns what write stores, if its vote has version.
func (s *Shard) buildBody(write *wire.Write, version uint64, clock vclock.Clock) Body {
	relocation := write.Relocation
	switch {
	case !write.Delete:
		return Body{Version: cmp.Or(relocation.GetVersion(), version), Clock: clock, Content: write.Content, Placement: write.Placement}
	case relocation != nil && relocation.Target != nil && s.isDirectory(write.Key):
		return Body{ForwardedTo: wire.EncodeLocation(*relocation.Target)}
	}
	return Body{}
}

// encode returns nil if b is empty.
func (b Body) encode() []byte {
	if b.isEmpty() {
		return nil
	}
	return b.appendTo(make([]byte, 0, b.countBytes()))
}

// DecodeBody parses a value of storage.Bodies. The result shares memory with data.
func DecodeBody(data []byte) (body Body, err error) {
	if len(data) < 8 {
		return Body{}, errors.New("stored body is shorter than its header")
	}
	header, ok := binary.LittleEndian.Uint64(data), false
	if header&forwardingFlag != 0 {
		return Body{ForwardedTo: uint32(header)}, nil
	}
	body.Version = header &^ placementFlag
	body.Clock, body.Content, ok = wire.CutLengthPrefixed(data[8:])
	if ok && header&placementFlag != 0 {
		body.Placement, body.Content, ok = wire.CutLengthPrefixed(body.Content)
	}
	if !ok {
		return Body{}, errors.New("stored body is shorter than its clock or placement")
	}
	return body, nil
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
