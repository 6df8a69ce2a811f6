package storage

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// mapStore is a Store, and its own Snapshot.
type mapStore map[string][]byte

func (s mapStore) Get(key []byte) ([]byte, error) { return s[string(key)], nil }
func (mapStore) GetUnreadableRanges() RangeSet    { return nil }

func (mapStore) ListFileChecks(KeyRange) ([]FileCheck, error) { return nil, nil }

func (mapStore) IsolateDamage(error) error { return nil }

func (s mapStore) OpenSnapshot() Snapshot { return maps.Clone(s) }
func (s mapStore) Close() error           { return nil }

func (s mapStore) Write(batch *Batch) error {
	for mutation := range batch.AllMutations {
		s[string(mutation.Key)] = slices.Clone(mutation.Value)
	}
	return nil
}

func (s mapStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.scanKeys(slices.All(slices.Sorted(maps.Keys(s))), start, end, visit)
}

func (s mapStore) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	return s.scanKeys(slices.Backward(slices.Sorted(maps.Keys(s))), start, end, visit)
}

func (s mapStore) scanKeys(keys iter.Seq2[int, string], start, end []byte, visit func(key, value []byte) bool) error {
	for _, key := range keys {
		if key >= string(start) && key < string(end) && s[key] != nil && !visit([]byte(key), s[key]) {
			break
		}
	}
	return nil
}

type pageFixture struct {
	*Partition
	store   mapStore
	pending []func()
}

func newPageFixture() *pageFixture {
	f := &pageFixture{store: mapStore{}}
	f.Partition = NewCache(f.store, 1<<30, func(_ func() error, done func()) { f.pending = append(f.pending, done) }).OpenPartition(0, 1)
	return f
}

// preparePage returns the number of slices that indexing took.
func (f *pageFixture) preparePage() (sliceCount int) {
	isReady := false
	isReady = f.PreparePage(Bodies, func() { isReady = true })
	for sliceCount = 1; !isReady; sliceCount++ {
		done := f.pending[0]
		f.pending = f.pending[1:]
		done()
	}
	return sliceCount
}

func readAll(t *testing.T, cursor *Cursor, items map[string]string) {
	previous := ""
	_, err := cursor.Read(func(_ ColumnFamily, key, value []byte) bool {
		if previous != "" && previous > string(key) != cursor.isReverse {
			t.Errorf("key %q follows %q in a cursor with isReverse = %v", key, previous, cursor.isReverse)
		}
		previous, items[string(key)] = string(key), string(value)
		return true
	})
	if err != nil || cursor.Close() != nil {
		t.Fatal(err)
	}
}

func TestPagesAndCursorsAgreeWithAMap(t *testing.T) {
	random, f, expected := rand.New(rand.NewPCG(1, 2)), newPageFixture(), map[string]string{}
	changeItems := func(items map[string]string, put func(key string, value []byte)) {
		for range random.IntN(12) {
			key, value := fmt.Sprint("k", random.IntN(30)), fmt.Sprint(random.IntN(10))
			if items[key] = value; random.IntN(3) == 0 {
				delete(items, key)
			}
			put(key, []byte(items[key]))
		}
	}
	changePartition := func() {
		changeItems(expected, func(key string, value []byte) { f.Put(Bodies, key, value) })
		f.Put(Counters, "k1", []byte("another space"))
	}
	checkPages := func() {
		withOwn, own, actual := maps.Clone(expected), map[string][]byte{}, map[string]string{}
		changeItems(withOwn, func(key string, value []byte) { own[key] = value })
		isReverse := random.IntN(2) == 0
		for start, end := "k", "l"; start < end; {
			f.preparePage()
			page := &Page{
				Start: start, End: end, IsReverse: isReverse, MaxItems: 1 + random.IntN(4), MaxBytes: random.IntN(6),
				OwnKeys:     slices.Collect(maps.Keys(own)),
				GetOwnValue: func(key string) []byte { return own[key] },
			}
			if readAll(t, f.OpenPage(page), actual); isReverse {
				end = page.Start
			} else {
				start = page.End
			}
		}
		if !maps.Equal(actual, withOwn) {
			t.Fatalf("the pages have %v, expected %v", actual, withOwn)
		}
	}
	for range 300 {
		changePartition()
		cursor, atOpen, actual := f.OpenCursor(Bodies, "", ""), maps.Clone(expected), map[string]string{}
		changePartition()
		checkPages()
		frozen := f.cache.Freeze()
		changePartition()
		checkPages()
		_ = f.store.Write(&Batch{Items: frozen.All})
		f.cache.FinishCheckpoint()
		changePartition()
		if readAll(t, cursor, actual); !maps.Equal(actual, atOpen) {
			t.Fatalf("the cursor has %v, expected the items at its opening, %v", actual, atOpen)
		}
	}
	if f.Close(); f.cache.GetUsedBytes() != 0 {
		t.Errorf("a closed partition uses %d bytes", f.cache.GetUsedBytes())
	}
}

func TestPageTakesWorkInProportionToItsLimit(t *testing.T) {
	const changeCount = 20 * indexSliceLength
	f := newPageFixture()
	for index := range changeCount {
		f.Put(Bodies, fmt.Sprint("k", index), []byte("value"))
	}
	firstSliceCount, secondSliceCount := f.preparePage(), f.preparePage()
	cursor := f.OpenPage(&Page{MaxItems: 1, MaxBytes: 1 << 20})
	if firstSliceCount != 20 || secondSliceCount != 1 || len(cursor.changes) != 2 {
		t.Errorf("indexing took %d and %d slices and the page has %d changes, expected 20, 1 and 2",
			firstSliceCount, secondSliceCount, len(cursor.changes))
	}
}
