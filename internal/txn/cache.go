package txn

import (
	"math"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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
}

func convertItem(item *wire.Item) body {
	return body{item.Content, item.Clock, item.Version, item.ReadIndex, item.SpeculativeBallot, item.Absent, item.Hot}
}

func (b *body) isSameVersion(other *body) bool {
	return b.version == other.version && b.absent == other.absent
}

// slot is a cached copy or, with nil data, the tombstone of an invalidated one: the hot mark, and
// the version that a replacement must have reached.
type slot struct {
	data          []byte // key, content and clock, in an allocation that pins no network buffer
	hash          uint64
	version       uint64
	readIndex     uint64
	contentLength uint32
	keyLength     uint16
	absent        bool
	hot           bool
	referenced    bool
}

func (s *slot) isOlderThan(other *slot) bool {
	switch {
	case other.absent: // its version is not a log index
		return s.readIndex < other.readIndex
	case s.absent:
		return s.readIndex < other.version
	}
	return s.version < other.version || (s.version == other.version && other.data != nil && s.readIndex < other.readIndex)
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
	waiters   map[uint64][]chan struct{}
	_         [24]byte // fills two cache lines
}

// Cache holds copies of object bodies, by key hash, within a limit in bytes. A copy may be stale:
// validation alone carries safety. It is safe for concurrent use.
type Cache struct {
	stripes        []stripe
	stripeCapacity int // in bytes
	waste          cacheWaste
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

// prefetch starts loading the memory that an access to hash needs, so that the processor cache
// misses of several keys overlap.
func (c *Cache) prefetch(hash uint64) {
	s := c.findStripe(hash)
	prefetch.Struct(&s.mutex)
	s.prefetch(hash)
}

func (s *stripe) countUsedBytes() int { return s.usedCount*slotOverheadBytes + s.dataBytes }

// evictAndUnlock brings s within its capacity.
func (c *Cache) evictAndUnlock(s *stripe) {
	for s.countUsedBytes() > c.stripeCapacity {
		s.dataBytes -= cap(s.evict().data)
	}
	s.mutex.Unlock()
}

func (c *Cache) lookUp(key string, hash uint64) (body, bool) {
	s := c.lockStripe(hash)
	known := s.find(hash)
	if known == nil {
		s.mutex.Unlock()
		return body{}, false
	}
	known.referenced = true
	copied := *known
	s.mutex.Unlock()
	if copied.data == nil || string(copied.data[:copied.keyLength]) != key {
		return body{hot: copied.hot}, false
	}
	rest := copied.data[copied.keyLength:]
	return body{
		content: rest[:copied.contentLength], clock: rest[copied.contentLength:],
		version: copied.version, readIndex: copied.readIndex, absent: copied.absent, hot: copied.hot,
	}, true
}

// store keeps the known hot mark if isOwnWrite, because only a read reports it.
func (c *Cache) store(key string, b body, isOwnWrite bool) {
	hash := keyspace.HashKey(key)
	size := len(key) + len(b.content) + len(b.clock)
	if size+slotOverheadBytes > c.stripeCapacity/4 {
		c.drop(hash)
		return
	}
	added := slot{
		hash: hash, version: b.version, readIndex: b.readIndex,
		contentLength: uint32(len(b.content)), keyLength: uint16(len(key)), absent: b.absent, hot: b.hot,
	}
	// Speculative content is not cached, but its hot mark is.
	if b.speculativeBallot == 0 {
		added.data = append(append(append(slices.Grow([]byte(nil), size), key...), b.content...), b.clock...)
	} else {
		added.version = 0
	}
	s := c.lockStripe(hash)
	if isOwnWrite {
		s.wakeLocked(hash)
	}
	s.storeLocked(added, isOwnWrite)
	c.evictAndUnlock(s)
}

func (s *stripe) storeLocked(added slot, keepHot bool) {
	known := s.find(added.hash)
	switch {
	case known == nil:
		*s.insert(added.hash) = added
		s.dataBytes += cap(added.data)
	case !added.isOlderThan(known):
		added.referenced = known.referenced
		if keepHot {
			added.hot = known.hot
		}
		s.dataBytes += cap(added.data) - cap(known.data)
		*known = added
	case !keepHot:
		if known.hot = added.hot; added.data == nil {
			s.clearLocked(known)
		}
	}
}

func (s *stripe) clearLocked(known *slot) {
	s.dataBytes -= cap(known.data)
	known.data = nil
}

func (s *stripe) wakeLocked(hash uint64) {
	for _, wake := range s.waiters[hash] {
		signalWake(wake)
	}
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

// invalidateHash leaves a tombstone even for an unknown hash, because the transaction that read the
// invalidated copy may not have stored it yet.
func (c *Cache) invalidateHash(hash, version uint64) {
	s := c.lockStripe(hash)
	s.wakeLocked(hash)
	if known := s.find(hash); known != nil {
		s.invalidateLocked(known, version)
	} else if c.stripeCapacity > 0 {
		s.invalidateLocked(s.insert(hash), version)
	}
	c.evictAndUnlock(s)
}

// displaceOlderCopy is invalidateHash for a key that is unlikely to be cached.
func (c *Cache) displaceOlderCopy(hash, version uint64) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	s.wakeLocked(hash)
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
	const prefetchDistance = 8
	hashes := batch.InvalidatedHashes[:min(len(batch.InvalidatedHashes), len(batch.InvalidatedVersions))]
	c.waste.add(len(hashes))
	for i := -prefetchDistance; i < len(hashes); i++ {
		if i+prefetchDistance < len(hashes) {
			c.prefetch(hashes[i+prefetchDistance])
		}
		if i >= 0 {
			c.invalidateHash(hashes[i], batch.InvalidatedVersions[i])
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

// addWaiter makes each invalidation of hash send on wake, without blocking.
func (c *Cache) addWaiter(hash uint64, wake chan struct{}) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	if s.waiters == nil {
		s.waiters = map[uint64][]chan struct{}{}
	}
	s.waiters[hash] = append(s.waiters[hash], wake)
}

func (c *Cache) removeWaiter(hash uint64, wake chan struct{}) {
	s := c.lockStripe(hash)
	defer s.mutex.Unlock()
	s.waiters[hash] = slices.DeleteFunc(s.waiters[hash], func(other chan struct{}) bool { return other == wake })
	if len(s.waiters[hash]) == 0 {
		delete(s.waiters, hash)
	}
}
