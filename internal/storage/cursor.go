package storage

import (
	"bytes"
	"slices"
	"sync"
)

// mutationBytes is the memory of a Mutation apart from its key and value.
const mutationBytes = 48

// Cursor reads a range of a partition in key order, as it was when the cursor was opened. Its
// methods block, and may run on any one goroutine at a time.
type Cursor struct {
	partition *Partition
	snapshot  Snapshot
	next, end []byte // store keys
	isReverse bool   // it reads from end towards next
	// changes has the cached items that the snapshot may lack, oldest first. detach copies those in the
	// range to overlay, and the first Read sorts that.
	changes            []item
	overlay            []Mutation
	detachOnce         sync.Once
	copiedBytes        int
	isSorted, isClosed bool
}

// OpenCursor returns a cursor over the keys in [start, end) of one space; an empty end means no bound.
// It copies a reference to each of the partition's changes, so short reads use OpenPage.
func (p *Partition) OpenCursor(family ColumnFamily, start, end string) *Cursor {
	return p.openRange(family, start, end, p.listChanges())
}

func (p *Partition) listChanges() []item {
	return p.items.appendItems(p.items.appendItems(make([]item, 0, len(p.frozen)+len(p.dirty)), p.frozen), p.dirty)
}

// OpenFullCursor returns a cursor over every space.
func (p *Partition) OpenFullCursor() *Cursor {
	c := p.OpenCursor(0, "", "")
	c.end = p.appendStoreKey(nil, spaceCount, "")
	return c
}

func (p *Partition) openRange(family ColumnFamily, start, end string, changes []item) *Cursor {
	c := &Cursor{partition: p, snapshot: p.cache.store.OpenSnapshot(), changes: changes}
	c.next, c.end = p.appendStoreKey(nil, family, start), p.appendStoreKey(nil, family, end)
	if end == "" {
		c.end = p.appendStoreKey(nil, family+1, "")
	}
	if len(changes) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.sharingCursors = append(p.sharingCursors, c)
	}
	return c
}

// Read passes the next items to visit until it returns false, which leaves that item unread, and
// reports whether the range is exhausted. key and value are valid only during the call.
func (c *Cursor) Read(visit func(family ColumnFamily, key, value []byte) bool) (isExhausted bool, err error) {
	c.sortChanges()
	isStopped, scan, direction := false, c.snapshot.Scan, 1
	if c.isReverse {
		scan, direction = c.snapshot.ScanReverse, -1
	}
	emit := func(storeKey, value []byte) bool {
		if value != nil && !visit(ColumnFamily(storeKey[partitionKeyBytes]), storeKey[partitionKeyBytes+1:], value) {
			if isStopped = true; c.isReverse {
				c.end = append(bytes.Clone(storeKey), 0)
			} else {
				c.next = bytes.Clone(storeKey)
			}
		}
		return !isStopped
	}
	err = scan(c.next, c.end, func(key, value []byte) bool {
		for len(c.overlay) > 0 {
			order := direction * bytes.Compare(c.overlay[0].Key, key)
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

// ListFileChecks is Store.ListFileChecks for the unread part of the range.
func (c *Cursor) ListFileChecks() ([]FileCheck, error) {
	return c.partition.cache.store.ListFileChecks(KeyRange{Start: c.next, End: c.end})
}

// detach replaces the cursor's references to items by copies. Those would otherwise keep whole segments alive after
// the cleaner has removed them. Any goroutine may call it.
func (c *Cursor) detach() {
	c.detachOnce.Do(func() {
		p := c.partition
		var key []byte
		for _, it := range slices.Backward(c.changes) {
			key = append(p.appendStoreKey(key[:0], it.getColumnFamily(), ""), it.getKey()...)
			if bytes.Compare(key, c.next) >= 0 && bytes.Compare(key, c.end) < 0 {
				copied := slices.Concat(key, it.getValue())
				change := Mutation{Key: copied[:len(key):len(key)]}
				if len(copied) > len(key) {
					change.Value = copied[len(key):]
				}
				c.overlay, c.copiedBytes = append(c.overlay, change), c.copiedBytes+len(copied)+mutationBytes
			}
		}
		p.cache.addCursorBytes(c.copiedBytes)
		c.releaseItems()
	})
}

func (c *Cursor) releaseItems() {
	p := c.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.changes, p.sharingCursors = nil, slices.DeleteFunc(p.sharingCursors, func(other *Cursor) bool { return other == c })
}

func (p *Partition) detachCursors() {
	p.mutex.Lock()
	cursors := slices.Clone(p.sharingCursors)
	p.mutex.Unlock()
	for _, c := range cursors {
		c.detach()
	}
}

func (c *Cache) addCursorBytes(byteCount int) {
	c.cursorBytes.Add(int64(byteCount))
	c.usedBytes.Add(int64(byteCount))
}

// sortChanges keeps the newest change of each key.
func (c *Cursor) sortChanges() {
	if c.isSorted {
		return
	}
	c.detach()
	slices.SortStableFunc(c.overlay, compareMutations)
	c.overlay = slices.CompactFunc(c.overlay, func(a, b Mutation) bool { return bytes.Equal(a.Key, b.Key) })
	if c.isSorted = true; c.isReverse {
		slices.Reverse(c.overlay)
	}
}

// Close releases the cursor's snapshot. It must be called exactly once.
func (c *Cursor) Close() error {
	if c.isClosed {
		panic("storage: a cursor was closed twice")
	}
	c.detachOnce.Do(c.releaseItems)
	c.isClosed, c.overlay = true, nil
	c.partition.cache.addCursorBytes(-c.copiedBytes)
	return c.snapshot.Close()
}
