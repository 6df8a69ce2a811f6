package txn

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/recentmap"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A read expects each key on the shard of its stored hint. It guesses that the other keys are with the object that
// refers to them, with the previous read, or with a hinted key of the same read. A client therefore stores hints only
// for the keys at which its transactions start, and for those that the guess has missed (journal/client-routing.md).

const (
	// hintCapacity to twice as many hints take 8 to 16 MiB.
	hintCapacity = 400_000
	// maxInferredHints bounds the hints that one object's references add.
	maxInferredHints = 64
	// maxDigestedBytes covers that many references of a usual size.
	maxDigestedBytes = 4 << 10
)

// locationHint has a location as in wire.Item, except that it may name the key's directory. Zero means none.
type locationHint struct {
	location uint16
	// isInferred is set if the key is expected wherever the last object was found that refers to it.
	isInferred bool
	// refsDigest is a hash of the object's references when their hints were last inferred, or 0.
	refsDigest uint8
}

// hintTable has the location hints of an Engine. Unlike the cache, it outlives a connection.
type hintTable struct {
	isUsed atomic.Bool // false until the first hint, so that a workload without groups takes no lock
	// expectsGroups is set if the last object that was read without a hint or a guess had a group.
	expectsGroups atomic.Bool
	anchors       anchorPredictor
	mutex         sync.Mutex
	// byHash stores no key. A collision costs a redirect.
	byHash recentmap.Map[struct{}, locationHint]
}

