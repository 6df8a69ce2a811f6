package txn

import (
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// updateCache stores what response tells about the objects of request.
func (t *Tx) updateCache(request *wire.Request, response *wire.Response) {
	cache, failure := t.home.Cache, response.Failure
	switch {
	case failure != nil:
		for _, key := range failure.StaleKeys {
			cache.drop(keyspace.HashKey(key))
		}
		cache.storeItems(failure.Items)
	case request.Commit != nil:
		t.storeWrites(request.Commit, response)
	case request.Scan != nil:
		// A scan subscribes to nothing, so its items only displace older copies.
		for _, item := range response.Items {
			cache.displaceOlderCopy(keyspace.HashKey(item.Key), item.Version)
		}
	default:
		cache.storeItems(response.Items)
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
			cache.prefetch(e.hash)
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

// dropWrites is called if the writes may have committed with unknown versions.
func (t *Tx) dropWrites() {
	for i := range t.entries {
		if e := &t.entries[i]; e.change.kind != changeNone {
			t.home.Cache.drop(e.hash)
		}
	}
}
