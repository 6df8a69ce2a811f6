package txn

import (
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// txMemory holds the entries, messages and bytes of a small transaction, and is reused by a later
// one. Nothing that outlives the transaction may point into it: the application, the cache and the
// Runtime all get or make copies.
type txMemory struct {
	ResponseBuffer
	entries   [inlineCount]entry
	referents [inlineCount]referent
	isShared  bool // other members of a batch may still point into it, so it is not reused

	// One request is in progress at a time.
	request         wire.Request
	readOperation   wire.Request_Read
	commitOperation wire.Request_Commit
	read            wire.ReadRequest
	keys            [inlineCount]string
	commit          wire.Commit
	acknowledgement wire.Acknowledge
	parts           slab[wire.Part]
	reads           slab[wire.Read]
	writes          slab[wire.Write]
}

var memoryPool = sync.Pool{New: func() any { return new(txMemory) }}

func (t *Tx) acquireMemory() {
	t.memory = memoryPool.Get().(*txMemory)
	t.entries = t.memory.entries[:0]
}

func (t *Tx) releaseMemory() {
	if !t.memory.isShared {
		t.memory.arena.reset()
		memoryPool.Put(t.memory)
	}
	t.memory, t.entries = nil, nil
}

// getResponseBuffer returns nil unless request is t.memory.request, whose sender keeps no message of
// the response.
func (t *Tx) getResponseBuffer(request *wire.Request) *ResponseBuffer {
	if t.memory == nil || request != &t.memory.request {
		return nil
	}
	return &t.memory.ResponseBuffer
}
