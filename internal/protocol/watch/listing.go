package watch

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// listing has the versions of the existing objects under a prefix, once for all its watchers (H11). Like a client's
// load, its scans follow the subscription, and a pushed change overrides them.
type listing struct {
	target
	shard        uint32
	sequence     uint64 // of the subscription
	watcherCount int
	versions     map[string]uint64
	// scan is nil unless scans are running.
	scan *listingScan
	// size is the memory of versions and scan.
	size int
	// isPending is set from the start, and from each gap, until the scans have ended.
	isPending bool
	// isTooLarge is set once the versions have been dropped for good. The watchers then load the prefix after each gap.
	isTooLarge bool
}

// listingScan has the versions that will replace those of a listing. It has deleted objects too.
type listingScan struct{ versions map[string]uint64 }

func (h *Hub) openListing(t target) {
	l := h.listings[t.text]
	if l == nil {
		l = &listing{target: t, shard: h.findDirectory(t.text), versions: map[string]uint64{}}
		h.listings[t.text], l.sequence = l, h.addTargets(l.shard, []target{t}, l)
		l.missChanges(h, t)
	}
	l.watcherCount++
}

func (h *Hub) closeListing(t target) {
	l := h.listings[t.text]
	if l.watcherCount--; l.watcherCount == 0 {
		l.dropVersions(h)
		delete(h.listings, t.text)
		h.removeTargets(l.shard, []target{t}, l)
	}
}

func (l *listing) dropVersions(h *Hub) {
	l.endScan(h)
	h.versionBytes -= l.size
	l.versions, l.size = nil, 0
}

// endScan ends the watchers' wait.
func (l *listing) endScan(h *Hub) {
	if l.dropScan(h); l.isPending {
		l.isPending = false
		h.shards[l.shard].pendingCount--
	}
}

func (l *listing) dropScan(h *Hub) {
	if l.scan != nil {
		for key := range l.scan.versions { // the order has no effect
			l.addSize(h, -versionOverheadBytes-len(key))
		}
		l.scan = nil
	}
}

func (l *listing) addSize(h *Hub, delta int) {
	l.size += delta
	h.versionBytes += delta
}

func (l *listing) setVersion(h *Hub, versions map[string]uint64, key string, version uint64) {
	if _, isListed := versions[key]; !isListed {
		l.addSize(h, versionOverheadBytes+len(key))
	}
	versions[strings.Clone(key)] = version // an assignment replaces the stored key too
}

// limitSize drops the versions if those of all listings exceed their memory, or a watch could not have them all.
func (l *listing) limitSize(h *Hub) {
	if h.versionBytes <= h.TargetBytes && len(l.versions) <= keyspace.MaxReadObjects && (l.scan == nil || len(l.scan.versions) <= keyspace.MaxReadObjects) {
		return
	}
	wasPending := l.isPending
	l.dropVersions(h)
	l.isTooLarge = true
	for _, s := range h.shards[l.shard].subscribers[l.target] {
		if w, isWatcher := s.(*watcher); isWatcher && wasPending {
			w.missChanges(h, l.target)
		}
	}
}

func (l *listing) takeChange(h *Hub, c *change) {
	if c.Item.Counter != "" || l.isTooLarge {
		return
	}
	key, version := c.Item.Key, getVersion(c.Item)
	if version != absentVersion {
		l.setVersion(h, l.versions, key, version)
	} else if l.versions[key] != absentVersion {
		delete(l.versions, key)
		l.addSize(h, -versionOverheadBytes-len(key))
	}
	if l.scan != nil {
		l.setVersion(h, l.scan.versions, key, version)
	}
	l.limitSize(h)
}

func (l *listing) missChanges(h *Hub, _ target) {
	if l.dropScan(h); !l.isPending && !l.isTooLarge {
		l.isPending, h.pendingListings = true, append(h.pendingListings, l)
		h.shards[l.shard].pendingCount++
	}
}

// followKey is never called, because a key with a tag does not move.
func (l *listing) followKey(*Hub, *watchedKey, uint32) {}

// startListings scans the pending prefixes whose subscriptions their leaders have acknowledged.
func (h *Hub) startListings() {
	h.pendingListings = slices.DeleteFunc(h.pendingListings, func(l *listing) bool { return !l.isPending })
	for _, l := range h.pendingListings {
		if l.isPending && l.scan == nil && h.shards[l.shard].isAcknowledged(l.sequence) && h.queries.tryRequest(scanCost) {
			l.scan = &listingScan{map[string]uint64{}}
			l.scanFrom(h, l.text)
		}
	}
}

func (l *listing) scanFrom(h *Hub, start string) {
	scan, end := l.scan, keyspace.FindPrefixEnd(l.text)
	h.Scan(&wire.ScanRequest{Shard: l.shard, Start: start, End: end, Limit: keyspace.MaxKeysPerRead, VersionsOnly: true}, func(response *wire.Response) {
		if l.scan != scan {
			return
		}
		// After a change of the route, another leader than the subscription's may have answered.
		if response.Failure != nil || h.shards[l.shard].routeEpoch != h.Routes.GetEpoch(l.shard) {
			l.dropScan(h)
			return
		}
		for _, item := range response.Items {
			if _, isPushed := scan.versions[item.Key]; !isPushed {
				l.setVersion(h, scan.versions, item.Key, item.Version)
			}
		}
		switch l.limitSize(h); {
		case l.isTooLarge:
		case response.Range.End < end:
			l.scanFrom(h, strings.Clone(response.Range.End))
		default:
			l.adoptScan(h)
		}
	})
}

// adoptScan replaces the versions, and has the watchers read the objects that differ.
func (l *listing) adoptScan(h *Hub) {
	previous, scanned := l.versions, l.scan.versions
	l.dropVersions(h)
	maps.DeleteFunc(scanned, func(_ string, version uint64) bool { return version == absentVersion })
	var changedKeys []string // the order has no effect
	for key, version := range scanned {
		if l.addSize(h, versionOverheadBytes+len(key)); previous[key] != version {
			changedKeys = append(changedKeys, key)
		}
	}
	for key := range previous {
		if scanned[key] == absentVersion {
			changedKeys = append(changedKeys, key)
		}
	}
	l.versions = scanned
	h.endGap(l.shard, l.target, changedKeys)
}
