package txn

import (
	"math"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// body is one version of an object's body. Its slices are immutable.
type body struct {
	content           []byte
	clock             []byte
	version           uint64
	readIndex         uint64 // the copy is current up to this index of its shard's log
	speculativeBallot uint64
	absent            bool
	hot               bool
	location          uint32
}

func convertItem(item *wire.Item) body {
	return body{item.Content, item.Clock, item.Version, item.ReadIndex, item.SpeculativeBallot, item.Absent, item.Hot, item.Location}
}

func (b *body) isSameVersion(other *body) bool {
	return b.version == other.version && b.absent == other.absent
}

// slot is a cached copy or, with nil data, the tombstone of an invalidated one: the hot mark, the location and
// the version that a replacement must have reached.
type slot struct {
	data               []byte // key, content and clock, in an allocation that pins no network buffer
	hash               uint64
	version            uint64
	readIndex          uint64
	contentLength      uint32
	location           uint32
	keyLength          uint16
	absent             bool
	hot                bool
	referenced         bool
	isBeingOverwritten bool // by a commit of this client
}

// maxReusedBytes is the size up to which copying the data for each reader costs less than allocating it for each version.
const maxReusedBytes = 4 << 10

// isReusable reports whether a later version may overwrite s.data. Otherwise readers share it.
func (s *slot) isReusable() bool { return cap(s.data) <= maxReusedBytes }

// prepareData returns an empty slice with room for size bytes, in the memory of s.data if that fits.
func (s *slot) prepareData(size int) []byte {
	if s.isReusable() && size <= cap(s.data) && size >= cap(s.data)/2 {
		return s.data[:0]
	}
	return slices.Grow([]byte(nil), size)
}

func (s *slot) isOlderThan(other *slot) bool {
	switch {
	case s.absent || other.absent: // only the log indexes of one shard can order these
		return s.location == other.location && s.readIndex < other.readIndex
	}
	return s.version < other.version || (s.version == other.version && other.data != nil && s.location == other.location && s.readIndex < other.readIndex)
}

// stripeBytes is the least capacity of a stripe, so that a small cache has a single one.
const (
	stripeBytes    = 8 << 20
	maxStripeCount = 16
)

// stripe is an independently locked part of a Cache.
type stripe struct {
	slotTable
	mutex     sync.Mutex
	dataBytes int
}

// Cache holds copies of object bodies, by key hash, within a limit in bytes. A copy may be stale:
// validation alone carries safety. It is safe for concurrent use.
type Cache struct {
	stripes        []stripe
	stripeCapacity int // in bytes
	waste          wasteScore
	waits          waitTable
}

// NewCache returns a cache of at most capacityBytes. With 0 it stores nothing.
func NewCache(capacityBytes int) *Cache {
	stripeCount := min(max(capacityBytes/stripeBytes, 1), maxStripeCount)
	return &Cache{stripes: make([]stripe, stripeCount), stripeCapacity: capacityBytes / stripeCount}
}

// findStripe selects by the high bits, because the low bits select the shard.
func (c *Cache) findStripe(hash uint64) *stripe {
	return &c.stripes[(hash>>32)*uint64(len(c.stripes))>>32]
}

func (c *Cache) lockStripe(hash uint64) *stripe {
	s := c.findStripe(hash)
	s.mutex.Lock()
	return s
}

func (s *stripe) countUsedBytes() int { return len(s.slots)*slotOverheadBytes + s.dataBytes }

// evictAndUnlock brings s within its capacity.
func (c *Cache) evictAndUnlock(s *stripe) {
	for s.countUsedBytes() > c.stripeCapacity {
		if evicted := s.evict(); evicted.data != nil {
			s.dataBytes -= cap(evicted.data)
			c.waste.add(lostCopyCost)
		}
	}
	s.mutex.Unlock()
}

func (c *Cache) prefetchSlots(hashes []uint64) {
	for _, hash := range hashes {
		s := c.lockStripe(hash)
		s.indexes.Prefetch(hash)
		s.mutex.Unlock()
	}
}

// lookUp returns a body whose slices are valid as long as memory, which may be nil.
func (c *Cache) lookUp(key string, hash uint64, memory *ResponseBuffer) (body, bool) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	known := s.find(hash)
	if known == nil {
		return body{}, false
	}
	known.referenced = true
	if known.data == nil || known.isBeingOverwritten && !known.hot || string(known.data[:known.keyLength]) != key {
		return body{hot: known.hot, location: known.location}, false
	}
	rest := known.data[known.keyLength:]
	if known.isReusable() {
		rest = memory.Copy(rest)
	}
	return body{
		content: rest[:known.contentLength], clock: rest[known.contentLength:],
		version: known.version, readIndex: known.readIndex, absent: known.absent, hot: known.hot, location: known.location,
	}, true
}

