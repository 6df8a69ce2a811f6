package watch

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A hub subscribes to a movable key on the one shard that answers for it, and follows it from there (P5).
// Clients take no part: they know only directory shards, and get the body on the new shard as a change.

// keyState tells how complete the changes of a watchedKey are.
type keyState uint8

const (
	// keyLocated: the shard has answered for the key, and pushes its changes.
	keyLocated keyState = iota
	// keyUnlocated: the shard has not answered. The key's watchers load it afterwards, unless they have that version.
	keyUnlocated
	// keyDeparted: the object has left its previous shard, and this one has not sent the body.
	keyDeparted
	// keyArrived: the shard has sent the body, but no resolved time that accounts for the key's locks.
	keyArrived
)

// watchedKey is a subscribed key for which leaders send answers.
type watchedKey struct {
	target
	shard      uint32
	state      keyState
	sequence   uint64 // of the subscription whose answer is expected
	answerPush uint64 // the Hub.pushCount of the last answer
	// departureTime is the commit time of the last move or deletion that changed shard, and keptVersion the
	// version that it left unchanged, or 0.
	departureTime, keptVersion uint64
	// version is that of the last answer or change, if isVersionKnown (H11).
	version        uint64
	isVersionKnown bool
	isGuessed      bool // only a hint has chosen shard, which is not the directory and has not answered
}

func (k *watchedKey) hasVersion(version uint64) bool { return k.isVersionKnown && k.version == version }

// recordVersion takes an answer of cluster version 2, which has no version, as unknown.
func (k *watchedKey) recordVersion(item *wire.Item) {
	k.version, k.isVersionKnown = getVersion(item), item.Absent || item.Version != 0
}

// findKey returns nil for a prefix, and for a key without answers.
func (h *Hub) findKey(t target) *watchedKey {
	if t.isPrefix {
		return nil
	}
	return h.keys[t.text]
}

func (k *watchedKey) awaitsAnswer() bool { return k.state == keyUnlocated || k.state == keyDeparted }

// FindWatchedShard returns the shard that has answered for a watched key. Reads must ask that shard
// first: a watcher's load is not validated, and another hint could lead to a deposed leader's old copy.
// A load before the answer does not matter, because another load or the answer's body replaces it.
func (h *Hub) FindWatchedShard(key string) (shard uint32, found bool) {
	if k := h.keys[key]; k != nil && !k.awaitsAnswer() {
		return k.shard, true
	}
	return 0, false
}

func (h *Hub) findDirectory(key string) uint32 { return keyspace.FindShard(key, uint32(len(h.shards))) }

// findShard returns the shard whose index has, or would have, a key or prefix.
func (h *Hub) findShard(text string) uint32 {
	if k := h.keys[text]; k != nil {
		return k.shard
	}
	return h.findDirectory(text)
}

func (h *Hub) setState(k *watchedKey, state keyState) {
	shard := &h.shards[k.shard]
	shard.countKey(k.state, -1)
	shard.countKey(state, 1)
	k.state = state
}

func (s *subscribedShard) countKey(state keyState, delta int) {
	switch state {
	case keyLocated:
	case keyUnlocated:
		s.pendingCount += delta
	case keyDeparted, keyArrived:
		s.movingCount += delta
	}
}

func (h *Hub) trackKey(number uint32, t target) {
	if !t.isPrefix && (keyspace.IsMovable(t.text) || h.Process.Layout.HasVersion(wire.Version3)) {
		k := &watchedKey{target: t, shard: number, isGuessed: number != h.findDirectory(t.text)}
		h.keys[t.text] = k
		if h.setState(k, keyUnlocated); k.isGuessed {
			h.shards[number].guessedKeys = append(h.shards[number].guessedKeys, k)
		}
	}
}

func (h *Hub) untrackKey(t target) {
	if k := h.findKey(t); k != nil {
		h.setState(k, keyLocated)
		k.isGuessed = false
		delete(h.keys, t.text)
	}
}

