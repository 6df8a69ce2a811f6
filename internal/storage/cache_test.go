package storage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// checkAccounting recomputes the counters of the cache from its segments.
func checkAccounting(t *testing.T, c *Cache) {
	t.Helper()
	usedBytes, garbageBytes, segmentCount := int(c.cursorBytes.Load()), 0, 0
	for _, p := range c.partitions {
		usedBytes += p.items.slots.Len() * itemOverheadBytes
		for _, segment := range p.items.segments {
			usedBytes, segmentCount = usedBytes+len(segment), segmentCount+1
			for it := item(segment); len(it) >= itemHeaderBytes && it.getSize() > 0; it = it[it.getSize():] {
				if it.hasFlag(removedFlag) && !p.isFrozen(it) {
					garbageBytes += it.getSize()
				}
			}
		}
	}
	if usedBytes != c.GetUsedBytes() || garbageBytes != int(c.garbageBytes.Load()) || segmentCount != len(c.segmentOwners) {
		t.Fatalf("the cache counts %d used bytes, %d of garbage and %d segments, expected %d, %d and %d",
			c.GetUsedBytes(), c.garbageBytes.Load(), len(c.segmentOwners), usedBytes, garbageBytes, segmentCount)
	}
}

func writeCheckpoint(c *Cache) {
	_ = c.store.Write(&Batch{Items: c.Freeze().All})
	c.FinishCheckpoint()
}

func runSynchronously(work func() error, done func()) {
	_ = work()
	done()
}

func TestCacheAgreesWithAMapWhileItCleansAndEvicts(t *testing.T) {
	for seed := range uint64(20) {
		random, store, expected := rand.New(rand.NewPCG(seed, 0)), mapStore{}, map[string]string{}
		var completions []func()
		c := NewCache(store, 2<<10<<random.IntN(6), func(work func() error, done func()) {
			_ = work()
			completions = append(completions, done)
		})
		p := c.OpenPartition(0, 1)
		var frozen *FrozenChanges
		var cursor *Cursor
		var atFreeze, atOpen map[string]string
		returned := map[string][]byte{}
		checkValue := func(key string, value []byte) {
			if string(value) != expected[key] {
				t.Fatalf("seed %d: key %q has %q, expected %q", seed, key, value, expected[key])
			}
		}
		for step := range 4000 {
			key := fmt.Sprint("k", random.IntN(100))
			switch choice := random.IntN(100); {
			case choice < 40:
				value := bytes.Repeat([]byte(fmt.Sprint(step, ",")), random.IntN(1<<random.IntN(7)))
				p.Put(Bodies, key, value)
				delete(returned, key)
				if expected[key] = string(value); len(value) == 0 {
					delete(expected, key)
				}
			case choice < 70:
				if value, isCached := p.Get(Bodies, key); isCached {
					returned[key] = value
				} else {
					p.Load(Bodies, key, func(value []byte, _ error) { checkValue(key, value) })
				}
			case choice < 80 && len(completions) > 0:
				completions[0]()
				completions = completions[1:]
			case choice < 94:
				c.Evict()
			case choice < 97 && frozen == nil:
				frozen, atFreeze = c.Freeze(), maps.Clone(expected)
			case choice < 97:
				_ = store.Write(&Batch{Items: frozen.All})
				c.FinishCheckpoint()
				frozen = nil
				for key, value := range atFreeze {
					if stored := store[string(p.appendStoreKey(nil, Bodies, key))]; string(stored) != value {
						t.Fatalf("seed %d: the checkpoint has %q for key %q, expected %q", seed, stored, key, value)
					}
				}
			case cursor == nil:
				cursor, atOpen = p.OpenFullCursor(), maps.Clone(expected)
			default:
				actual := map[string]string{}
				if readAll(t, cursor, actual); !maps.Equal(actual, atOpen) {
					t.Fatalf("seed %d: the cursor has %v, expected %v", seed, actual, atOpen)
				}
				cursor = nil
			}
			for key, value := range returned {
				checkValue(key, value)
			}
			checkAccounting(t, c)
		}
	}
}

