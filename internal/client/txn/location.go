package txn

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxRedirectedAttempts bounds the attempts that a transaction makes without a rerun because objects have moved.
const maxRedirectedAttempts = 16

// SetGroup places an object with the others of group when the transaction commits. An empty group returns
// it to automatic placement.
func (t *Tx) SetGroup(key, group string) error {
	if err := CheckGroup(key, group); err != nil {
		return t.RefuseWrite(key, err)
	}
	return t.ChangeGroup(&wire.GroupChange{Key: key, Group: keyspace.HashGroup(group), IsDeclared: group != ""})
}

// ChangeGroup is SetGroup for a group's hash, which may be automatic.
func (t *Tx) ChangeGroup(groupChange *wire.GroupChange) error {
	key := groupChange.Key
	return t.modify(key, func(c change) (change, error) {
		if c.kind == changeDelete {
			return c, newDeletedError(key)
		}
		c.groupChange = groupChange
		return c, CheckGroup(key, "")
	})
}

// CheckGroup returns the error that SetGroup would return for a valid key and group.
func CheckGroup(key, group string) error {
	if !keyspace.IsMovable(key) {
		return fmt.Errorf("%w: key %.100q has a {tag} or belongs to the system, so it cannot have a group", ErrInvalid, key)
	}
	return checkText("group", group, keyspace.MaxKeyBytes)
}

// Location is where a read has found an object or its absence.
type Location struct {
	Exists                bool
	Shard, DirectoryShard uint32
}

// Locate reads an object and returns its location, which may be that of a cached copy.
func (t *Tx) Locate(key string) (Location, error) {
	objects, err := t.GetMany(key)
	if err != nil {
		return Location{}, err
	}
	e := &t.entries[t.findOrAddEntry(key)]
	return Location{objects[0].Exists, e.getShard(), e.directory}, nil
}

func (t *Tx) listGroupChanges() (changes []*wire.GroupChange) {
	for i := range t.entries {
		if change := t.entries[i].change.groupChange; change != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

// setLocation takes the wire.Item.Location of a read of e. The next read tries the same shard.
func (t *Tx) setLocation(e *entry, location uint32) {
	if e.location = location; location != 0 {
		t.nearbyLocation = location
	}
}

// getShard returns the shard on which the object of e is expected.
func (e *entry) getShard() uint32 { return wire.DecodeLocation(e.location, e.directory) }

// applyRedirects records the shards that a server has named, for the run and for later ones.
func (t *Tx) applyRedirects(redirects []*wire.Redirect) {
	for _, redirect := range redirects {
		if index, found := t.findEntry(redirect.Read.Key); found && redirect.Shard < t.sessionServer.ShardCount {
			e := &t.entries[index]
			e.location = t.recordShard(e.hash, redirect.Shard, e.directory)
		}
	}
}

// forgetLocations drops the run's hints that name the unavailable shard, and their copies, because their objects may
// have left it. It does so once per transaction and shard, and reports whether there were any. Other hints must stay:
// their directories may be unavailable too.
func (t *Tx) forgetLocations(shard uint32) (hadHint bool) {
	if slices.Contains(t.retries.forgottenShards, shard) {
		return false
	}
	t.retries.forgottenShards = append(t.retries.forgottenShards, shard)
	for i := range t.entries {
		e := &t.entries[i]
		hint := t.engine.hints.findHint(e.hash, t.sessionServer.ShardCount)
		if e.directory != shard && (e.getShard() == shard || wire.DecodeLocation(uint32(hint.location), e.directory) == shard) {
			t.sessionServer.Cache.drop(e.hash)
			t.recordShard(e.hash, e.directory, e.directory)
			hadHint = true
		}
	}
	return hadHint
}

func (c *Cache) findLocation(hash uint64) uint32 {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	if known := s.find(hash); known != nil {
		return known.location
	}
	return 0
}

func (c *Cache) updateLocation(hash uint64, location uint32) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	if known := s.find(hash); known != nil {
		known.location = location
	}
}
