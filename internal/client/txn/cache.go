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
	waste          invalidationScore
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
	if copied.data == nil || copied.isBeingOverwritten && !copied.hot || string(copied.data[:copied.keyLength]) != key {
		return body{hot: copied.hot, location: copied.location}, false
	}
	rest := copied.data[copied.keyLength:]
	return body{
		content: rest[:copied.contentLength], clock: rest[copied.contentLength:],
		version: copied.version, readIndex: copied.readIndex, absent: copied.absent, hot: copied.hot, location: copied.location,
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
		hash: hash, version: b.version, readIndex: b.readIndex, location: b.location,
		contentLength: uint32(len(b.content)), keyLength: uint16(len(key)), absent: b.absent, hot: b.hot,
	}
	// Speculative content is not cached, but its hot mark is.
	if b.speculativeBallot == 0 {
		added.data = append(append(append(slices.Grow([]byte(nil), size), key...), b.content...), b.clock...)
	} else {
		added.version = 0
	}
	s := c.lockStripe(hash)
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
// invalidated copy may not have stored it yet.
func (c *Cache) invalidateHash(hash, version uint64) {
	s := c.lockStripe(hash)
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
	c.waste.add(len(hashes))
	for _, id := range batch.WokenWaits {
		c.waits.wakeWait(id)
	}
	for i, hash := range hashes {
		c.invalidateHash(hash, batch.InvalidatedVersions[i])
	}
}

func (c *Cache) storeItems(items []*wire.Item) {
	for _, item := range items {
		if item.Counter == "" {
			c.store(item.Key, convertItem(item), false)
		}
	}
}