// applyChange handles a commit or an answer from the leader of the shard on which its key is subscribed.
func (h *Hub) applyChange(number uint32, pushed *wire.WatchChange) {
	k := h.keys[pushed.Item.Key]
	switch {
	case pushed.AnnouncesAnswer:
		if k != nil && pushed.AnsweredSequence == k.sequence {
			h.setState(k, keyUnlocated)
		}
	case pushed.AnsweredSequence != 0:
		if k != nil && k.awaitsAnswer() && pushed.AnsweredSequence == k.sequence {
			k.answerPush, k.isGuessed = h.pushCount, false
			h.applyAnswer(k, pushed)
		}
	case k != nil && k.awaitsAnswer() && keyspace.IsMovable(k.text): // the answer includes it; a prefix may need any other
	case pushed.NextShard == nil:
		if k != nil && pushed.Item.Counter == "" {
			k.recordVersion(pushed.Item)
		}
		h.distributeChange(number, pushed)
	case k == nil:
	case !h.shards[number].isAcknowledged(0): // an earlier subscription may have sent it, after changes that were dropped
		h.reportGap(number, k.target)
		h.moveKey(k, *pushed.NextShard, keyUnlocated)
	default:
		k.departureTime, k.keptVersion = pushed.Time, pushed.Item.Version
		h.moveKey(k, *pushed.NextShard, keyDeparted)
	}
}

func (h *Hub) applyAnswer(k *watchedKey, answer *wire.WatchChange) {
	switch {
	case answer.NextShard != nil:
		h.moveKey(k, *answer.NextShard, k.state)
	case k.state == keyUnlocated:
		previous := *k
		var changedKeys []string
		if k.recordVersion(answer.Item); !k.isVersionKnown || !previous.hasVersion(k.version) {
			changedKeys = []string{k.text}
		}
		h.setState(k, keyLocated)
		h.endGap(k.shard, k.target, changedKeys)
	default:
		// The body stands for all writes from the departure to the answer, so no cut between them is consistent.
		// Versions grow (P4), so the kept version proves that there was no write.
		body := &wire.WatchChange{Item: answer.Item, Time: k.departureTime, LatestTime: answer.LatestTime}
		if !answer.Item.Absent && answer.Item.Version == k.keptVersion {
			body.LatestTime = 0
		}
		k.recordVersion(answer.Item)
		h.setState(k, keyArrived)
		h.shards[k.shard].arrivedKeys = append(h.shards[k.shard].arrivedKeys, k)
		h.distributeChange(k.shard, body)
	}
}

// settleArrivedKeys follows a new resolved time of the shard with number.
func (h *Hub) settleArrivedKeys(number uint32) {
	shard := &h.shards[number]
	shard.arrivedKeys = slices.DeleteFunc(shard.arrivedKeys, func(k *watchedKey) bool {
		if k.state == keyArrived && k.shard == number && shard.resolvedTime >= k.departureTime {
			h.setState(k, keyLocated)
		}
		return k.state != keyArrived || k.shard != number
	})
}

// moveKey takes the subscription of k, and its watchers, to the shard with number.
func (h *Hub) moveKey(k *watchedKey, number uint32, state keyState) {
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
	h.attachShard(number)
}

func (w *watcher) followKey(h *Hub, k *watchedKey, previousShard uint32) {
	w.moveTarget(k.target, previousShard, k.shard)
	h.wake(w)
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
func (h *Hub) inspectMoves(p *part) (movingCount int, earliestDeparture uint64) {
	earliestDeparture = math.MaxUint64
	if h.shards[p.shard].movingCount == 0 {
		return 0, earliestDeparture
	}
	for _, t := range p.targets {
		if k := h.findKey(t); k != nil && (k.state == keyDeparted || k.state == keyArrived) {
			movingCount, earliestDeparture = movingCount+1, min(earliestDeparture, k.departureTime)
		}
	}
	return movingCount, earliestDeparture
}
