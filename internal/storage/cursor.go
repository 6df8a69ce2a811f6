package storage

import (
	"bytes"
	"slices"
)

// Cursor reads a range of a partition in key order, as it was when the cursor was opened. Its
// methods block, and may run on any one goroutine at a time.
type Cursor struct {
	partition *Partition
	snapshot  Snapshot
	next, end []byte // store keys
	// changes are what the snapshot may lack, oldest first. The first Read sorts them into overlay.
	changes []Change
	overlay []Mutation
}

// OpenCursor returns a cursor over the keys in [start, end) of one space; an empty end means no
// bound. The caller's own changes in that range take precedence over the partition's.
func (p *Partition) OpenCursor(space Space, start, end string, ownChanges []Change) *Cursor {
	c := &Cursor{partition: p, snapshot: p.cache.store.OpenSnapshot(), next: p.appendStoreKey(nil, space, start)}
	if c.end = p.appendStoreKey(nil, space, end); end == "" {
		c.end = p.appendStoreKey(nil, space+1, "")
	}
	for _, changes := range [][]Change{p.frozen, p.dirty, ownChanges} {
		for _, change := range changes {
			if change.Space == space && change.Key >= start && (end == "" || change.Key < end) {
				c.changes = append(c.changes, change)
			}
		}
	}
	return c
}

// OpenFullCursor returns a cursor over every space.
func (p *Partition) OpenFullCursor() *Cursor {
	return &Cursor{
		partition: p, snapshot: p.cache.store.OpenSnapshot(), changes: slices.Concat(p.frozen, p.dirty),
		next: p.appendStoreKey(nil, 0, ""), end: p.appendStoreKey(nil, spaceCount, ""),
	}
}

// Read passes the next items to visit until it returns false, which leaves that item unread, and
// reports whether the range is exhausted. key and value are valid only during the call.
func (c *Cursor) Read(visit func(space Space, key, value []byte) bool) (isExhausted bool, err error) {
	c.sortChanges()
	isStopped := false
	emit := func(storeKey, value []byte) bool {
		if value != nil && !visit(Space(storeKey[partitionKeyBytes]), storeKey[partitionKeyBytes+1:], value) {
			c.next, isStopped = bytes.Clone(storeKey), true
		}
		return !isStopped
	}
	err = c.snapshot.Scan(c.next, c.end, func(key, value []byte) bool {
		for len(c.overlay) > 0 {
			order := bytes.Compare(c.overlay[0].Key, key)
			if order > 0 {
				break
			}
			if !emit(c.overlay[0].Key, c.overlay[0].Value) {
				return false
			}
			if c.overlay = c.overlay[1:]; order == 0 {
				return true
			}
		}
		return emit(key, value)
	})
	for err == nil && !isStopped && len(c.overlay) > 0 && emit(c.overlay[0].Key, c.overlay[0].Value) {
		c.overlay = c.overlay[1:]
	}
	if !isStopped {
		c.next = c.end
	}
	return !isStopped, err
}

// sortChanges keeps the newest change of each key.
func (c *Cursor) sortChanges() {
	if c.changes == nil {
		return
	}
	for _, change := range slices.Backward(c.changes) {
		c.overlay = append(c.overlay, Mutation{c.partition.appendStoreKey(nil, change.Space, change.Key), change.Value})
	}
	c.changes = nil
	slices.SortStableFunc(c.overlay, func(a, b Mutation) int { return bytes.Compare(a.Key, b.Key) })
	c.overlay = slices.CompactFunc(c.overlay, func(a, b Mutation) bool { return bytes.Equal(a.Key, b.Key) })
}

// Close releases the cursor's snapshot.
func (c *Cursor) Close() error { return c.snapshot.Close() }