// store keeps the known hot mark if isOwnWrite, because only a read reports it.
func (c *Cache) store(key string, b body, isOwnWrite bool) {
	hash := keyspace.HashKey(key)
	if len(key)+len(b.content)+len(b.clock)+slotOverheadBytes > c.stripeCapacity/4 {
		c.drop(hash)
		return
	}
	s := c.lockStripe(hash)
	s.storeLocked(key, hash, &b, isOwnWrite)
	c.evictAndUnlock(s)
}

func (s *stripe) storeLocked(key string, hash uint64, b *body, keepHot bool) {
	added := slot{
		hash: hash, version: b.version, readIndex: b.readIndex, location: b.location,
		contentLength: uint32(len(b.content)), keyLength: uint16(len(key)), absent: b.absent, hot: b.hot,
	}
	isSpeculative := b.speculativeBallot != 0 // its content is not cached, but its hot mark is
	if isSpeculative {
		added.version = 0
	}
	known := s.find(hash)
	switch {
	case known == nil:
		known = s.insert(hash)
	case added.isOlderThan(known):
		if keepHot {
			return
		}
		if known.hot = b.hot; isSpeculative {
			s.clearLocked(known)
		}
		return
	case keepHot:
		added.hot = known.hot
	}
	if !isSpeculative {
		data := known.prepareData(len(key) + len(b.content) + len(b.clock))
		added.data = append(append(append(data, key...), b.content...), b.clock...)
	}
	added.referenced = known.referenced
	s.dataBytes += cap(added.data) - cap(known.data)
	*known = added
}

func (s *stripe) clearLocked(known *slot) {
	s.dataBytes -= cap(known.data)
	known.data = nil
}

// signalWake makes a channel of capacity 1 readable.
func signalWake(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (c *Cache) drop(hash uint64) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	if known := s.find(hash); known != nil {
		s.clearLocked(known)
	}
}

func (c *Cache) setBeingOverwritten(hash, version uint64, isBeingOverwritten bool) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	if known := s.find(hash); known != nil && known.version == version {
		known.isBeingOverwritten = isBeingOverwritten
	}
}

// invalidateHash leaves a tombstone even for an unknown hash, because the transaction that read the
// invalidated copy may not have stored it yet. It reports whether the write is probably this client's: it may have
// read the object through another server.
func (c *Cache) invalidateHash(hash, version uint64) (isOwnWrite bool) {
	s := c.lockStripe(hash)
	if known := s.find(hash); known != nil {
		isOwnWrite = known.isBeingOverwritten || known.data != nil && known.version >= version
		s.invalidateLocked(known, version)
	} else if c.stripeCapacity > 0 {
		s.invalidateLocked(s.insert(hash), version)
	}
	c.evictAndUnlock(s)
	return isOwnWrite
}

// displaceOlderCopy is invalidateHash for a key that is unlikely to be cached.
func (c *Cache) displaceOlderCopy(hash, version uint64) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	if known := s.find(hash); known != nil {
		s.invalidateLocked(known, version)
	}
}

func (s *stripe) invalidateLocked(known *slot, version uint64) {
	if known.absent || known.version < version {
		s.clearLocked(known)
		if version != math.MaxUint64 { // which only says that a server has dropped the subscription
			known.version, known.absent = version, false
		}
	}
}

// Invalidate applies the invalidations of batch.
func (c *Cache) Invalidate(batch *wire.ResponseBatch) {
	hashes := batch.InvalidatedHashes[:min(len(batch.InvalidatedHashes), len(batch.InvalidatedVersions))]
	for _, id := range batch.WokenWaits {
		c.waits.wakeWait(id)
	}
	for i, hash := range hashes {
		if isOwnWrite := c.invalidateHash(hash, batch.InvalidatedVersions[i]); !isOwnWrite {
			c.waste.add(lostCopyCost)
		}
	}
}

func (c *Cache) storeItems(items []*wire.Item) {
	for _, item := range items {
		if item.Counter == "" {
			c.store(item.Key, convertItem(item), false)
		}
	}
}
