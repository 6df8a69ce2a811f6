package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// change is the effect of the cut's commits on one pinned object.
type change struct {
	write          *wire.Write // the last, or nil
	clearsCounters bool
	deltas         map[string]int64
}

// ReadShard passes the shard's objects to visit, in key order, and then releases the shard. It follows
// Capture, once per shard, and may run concurrently for different shards.
func (s *Snapshot) ReadShard(ctx context.Context, shard int, visit func(*wire.SnapshotObject) error) error {
	if s.pins[shard].server == 0 { // it was skipped
		return nil
	}
	err := s.readPinnedShard(ctx, shard, visit)
	if errors.Is(err, errDamaged) {
		s.pins[shard].isDamaged, err = true, nil
	}
	if err == nil {
		s.releaseShard(ctx, shard)
	}
	return err
}

func (s *Snapshot) readPinnedShard(ctx context.Context, shard int, visit func(*wire.SnapshotObject) error) error {
	changes, err := s.readChanges(ctx, shard)
	if err != nil {
		return err
	}
	counters := counterStream{isExhausted: s.config.ListsLocations, fetchPage: func(position uint64) (*wire.SnapshotResponse, error) {
		return s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_READ_COUNTERS, position)
	}}
	m := merger{changes: changes, changedKeys: slices.Sorted(maps.Keys(changes)), counters: counters}
	m.visit = func(object *wire.SnapshotObject) error {
		if !s.isSelected(object, shard) {
			return nil
		}
		return visit(object)
	}
	for position, hasMore := uint64(0), true; hasMore; position++ {
		page, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_READ_BODIES, position)
		for i := 0; err == nil && i < len(page.Keys); i++ {
			err = m.addPinnedItem(page, i)
		}
		if err != nil {
			return err
		}
		hasMore = page.HasMore
	}
	for len(m.changedKeys) > 0 {
		if err := m.emitObject(&wire.SnapshotObject{Key: m.changedKeys[0]}, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) isSelected(object *wire.SnapshotObject, shard int) bool {
	if object.ForwardedTo != 0 { // a move leaves a forwarding record only on the directory shard
		return s.config.ListsLocations && int(keyspace.FindShard(object.Key, uint32(len(s.pins)))) == shard
	}
	return !s.config.ListsLocations || object.Placement != nil
}

// readChanges returns the effect, by key, of the cut's commits that the shard has applied after its pin.
func (s *Snapshot) readChanges(ctx context.Context, shard int) (map[string]*change, error) {
	changes := map[string]*change{}
	for after, hasMore := uint64(0), s.pins[shard].hasChanges; hasMore; {
		page, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_READ_CHANGES, after)
		if err != nil {
			return nil, err
		}
		for _, commit := range page.Changes {
			after = commit.Index
			if commit.CommitTime > s.cut {
				continue
			}
			var part wire.Part
			if err := part.UnmarshalVTUnsafe(commit.Part); err != nil {
				return nil, fmt.Errorf("commit %d of shard %d: %w", commit.Index, shard, err)
			}
			applyPart(changes, &part)
		}
		hasMore = page.HasMore
	}
	return changes, nil
}

// applyPart sums the deltas of adds, because a commit entry's counter values may count adds after the cut.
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

// addPinnedItem takes the body or forwarding record at index in page.
func (m *merger) addPinnedItem(page *wire.SnapshotResponse, index int) error {
	object := &wire.SnapshotObject{Key: page.Keys[index], Content: page.Values[index]}
	if len(page.ForwardedTo) > 0 {
		object.ForwardedTo = page.ForwardedTo[index]
	}
	for len(m.changedKeys) > 0 && m.changedKeys[0] < object.Key {
		if err := m.emitObject(&wire.SnapshotObject{Key: m.changedKeys[0]}, nil); err != nil {
			return err
		}
	}
	return m.emitObject(object, page.Placements[index])
}

// emitObject takes a pinned object and its encoded placement. object has only a key if the changes create it.
func (m *merger) emitObject(object *wire.SnapshotObject, placement []byte) error {
	pinned, err := m.counters.findCounters(object.Key)
	if err != nil {
		return err
	}
	var values map[string]int64
	if len(m.changedKeys) > 0 && m.changedKeys[0] == object.Key {
		c := m.changes[object.Key]
		if m.changedKeys, values = m.changedKeys[1:], c.deltas; c.write.GetDelete() {
			return m.emitRemoval(c.write)
		}
		if c.write != nil {
			object.Content, object.ForwardedTo, placement = c.write.Content, 0, c.write.Placement
		}
		if c.clearsCounters {
			pinned = nil
		}
	}
	if object.Counters = sumCounters(pinned, values); len(placement) > 0 {
		object.Placement = new(wire.Placement)
		if err := wire.Decode(placement, object.Placement); err != nil {
			return fmt.Errorf("placement of %q: %w", object.Key, err)
		}
	}
	return m.visit(object)
}

// emitRemoval emits the forwarding record of a move, and nothing for a deletion.
func (m *merger) emitRemoval(write *wire.Write) error {
	if write.Relocation == nil || write.Relocation.Target == nil {
		return nil
	}
	return m.visit(&wire.SnapshotObject{Key: write.Key, ForwardedTo: wire.EncodeLocation(*write.Relocation.Target)})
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
	fetchPage   func(position uint64) (*wire.SnapshotResponse, error)
	pageCount   uint64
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