func TestMemoryOfSmallItemsServesLargeOnes(t *testing.T) {
	const limitBytes = 1 << 20
	c := NewCache(mapStore{}, limitBytes, runSynchronously)
	p := c.OpenPartition(0, 1)
	for _, valueBytes := range []int{10, 3000, 100, 20_000} {
		itemCount := limitBytes * 7 / 10 / (valueBytes + 64)
		for range 3 {
			for index := range itemCount {
				p.Put(Bodies, fmt.Sprint(valueBytes, "/", index), make([]byte, valueBytes))
			}
			writeCheckpoint(c)
			for range 20 {
				c.Evict()
			}
		}
		for index := range itemCount {
			if _, isCached := p.Get(Bodies, fmt.Sprint(valueBytes, "/", index)); !isCached || c.GetUsedBytes() > limitBytes {
				t.Fatalf("item %d of %d bytes is cached: %t, and the cache uses %d bytes", index, valueBytes, isCached, c.GetUsedBytes())
			}
		}
	}
}

func TestCheckpointOfAClosedPartitionHasItsFrozenChanges(t *testing.T) {
	store := mapStore{}
	c := NewCache(store, 1<<20, runSynchronously)
	p := c.OpenPartition(0, 1)
	p.Put(Bodies, "key", []byte("frozen"))
	frozen := c.Freeze()
	p.Put(Bodies, "key", []byte("later"))
	p.Close()
	_ = store.Write(&Batch{Items: frozen.All})
	c.FinishCheckpoint()
	if stored := store[string(p.appendStoreKey(nil, Bodies, "key"))]; string(stored) != "frozen" {
		t.Errorf("the store has %q, expected the frozen value", stored)
	}
	checkAccounting(t, c)
}

// The race detector checks this test.
func TestCheckpointsCursorsAndCopiesRunBesideTheWriter(t *testing.T) {
	c := NewCache(mapStore{}, 16<<10, runSynchronously)
	p := c.OpenPartition(0, 1)
	writeAll := func(value byte) {
		for index := range 200 {
			p.Put(Bodies, fmt.Sprint(index), bytes.Repeat([]byte{value}, 10+int(value)%3*20))
			c.Evict()
		}
	}
	for round := range byte(20) {
		writeAll(2 * round)
		frozen, cursor := c.Freeze(), p.OpenFullCursor()
		checkValue := func(value []byte) bool {
			if bytes.Count(value, []byte{2 * round}) != len(value) {
				t.Errorf("got the value %v in round %d", value, round)
			}
			return true
		}
		var readers sync.WaitGroup
		readers.Go(func() { frozen.All(func(m Mutation) bool { return checkValue(m.Value) }) })
		readers.Go(func() { _, _ = cursor.Read(func(_ ColumnFamily, _, value []byte) bool { return checkValue(value) }) })
		readers.Go(func() { p.VisitConcurrently(Bodies, "1", keyspace.HashKey("1"), func([]byte) {}) })
		writeAll(2*round + 1)
		readers.Wait()
		_ = cursor.Close()
		c.FinishCheckpoint()
	}
}

func TestCollectorScansLessThanAByteForEachItem(t *testing.T) {
	measureScannedBytes := func() int {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}
	const itemCount = 200_000
	before, p := measureScannedBytes(), NewCache(mapStore{}, 1<<30, runSynchronously).OpenPartition(0, 1)
	for index := range itemCount {
		p.Put(Bodies, fmt.Sprint(index), []byte("value"))
	}
	if addedBytes := measureScannedBytes() - before; addedBytes > itemCount {
		t.Errorf("the collector scans %d bytes for %d items", addedBytes, itemCount)
	}
	if count := testing.AllocsPerRun(100, func() { p.Put(Bodies, "1", []byte("other")) }); count > 0 {
		t.Errorf("an overwrite makes %v allocations, expected 0", count)
	}
}
