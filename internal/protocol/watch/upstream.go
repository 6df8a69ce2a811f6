package watch

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A leader that has pushed nothing for pushPingTimeout is left to the failure detector, which
	// pings it. The stream ends after pushTimeout even if the link works.
	pushPingTimeout = 3 * pushInterval
	pushTimeout     = 3 * time.Second
	// resubscribeDelay separates the attempts to subscribe to one shard.
	resubscribeDelay = 50 * time.Millisecond
)

// upstream is the session server's end of a stream.
type upstream struct {
	id                       uint64
	server                   uint32
	shardCount               int
	acknowledgedSequence     uint64
	acknowledgedAt           time.Duration // when acknowledgedSequence last grew
	heardAt                  time.Duration
	hasResumedKeys           bool
	isOpened, isClosed       bool
	lastNumber, directNumber uint64 // of the last push applied, and of the last direct one
}

// subscriber is a watcher of keys and prefixes, a listing, or a source of a live query. Its methods change no subscription.
type subscriber interface {
	// takeChange passes a change that matches one of its targets.
	takeChange(h *Hub, c *change)
	// missChanges reports that changes of t may have been lost.
	missChanges(h *Hub, t target)
	// followKey reports that k is no longer subscribed on previousShard.
	followKey(h *Hub, k *watchedKey, previousShard uint32)
}

// subscribedShard is what a session server knows of a shard with watched keys.
type subscribedShard struct {
	targetTable[subscriber]
	targets    targetList // the unvisited ones have not been sent to upstream
	upstream   *upstream  // nil while no leader has the subscriptions
	routeEpoch uint32
	retryAt    time.Duration
	// generation is the sequence of the last resubscribeBatch. Changes before it may have been missed.
	generation     uint64
	lastSequence   uint64
	resolvedTime   uint64
	locks          []*wire.WatchLock
	areLocksSorted bool          // by key; findResolvedTime sorts them
	resolvedPush   uint64        // the Hub.pushCount of the push that had resolvedTime
	guessedKeys    []*watchedKey // includes all those with isGuessed
	resumePoint    resumePoint
	waiters        []*watcher // includes all those whose awaitedShard it is

	pendingCount int           // of its keys with keyUnlocated, and its pending listings
	movingCount  int           // of its keys with keyDeparted or keyArrived
	arrivedKeys  []*watchedKey // includes all those with keyArrived
}

func (s *subscribedShard) isSubscribed() bool {
	return s.upstream != nil && !s.upstream.isClosed && s.targets.unvisitedCount == 0
}

// isAcknowledged reports whether the current leader has the subscription with sequence.
func (s *subscribedShard) isAcknowledged(sequence uint64) bool {
	return s.isSubscribed() && s.upstream.acknowledgedSequence >= max(sequence, s.generation)
}

// addTargets returns the sequence that the leader must acknowledge before targets are subscribed.
func (h *Hub) addTargets(number uint32, targets []target, s subscriber) uint64 {
	shard := &h.shards[number]
	var added []target
	for _, t := range targets {
		if shard.add(t, s) {
			added = append(added, t)
			h.trackKey(number, t)
		}
	}
	h.subscribe(number, added)
	return shard.lastSequence
}

// subscribe tells the shard's leader of targets that were added to its index. Without one, followLeaders does.
func (h *Hub) subscribe(number uint32, added []target) {
	shard := &h.shards[number]
	for _, t := range added {
		shard.targets.add(t)
	}
	if len(added) > 0 && shard.upstream != nil {
		shard.lastSequence = h.sendSubscription(number, added, false)
	}
}

func (h *Hub) removeTargets(number uint32, targets []target, s subscriber) {
	shard := &h.shards[number]
	var removed []target
	for _, t := range targets {
		if shard.remove(t, s) {
			removed = append(removed, t)
			h.untrackKey(t)
		}
	}
	h.unsubscribe(number, removed)
}

// unsubscribe tells the shard's leader of targets that were removed from its index.
func (h *Hub) unsubscribe(number uint32, removed []target) {
	shard := &h.shards[number]
	for _, t := range removed {
		shard.targets.remove(t)
	}
	if shard.isEmpty() {
		h.detachShard(number)
		*shard = subscribedShard{}
	} else if len(removed) > 0 && shard.upstream != nil {
		h.sendSubscription(number, removed, true)
	}
}

func (h *Hub) sendSubscription(number uint32, targets []target, remove bool) (sequence uint64) {
	subscription := h.startSubscription(number, remove)
	for _, t := range targets {
		addSubscribedTarget(subscription, t, h.findKey(t))
	}
	return subscription.Sequence
}

