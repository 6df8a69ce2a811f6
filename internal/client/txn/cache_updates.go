package txn

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A read-write transaction overwrites most of what it reads, so it caches a body only when its run
// has ended without doing so. An invalidation that arrives before that leaves a tombstone.

// updateCache stores what response tells about the objects of request.
func (t *Tx) updateCache(request *wire.Request, response *wire.Response) {
	cache, failure := t.sessionServer.Cache, response.Failure
	if read := request.GetRead(); read != nil && !read.ThroughSessionServer {
		t.locator.learnLocations(read, response.Items)
	}
	if commit := request.GetCommit(); commit != nil && failure == nil && t.committedBatch != nil {
		t.replaceProvisionalVersions(commit, response)
	}
	switch {
	case failure != nil:
		t.copies.storeDeferredBodies() // first, so that the stale ones are dropped
		for _, key := range failure.StaleKeys {
			cache.drop(keyspace.HashKey(key))
		}
		if request.GetCommit().GetSkipsCache() {
			t.copies.storeHotMarks(failure.Items)
			if failure.Code == wire.Code_CODE_STALE {
				t.keepBodiesForRerun(failure.StaleKeys)
			}
		} else {
			cache.storeItems(failure.Items)
		}
	case request.GetRead().GetSkipsCache(), request.GetLock() != nil:
		t.copies.storeHotMarks(response.Items)
	case request.GetCommit().GetSkipsCache():
		t.copies.dropWrites()
	case request.GetCommit() != nil:
		t.copies.storeWrites(request.GetCommit(), response)
	case request.GetScan() != nil:
		// A scan subscribes to nothing, so its items only displace older copies.
		for _, item := range response.Items {
			cache.displaceOlderCopy(keyspace.HashKey(item.Key), item.Version)
		}
	case request.GetTraverse().GetSkipsCache(), request.GetQuery() != nil:
		for _, item := range response.Items {
			hash := keyspace.HashKey(item.Key)
			cache.displaceOlderCopy(hash, item.Version)
			if item.Hot {
				cache.storeHotMark(hash, true)
			}
		}
	case request.GetRead().GetIsForUpdate():
		for i, item := range response.Items {
			if !t.copies.deferStore(item) {
				cache.storeItems(response.Items[i : i+1])
			}
		}
	default:
		cache.storeItems(response.Items)
	}
	t.locator.applyRedirects(failure.GetRedirects())
	t.locator.applyRedirects(response.Redirects)
}

// cacheUpdater keeps a cache current with the reads and writes of a run.
type cacheUpdater struct {
	cache      *Cache
	accesses   *accessSet
	skipsCache bool // the transaction adds no copy to the cache, and asks for no invalidation
}

// storeHotMarks is all that a transaction with skipsCache does with the items that it receives.
func (u *cacheUpdater) storeHotMarks(items []*wire.Item) {
	for _, item := range items {
		if index, found := u.accesses.findEntry(item.Key); found && item.Counter == "" {
			e := &u.accesses.entries[index]
			if item.Hot || e.body.hot || e.source == sourceCache {
				u.cache.storeHotMark(e.hash, item.Hot)
			}
		}
	}
}

// deferStore returns false if item replaces a copy or changes a hot mark, which other transactions
// must see at once.
func (u *cacheUpdater) deferStore(item *wire.Item) bool {
	index, found := u.accesses.findEntry(item.Key)
	if !found {
		return false
	}
	e := &u.accesses.entries[index]
	e.isStoreDeferred = e.source == sourceRequested && !e.body.hot && !item.Hot && item.SpeculativeBallot == 0
	return e.isStoreDeferred
}

func (u *cacheUpdater) storeDeferredBodies() {
	for i := range u.accesses.entries {
		if e := &u.accesses.entries[i]; e.isStoreDeferred {
			e.isStoreDeferred = false
			u.cache.store(e.key, e.body, false)
		}
	}
}

func (u *cacheUpdater) storeWrites(commit *wire.Commit, response *wire.Response) {
	if len(response.Versions) != len(commit.Parts) {
		u.dropWrites()
		return
	}
	for i := range u.accesses.entries {
		e := &u.accesses.entries[i]
		if e.change.kind == changeNone {
			continue
		}
		e.isStoreDeferred = false
		partIndex, _ := wire.FindPart(commit.Parts, e.getShard())
		if version := response.Versions[partIndex]; e.change.kind == changePut {
			written := body{content: e.change.content, clock: response.Clock, version: version, location: e.location}
			written.readIndex = vclock.Clock(response.Clock).FindIndex(e.getShard())
			u.cache.store(e.key, written, true)
		} else {
			u.cache.invalidateHash(e.hash, version)
		}
	}
}

// setCopiesHidden hides or shows the cached copies that the run overwrites. While its commit is in flight, another
// transaction that used one would fail, whereas the leader answers a read with the new version.
func (u *cacheUpdater) setCopiesHidden(isHidden bool) {
	for i := range u.accesses.entries {
		if e := &u.accesses.entries[i]; e.change.kind != changeNone && e.source == sourceCache {
			u.cache.setBeingOverwritten(e.hash, e.body.version, isHidden)
		}
	}
}

// dropWrites drops the copies that the run's commit makes stale, if it does not store its writes.
func (u *cacheUpdater) dropWrites() {
	for i := range u.accesses.entries {
		if e := &u.accesses.entries[i]; e.change.kind != changeNone && (e.source != sourceServer || !u.skipsCache) {
			e.isStoreDeferred = false
			u.cache.drop(e.hash)
		}
	}
}

// dropUnvalidatedCopies follows ErrUnavailable, which must be returned without a validation. A stale copy may have
// named the unavailable key, and would otherwise fail every later transaction too.
func (u *cacheUpdater) dropUnvalidatedCopies() {
	for i := range u.accesses.entries {
		if e := &u.accesses.entries[i]; e.source == sourceCache {
			u.cache.drop(e.hash)
		}
	}
}
