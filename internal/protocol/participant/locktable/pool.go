package locktable

import "github.com/dalmoor-freight/qgraph/internal/base/freelist"

// A Pool never shrinks below maxIdleBucketCount, which is more than the requests of a saturated server need.
const minBucketCount, maxIdleBucketCount = 1 << 10, 1 << 14

// Pool has the entries of the Tables of one thread, and their index. Few entries are open at a time, so unlike an index
// per shard, or a word per cached object, this memory stays in the processor's cache. The zero value is empty.
type Pool[O, E any] struct {
	buckets   []*Entry[O, E] // chains through Entry.nextInBucket; none or a power of two of them
	openCount int
	free      freelist.List[Entry[O, E]]
}

// Trim frees the memory that a burst has left behind. The owner calls it with each tick.
func (p *Pool[O, E]) Trim() {
	if p.free.Trim(); len(p.buckets) > maxIdleBucketCount && p.openCount < len(p.buckets)/64 {
		p.resize(len(p.buckets) / 4)
	}
}

// findBucket uses the upper bits of keyHash, because the lower ones choose the shard.
func (p *Pool[O, E]) findBucket(keyHash uint64) **Entry[O, E] {
	return &p.buckets[keyHash>>32&uint64(len(p.buckets)-1)]
}

func (p *Pool[O, E]) findEntry(table *Table[O, E], key string, keyHash uint64) *Entry[O, E] {
	if table.count == 0 {
		return nil
	}
	entry := *p.findBucket(keyHash)
	for entry != nil && (entry.KeyHash != keyHash || entry.table != table || entry.Key != key) {
		entry = entry.nextInBucket
	}
	return entry
}

// addEntry returns a new entry of table, which has none for key.
func (p *Pool[O, E]) addEntry(table *Table[O, E], key string, keyHash uint64) (entry *Entry[O, E]) {
	if p.openCount++; p.openCount > len(p.buckets)/2 {
		p.resize(max(4*len(p.buckets), minBucketCount))
	}
	entry = p.free.Get()
	entry.Key, entry.KeyHash, entry.table, entry.Locks = key, keyHash, table, entry.inlineLocks[:0]
	p.linkEntry(entry)
	return entry
}

func (p *Pool[O, E]) linkEntry(entry *Entry[O, E]) {
	bucket := p.findBucket(entry.KeyHash)
	entry.nextInBucket, *bucket = *bucket, entry
}

// removeEntry erases entry, so that a later use of it fails.
func (p *Pool[O, E]) removeEntry(entry *Entry[O, E]) {
	link := p.findBucket(entry.KeyHash)
	for *link != entry {
		link = &(*link).nextInBucket
	}
	*link, *entry = entry.nextInBucket, Entry[O, E]{}
	p.free.Put(entry)
	p.openCount--
}

func (p *Pool[O, E]) resize(bucketCount int) {
	old := p.buckets
	p.buckets = make([]*Entry[O, E], bucketCount)
	for _, entry := range old {
		for entry != nil {
			next := entry.nextInBucket
			p.linkEntry(entry)
			entry = next
		}
	}
}
