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
	// overlay is what the snapshot may lack: oldest first, until the first Read sorts it.
	overlay  []Mutation
	isSorted bool
}

// Change is a value that the partition does not have yet. A nil Value is a deletion.
type Change struct {
	Key   string
	Value []byte
}

// OpenCursor returns a cursor over the keys in [start, end) of one space; an empty end means no
// bound. The caller's own changes in that range take precedence over the partition's.
func (p *Partition) OpenCursor(space Space, start, end string, ownChanges []Change) *Cursor {
	c := &Cursor{partition: p, snapshot: p.cache.store.OpenSnapshot(), next: p.appendStoreKey(nil, space, start)}
	if c.end = p.appendStoreKey(nil, space, end); end == "" {
		c.end = p.appendStoreKey(nil, space+1, "")
	}
	isInRange := func(key string) bool { return key >= start && (end == "" || key < end) }
	c.copyChanges(func(it item) bool { return it.getSpace() == space && isInRange(string(it.getKey())) })
	for _, change := range ownChanges {
		if isInRange(change.Key) {
			c.overlay = append(c.overlay, Mutation{p.appendStoreKey(nil, space, change.Key), bytes.Clone(change.Value)})
		}
	}
	return c
}

// OpenFullCursor returns a cursor over every space.
func (p *Partition) OpenFullCursor() *Cursor {
	c := &Cursor{partition: p, snapshot: p.cache.store.OpenSnapshot(), next: p.appendStoreKey(nil, 0, ""), end: p.appendStoreKey(nil, spaceCount, "")}
	c.copyChanges(func(item) bool { return true })
	return c
}

// copyChanges copies the values, because the partition overwrites its items in place.
func (c *Cursor) copyChanges(isInRange func(item) bool) {
	p := c.partition
	for _, items := range [][]item{p.frozen, p.dirty} {
		for _, it := range items {
			if isInRange(it) {
				key := append(p.appendStoreKey(make([]byte, 0, partitionKeyBytes+len(it)), it.getSpace(), ""), it.getKey()...)
				mutation := Mutation{Key: slices.Clip(key)}
				if value := it.getValue(); value != nil {
					mutation.Value = append(key, value...)[len(key):]
				}
				c.overlay = append(c.overlay, mutation)
			}
		}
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
	if c.isSorted {
		return
	}
	c.isSorted = true
	slices.Reverse(c.overlay)
	slices.SortStableFunc(c.overlay, func(a, b Mutation) int { return bytes.Compare(a.Key, b.Key) })
	c.overlay = slices.CompactFunc(c.overlay, func(a, b Mutation) bool { return bytes.Equal(a.Key, b.Key) })
}

// Close releases the cursor's snapshot.
func (c *Cursor) Close() error { return c.snapshot.Close() }
