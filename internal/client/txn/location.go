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

// forgetLocations drops the run's hints that name the unavailable shard, and their copies, because their objects may
// have left it. It does so once per transaction and shard, and reports whether there were any. Other hints must stay:
// their directories may be unavailable too.
func (t *Tx) forgetLocations(shard uint32) (hadHint bool) {
	if slices.Contains(t.retries.forgottenShards, shard) {
		return false
	}
	t.retries.forgottenShards = append(t.retries.forgottenShards, shard)
	return t.locator.dropHints(shard)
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
