// Package changeset sums the transactions between two cuts of the change feed by key, and applies the sums: to the objects
// of a full backup, or to a cluster.
package changeset

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// PartitionCount is the number of partitions of a Set, each of which has its own mutex.
	PartitionCount = 64

	sumOverheadBytes   = 240
	deltaOverheadBytes = 100
)

// findPartition returns the partition of key, from the highest bits of its hash.
func findPartition(key string) int { return int(keyspace.HashKey(key) / (1 << 64 / PartitionCount)) }

// Set has the sum of each key's changes. A sum is a wire.FeedChange too, in which IsMoved means that Placement is set.
// Add may be called concurrently. The other methods may too, but not during Add.
type Set struct{ partitions [PartitionCount]partition }

type partition struct {
	mutex     sync.Mutex
	sums      map[string]*wire.FeedChange
	byteCount atomic.Int64
	_         [64]byte // so that partitions share no cache line
}

// NewSet returns an empty Set.
func NewSet() *Set {
	s := new(Set)
	for i := range s.partitions {
		s.partitions[i].sums = map[string]*wire.FeedChange{}
	}
	return s
}

// CountBytes estimates the memory of s. It may be called during Add.
func (s *Set) CountBytes() (byteCount int) {
	for i := range s.partitions {
		byteCount += int(s.partitions[i].byteCount.Load())
	}
	return byteCount
}

func countSumBytes(sum *wire.FeedChange) int {
	return sumOverheadBytes + len(sum.Key) + cap(sum.Content) + deltaOverheadBytes*len(sum.Adds)
}

// Add takes the next change of its key, from a complete feed or another Set. It keeps no memory of change.
func (s *Set) Add(change *wire.FeedChange) {
	p := &s.partitions[findPartition(change.Key)]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sum, previousBytes := p.sums[change.Key], 0
	if sum == nil {
		sum = &wire.FeedChange{Key: strings.Clone(change.Key)}
		p.sums[sum.Key] = sum
	} else {
		previousBytes = countSumBytes(sum)
	}
	addChange(sum, change)
	p.byteCount.Add(int64(countSumBytes(sum) - previousBytes))
}

func addChange(sum, change *wire.FeedChange) {
	if change.IsDeleted {
		sum.IsDeleted, sum.IsWritten, sum.IsMoved, sum.Content, sum.Placement, sum.Adds = true, false, false, nil, nil, nil
	}
	if change.IsWritten {
		sum.IsWritten, sum.Content = true, append(sum.Content[:0], change.Content...)
	}
	if change.IsWritten || change.IsMoved {
		sum.KeepsPlacement = change.KeepsPlacement && !sum.IsDeleted && (sum.KeepsPlacement || !sum.IsMoved)
		sum.IsMoved, sum.Placement = true, append(sum.Placement[:0], change.Placement...)
	}
	for _, add := range change.Adds {
		sum.Adds = addDelta(sum.Adds, add.Counter, add.Delta)
	}
}

// addDelta keeps deltas ascending by counter. A sum may wrap around, and still gives the right value.
func addDelta(deltas []*wire.CounterDelta, counter string, delta int64) []*wire.CounterDelta {
	index, found := slices.BinarySearchFunc(deltas, counter, func(d *wire.CounterDelta, name string) int { return strings.Compare(d.Counter, name) })
	if !found {
		deltas = slices.Insert(deltas, index, &wire.CounterDelta{Counter: strings.Clone(counter)})
	}
	deltas[index].Delta += delta
	return deltas
}

// ListPartition returns the sums of a partition, in any order. The caller must not change them.
func (s *Set) ListPartition(partition int) iter.Seq[*wire.FeedChange] {
	return maps.Values(s.partitions[partition].sums)
}

// ApplySum returns what sum leaves of stored, which is nil for an absent object, as the result is. It shares their memory.
func ApplySum(stored *wire.SnapshotObject, sum *wire.FeedChange) (*wire.SnapshotObject, error) {
	switch {
	case sum.IsDeleted && !sum.IsWritten:
		return nil, nil //nolint:nilnil // the object is absent
	case stored == nil && !sum.IsWritten:
		return nil, fmt.Errorf("the changes are inconsistent: they change %q, which does not exist", sum.Key)
	case sum.IsDeleted:
		stored = nil
	}
	object := &wire.SnapshotObject{Key: sum.Key, Content: stored.GetContent(), Placement: stored.GetPlacement(), Counters: addCounters(stored.GetCounters(), sum.Adds)}
	if sum.IsWritten {
		object.Content = sum.Content
	}
	if !sum.IsMoved {
		return object, nil
	}
	if object.Placement = nil; len(sum.Placement) == 0 {
		return object, nil
	}
	object.Placement = new(wire.Placement)
	return object, wire.Decode(sum.Placement, object.Placement)
}

// addCounters returns the counters that are not 0, ascending by name.
func addCounters(counters []*wire.SnapshotCounter, deltas []*wire.CounterDelta) (sums []*wire.SnapshotCounter) {
	if len(deltas) == 0 {
		return counters
	}
	var values []*wire.CounterDelta
	for _, counter := range counters {
		values = addDelta(values, counter.Name, counter.Value)
	}
	for _, delta := range deltas {
		values = addDelta(values, delta.Counter, delta.Delta)
	}
	for _, value := range values {
		if value.Delta != 0 {
			sums = append(sums, &wire.SnapshotCounter{Name: value.Counter, Value: value.Delta})
		}
	}
	return sums
}
