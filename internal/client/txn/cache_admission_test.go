package txn

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func startSampling(cache *Cache) {
	cache.Invalidate(&wire.ResponseBatch{InvalidatedHashes: make([]uint64, 2*samplingScore), InvalidatedVersions: make([]uint64, 2*samplingScore)})
}

func TestCacheAdmitsASampleUntilHitsPayForInvalidations(t *testing.T) {
	const transactionCount = 100 * samplingInterval
	engine, runtime := newScriptedEngine(t)
	countAdmitted := func(prefix string, listReadKeys func(written string) []string) (admittedCount int) {
		for i := range transactionCount {
			key := fmt.Sprint(prefix, i)
			err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
				_, err := tx.GetMany(listReadKeys(key)...)
				return errors.Join(err, tx.Put(key, nil))
			})
			if err != nil {
				t.Fatal(err)
			}
			_, isCached := runtime.sessionServer.Cache.lookUp(key, keyspace.HashKey(key), nil)
			if skipsCache := runtime.requests[len(runtime.requests)-1].GetCommit().SkipsCache; isCached == skipsCache {
				t.Fatalf("key %s is cached: %t; its commit has SkipsCache: %t", key, isCached, skipsCache)
			} else if isCached {
				admittedCount++
			}
		}
		return admittedCount
	}
	startSampling(runtime.sessionServer.Cache)
	if count := countAdmitted("a", func(written string) []string { return []string{written} }); count < 50 || count > 200 {
		t.Fatalf("%d transactions without hits added copies, expected about 100", count)
	}
	if count := countAdmitted("b", func(string) []string { return []string{"popular"} }); count < transactionCount*3/4 {
		t.Fatalf("%d of %d transactions with a popular key added copies", count, transactionCount)
	}
	startSampling(runtime.sessionServer.Cache)
	if count := countAdmitted("c", func(written string) []string { return []string{written, "popular"} }); count < 1000 {
		t.Fatalf("%d transactions with a popular key and a miss added copies, expected at least 10 times the sample of 100", count)
	}
}

// Each transaction hits one popular key, which saves no request. A cache that cannot hold the others must stop adding them.
func TestCacheThatSavesNoRequestStartsSampling(t *testing.T) {
	const transactionCount = 4000
	for _, test := range []struct {
		keyCount        int
		expectsSampling bool
	}{{20, false}, {transactionCount, true}} {
		engine, runtime := newScriptedEngine(t)
		runtime.sessionServer.Cache = NewCache(64 * slotOverheadBytes)
		for i := range transactionCount {
			if err := engine.Run(t.Context(), Options{}, rewriteKeys(fmt.Sprint(i%test.keyCount), "popular")); err != nil {
				t.Fatal(err)
			}
		}
		commits := collectRequests(runtime, (*wire.Request).GetCommit)
		if isSampling := slices.ContainsFunc(commits, (*wire.Commit).GetSkipsCache); isSampling != test.expectsSampling {
			t.Errorf("with %d keys, a commit has skipped the cache: %t", test.keyCount, isSampling)
		}
	}
}

func TestSkippingTransactionKeepsHotMarksAndDropsOverwrittenCopies(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	cache := runtime.sessionServer.Cache
	cache.storeItems([]*wire.Item{runtime.setObject("cached", "", 1)})
	for _, isHot := range []bool{true, false} {
		runtime.setObject("hot", "", 1).Hot = isHot
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			tx.copies.skipsCache = true
			return rewriteKeys("cached", "hot")(tx)
		})
		_, isCached := cache.lookUp("cached", keyspace.HashKey("cached"), nil)
		if found, isHotCached := cache.lookUp("hot", keyspace.HashKey("hot"), nil); err != nil || isCached || isHotCached || found.hot != isHot {
			t.Fatalf("got error %v, copies %t and %t, and hot mark %t; expected only hot mark %t", err, isCached, isHotCached, found.hot, isHot)
		}
	}
}

func TestSkippingRerunFetchesOnlyStaleKeys(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.sessionServer.Cache = NewCache(0)
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.GetCommit() == nil {
			return nil, nil
		}
		runtime.intercept = nil
		failure := &wire.Failure{Code: wire.Code_CODE_STALE, StaleKeys: []string{"b"}, Items: []*wire.Item{runtime.setObject("c", "current", 2)}}
		return &wire.Response{Failure: failure}, nil
	}
	runtime.setObject("a", "unchanged", 1)
	var objects []Object
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) (err error) {
		objects, _ = tx.GetMany("a", "b", "c")
		return tx.Put("a", nil)
	})
	reads := collectRequests(runtime, (*wire.Request).GetRead)
	if err != nil || len(reads) != 2 || !slices.Equal(reads[1].Keys, []string{"b"}) || string(objects[0].Value) != "unchanged" || string(objects[2].Value) != "current" {
		t.Fatalf("got error %v, reads %v and objects %v", err, reads, objects)
	}
}

func TestSampledTraversalsKeepLocationsWithoutCopies(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	cache := runtime.sessionServer.Cache
	startSampling(cache)
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		item := runtime.setObject(request.GetTraverse().Keys[0], "", 1)
		item.Location = 2
		return &wire.Response{IsAtomic: true, Items: []*wire.Item{item}}, nil
	}
	admittedCount := 0
	for i := range 100 * samplingInterval {
		key := fmt.Sprint("a", i)
		err := engine.Run(t.Context(), Options{ReadOnly: true}, func(tx *Tx) error {
			_, err := tx.Traverse(Traversal{Roots: []string{key}, Depth: 1})
			return err
		})
		_, isCached := cache.lookUp(key, keyspace.HashKey(key), nil)
		found := engine.hints.findHint(keyspace.HashKey(key), testShardCount)
		if isCached {
			found.location = uint16(cache.findLocation(keyspace.HashKey(key)))
		}
		if skipsCache := runtime.requests[i].GetTraverse().SkipsCache; err != nil || isCached == skipsCache || found.location != 2 {
			t.Fatalf("key %s: got error %v, a copy: %t, SkipsCache: %t, and location %d", key, err, isCached, skipsCache, found.location)
		} else if isCached {
			admittedCount++
		}
	}
	if admittedCount < 50 || admittedCount > 200 {
		t.Fatalf("%d traversals without hits added copies, expected about 100", admittedCount)
	}
}
