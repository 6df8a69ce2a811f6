package txn

import (
	"bytes"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// inlineCount is the number of keys up to which a transaction allocates no message or entry.
const inlineCount = 4

// ResponseBuffer is reusable memory for the response to a successful read or commit. The message is
// valid until the next Decode or releaseMessage, and its strings and bytes until the transaction ends. A nil
// *ResponseBuffer allocates memory that is never reused.
type ResponseBuffer struct {
	arena    buffer.Arena
	response *wire.Response // from responsePool, or nil
}

// responsePool has empty responses whose lists keep their elements. A transaction has one only while it is running, so
// there are few, and they stay in the processor's cache.
var responsePool = sync.Pool{New: func() any { return new(wire.Response) }}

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
		b.releaseMessage()
		b.response = responsePool.Get().(*wire.Response)
		// A failure or a grant may outlive the transaction.
		if b.response.UnmarshalVTUnsafe(encoded) == nil && b.response.Failure == nil && b.response.Grant == nil {
			return b.response, nil
		}
		b.releaseMessage()
		encoded = bytes.Clone(encoded)
	}
	response := new(wire.Response)
	return response, response.UnmarshalVTUnsafe(encoded)
}

// releaseMessage erases the last result of Decode, if that was reusable.
func (b *ResponseBuffer) releaseMessage() {
	response := b.response
	if response == nil {
		return
	}
	for _, items := range [...][]*wire.Item{response.Items, response.Referents} {
		for _, item := range items {
			*item = wire.Item{}
		}
	}
	*response = wire.Response{Items: response.Items[:0], Referents: response.Referents[:0], Versions: response.Versions[:0]}
	responsePool.Put(response)
	b.response = nil
}