func (h *hintTable) findHint(keyHash uint64, shardCount uint32) locationHint {
	if !h.isUsed.Load() {
		return locationHint{}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hint, _ := h.byHash.Get(keyHash, struct{}{})
	if uint32(hint.location) > shardCount { // the client has moved to a restored cluster
		return locationHint{}
	}
	return hint
}

func (h *hintTable) prefetchHints(keyHashes []uint64) {
	if !h.isUsed.Load() {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, keyHash := range keyHashes {
		h.byHash.Prefetch(keyHash)
	}
}

// storeHint adds or replaces an observed hint.
func (h *hintTable) storeHint(keyHash uint64, hint locationHint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.storeHintLocked(keyHash, hint, true)
}

// storeHintLocked adds or replaces a hint. Unless isObserved, it replaces only an inferred one.
func (h *hintTable) storeHintLocked(keyHash uint64, hint locationHint, isObserved bool) {
	if !h.isUsed.Load() {
		h.byHash.Capacity = hintCapacity
		h.isUsed.Store(true)
	}
	if old, found := h.byHash.Get(keyHash, struct{}{}); !found || old.isInferred || isObserved {
		h.byHash.Set(keyHash, struct{}{}, hint)
	}
}

// locator predicts the shards of a run's keys, and learns from the responses.
type locator struct {
	hints         *hintTable
	sessionServer *SessionServer
	accesses      *accessSet // nil for a function call, which uses only findStoredLocation and recordShard
	// sentHints has the results of findHint for the first keys of the last read. By its response, they have left the CPU's cache.
	sentHints [inlineCount]locationHint
	// locations is the memory of that read's Locations.
	locations [inlineCount]uint32
}

// recordShard remembers that the key with keyHash is on shard, and corrects its cached copy.
func (l *locator) recordShard(keyHash uint64, shard, directory uint32) (location uint32) {
	l.hints.storeHint(keyHash, locationHint{location: uint16(wire.EncodeLocation(shard))})
	if shard != directory {
		location = wire.EncodeLocation(shard)
	}
	l.sessionServer.Cache.updateLocation(keyHash, location)
	return location
}

// findStoredLocation returns the location of a key that the run has not read, or 0 if the client has never found it.
func (l *locator) findStoredLocation(key string) uint32 {
	if !keyspace.IsMovable(key) { // a server would refuse the hint of another key with the same hash
		return 0
	}
	keyHash := keyspace.HashKey(key)
	if hint := l.hints.findHint(keyHash, l.sessionServer.ShardCount); hint.location != 0 && !hint.isInferred {
		return uint32(hint.location)
	}
	return l.sessionServer.Cache.findLocation(keyHash)
}

// findHint returns what the run, the stored hints or the cache know about key, in that order.
func (l *locator) findHint(key string) locationHint {
	if !keyspace.IsMovable(key) {
		return locationHint{}
	}
	var keyHash uint64
	var cachedLocation uint32
	if index, found := l.accesses.findEntry(key); !found {
		keyHash = keyspace.HashKey(key)
		cachedLocation = l.sessionServer.Cache.findLocation(keyHash)
	} else if e := &l.accesses.entries[index]; e.hasBody() || len(e.counters) > 0 {
		if e.location == 0 && l.accesses.nearbyLocation == 0 {
			return locationHint{}
		}
		return locationHint{location: uint16(wire.EncodeLocation(e.getShard()))}
	} else {
		keyHash, cachedLocation = e.hash, e.location
	}
	hint := l.hints.findHint(keyHash, l.sessionServer.ShardCount)
	if cachedLocation != 0 && (hint.location == 0 || hint.isInferred) {
		return locationHint{location: uint16(cachedLocation)}
	}
	return hint
}

// setHints sets read.Locations and read.NearbyLocation.
func (l *locator) setHints(read *wire.ReadRequest) {
	var siblingLocation uint32
	var unhintedKey string
	for i, key := range read.Keys {
		hint := l.findHint(key)
		if i < len(l.sentHints) {
			l.sentHints[i] = hint
		}
		if !l.trustsHint(hint) {
			unhintedKey = key
			continue
		}
		if read.Locations == nil {
			read.Locations = l.allocateLocations(len(read.Keys))
		}
		siblingLocation = uint32(hint.location)
		read.Locations[i] = siblingLocation
	}
	switch {
	case unhintedKey == "":
	case l.accesses.nearbyLocation != 0:
		read.NearbyLocation = cmp.Or(l.findReferrerLocation(unhintedKey), l.accesses.nearbyLocation)
	case siblingLocation == 0:
		read.NearbyLocation = l.hints.anchors.guessLocation(read.Keys, l.sessionServer.ShardCount)
		if read.NearbyLocation == 0 && l.hints.expectsGroups.Load() {
			read.Locations = l.allocateLocations(len(read.Keys)) // see wire.ReadRequest.LacksLocations
		}
	case len(read.Keys) <= maxLinearEntries: // the keys of a wider first read are unlikely to be related
		read.NearbyLocation = siblingLocation
	}
}

func (l *locator) allocateLocations(count int) []uint32 {
	return append(l.locations[:0], make([]uint32, count)...)
}

// findSentHint returns the result of findHint for a key of read, which is the last argument of setHints.
func (l *locator) findSentHint(read *wire.ReadRequest, key string) locationHint {
	if index := slices.Index(read.Keys[:min(len(read.Keys), len(l.sentHints))], key); index >= 0 {
		return l.sentHints[index]
	}
	return l.findHint(key)
}

// findReferrerLocation returns the location of a recently read object that refers to key and is not at
// l.accesses.nearbyLocation, or 0.
func (l *locator) findReferrerLocation(key string) uint32 {
	for i := max(len(l.accesses.entries)-maxLinearEntries, 0); i < len(l.accesses.entries); i++ {
		if e := &l.accesses.entries[i]; e.location != 0 && e.location != l.accesses.nearbyLocation && hasRefTo(e.body.content, key) {
			return e.location
		}
	}
	return 0
}

func hasRefTo(content []byte, key string) bool {
	for _, referent := range wire.AllRefs(content) {
		if referent == key {
			return true
		}
	}
	return false
}

// hasParent reports whether one of items is on the shard of item and refers to it, and item does not refer back.
func hasParent(item *wire.Item, items []*wire.Item) bool {
	return slices.ContainsFunc(items, func(other *wire.Item) bool {
		return other != item && other.Location == item.Location && hasRefTo(other.Content, item.Key) && !hasRefTo(item.Content, other.Key)
	})
}

// learnLocations stores the hints that would have led read to items. The run must not have taken the items yet.
func (l *locator) learnLocations(read *wire.ReadRequest, items []*wire.Item) {
	hints, isFirstRead, guessedLocation := l.hints, l.accesses.nearbyLocation == 0, read.NearbyLocation
	if isFirstRead && (read.LacksLocations() || guessedLocation != 0 && len(read.Locations) == 0) {
		hints.anchors.recordRead(read.Keys, items, l.sessionServer.ShardCount)
	}
	for _, item := range items {
		if item.Location == 0 && guessedLocation == 0 && !hints.isUsed.Load() || !keyspace.IsMovable(item.Key) {
			continue
		}
		hint, expectedLocation := l.findSentHint(read, item.Key), guessedLocation
		if l.trustsHint(hint) {
			expectedLocation = uint32(hint.location)
		}
		if hasGroup := item.Location != 0; expectedLocation == 0 && hasGroup != hints.expectsGroups.Load() {
			hints.expectsGroups.Store(hasGroup)
		}
		directory := keyspace.FindShard(item.Key, l.sessionServer.ShardCount)
		shard := wire.DecodeLocation(item.Location, directory)
		if shard != wire.DecodeLocation(expectedLocation, directory) && (!item.Absent || hint.location != 0) {
			l.recordShard(keyspace.HashKey(item.Key), shard, directory)
			hint = locationHint{}
		}
		if isFirstRead && item.Location != 0 && !hint.isInferred && len(items) <= maxLinearEntries {
			hints.recordFirstRead(item, items, hint)
		}
	}
}

// trustsHint reports whether a read should prefer hint to a guess.
func (l *locator) trustsHint(hint locationHint) bool {
	return hint.location != 0 && (!hint.isInferred || l.accesses.nearbyLocation == 0)
}

// recordFirstRead takes one of the items at which a transaction has started, and its previous hint. If the item's
// references have changed, it expects the objects that they lead to on its shard, in case a transaction starts there.
func (h *hintTable) recordFirstRead(item *wire.Item, items []*wire.Item, previous locationHint) {
	hint := locationHint{location: uint16(item.Location)}
	if refs := wire.TrimValueField(item.Content); len(refs) > 0 {
		hint.refsDigest = uint8(xxhash.Sum64(refs[:min(len(refs), maxDigestedBytes)]))
	}
	if hint == previous {
		return
	}
	inferred, refHashes := locationHint{location: hint.location, isInferred: true}, make([]uint64, 0, maxInferredHints)
	if hasParent(item, items) {
		hint = inferred
	} else {
		for _, key := range wire.AllRefs(item.Content) {
			if refHashes = append(refHashes, keyspace.HashKey(key)); len(refHashes) == maxInferredHints {
				break
			}
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, refHash := range refHashes {
		h.byHash.Prefetch(refHash)
	}
	h.storeHintLocked(keyspace.HashKey(item.Key), hint, true)
	for _, refHash := range refHashes {
		h.storeHintLocked(refHash, inferred, false)
	}
}

// applyRedirects records the shards that a server has named, for the run and for later ones.
func (l *locator) applyRedirects(redirects []*wire.Redirect) {
	for _, redirect := range redirects {
		if index, found := l.accesses.findEntry(redirect.Read.Key); found && redirect.Shard < l.sessionServer.ShardCount {
			e := &l.accesses.entries[index]
			e.location = l.recordShard(e.hash, redirect.Shard, e.directory)
		}
	}
}

// dropHints drops the hints of the run's keys that name shard, and their copies. It reports whether there were any.
func (l *locator) dropHints(shard uint32) (hadHint bool) {
	for i := range l.accesses.entries {
		e := &l.accesses.entries[i]
		hint := l.hints.findHint(e.hash, l.sessionServer.ShardCount)
		if e.directory != shard && (e.getShard() == shard || wire.DecodeLocation(uint32(hint.location), e.directory) == shard) {
			l.sessionServer.Cache.drop(e.hash)
			l.recordShard(e.hash, e.directory, e.directory)
			hadHint = true
		}
	}
	return hadHint
}
