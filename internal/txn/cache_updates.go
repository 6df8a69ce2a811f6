package txn

import (
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A read-write transaction overwrites most of what it reads, so it caches a body only when its run
// has ended without doing so. An invalidation that arrives before that leaves a tombstone.

// updateCache stores what response tells about the objects of request.
func (t *Tx) updateCache(request *wire.Request, response *wire.Response) {
	cache, failure := t.home.Cache, response.Failure
	switch {
	case failure != nil:
		t.storeDeferredBodies() // first, so that the stale ones are dropped
		for _, key := range failure.StaleKeys {
			cache.drop(keyspace.HashKey(key))
		}
		if request.Commit.GetSkipsCache() {
			t.storeHotMarks(failure.Items)
			t.keepBodiesForRerun(failure)
		} else {
			cache.storeItems(failure.Items)
		}
	case request.Read.GetSkipsCache():
		t.storeHotMarks(response.Items)
	case request.Commit.GetSkipsCache():
		t.dropWrites()
	case request.Commit != nil:
		t.storeWrites(request.Commit, response)
	case request.Scan != nil:
		// A scan subscribes to nothing, so its items only displace older copies.
		for _, item := range response.Items {
			cache.displaceOlderCopy(keyspace.HashKey(item.Key), item.Version)
		}
	case request.Read.GetMode() == wire.ReadMode_READ_MODE_RESERVE:
		for i, item := range response.Items {
			if !t.deferStore(item) {
				cache.storeItems(response.Items[i : i+1])
			}
		}
	default:
		cache.storeItems(response.Items)
	}
}

// storeHotMarks is all that a transaction with skipsCache does with the items that it receives.
func (t *Tx) storeHotMarks(items []*wire.Item) {
	for _, item := range items {
		if index, found := t.findEntry(item.Key); found && item.Counter == "" {
			if e := &t.entries[index]; item.Hot || e.body.hot || e.source == sourceCache {
				t.home.Cache.storeHotMark(e.hash, item.Hot)
			}
		}
	}
}

// deferStore returns false if item replaces a copy or changes a hot mark, which other transactions
// must see at once.
func (t *Tx) deferStore(item *wire.Item) bool {
	index, found := t.findEntry(item.Key)
	if !found {
		return false
	}
	e := &t.entries[index]
	e.isStoreDeferred = e.source == sourceRequested && !e.body.hot && !item.Hot && item.SpeculativeBallot == 0
	return e.isStoreDeferred
}

func (t *Tx) storeDeferredBodies() {
	for i := range t.entries {
		if e := &t.entries[i]; e.isStoreDeferred {
			e.isStoreDeferred = false
			t.home.Cache.store(e.key, e.body, false)
		}
	}
}

func (t *Tx) storeWrites(commit *wire.Commit, response *wire.Response) {
	if len(response.VoteIndexes) != len(commit.Parts) {
		t.dropWrites()
		return
	}
	cache := t.home.Cache
	for i := range t.entries {
		if e := &t.entries[i]; e.change.kind != changeNone {
			e.isStoreDeferred = false
			cache.prefetch(e.hash)
			prefetch.Head(e.change.content, 256)
		}
	}
	for i := range t.entries {
		e := &t.entries[i]
		if e.change.kind == changeNone {
			continue
		}
		partIndex, _ := findPart(commit.Parts, e.shard)
		if version := response.VoteIndexes[partIndex]; e.change.kind == changePut {
			cache.store(e.key, body{content: e.change.content, clock: response.Clock, version: version, readIndex: version}, true)
		} else {
			cache.invalidateHash(e.hash, version)
		}
	}
}

// dropWrites drops the copies that the run's commit makes stale, if it does not store its writes.
func (t *Tx) dropWrites() {
	for i := range t.entries {
		if e := &t.entries[i]; e.change.kind != changeNone && (e.source != sourceServer || !t.skipsCache) {
			e.isStoreDeferred = false
			t.home.Cache.drop(e.hash)
		}
	}
}
