package changeset

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/pipeline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// maxPendingBytes of input are summed at once, by one goroutine for each partition.
	maxPendingBytes = 16 << 20
	chunkBytes      = 256 << 10
)

// PrepareChunk gets some objects, and is called concurrently. Its results are called in the order of the objects.
type PrepareChunk func([]*wire.SnapshotObject) (pipeline.Finish, error)

// Merger computes the objects that a full backup and the changes after it lead to. It is an external hash aggregation: sums
// that exceed its memory go to a temporary file, by bucket. It uses all cores, but is not safe for concurrent use.
type Merger struct {
	MemoryBytes int

	pending      [PartitionCount][]pendingItem
	pendingBytes int
	set          *Set       // or nil; it follows spilled
	spilled      *spillFile // or nil
	// compactedBytes is the size of spilled when it last had each key once.
	compactedBytes int64
	hasChanges     bool
}

// pendingItem has one of its fields.
type pendingItem struct {
	object *wire.SnapshotObject
	change *wire.FeedChange
}

// Reset empties m, and deletes its file.
func (m *Merger) Reset() {
	m.spilled.close()
	*m = Merger{MemoryBytes: m.MemoryBytes}
}

// AddObject takes an object of the full backup. It precedes AddChange.
func (m *Merger) AddObject(object *wire.SnapshotObject) {
	m.addItem(object.Key, pendingItem{object: object})
}

// AddChange takes the next change of its key.
func (m *Merger) AddChange(change *wire.FeedChange) {
	m.hasChanges = true
	m.addItem(change.Key, pendingItem{change: change})
}

func (m *Merger) addItem(key string, item pendingItem) {
	partition := findPartition(key)
	m.pending[partition] = append(m.pending[partition], item)
}

// LimitMemory follows some calls of AddObject or AddChange, whose arguments keep inputBytes alive.
func (m *Merger) LimitMemory(ctx context.Context, inputBytes int) error {
	if m.pendingBytes += inputBytes; m.pendingBytes < min(maxPendingBytes, m.MemoryBytes/16) {
		return nil
	}
	if err := m.sumPending(ctx); err != nil || m.set.CountBytes() <= m.MemoryBytes {
		return err
	}
	if err := m.spillSet(ctx); err != nil {
		return err
	}
	if size := m.spilled.size.Load(); !m.hasChanges || m.compactedBytes == 0 {
		m.compactedBytes = size
	} else if size > 2*m.compactedBytes {
		return m.compactFile(ctx)
	}
	return nil
}

func (m *Merger) sumPending(ctx context.Context) error {
	if m.pendingBytes = 0; m.set == nil {
		m.set = NewSet()
	}
	return runConcurrently(ctx, PartitionCount, func(_ context.Context, partition int) error {
		items := m.pending[partition]
		for _, item := range items {
			if item.object != nil {
				item.change = convertObject(item.object)
			}
			m.set.Add(item.change)
		}
		clear(items)
		m.pending[partition] = items[:0]
		return nil
	})
}

// convertObject returns the change that creates object.
func convertObject(object *wire.SnapshotObject) *wire.FeedChange {
	change := &wire.FeedChange{Key: object.Key, IsWritten: true, Content: object.Content}
	if object.Placement != nil {
		change.Placement = wire.Encode(object.Placement)
	}
	for _, counter := range object.Counters {
		change.Adds = append(change.Adds, &wire.CounterDelta{Counter: counter.Name, Delta: counter.Value})
	}
	return change
}

func (m *Merger) spillSet(ctx context.Context) (err error) {
	if m.spilled == nil {
		if m.spilled, err = createSpillFile(); err != nil {
			return err
		}
	}
	spilledSet := m.set
	m.set = nil
	return runConcurrently(ctx, PartitionCount, func(_ context.Context, partition int) error {
		return m.spilled.appendSums(spilledSet.ListPartition(partition))
	})
}

// compactFile keeps the file within a multiple of the objects' size, however often they change.
func (m *Merger) compactFile(ctx context.Context) error {
	compacted, err := createSpillFile()
	if err != nil {
		return err
	}
	err = pipeline.Run(ctx, runtime.GOMAXPROCS(0), bucketCount, func(_ context.Context, bucket int) (pipeline.Finish, error) {
		sums, err := m.spilled.sumBucket(bucket)
		// The file starts from no objects, so a deletion has nothing to hide.
		sums = slices.DeleteFunc(sums, func(sum *wire.FeedChange) bool { return sum.IsDeleted && !sum.IsWritten })
		return func() error { return nil }, cmp.Or(err, compacted.appendSums(slices.Values(sums)))
	})
	m.spilled.close()
	m.spilled, m.compactedBytes = compacted, compacted.size.Load()
	return err
}

// ReadObjects passes the resulting objects to prepare, ascending by the hashes of their keys.
func (m *Merger) ReadObjects(ctx context.Context, prepare PrepareChunk) error {
	if err := m.sumPending(ctx); err != nil {
		return err
	}
	rangeCount, listSums := PartitionCount, func(partition int) ([]*wire.FeedChange, error) {
		return slices.Collect(m.set.ListPartition(partition)), nil
	}
	if m.spilled != nil {
		if err := m.spillSet(ctx); err != nil {
			return err
		}
		rangeCount, listSums = bucketCount, m.spilled.sumBucket
	}
	return pipeline.Run(ctx, runtime.GOMAXPROCS(0), rangeCount, func(_ context.Context, index int) (pipeline.Finish, error) {
		sums, err := listSums(index)
		if err != nil {
			return nil, err
		}
		return prepareChunks(sums, prepare)
	})
}

func prepareChunks(sums []*wire.FeedChange, prepare PrepareChunk) (pipeline.Finish, error) {
	type hashedObject struct {
		hash uint64
		*wire.SnapshotObject
	}
	objects := make([]hashedObject, 0, len(sums))
	for _, sum := range sums {
		if object, err := ApplySum(nil, sum); err != nil {
			return nil, err
		} else if object != nil {
			objects = append(objects, hashedObject{keyspace.HashKey(object.Key), object})
		}
	}
	slices.SortFunc(objects, func(a, b hashedObject) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return strings.Compare(a.Key, b.Key)
	})
	var steps []pipeline.Finish
	for len(objects) > 0 {
		var chunk []*wire.SnapshotObject
		for byteCount := 0; byteCount < chunkBytes && len(objects) > 0; objects = objects[1:] {
			chunk, byteCount = append(chunk, objects[0].SnapshotObject), byteCount+objects[0].SizeVT()
		}
		finish, err := prepare(chunk)
		if err != nil {
			return nil, err
		}
		steps = append(steps, finish)
	}
	return func() (err error) {
		for index := 0; err == nil && index < len(steps); index++ {
			err = steps[index]()
		}
		return err
	}, nil
}
