package txn

import (
	"context"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// txMemory holds the entries, messages and bytes of a small transaction, and is reused by a later
// one. Nothing that outlives the transaction may point into it: the application, the cache and the
// Runtime all get or make copies.
type txMemory struct {
	ResponseBuffer
	entries       [inlineCount]entry
	referents     [inlineCount]referent
	sequencedItem wire.Item // the last result of Sequence.FindBody
	isShared      bool      // other members of a batch may still point into it, so it is not reused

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

var transactionPool = sync.Pool{New: func() any { return new(transaction) }}

// newTx returns a Tx that has no admission, ID or session server yet.
func (e *Engine) newTx(ctx context.Context, options *Options) *Tx {
	t := &Tx{transaction: transactionPool.Get().(*transaction), yielded: options.Sequence}
	t.admission, t.clock = e.getAdmission(options), e.runtime
	t.engine, t.ctx, t.options, t.entries = e, ctx, *options, t.memory.entries[:0]
	t.locator.hints, t.locator.accesses, t.copies.accesses = &e.hints, &t.accessSet, &t.accessSet
	return t
}

// releaseMemory ends every use of t.transaction.
func (t *Tx) releaseMemory() {
	t.memory.releaseMessage()
	if !t.memory.isShared {
		t.memory.arena.Reset()
		t.transactionState = transactionState{}
		transactionPool.Put(t.transaction)
	}
	t.transaction = nil
}

// getResponseBuffer returns nil unless request is t.memory.request, whose sender keeps no message of
// the response.
func (t *Tx) getResponseBuffer(request *wire.Request) *ResponseBuffer {
	if request != &t.memory.request {
		return nil
	}
	return &t.memory.ResponseBuffer
}
