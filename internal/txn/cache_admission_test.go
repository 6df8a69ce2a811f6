package txn

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func startSampling(cache *Cache) {
	cache.Invalidate(&wire.ResponseBatch{InvalidatedHashes: make([]uint64, 2*samplingWaste), InvalidatedVersions: make([]uint64, 2*samplingWaste)})
}

func TestCacheAdmitsASampleUntilHitsPayForInvalidations(t *testing.T) {
	const transactionCount = 100 * samplingInterval
	engine, runtime := newScriptedEngine(t)
	countAdmitted := func(getKeys func(int) []string) (admittedCount int) {
		for i := range transactionCount {
			keys := getKeys(i)
			if err := engine.Run(t.Context(), Options{}, rewriteKeys(keys...)); err != nil {
				t.Fatal(err)
			}
			_, isCached := runtime.home.Cache.lookUp(keys[0], keyspace.HashKey(keys[0]))
			if skipsCache := runtime.requests[len(runtime.requests)-1].Commit.SkipsCache; isCached == skipsCache {
				t.Fatalf("key %s is cached: %t; its commit has SkipsCache: %t", keys[0], isCached, skipsCache)
			} else if isCached {
				admittedCount++
			}
		}
		return admittedCount
	}
	startSampling(runtime.home.Cache)
	if count := countAdmitted(func(i int) []string { return []string{fmt.Sprint("a", i)} }); count < 50 || count > 200 {
		t.Fatalf("%d transactions without hits added copies, expected about 100", count)
	}
	if count := countAdmitted(func(i int) []string { return []string{fmt.Sprint("b", i), "popular"} }); count < transactionCount*3/4 {
		t.Fatalf("%d of %d transactions with a popular key added copies", count, transactionCount)
	}
}

func TestSkippingTransactionKeepsHotMarksAndDropsOverwrittenCopies(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	cache := runtime.home.Cache
	cache.storeItems([]*wire.Item{runtime.setObject("cached", "", 1)})
	for _, isHot := range []bool{true, false} {
		runtime.setObject("hot", "", 1).Hot = isHot
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
			tx.skipsCache = true
			return rewriteKeys("cached", "hot")(tx)
		})
		_, isCached := cache.lookUp("cached", keyspace.HashKey("cached"))
		if found, isHotCached := cache.lookUp("hot", keyspace.HashKey("hot")); err != nil || isCached || isHotCached || found.hot != isHot {
			t.Fatalf("got error %v, copies %t and %t, and hot mark %t; expected only hot mark %t", err, isCached, isHotCached, found.hot, isHot)
		}
	}
}

func TestWaitSubscribesToSkippedReads(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.home.Cache = NewCache(0)
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.Validate != nil {
			runtime.intercept = nil
			return newFailureResponse(wire.Code_CODE_STALE), nil
		}
		return nil, nil
	}
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
		if _, err := tx.GetMany("a"); err != nil || runtime.intercept == nil {
			return err
		}
		return tx.Wait()
	})
	reads := collectRequests(runtime, (*wire.Request).GetRead)
	if err != nil || !reads[0].SkipsCache || reads[1].SkipsCache || !slices.Equal(reads[1].Keys, []string{"a"}) || runtime.requests[2].Validate == nil {
		t.Fatalf("got error %v and requests %v, expected a subscribing read before the first validation", err, runtime.requests)
	}
}

func TestSkippingRerunFetchesOnlyStaleKeys(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.home.Cache = NewCache(0)
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.Commit == nil {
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