// startSubscription returns a message without targets, which the next flush sends unless the shard's stream is closed.
func (h *Hub) startSubscription(number uint32, remove bool) *wire.WatchSubscription {
	u := h.shards[number].upstream
	h.lastSequence++
	subscription := &wire.WatchSubscription{
		Stream: u.id, OpensStream: !u.isOpened, Sequence: h.lastSequence, Shard: number, Remove: remove, AsksLocations: !remove,
	}
	if !u.isClosed {
		batch := h.Links.Send(u.server)
		u.isOpened, batch.WatchSubscriptions = true, append(batch.WatchSubscriptions, subscription)
	}
	return subscription
}

// addSubscribedTarget takes the result of findKey for t.
func addSubscribedTarget(subscription *wire.WatchSubscription, t target, k *watchedKey) {
	if k != nil {
		k.sequence = subscription.Sequence
	}
	switch {
	case t.isPrefix:
		subscription.Prefixes = append(subscription.Prefixes, t.text)
	case k != nil && k.state == keyDeparted:
		subscription.MovedKeys = append(subscription.MovedKeys, t.text)
	default:
		subscription.Keys = append(subscription.Keys, t.text)
	}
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
	if h.wakeWaiters(shard); shard.upstream != nil {
		h.sendSubscription(number, nil, true)
		shard.upstream.shardCount--
		shard.saveResumePoint()
		shard.upstream, shard.resolvedTime, shard.locks = nil, 0, nil
	}
}

// attachShard spares the first targets of a shard the wait for a tick.
func (h *Hub) attachShard(number uint32) {
	if h.shards[number].upstream == nil {
		h.followLeader(number)
	}
}

func (h *Hub) followLeaders() {
	for i := range h.shards {
		if shard := &h.shards[i]; shard.upstream != nil || !shard.isEmpty() { // the first test spares a cache miss
			h.followLeader(uint32(i))
			h.checkGuessedKeys(uint32(i))
		}
	}
}

// followLeader subscribes to a watched shard at its current leader. A change of the route's epoch
// starts a generation too, because a client's read may have gone to another server than the subscription did.
func (h *Hub) followLeader(number uint32) {
	shard := &h.shards[number]
	leader, epoch := h.Routes.FindLeader(number), h.Routes.GetEpoch(number)
	if u := shard.upstream; u != nil && (u.isClosed || u.server != leader || shard.routeEpoch != epoch) {
		h.detachShard(number)
	}
	if shard.upstream == nil {
		if leader == 0 || h.Process.Now < shard.retryAt || !h.canSubscribe() {
			return
		}
		if shard.upstream = h.findUpstream(leader); shard.upstream == nil {
			shard.upstream = &upstream{id: h.Process.DrawID(), server: leader, heardAt: h.Process.Now}
			h.upstreams = append(h.upstreams, shard.upstream)
		}
		shard.upstream.shardCount++
		shard.routeEpoch, shard.retryAt = epoch, h.Process.Now+resubscribeDelay
		shard.targets.startVisit()
	} else if shard.upstream.acknowledgedSequence < shard.generation {
		return // other shards' subscriptions would queue behind further batches
	}
	for shard.targets.unvisitedCount > 0 && h.canSubscribe() {
		h.resubscribeBatch(number)
	}
}

func (h *Hub) tickUpstreams() {
	for _, u := range slices.Backward(h.upstreams) { // closeUpstream moves only later elements
		if u.shardCount == 0 || h.Process.Now-u.heardAt > pushTimeout {
			h.closeUpstream(u)
		} else if h.Process.Now-u.heardAt > pushPingTimeout {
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
		case !push.ResumesKeys && u.hasResumedKeys: // it has ignored them
			h.resumesAt = h.Process.Now + resumptionBackoff
			h.closeUpstream(u)
		default:
			u.directNumber = push.Number
			h.applyPush(u, push)
		}
	}
	for _, relayed := range batch.RelayedWatchPushes {
		h.handleRelayedPush(relayed)
	}
}

func (h *Hub) applyPush(u *upstream, push *wire.WatchPush) {
	u.heardAt, u.lastNumber = h.Process.Now, push.Number
	h.pushCount++
	for _, pushed := range push.Changes {
		switch number := h.findShard(pushed.Item.Key); {
		case h.shards[number].upstream != u:
		case pushed.Page != nil:
			h.distributePage(number, pushed)
		default:
			h.applyChange(number, pushed)
		}
	}
	if push.Sequence > u.acknowledgedSequence { // only now, because the changes may precede that subscription
		u.acknowledgedSequence, u.acknowledgedAt = push.Sequence, h.Process.Now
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
		if shard := &h.shards[number]; shard.upstream == u && shard.isAcknowledged(0) { // else it may not cover all targets
			shard.resolvedTime, shard.resolvedPush = push.ResolvedTimes[i], h.pushCount
			shard.locks = nil
			h.settleArrivedKeys(number)
			h.wakeWaiters(shard)
		}
	}
	for _, lock := range push.Locks {
		if shard := &h.shards[h.findShard(lock.Key)]; shard.upstream == u && shard.isAcknowledged(0) {
			shard.locks, shard.areLocksSorted = append(shard.locks, lock), false
		}
	}
}
