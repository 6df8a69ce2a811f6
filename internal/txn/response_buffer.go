package txn

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// inlineCount is the number of keys up to which a transaction allocates no message or entry.
const inlineCount = 4

// ResponseBuffer is reusable memory for the response to a successful read or commit. The message is
// valid until the next Decode, and its strings and bytes until the transaction ends. A nil
// *ResponseBuffer allocates memory that is never reused.
type ResponseBuffer struct {
	arena       arena
	response    wire.Response
	voteIndexes [inlineCount]uint64
	pointers    [inlineCount]*wire.Item
	items       [inlineCount]wire.Item
}

// Copy returns a copy of an encoded wire.Response, for Decode.
func (b *ResponseBuffer) Copy(encoded []byte) []byte {
	if b == nil {
		return bytes.Clone(encoded)
	}
	return append(b.arena.allocate(len(encoded)), encoded...)
}

// Prefetch starts loading the memory that Copy reads.
func (b *ResponseBuffer) Prefetch() {
	if b != nil {
		prefetch.Struct(&b.arena)
	}
}

// Decode decodes the result of Copy.
func (b *ResponseBuffer) Decode(encoded []byte) (*wire.Response, error) {
	if b != nil {
		prefetch.Struct(b)
		prefetch.Head(encoded, 2<<10)
		if b.decodeCommonFields(encoded) {
			return &b.response, nil
		}
		encoded = bytes.Clone(encoded)
	}
	response := new(wire.Response)
	return response, response.UnmarshalVTUnsafe(encoded)
}

// The tags of wire.Response that decodeCommonFields knows, besides wire.ResponseIDTag.
const (
	responseItemsTag       = 3<<3 | byte(protowire.BytesType)
	responseVoteIndexesTag = 4<<3 | byte(protowire.BytesType)
	responseClockTag       = 5<<3 | byte(protowire.BytesType)
)

// decodeCommonFields returns false if the response has any other field, or is malformed.
func (b *ResponseBuffer) decodeCommonFields(encoded []byte) bool {
	b.response = wire.Response{Items: b.pointers[:0], VoteIndexes: b.voteIndexes[:0]}
	for isValid := true; isValid; {
		if len(encoded) == 0 {
			return true
		}
		tag := encoded[0]
		if tag == wire.ResponseIDTag {
			b.response.Id, encoded, isValid = cutVarint(encoded[1:])
			continue
		}
		var value []byte
		value, encoded, isValid = wire.CutLengthPrefixed(encoded[1:])
		isValid = isValid && b.decodeField(tag, value)
	}
	return false
}

func (b *ResponseBuffer) decodeField(tag byte, value []byte) (isValid bool) {
	switch response := &b.response; tag {
	case responseItemsTag:
		return appendElement(&response.Items, b.items[:], len(response.Items)).UnmarshalVTUnsafe(value) == nil
	case responseVoteIndexesTag:
		for isValid = true; isValid && len(value) > 0; {
			var index uint64
			index, value, isValid = cutVarint(value)
			response.VoteIndexes = append(response.VoteIndexes, index)
		}
		return isValid
	case responseClockTag:
		response.Clock = value
		return true
	}
	return false
}

// appendElement appends a zero element to list: storage[index], or a new one past the end of storage.
func appendElement[T any](list *[]*T, storage []T, index int) (element *T) {
	if index < len(storage) {
		element = &storage[index]
		clear(storage[index : index+1])
	} else {
		element = new(T)
	}
	*list = append(*list, element)
	return element
}

func cutVarint(data []byte) (value uint64, rest []byte, isValid bool) {
	value, length := binary.Uvarint(data)
	return value, data[max(length, 0):], length > 0
}
