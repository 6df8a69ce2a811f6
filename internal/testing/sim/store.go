package sim

import (
	"bytes"

	"github.com/google/btree"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

type itemTree = btree.BTreeG[storage.Mutation]

// memoryStore is a storage.Store whose crash keeps any prefix of the batches that failed.
type memoryStore struct {
	items *itemTree
	// fallbacks has the state before each batch since the last that succeeded.
	fallbacks []*itemTree
	failures  *failureInjector
	// unreadable is the part of damaged that a read or a scrub has found.
	damaged, unreadable storage.RangeSet
}

func newMemoryStore(failures *failureInjector) *memoryStore {
	const degree = 8
	isLess := func(a, b storage.Mutation) bool { return bytes.Compare(a.Key, b.Key) < 0 }
	return &memoryStore{items: btree.NewG(degree, isLess), failures: failures}
}

func (s *memoryStore) Get(key []byte) ([]byte, error) {
	if s.damaged.Contains(key) {
		s.scrub()
		return nil, storage.ErrUnreadable
	}
	item, _ := s.items.Get(storage.Mutation{Key: key})
	return bytes.Clone(item.Value), nil
}

// Write applies a batch that fails too: only a crash follows, and it may keep the batch.
func (s *memoryStore) Write(batch *storage.Batch) error {
	before := s.items.Clone()
	s.fallbacks = append(s.fallbacks, before)
	for _, keys := range batch.DeletedRanges {
		before.AscendRange(storage.Mutation{Key: keys.Start}, storage.Mutation{Key: keys.End}, func(item storage.Mutation) bool {
			s.items.Delete(item)
			return true
		})
	}
	for mutation := range batch.AllMutations {
		if mutation.Value == nil {
			s.items.Delete(mutation)
		} else {
			s.items.ReplaceOrInsert(storage.Mutation{Key: bytes.Clone(mutation.Key), Value: bytes.Clone(mutation.Value)})
		}
	}
	err := s.failures.countOperation()
	if err == nil {
		s.fallbacks = nil
		s.damaged, s.unreadable = s.damaged.Subtract(batch.DeletedRanges...), s.unreadable.Subtract(batch.DeletedRanges...)
	}
	return err
}

func (s *memoryStore) OpenSnapshot() storage.Snapshot {
	return memorySnapshot{s, s.items.Clone(), s.damaged}
}

func (s *memoryStore) GetUnreadableRanges() storage.RangeSet { return s.unreadable }

// ListFileChecks returns none, because a memoryStore has no cache that could hide damage.
func (s *memoryStore) ListFileChecks(storage.KeyRange) ([]storage.FileCheck, error) { return nil, nil }

// IsolateDamage does nothing: the simulation decides when damage is isolated.
func (s *memoryStore) IsolateDamage(error) error { return nil }

func (s *memoryStore) crash(r random) {
	if index := r.IntN(len(s.fallbacks) + 1); index < len(s.fallbacks) {
		s.items = s.fallbacks[index]
	}
	s.fallbacks = nil
}

func (s *memoryStore) clone(failures *failureInjector) *memoryStore {
	cloned := &memoryStore{items: s.items.Clone(), failures: failures, damaged: s.damaged, unreadable: s.damaged}
	for _, fallback := range s.fallbacks {
		cloned.fallbacks = append(cloned.fallbacks, fallback.Clone())
	}
	return cloned
}

type memorySnapshot struct {
	store   *memoryStore
	items   *itemTree
	damaged storage.RangeSet // when it was opened
}

func (s memorySnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	var buffer []byte // reused, to expose a caller that keeps the arguments
	readable, isTruncated := s.damaged.Add(s.store.damaged...).TruncateRange(storage.KeyRange{Start: start, End: end})
	isVisiting := true
	s.items.AscendRange(storage.Mutation{Key: start}, storage.Mutation{Key: readable.End}, func(item storage.Mutation) bool {
		buffer = append(append(buffer[:0], item.Key...), item.Value...)
		defer clear(buffer)
		isVisiting = visit(buffer[:len(item.Key):len(item.Key)], buffer[len(item.Key):])
		return isVisiting
	})
	if isTruncated && isVisiting {
		s.store.scrub()
		return storage.ErrUnreadable
	}
	return nil
}

func (s memorySnapshot) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	var items []storage.Mutation
	err := s.Scan(start, end, func(key, value []byte) bool {
		items = append(items, storage.Mutation{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	})
	for index := len(items) - 1; err == nil && index >= 0 && visit(items[index].Key, items[index].Value); index-- {
		clear(items[index].Key)
		clear(items[index].Value)
	}
	return err
}

func (memorySnapshot) Close() error { return nil }
