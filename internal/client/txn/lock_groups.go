package txn

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Transactions on several hot objects have no key in common, so they wait in many queues, with small batches that
// conflict with each other. While that is so, a client adds one key to all lock requests on a connected set of hot objects.
// They then share that key's queue, and its batches (journal/several-hot-objects.md).

const (
	// A request that conflicts with a waiting one in another queue adds overlapScore, and any other subtracts 1.
	overlapScore    = 3
	minSharingScore = 3 * overlapScore
	maxOverlapScore = 16 * overlapScore
	// Over maxGroupedKeys have enough concurrency for separate queues. They are counted anew after groupLifetime.
	maxGroupedKeys = 128
	groupLifetime  = 10 * time.Second
	// In one queue the functions run in turn, so they must take much less time than the round trips that it saves.
	minRunsPerRoundTrip = 4
)

// lockGroups is a union-find structure over the contended keys that recent lock requests have written together.
type lockGroups struct {
	score int
	// waiting has the last waiting request that writes each contended key, by the key's hash.
	waiting   map[uint64]*groupRequest
	byHash    map[uint64]*groupKey
	expiresAt time.Duration // of byHash
}

// groupRequest is a lock request with contended keys.
type groupRequest struct {
	hashes    []uint64
	queueHash uint64 // of its most requested key
	// sharedKey, unless it is empty, replaces that key.
	sharedKey      string
	sharedLocation uint32
}

type groupKey struct {
	key      string
	hash     uint64
	location uint32
	parent   *groupKey // nil for a root
}

func (k *groupKey) findRoot() *groupKey {
	if k.parent == nil {
		return k
	}
	k.parent = k.parent.findRoot()
	return k.parent
}

// merge returns the root of the union of the groups of the roots k, which may be nil, and other. That has the lowest hash,
// so all clients come to share the same key.
func (k *groupKey) merge(other *groupKey) *groupKey {
	switch {
	case k == nil || k == other:
		return other
	case other.hash < k.hash:
		k, other = other, k
	}
	other.parent = k
	return k
}

// addRequest records a request for entries until removeRequest.
func (g *lockGroups) addRequest(entries []entry, queueHash uint64, now time.Duration) *groupRequest {
	request, isOverlapping := &groupRequest{queueHash: queueHash}, false
	if g.waiting == nil {
		g.waiting = map[uint64]*groupRequest{}
	}
	for i := range entries {
		if e := &entries[i]; isContended(e) {
			other := g.waiting[e.hash]
			isOverlapping = isOverlapping || other != nil && other.queueHash != queueHash
			g.waiting[e.hash], request.hashes = request, append(request.hashes, e.hash)
		}
	}
	if g.score = max(g.score-1, 0); isOverlapping {
		g.score = min(g.score+1+overlapScore, maxOverlapScore)
	}
	if now >= g.expiresAt && (g.score == 0 || len(g.byHash) > maxGroupedKeys) {
		g.byHash = nil
	}
	if g.score > 0 && len(g.byHash) <= maxGroupedKeys {
		if root := g.joinKeys(entries, now); root != nil && g.score >= minSharingScore {
			request.sharedKey, request.sharedLocation = root.key, root.location
		}
	}
	return request
}

// joinKeys returns the root of the group that has all contended keys of entries, or nil if there is none.
func (g *lockGroups) joinKeys(entries []entry, now time.Duration) (root *groupKey) {
	if g.byHash == nil {
		g.byHash, g.expiresAt = map[uint64]*groupKey{}, now+groupLifetime
	}
	for i := range entries {
		if e := &entries[i]; isContended(e) {
			k := g.byHash[e.hash]
			if k == nil {
				k = &groupKey{key: strings.Clone(e.key), hash: e.hash}
				g.byHash[e.hash] = k
			}
			k.location, root = wire.EncodeLocation(e.getShard()), root.merge(k.findRoot())
		}
	}
	return root
}

// removeRequest follows the response to request.
func (g *lockGroups) removeRequest(request *groupRequest) {
	for _, hash := range request.hashes {
		if g.waiting[hash] == request {
			delete(g.waiting, hash)
		}
	}
}

// recordRedirect corrects the location of key.
func (g *lockGroups) recordRedirect(key string, location uint32) {
	if k := g.byHash[keyspace.HashKey(key)]; k != nil {
		k.location = location
	}
}

// joinGroup routes request, which is for the last run of t, and returns the function to call after its response.
func (t *Tx) joinGroup(request *wire.LockRequest) (leaveGroup func(hasMetFault bool)) {
	counts, state := &t.engine.keyCounts, &t.locking
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	location, queueHash := counts.chooseQueueLocked(state.entries)
	t.lockLocation = cmp.Or(location, locateWrittenScan(state.scans, state.entries))
	if state.runsAlone || len(state.entries) >= wideLockedReads || len(state.ranges) > 0 || request.RunUs > request.RoundTripUs/minRunsPerRoundTrip {
		return func(bool) {}
	}
	member := counts.groups.addRequest(state.entries, queueHash, t.engine.runtime.GetMonotonicTime())
	if member.sharedKey != "" {
		member.addSharedKey(request)
		t.lockLocation = member.sharedLocation
	}
	return func(hasMetFault bool) {
		counts.mutex.Lock()
		defer counts.mutex.Unlock()
		if counts.groups.removeRequest(member); hasMetFault { // the shard of a shared key may be lost
			counts.groups.byHash, counts.groups.score = nil, 0
		}
	}
}

// addSharedKey makes request lock r.sharedKey too, and wait in its queue.
func (r *groupRequest) addSharedKey(request *wire.LockRequest) {
	request.QueueKey = r.sharedKey
	isSharedKey := func(write *wire.Write) bool { return write.Key == r.sharedKey }
	if !slices.ContainsFunc(request.Parts, func(part *wire.Part) bool { return slices.ContainsFunc(part.Writes, isSharedKey) }) {
		part := wire.OpenPart(&request.Parts, wire.DecodeLocation(r.sharedLocation, 0))
		part.Writes = append(part.Writes, &wire.Write{Key: r.sharedKey})
	}
}
