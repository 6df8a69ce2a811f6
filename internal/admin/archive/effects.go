package archive

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const effectOverheadBytes = 200

// effect is the sum of the changes of one object since the full backup.
type effect struct {
	isDeleted, isWritten, isMoved bool // as in wire.FeedChange
	content, placement            []byte
	deltas                        map[string]int64
}

// pass replays the keys in [start, end) whose hashes are in [firstHash, lastHash]. If their effects exceed maxBytes,
// it lowers lastHash, and leaves the other keys to later passes.
type pass struct {
	start, end          string
	firstHash, lastHash uint64
	effects             map[string]*effect
	byteCount, maxBytes int
	registry            *wire.FeedChange // the last change of the registry of indexes, or nil
	isRestoring         bool             // the last change has left the cluster partly restored
	hasVersion3         bool             // a change shows that the cluster had version 3, and so its functions in the feed
}

func (p *pass) containsKey(key string) bool {
	hash := keyspace.HashKey(key)
	return hash >= p.firstHash && hash <= p.lastHash && key >= p.start && (p.end == "" || key < p.end) && !backup.IsClusterKey(key)
}

func (e *effect) countBytes(key string) int {
	return effectOverheadBytes*(1+len(e.deltas)) + len(key) + len(e.content)
}

func (p *pass) addChange(change *wire.FeedChange) {
	switch {
	case change.Key == index.RegistryKey:
		p.registry = change
	case change.Key == backup.RestoreStateKey && (change.IsWritten || change.IsDeleted):
		p.isRestoring = change.IsWritten && backup.IsPartlyRestored(change.Content)
	case change.Key == keyspace.TimeMarkerKey || change.Key == keyspace.MetadataVersionKey:
		p.hasVersion3 = true
	}
	if !p.containsKey(change.Key) {
		return
	}
	e := p.effects[change.Key]
	if e == nil {
		e = &effect{}
		p.effects[strings.Clone(change.Key)] = e
	} else {
		p.byteCount -= e.countBytes(change.Key)
	}
	if change.IsDeleted {
		*e = effect{isDeleted: true}
	}
	if change.IsWritten {
		e.isWritten, e.content = true, bytes.Clone(change.Content)
	}
	if change.IsWritten || change.IsMoved {
		e.isMoved, e.placement = true, bytes.Clone(change.Placement)
	}
	for _, add := range change.Adds {
		if e.deltas == nil {
			e.deltas = map[string]int64{}
		}
		e.deltas[strings.Clone(add.Counter)] += add.Delta
	}
	for p.byteCount += e.countBytes(change.Key); p.byteCount > p.maxBytes && len(p.effects) > 1 && p.lastHash > p.firstHash; {
		p.dropUpperHalf()
	}
}

func (p *pass) dropUpperHalf() {
	p.lastHash = p.firstHash + (p.lastHash-p.firstHash)/2
	for key, e := range p.effects {
		if !p.containsKey(key) {
			p.byteCount -= e.countBytes(key)
			delete(p.effects, key)
		}
	}
}

// applyEffect returns what e leaves of the object with key, which was stored in the full backup. Either may be nil.
func applyEffect(key string, stored *wire.SnapshotObject, e *effect) (*wire.SnapshotObject, error) {
	switch {
	case e == nil:
		return stored, nil
	case e.isDeleted && !e.isWritten:
		return nil, nil //nolint:nilnil // the object is absent
	case stored == nil && !e.isWritten:
		return nil, fmt.Errorf("the archive is inconsistent: it changes %q, which it has not created", key)
	case stored == nil || e.isDeleted:
		stored = &wire.SnapshotObject{Key: key}
	}
	if e.isWritten {
		stored.Content = e.content
	}
	if len(e.deltas) > 0 {
		for _, counter := range stored.Counters {
			e.deltas[counter.Name] += counter.Value
		}
		stored.Counters = nil
		for _, name := range slices.Sorted(maps.Keys(e.deltas)) {
			if e.deltas[name] != 0 {
				stored.Counters = append(stored.Counters, &wire.SnapshotCounter{Name: name, Value: e.deltas[name]})
			}
		}
	}
	if !e.isMoved {
		return stored, nil
	}
	if stored.Placement = nil; len(e.placement) == 0 {
		return stored, nil
	}
	stored.Placement = new(wire.Placement)
	return stored, wire.Decode(e.placement, stored.Placement)
}
