package watch

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A hub subscribes to a movable key on the one shard that answers for it, and follows it from there (P5).
// Clients take no part: they know only directory shards, and get the body on the new shard as a change.

// keyState tells how complete the changes of a movableKey are.
type keyState uint8

const (
	// keyLocated: the shard has answered for the key, and pushes its changes.
	keyLocated keyState = iota
	// keyUnlocated: the shard has not answered. The key's watchers load it afterwards.
	keyUnlocated
	// keyDeparted: the object has left its previous shard, and this one has not sent the body.
	keyDeparted
	// keyArrived: the shard has sent the body, but no resolved time that accounts for the key's locks.
	keyArrived
)

// movableKey is a watched key whose object may be off its directory shard.
type movableKey struct {
	target
	shard    uint32
	state    keyState
	sequence uint64 // of the subscription whose answer is expected
	// departureTime is the commit time of the last move or deletion that changed shard, and keptVersion the
	// version that it left unchanged, or 0.
	departureTime, keptVersion uint64
}

func (k *movableKey) awaitsAnswer() bool { return k.state == keyUnlocated || k.state == keyDeparted }

// FindWatchedShard returns the shard that has answered for a watched, movable key. Reads must ask that shard
// first: a watcher's load is not validated, and another hint could lead to a deposed leader's old copy.
// A load before the answer does not matter, because another load or the answer's body replaces it.
func (h *Hub) FindWatchedShard(key string) (shard uint32, found bool) {
	if k := h.movableKeys[key]; k != nil && !k.awaitsAnswer() {
		return k.shard, true
	}
	return 0, false
}

func (h *Hub) findDirectory(key string) uint32 { return keyspace.FindShard(key, uint32(len(h.shards))) }

// findShard returns the shard whose index has, or would have, a key or prefix.
func (h *Hub) findShard(text string) uint32 {
	if k := h.movableKeys[text]; k != nil {
		return k.shard
	}
	return h.findDirectory(text)
}

func (h *Hub) setState(k *movableKey, state keyState) {
	if k.state != keyLocated {
		h.shards[k.shard].unsettledCount--
	}
	if k.state = state; state != keyLocated {
		h.shards[k.shard].unsettledCount++
	}
}

// awaitLocation makes the watchers of k wait for an answer.
func (h *Hub) awaitLocation(k *movableKey) {
	k.sequence = 0
	h.setState(k, keyUnlocated)
}

func (h *Hub) trackKey(number uint32, t target) {
	if keyspace.IsMovable(t.text) { // a prefix has a tag
		h.movableKeys[t.text] = &movableKey{target: t, shard: number}
		h.awaitLocation(h.movableKeys[t.text])
	}
}

func (h *Hub) untrackKey(t target) {
	if k := h.movableKeys[t.text]; k != nil {
		h.setState(k, keyLocated)
		delete(h.movableKeys, t.text)
	}
}

// applyChange handles a commit or an answer from the leader of the shard on which its key is subscribed.
func (h *Hub) applyChange(number uint32, pushed *wire.WatchChange) {
	k := h.movableKeys[pushed.Item.Key]
	switch {
	case k != nil && k.awaitsAnswer(): // the answer includes the changes before it
		if pushed.AnsweredSequence != 0 && pushed.AnsweredSequence == k.sequence {
			h.applyAnswer(k, pushed)
		}
	case pushed.AnsweredSequence != 0:
	case pushed.NextShard == nil:
		h.distributeChange(number, pushed)
	case k != nil:
		k.departureTime, k.keptVersion = pushed.Time, pushed.Item.Version
		h.moveKey(k, *pushed.NextShard, keyDeparted)
	}
}

func (h *Hub) applyAnswer(k *movableKey, answer *wire.WatchChange) {
	switch {
	case answer.NextShard != nil:
		h.moveKey(k, *answer.NextShard, k.state)
	case k.state == keyUnlocated:
		h.setState(k, keyLocated)
	default:
		// The body stands for all writes from the departure to the answer, so no cut between them is consistent.
		// Versions grow (P4), so the kept version proves that there was no write.
		body := &wire.WatchChange{Item: answer.Item, Time: k.departureTime, LatestTime: answer.LatestTime}
		if !answer.Item.Absent && answer.Item.Version == k.keptVersion {
			body.LatestTime = 0
		}
		h.setState(k, keyArrived)
		h.shards[k.shard].arrivedKeys = append(h.shards[k.shard].arrivedKeys, k)
		h.distributeChange(k.shard, body)
	}
}

// settleArrivedKeys follows a new resolved time of the shard with number.
func (h *Hub) settleArrivedKeys(number uint32) {
	shard := &h.shards[number]
	shard.arrivedKeys = slices.DeleteFunc(shard.arrivedKeys, func(k *movableKey) bool {
		if k.state == keyArrived && k.shard == number && shard.resolvedTime >= k.departureTime {
			h.setState(k, keyLocated)
		}
		return k.state != keyArrived || k.shard != number
	})
}

// moveKey takes the subscription of k, and its watchers, to the shard with number.
func (h *Hub) moveKey(k *movableKey, number uint32, state keyState) {
	source, targets := k.shard, []target{k.target}
	h.setState(k, keyLocated)
	subscribers := h.shards[source].takeKey(k.text)
	h.unsubscribe(source, targets)
	k.shard, k.sequence = number, 0
	h.setState(k, state)
	for _, s := range subscribers {
		h.shards[number].add(k.target, s)
		s.followKey(h, k, source)
	}
	h.subscribe(number, targets)
}

func (w *watcher) followKey(h *Hub, k *movableKey, previousShard uint32) {
	w.moveTarget(k.target, previousShard, k.shard)
	h.schedule(w)
}

func (w *watcher) moveTarget(t target, source, destination uint32) {
	findPart := func(shard uint32) int {
		return slices.IndexFunc(w.parts, func(p part) bool { return p.shard == shard })
	}
	index := findPart(source)
	p := &w.parts[index]
	if p.targets = slices.DeleteFunc(p.targets, func(other target) bool { return other == t }); len(p.targets) == 0 {
		w.parts = slices.Delete(w.parts, index, index+1)
	}
	if index = findPart(destination); index < 0 {
		index, w.parts = len(w.parts), append(w.parts, part{shard: destination})
	}
	w.parts[index].targets = append(w.parts[index].targets, t)
}

// inspectMoves returns the number of p's keys that are between two shards, and their earliest departure, at which
// the frontier waits.
func (h *Hub) inspectMoves(p *part) (movingCount int, earliestDeparture uint64, hasUnlocatedKey bool) {
	earliestDeparture = math.MaxUint64
	if h.shards[p.shard].unsettledCount == 0 {
		return 0, earliestDeparture, false
	}
	for _, t := range p.targets {
		switch k := h.movableKeys[t.text]; {
		case k == nil || k.state == keyLocated:
		case k.state == keyUnlocated:
			return 0, 0, true
		default:
			movingCount, earliestDeparture = movingCount+1, min(earliestDeparture, k.departureTime)
		}
	}
	return movingCount, earliestDeparture, false
}
