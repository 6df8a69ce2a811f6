package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/freelist"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxReusedItemCount bounds the memory of a free request or vote, and of an itemBuffer.
const maxReusedItemCount = 64

// requestPool has the free requests and votes of an executor. Most requests finish in their first evaluation, and most
// votes are decided without contention or recovery. Nothing refers to those afterwards, so they are erased and reused.
// The garbage collector gets the others.
type requestPool struct {
	requests freelist.List[request]
	votes    freelist.List[vote]
}

func (p *requestPool) trim() {
	p.requests.Trim()
	p.votes.Trim()
}

// takeRequest returns a request with a copy of message.
func (p *requestPool) takeRequest(message *wire.ShardRequest) *request {
	r := p.requests.Get()
	r.message = r.openArena().CopyShardRequest(message)
	return r
}

// takeVote returns a vote whose request has a copy of prepare.
func (p *requestPool) takeVote(prepare *wire.Prepare) *vote {
	v := p.votes.Get()
	v.request.prepare, v.request.vote = v.request.openArena().CopyPrepare(prepare), v
	return v
}

func (r *request) openArena() *wire.Arena {
	if r.messages == nil {
		r.messages = new(wire.Arena)
	}
	return r.messages
}

func (r *request) isReusable() bool {
	return r.messages != nil && !r.isReferenced && r.lock == nil && r.countItems() <= maxReusedItemCount
}

// releaseRequest follows the first evaluation of r, which is no Prepare.
func (p *requestPool) releaseRequest(r *request) {
	if r.isReusable() {
		r.messages.Reset()
		*r = request{messages: r.messages}
		p.requests.Put(r)
	}
}

// releaseVote follows the chosen decision of v, or the first evaluation of its Prepare if that has logged no vote.
func (p *requestPool) releaseVote(v *vote) {
	if messages := v.request.messages; v.request.isReusable() && !v.isRecovering && len(v.Dependencies) == 0 {
		messages.Reset()
		*v = vote{}
		v.request.messages = messages
		p.votes.Put(v)
	}
}

// itemBuffer has the items of the response that is being built. A response is encoded before the next is begun.
type itemBuffer struct{ items []*wire.Item }

// addItem appends an item that the caller overwrites.
func (b *itemBuffer) addItem() *wire.Item {
	index := len(b.items)
	if index < cap(b.items) && b.items[:index+1][index] != nil {
		b.items = b.items[:index+1]
	} else {
		b.items = append(b.items, new(wire.Item))
	}
	return b.items[index]
}

func (b *itemBuffer) reset() {
	for _, item := range b.items {
		*item = wire.Item{}
	}
	if b.items = b.items[:0]; cap(b.items) > 2*maxReusedItemCount {
		b.items = nil
	}
}
