package storage

import (
	"slices"
	"strings"

	"github.com/google/btree"
)

const (
	// indexSliceLength is the number of changes by which one step of indexing gains on the writers.
	indexSliceLength = 1024
	// maxPageDeletions bounds the deletions that a page takes from each list of changes.
	maxPageDeletions = 4096
	// indexEntryBytes is the memory of an indexEntry apart from its key.
	indexEntryBytes = 48
)

// changeIndex orders the keys of one space in a list of changes. It is built only if a page is read.
type changeIndex struct {
	entries      *btree.BTreeG[indexEntry]
	indexedCount int // a prefix of the list
	usedBytes    int64
}

type indexEntry struct {
	key         string
	changeIndex int
}

// pageIndex has the indexes of a partition's dirty and frozen changes in one space.
type pageIndex struct {
	dirty, frozen changeIndex
	waiters       []func() // not empty while the indexes are being extended
}

// extend indexes at most maxCount more of changes, and returns how many it did.
func (x *changeIndex) extend(p *Partition, family ColumnFamily, changes []location, maxCount int) int {
	const degree = 32
	if x.entries == nil {
		x.entries = btree.NewG(degree, func(a, b indexEntry) bool { return a.key < b.key })
	}
	count, previousBytes := min(maxCount, len(changes)-x.indexedCount), x.usedBytes
	for range count {
		if it := p.items.getItem(changes[x.indexedCount]); it.getColumnFamily() == family {
			x.entries.ReplaceOrInsert(indexEntry{string(it.getKey()), x.indexedCount})
			x.usedBytes += int64(len(it.getKey()) + indexEntryBytes)
		}
		x.indexedCount++
	}
	p.cache.usedBytes.Add(x.usedBytes - previousBytes)
	return count
}

func (x *changeIndex) discard(cache *Cache) {
	cache.usedBytes.Add(-x.usedBytes)
	*x = changeIndex{}
}

func (p *Partition) allPageIndexes(yield func(*pageIndex) bool) {
	for _, index := range p.pageIndexes {
		if index != nil && !yield(index) {
			return
		}
	}
}

func (p *Partition) countUnindexed(family ColumnFamily) int {
	index := p.pageIndexes[family]
	return len(p.frozen) - index.frozen.indexedCount + len(p.dirty) - index.dirty.indexedCount
}

// PreparePage reports whether OpenPage may be called now. Otherwise it sorts the partition's changes in
// slices, between which the caller's goroutine handles other events, and then calls done.
func (p *Partition) PreparePage(family ColumnFamily, done func()) (isReady bool) {
	if p.pageIndexes[family] == nil {
		p.pageIndexes[family] = new(pageIndex)
	}
	index := p.pageIndexes[family]
	if len(index.waiters) == 0 && p.indexSlice(family, p.countUnindexed(family)) {
		return true
	}
	index.waiters = append(index.waiters, done)
	return false
}

// indexSlice leaves indexSliceLength fewer changes unindexed than previousCount, and reports whether
// none is left. Otherwise it schedules the next slice.
func (p *Partition) indexSlice(family ColumnFamily, previousCount int) (isComplete bool) {
	index, remainingCount := p.pageIndexes[family], max(previousCount-indexSliceLength, 0)
	count := max(p.countUnindexed(family)-remainingCount, 0)
	count -= index.frozen.extend(p, family, p.frozen, count)
	index.dirty.extend(p, family, p.dirty, count)
	if remainingCount == 0 {
		return true
	}
	p.cache.runAsync(func() error { return nil }, func() {
		if !p.indexSlice(family, remainingCount) {
			return
		}
		waiters := index.waiters
		index.waiters = nil
		for _, done := range waiters {
			done()
		}
	})
	return false
}

// Page selects the first items of [Start, End) in one space. An empty End means no bound.
type Page struct {
	ColumnFamily ColumnFamily
	Start, End   string
	IsReverse    bool // selects the last items, in descending order
	// The reader needs no item after the first MaxItems, or after those that exceed MaxBytes.
	MaxItems, MaxBytes int
	// OwnKeys have values that take precedence over the partition's.
	// GetOwnValue returns one, or nil for a deletion.
	OwnKeys     []string
	GetOwnValue func(key string) []byte
}

// OpenPage returns a cursor over page, in time proportional to its limits. If the range has more changes than the
// page takes, it lowers page.End or, in reverse, raises page.Start; the range never becomes empty. A page of
// deletions has no item, although the rest of the range may. PreparePage must have just succeeded.
func (p *Partition) OpenPage(page *Page) *Cursor {
	var changes []item
	var itemCount, deletionCount, byteCount int // of the current list
	takeChange := func(key string, it item) bool {
		if isBelow := key < page.Start; isBelow || page.End != "" && key >= page.End {
			return isBelow != page.IsReverse // the page is yet to come
		}
		if itemCount > page.MaxItems || deletionCount >= maxPageDeletions || byteCount > page.MaxBytes {
			if page.IsReverse {
				page.Start = key + "\x00"
			} else {
				page.End = strings.Clone(key)
			}
			return false
		}
		if value := it.getValue(); value == nil {
			deletionCount++
		} else {
			itemCount++
			byteCount += len(value)
		}
		changes = append(changes, it)
		return true
	}
	takeChanges := func(list []location, index *changeIndex) {
		index.visitPage(page, func(entry indexEntry) bool { return takeChange(entry.key, p.items.getItem(list[entry.changeIndex])) })
		itemCount, deletionCount, byteCount = 0, 0, 0
	}
	if p.countUnindexed(page.ColumnFamily) != 0 {
		panic("storage: OpenPage was called without PreparePage")
	}
	takeChanges(p.frozen, &p.pageIndexes[page.ColumnFamily].frozen)
	takeChanges(p.dirty, &p.pageIndexes[page.ColumnFamily].dirty)
	if slices.Sort(page.OwnKeys); page.IsReverse {
		slices.Reverse(page.OwnKeys)
	}
	for _, key := range page.OwnKeys {
		if !takeChange(key, newItem(page.ColumnFamily, key, page.GetOwnValue(key))) {
			break
		}
	}
	cursor := p.openRange(page.ColumnFamily, page.Start, page.End, changes)
	cursor.isReverse = page.IsReverse
	return cursor
}

// visitPage visits the entries in the order of page, from its first bound on. That includes page.End.
func (x *changeIndex) visitPage(page *Page, visit func(indexEntry) bool) {
	switch {
	case !page.IsReverse:
		x.entries.AscendGreaterOrEqual(indexEntry{key: page.Start}, visit)
	case page.End == "":
		x.entries.Descend(visit)
	default:
		x.entries.DescendLessOrEqual(indexEntry{key: page.End}, visit)
	}
}
