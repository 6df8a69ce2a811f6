package txn

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// inlineCount is the number of keys up to which a transaction allocates no message or entry.
const inlineCount = 4

// ResponseBuffer is reusable memory for the response to a successful read or commit. The message is
// valid until the next Decode, and its strings and bytes until the transaction ends. A nil
// *ResponseBuffer allocates memory that is never reused.
type ResponseBuffer struct {
	arena    buffer.Arena
	response wire.Response
	versions [inlineCount]uint64
	// The first half of both is for Response.Items, and the second for Response.Referents.
	pointers [2 * inlineCount]*wire.Item
	items    [2 * inlineCount]wire.Item
}

// maxArenaBytes bounds the memory that a transaction keeps until its end, however often it is rerun or writes a key.
const maxArenaBytes = 2 << 20

// allocate returns an empty slice with capacity size, which is valid until the transaction ends.
func (b *ResponseBuffer) allocate(size int) []byte {
	if b == nil || b.arena.CountBytes()+size > maxArenaBytes {
		return make([]byte, 0, size)
	}
	return b.arena.Allocate(size)[:0]
}

// Copy returns a copy of an encoded wire.Response, for Decode.
func (b *ResponseBuffer) Copy(encoded []byte) []byte {
	return append(b.allocate(len(encoded)), encoded...)
}

// Decode decodes the result of Copy.
func (b *ResponseBuffer) Decode(encoded []byte) (*wire.Response, error) {
	if b != nil {
		if b.decodeInPlace(encoded) {
			return &b.response, nil
		}
		encoded = bytes.Clone(encoded)
	}
	response := new(wire.Response)
	return response, response.UnmarshalVTUnsafe(encoded)
}

// decodeInPlace reuses the buffer's messages. It returns false for a malformed response, and for a failure
// or a grant, which may outlive the transaction.
func (b *ResponseBuffer) decodeInPlace(encoded []byte) bool {
	clear(b.items[:min(len(b.response.Items), inlineCount)])
	clear(b.items[inlineCount:][:min(len(b.response.Referents), inlineCount)])
	for i := range b.pointers {
		b.pointers[i] = &b.items[i]
	}
	b.response = wire.Response{
		Items: b.pointers[:0:inlineCount], Referents: b.pointers[inlineCount:][:0], Versions: b.versions[:0],
	}
	return b.response.UnmarshalVTUnsafe(encoded) == nil && b.response.Failure == nil && b.response.Grant == nil
}
