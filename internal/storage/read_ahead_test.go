package storage

import (
	"bytes"
	"fmt"
	"testing"
)

const readAheadKeyCount, readAheadValueBytes = 2000, 1000

// readAheadFixture is a cold cache whose reads complete on request.
type readAheadFixture struct {
	*Partition
	completions []func()
}

func formatReadAheadKey(index int) string { return fmt.Sprintf("k%04d", index) }

func buildReadAheadValue(index int) []byte {
	return bytes.Repeat([]byte(formatReadAheadKey(index)), readAheadValueBytes/5)
}

func newReadAheadFixture(limitBytes int) *readAheadFixture {
	f, store := &readAheadFixture{}, mapStore{}
	loader := NewCache(store, limitBytes, runSynchronously)
	loaded := loader.OpenPartition(0, 1)
	for index := range readAheadKeyCount {
		loaded.Put(Bodies, formatReadAheadKey(index), buildReadAheadValue(index))
	}
	writeCheckpoint(loader)
	f.Partition = NewCache(store, limitBytes, func(work func() error, done func()) {
		_ = work()
		f.completions = append(f.completions, done)
	}).OpenPartition(0, 1)
	f.cache.SetReadAhead(true)
	return f
}

func (f *readAheadFixture) completeReads() {
	for ; len(f.completions) > 0; f.completions = f.completions[1:] {
		f.completions[0]()
	}
}

// startFirstChunk loads the last keys.
func (f *readAheadFixture) startFirstChunk() {
	for index := range readAheadChunkBytes / readAheadBytesPerLoad {
		f.Load(Bodies, formatReadAheadKey(readAheadKeyCount-1-index), func([]byte, error) {})
	}
}

func TestReadAheadReplacesMostLoads(t *testing.T) {
	f, loadCount := newReadAheadFixture(64<<20), 0
	for step := range readAheadKeyCount {
		index := step * 7 % readAheadKeyCount
		key := formatReadAheadKey(readAheadKeyCount - 1 - index)
		if _, isCached := f.Get(Bodies, key); !isCached {
			loadCount++
			f.Load(Bodies, key, func([]byte, error) {})
			f.completeReads()
		}
		if value, _ := f.Get(Bodies, key); !bytes.Equal(value, buildReadAheadValue(readAheadKeyCount-1-index)) {
			t.Fatalf("key %q has %q", key, value)
		}
	}
	if checkAccounting(t, f.cache); loadCount > readAheadKeyCount/10 {
		t.Errorf("%d of %d keys were loaded one by one, expected at most a tenth", loadCount, readAheadKeyCount)
	}
}

func TestReadAheadNeverReplacesAChange(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		f := newReadAheadFixture(64 << 20)
		f.startFirstChunk()
		f.Put(Bodies, formatReadAheadKey(0), nil)
		if isEvicted {
			writeCheckpoint(f.cache)
			f.cache.Evict()
		}
		f.completeReads()
		if value, _ := f.Get(Bodies, formatReadAheadKey(0)); value != nil {
			t.Errorf("isEvicted %t: the deleted key has its old value", isEvicted)
		}
	}
}

func TestReadAheadAddsNothingToAClosedPartitionOrAFullCache(t *testing.T) {
	f := newReadAheadFixture(64 << 20)
	f.startFirstChunk()
	f.Close()
	if f.completeReads(); f.cache.GetUsedBytes() != 0 {
		t.Errorf("the cache has %d bytes of a closed partition", f.cache.GetUsedBytes())
	}
	f = newReadAheadFixture(16 << 20)
	f.Put(Bodies, "large", make([]byte, 12<<20))
	f.startFirstChunk()
	f.completeReads()
	if _, isCached := f.Get(Bodies, formatReadAheadKey(0)); isCached {
		t.Error("a cache without room has read ahead")
	}
}
