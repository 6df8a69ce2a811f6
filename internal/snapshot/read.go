package snapshot

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// change is the effect of the included commits on one pinned object.
type change struct {
	write          *wire.Write // the last, or nil
	clearsCounters bool
	deltas         map[string]int64
}

// ReadShard passes the shard's objects to visit, in key order, and then releases the shard. It follows
// Capture, once per shard, and may run concurrently for different shards.
func (s *Snapshot) ReadShard(ctx context.Context, shard int, visit func(*wire.SnapshotObject) error) error {
	changes, err := s.readChanges(ctx, shard)
	if err != nil {
		return err
	}
	counters := counterStream{fetchPage: func(position int) (*wire.SnapshotResponse, error) {
		return s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_READ_COUNTERS, position)
	}}
	m := merger{changes: changes, changedKeys: slices.Sorted(maps.Keys(changes)), counters: counters, visit: visit}
	for page, err := range s.allPages(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_READ_BODIES) {
		for i := 0; err == nil && i < len(page.Keys); i++ {
			err = m.addPinnedObject(page.Keys[i], page.Values[i])
		}
		if err != nil {
			return err
		}
	}
	for len(m.changedKeys) > 0 {
		if err := m.emitObject(m.changedKeys[0], nil); err != nil {
			return err
		}
	}
	s.releaseShard(ctx, shard)
	return nil
}

func (s *Snapshot) readChanges(ctx context.Context, shard int) (map[string]*change, error) {
	changes, isIncluded := map[string]*change{}, s.pins[shard].isIncluded
	if !slices.Contains(isIncluded, true) {
		return changes, nil
	}
	for page, err := range s.allPages(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_READ_COMMITS) {
		if err != nil {
			return nil, err
		}
		for i, commit := range page.Commits {
			var part wire.Part
			if err := part.UnmarshalVTUnsafe(commit.Changes); err != nil {
				return nil, fmt.Errorf("commit %d of shard %d: %w", commit.CommitIndex, shard, err)
			}
			if isIncluded[i] {
				applyPart(changes, &part)
			}
		}
		isIncluded = isIncluded[len(page.Commits):]
	}
	return changes, nil
}

// applyPart sums the deltas of adds, because a commit entry's counter values may count excluded adds.
func applyPart(changes map[string]*change, part *wire.Part) {
	openChange := func(key string) *change {
		if changes[key] == nil {
			changes[key] = &change{}
		}
		return changes[key]
	}
	for _, write := range part.Writes {
		c := openChange(write.Key)
		if c.write = write; write.Delete || write.ClearCounters {
			c.clearsCounters, c.deltas = true, nil
		}
	}
	for _, add := range part.Adds {
		c := openChange(add.Key)
		if c.deltas == nil {
			c.deltas = map[string]int64{}
		}
		c.deltas[add.Counter] += add.Delta
	}
}

// merger joins the pinned bodies, the pinned counters and the changes of one shard by key.
type merger struct {
	changes     map[string]*change
	changedKeys []string // ascending; those not emitted yet
	counters    counterStream
	visit       func(*wire.SnapshotObject) error
}

func (m *merger) addPinnedObject(key string, content []byte) error {
	for len(m.changedKeys) > 0 && m.changedKeys[0] < key {
		if err := m.emitObject(m.changedKeys[0], nil); err != nil {
			return err
		}
	}
	return m.emitObject(key, content)
}

// emitObject takes the pinned content of key, which is nil if the changes create the object.
func (m *merger) emitObject(key string, content []byte) error {
	pinned, err := m.counters.findCounters(key)
	if err != nil {
		return err
	}
	var values map[string]int64
	if len(m.changedKeys) > 0 && m.changedKeys[0] == key {
		c := m.changes[key]
		if m.changedKeys, values = m.changedKeys[1:], c.deltas; c.write.GetDelete() {
			return nil
		}
		if c.write != nil {
			content = c.write.Content
		}
		if c.clearsCounters {
			pinned = nil
		}
	}
	return m.visit(&wire.SnapshotObject{Key: key, Content: content, Counters: sumCounters(pinned, values)})
}

// sumCounters omits the counters that are 0, which no reader can tell from absent ones.
func sumCounters(pinned []*wire.Counter, values map[string]int64) (sums []*wire.SnapshotCounter) {
	if len(pinned)+len(values) == 0 {
		return nil
	}
	if values == nil {
		values = map[string]int64{}
	}
	for _, counter := range pinned {
		values[counter.Name] += counter.Value
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] != 0 {
			sums = append(sums, &wire.SnapshotCounter{Name: name, Value: values[name]})
		}
	}
	return sums
}

// counterStream looks up pinned counters by ascending key.
type counterStream struct {
	fetchPage   func(position int) (*wire.SnapshotResponse, error)
	pageCount   int
	keys        []string
	values      [][]byte
	isExhausted bool
}

func (c *counterStream) findCounters(key string) ([]*wire.Counter, error) {
	for !c.isExhausted && (len(c.keys) == 0 || c.keys[len(c.keys)-1] < key) {
		page, err := c.fetchPage(c.pageCount)
		if err != nil {
			return nil, err
		}
		c.pageCount, c.keys, c.values, c.isExhausted = c.pageCount+1, page.Keys, page.Values, !page.HasMore
	}
	index, found := slices.BinarySearch(c.keys, key)
	if !found {
		return nil, nil
	}
	var set wire.CounterSet
	err := set.UnmarshalVTUnsafe(c.values[index])
	return set.Counters, err
}
