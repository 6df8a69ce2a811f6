package watch

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A leader that has pushed nothing for pushPingTimeout is left to the failure detector, which
	// pings it. The stream ends after pushTimeout even if the link works.
	pushPingTimeout = 3 * pushInterval
	pushTimeout     = 3 * time.Second
	// resubscribeDelay separates the attempts to subscribe to one shard.
	resubscribeDelay = 50 * time.Millisecond
)

// upstream is the home server's end of a stream.
type upstream struct {
	id                   uint64
	server               uint32
	shardCount           int
	acknowledgedSequence uint64
	heardAt              time.Duration
	isOpened, isClosed   bool
}

// subscribedShard is what a home server knows of a shard with watched keys.
type subscribedShard struct {
	index[*watcher]
	upstream   *upstream // nil while no leader has the subscriptions
	routeEpoch uint32
	retryAt    time.Duration
	// generation is the sequence of the last subscription to all targets. Changes before it may have
	// been missed.
	generation   uint64
	lastSequence uint64
	resolvedTime uint64
	locks        []*wire.WatchLock
}

// addTargets returns the sequence that the leader must acknowledge before targets are subscribed.
func (h *Hub) addTargets(number uint32, targets []target, w *watcher) uint64 {
	shard := &h.shards[number]
	var added []target
	for _, t := range targets {
		if shard.add(t, w) {
			added = append(added, t)
		}
	}
	if len(added) > 0 && shard.upstream != nil {
		shard.lastSequence = h.sendSubscription(number, added, false)
	}
	return shard.lastSequence
}

func (h *Hub) removeTargets(number uint32, targets []target, w *watcher) {
	shard := &h.shards[number]
	var removed []target
	for _, t := range targets {
		if shard.remove(t, w) {
			removed = append(removed, t)
		}
	}
	if shard.isEmpty() {
		h.detachShard(number)
		*shard = subscribedShard{}
	} else if len(removed) > 0 && shard.upstream != nil {
		h.sendSubscription(number, removed, true)
	}
}

func (h *Hub) sendSubscription(number uint32, targets []target, remove bool) (sequence uint64) {
	u := h.shards[number].upstream
	h.lastSequence++
	if u.isClosed {
		return h.lastSequence
	}
	subscription := &wire.WatchSubscription{Stream: u.id, OpensStream: !u.isOpened, Sequence: h.lastSequence, Shard: number, Remove: remove}
	for _, t := range targets {
		if t.isPrefix {
			subscription.Prefixes = append(subscription.Prefixes, t.text)
		} else {
			subscription.Keys = append(subscription.Keys, t.text)
		}
	}
	u.isOpened = true
	batch := h.Links.Send(u.server)
	batch.WatchSubscriptions = append(batch.WatchSubscriptions, subscription)
	return h.lastSequence
}

func (h *Hub) findUpstream(server uint32) *upstream {
	if position := slices.IndexFunc(h.upstreams, func(u *upstream) bool { return u.server == server }); position >= 0 {
		return h.upstreams[position]
	}
	return nil
}

func (h *Hub) closeUpstream(u *upstream) {
	u.isClosed = true
	h.upstreams = slices.DeleteFunc(h.upstreams, func(other *upstream) bool { return other == u })
	h.sendClose(u.server, u.id)
}

func (h *Hub) sendClose(server uint32, id uint64) {
	batch := h.Links.Send(server)
	batch.WatchSubscriptions = append(batch.WatchSubscriptions, &wire.WatchSubscription{Stream: id, ClosesStream: true})
}

func (h *Hub) detachShard(number uint32) {
	shard := &h.shards[number]
	if shard.upstream != nil {
		h.sendSubscription(number, nil, true)
		shard.upstream.shardCount--
		shard.upstream, shard.resolvedTime, shard.locks = nil, 0, nil
	}
}

// followLeaders subscribes to each watched shard at its current leader, and reports whether any
// shard has started a generation. A change of the route's epoch starts one too, because a client's
// read may have gone to another server than the subscription did.
func (h *Hub) followLeaders() (hasAttached bool) {
	for i := range h.shards {
		number, shard := uint32(i), &h.shards[i]
		if shard.upstream == nil && shard.isEmpty() { // the first test spares a cache miss
			continue
		}
		leader, epoch := h.Routes.FindLeader(number), h.Routes.GetEpoch(number)
		if u := shard.upstream; u != nil && (u.isClosed || u.server != leader || shard.routeEpoch != epoch) {
			h.detachShard(number)
		}
		if shard.upstream != nil || leader == 0 || h.Process.Now < shard.retryAt {
			continue
		}
		if shard.upstream = h.findUpstream(leader); shard.upstream == nil {
			shard.upstream = &upstream{id: h.Process.DrawID(), server: leader, heardAt: h.Process.Now}
			h.upstreams = append(h.upstreams, shard.upstream)
		}
		shard.upstream.shardCount++
		shard.routeEpoch, shard.retryAt = epoch, h.Process.Now+resubscribeDelay
		shard.generation = h.sendSubscription(number, shard.listTargets(), false)
		shard.lastSequence, hasAttached = shard.generation, true
	}
	return hasAttached
}

func (h *Hub) tickUpstreams() {
	for _, u := range slices.Backward(h.upstreams) { // closeUpstream moves only later elements
		if silence := h.Process.Now - u.heardAt; u.shardCount == 0 || silence > pushTimeout {
			h.closeUpstream(u)
		} else if silence > pushPingTimeout {
			h.Links.ExpectReply(u.server)
		}
	}
}

// HandleLinkChange ends the stream from server if messages may have been lost.
func (h *Hub) HandleLinkChange(server uint32, isReset bool) {
	if u := h.findUpstream(server); u != nil && isReset {
		h.closeUpstream(u)
	}
}

// HandleBatch processes the pushes in batch.
func (h *Hub) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, push := range batch.WatchPushes {
		switch u := h.findUpstream(from); {
		case u == nil || u.id != push.Stream:
			if !push.ClosesStream {
				h.sendClose(from, push.Stream)
			}
		case push.ClosesStream:
			h.closeUpstream(u)
		default:
			h.applyPush(u, push)
		}
	}
}

func (h *Hub) applyPush(u *upstream, push *wire.WatchPush) {
	u.heardAt, u.acknowledgedSequence = h.Process.Now, push.Sequence
	for _, pushed := range push.Changes {
		if number := h.findShard(pushed.Item.Key); h.shards[number].upstream == u {
			h.distributeChange(number, pushed)
		}
	}
	for _, number := range push.EndedShards {
		if shard := &h.shards[number]; shard.upstream == u {
			if shard.routeEpoch == h.Routes.GetEpoch(number) {
				h.Routes.HandleNotLeader(u.server, number)
			}
			h.detachShard(number)
		}
	}
	for i, number := range push.Shards {
		if shard := &h.shards[number]; shard.upstream == u {
			shard.resolvedTime, shard.locks = push.ResolvedTimes[i], nil
		}
	}
	for _, lock := range push.Locks {
		if shard := &h.shards[h.findShard(lock.Key)]; shard.upstream == u {
			shard.locks = append(shard.locks, lock)
		}
	}
}
