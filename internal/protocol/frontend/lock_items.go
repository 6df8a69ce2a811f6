package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
)

// A grant has the objects that the members' reruns may reach by references. Each member would otherwise spend a round
// trip on them, one after the other.
const (
	maxReferents     = 256
	maxReferentBytes = 8 << 10 // of the object whose references are followed
	// No grant waits for a copy that has been pending for longer, because the lock would expire.
	maxPendingTime = advisory.AcquisitionTimeout * 4 / 5
)

// grantItems is what a grant adds to the items from the leaders that it has locked.
type grantItems struct {
	copies     []*wire.Item
	unreadKeys []string // of referents, to read before the grant
	// missingKeys are of objects that the members may read, and of which no current copy is known.
	missingKeys []string
	pending     []*remoteCopy // of missingKeys; the grant waits for them
}

// allBodyReads iterates over the reads of r that are not of counters, or of conditional keys.
func (r *lockRequest) allBodyReads(yield func(*wire.Part, *wire.Read) bool) {
	for _, part := range r.Parts {
		for _, read := range part.Reads {
			if read.Counter == "" && !r.queue.session.isConditionalRead(read) && !yield(part, read) {
				return
			}
		}
	}
}

// addCopy returns the item of c, which may be nil. If there is none, it records that key is missing.
func (g *grantItems) addCopy(key string, c *remoteCopy) *wire.Item {
	item := c.getItem()
	if item != nil {
		g.copies = append(g.copies, item)
		return item
	}
	if g.missingKeys = append(g.missingKeys, key); c != nil && c.isPending() {
		g.pending = append(g.pending, c)
	}
	return nil
}

// collectItems follows the last lock step of lock.
func (ls *lockService) collectItems(lock *advisoryLock) (result grantItems) {
	known, sources := indexItems(lock.items), lock.items
	if lock.usesCopies {
		sources = slices.Concat(sources, ls.compareCopies(lock, known, &result))
	}
	if len(known) == 0 && len(lock.members) == 1 {
		return result // an empty grant needs no rerun
	}
	// A rerun repeats its reads, and a wait for their votes is shorter than its requests. It uses few of the other objects.
	readCount := len(result.pending)
	for _, key := range ls.listLateReads(lock, false) {
		if _, isKnown := known[key]; !isKnown {
			if known[key] = result.addCopy(key, ls.copies.openCopy(key, 0, ls.process.Now)); known[key] != nil {
				sources = append(sources, known[key])
			}
		}
	}
	for _, key := range listReferents(lock.queue.session, sources, listFollowedLabels(lock.members)) {
		switch _, isKnown := known[key]; {
		case isKnown:
		case !lock.usesCopies || ls.leadsShard(ls.locator.chooseShard(key, 0, 0)):
			result.unreadKeys = append(result.unreadKeys, key)
		default:
			result.addCopy(key, ls.copies.openCopy(key, 0, ls.process.Now))
		}
	}
	isUnlikely := func(c *remoteCopy) bool { return !c.isFrequentlyWritten(2) }
	result.pending = append(result.pending[:readCount], slices.DeleteFunc(result.pending[readCount:], isUnlikely)...)
	return result
}

// compareCopies adds to known and to result the members' reads on other servers that are stale. It returns the current
// items of those reads, changed or not.
func (ls *lockService) compareCopies(lock *advisoryLock, known map[string]*wire.Item, result *grantItems) (items []*wire.Item) {
	for _, member := range lock.members {
		for part, read := range member.allBodyReads {
			c := ls.copies.findCopy(read.Key)
			if _, isKnown := known[read.Key]; isKnown || c == nil {
				continue
			}
			c.usedAt = ls.process.Now
			item, shard := c.getItem(), ls.locator.chooseShard(read.Key, 0, wire.EncodeLocation(part.Shard))
			isStale := c.writer != nil || c.version > read.Version || read.SpeculativeBallot != 0
			if item != nil {
				items = append(items, item)
				isStale = item.Absent != read.Absent || item.Version > read.Version || shard != part.Shard ||
					item.Version < read.Version && read.SpeculativeBallot != 0
			}
			if isStale && !slices.Contains(lock.shards, shard) {
				known[read.Key] = result.addCopy(read.Key, c)
			}
		}
	}
	return items
}

// checkCopies returns a function that reports whether a grant with items need not wait for a pending copy.
func (ls *lockService) checkCopies(items grantItems) (isReady func() bool) {
	isAwaited := func(c *remoteCopy) bool { return c.isPending() && ls.process.Now < c.pendingSince+maxPendingTime }
	return func() bool { return !slices.ContainsFunc(items.pending, isAwaited) }
}

// deferLock lets the next clients take their turns until isReady returns true. lock keeps its age, and so is the next
// then. It returns false if lock must keep its objects while it waits, because it has others or might starve.
func (ls *lockService) deferLock(lock *advisoryLock, isReady func() bool) bool {
	const maxDeferralCount = 3
	q := lock.queue
	if len(lock.shards) > 1 || q.deferralCount >= maxDeferralCount {
		return false
	}
	q.deferralCount++
	ls.restartLockWhen(lock, isReady)
	return true
}

// planLockedReads returns the reads of keys, which show prepared writes. It gives no nearby location: the cache soon has
// those of a hot object's referents, and a wrong guess would cost a round trip in every grant.
func (ls *lockService) planLockedReads(lock *advisoryLock, keys []string) []call {
	if len(keys) == 0 {
		return nil
	}
	read := &wire.ReadRequest{Keys: keys, IsForUpdate: true, Transaction: lock.id, SkipsCache: true}
	if lock.usesCopies {
		read.Mode = wire.ReadMode_READ_MODE_OMIT_MOVING
	}
	return ls.locator.splitRead(read)
}

// recordLateReads takes a read, which may be nil, under lock.
func (ls *lockService) recordLateReads(lock *advisoryLock, read *wire.ReadRequest) {
	if read != nil && len(read.Keys) <= maxLateReads && len(read.Counters) == 0 {
		for _, key := range read.Keys {
			if !slices.Contains(lock.staleKeys, key) {
				lock.queue.statistics.recordLateRead(key, ls.process.Now)
			}
		}
	}
}

// listLateReads returns the keys of the recent late reads that the grant of lock should include, by whether this server
// leads their shards.
func (ls *lockService) listLateReads(lock *advisoryLock, isLocal bool) []string {
	if !lock.usesCopies {
		return nil
	}
	canRead := lock.queue.session.canRead
	return slices.DeleteFunc(addSiblings(lock.queue.statistics.listLateReads(ls.process.Now), lock), func(key string) bool {
		return canRead != nil && !canRead(key) || ls.leadsShard(ls.locator.chooseShard(key, 0, 0)) != isLocal
	})
}

// addSiblings adds to keys the objects to which the contended object of lock refers with the same label as to one of them.
// A run that has chosen one of those may choose any.
func addSiblings(keys []string, lock *advisoryLock) []string {
	index := slices.IndexFunc(lock.items, func(item *wire.Item) bool { return item.Key == lock.queue.key })
	if index < 0 || len(keys) == 0 || len(lock.items[index].Content) > maxReferentBytes {
		return keys
	}
	var labels []string
	for label, key := range wire.AllRefs(lock.items[index].Content) {
		if slices.Contains(keys, key) && !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
	}
	for _, key := range listReferents(lock.queue.session, lock.items[index:index+1], labels) {
		if len(keys) < maxLateReads && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func indexItems(items []*wire.Item) map[string]*wire.Item {
	byKey := make(map[string]*wire.Item, len(items))
	for _, item := range items {
		byKey[item.Key] = item
	}
	return byKey
}

func listFollowedLabels(requests []*lockRequest) (labels []string) {
	for _, r := range requests {
		for _, followed := range r.FollowedRefs {
			if !slices.Contains(labels, followed.Label) {
				labels = append(labels, followed.Label)
			}
		}
	}
	return labels
}

// listReferents returns the distinct keys that sources refer to with one of labels, and that s may read.
func listReferents(s *session, sources []*wire.Item, labels []string) (keys []string) {
	if len(labels) == 0 {
		return nil
	}
	isListed := map[string]bool{}
	for _, item := range sources {
		if len(item.Content) > maxReferentBytes {
			continue
		}
		for label, key := range wire.AllRefs(item.Content) {
			isReadable := s.canRead == nil || s.canRead(key)
			if len(keys) < maxReferents && !isListed[key] && slices.Contains(labels, label) && isReadable {
				isListed[key], keys = true, append(keys, key)
			}
		}
	}
	return keys
}
