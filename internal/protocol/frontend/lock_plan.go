package frontend

import (
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The constants come from journal/advisory-locks.md.
const (
	// A transaction's reads are locked too after minSharingConflicts conflicts. A wide one, for which a rerun is
	// expensive and likely to conflict, needs none.
	minSharingConflicts = 2
	wideItemCount       = 64
)

// lockPlan merges requests into one wire.ShardLock per shard.
type lockPlan struct {
	locks    *lockService
	lock     *advisoryLock
	byShard  map[uint32]*wire.ShardLock
	shards   map[string]uint32 // by key
	reads    map[[2]string]*wire.Read
	isLocked map[string]bool
}

func (ls *lockService) planLocks(lock *advisoryLock, requests ...*lockRequest) *lockPlan {
	p := &lockPlan{ls, lock, map[uint32]*wire.ShardLock{}, map[string]uint32{}, map[[2]string]*wire.Read{}, map[string]bool{}}
	for _, r := range requests {
		for _, part := range r.Parts {
			p.addPart(part, r.sharesReads())
		}
	}
	for _, item := range lock.items {
		if read := p.reads[[2]string{item.Key}]; read != nil {
			read.Version, read.Absent, read.SpeculativeBallot = item.Version, item.Absent, item.SpeculativeBallot
		}
	}
	return p
}

func (r *lockRequest) sharesReads() bool {
	return r.ConflictCount >= minSharingConflicts || r.itemCount >= wideItemCount || len(r.ContendedKeys) == 0
}

func (p *lockPlan) addPart(part *wire.Part, sharesReads bool) {
	for _, read := range part.Reads {
		shard, name := part.Shard, [2]string{read.Key, read.Counter}
		if !p.lock.queue.session.isConditionalRead(read) {
			shard = p.findShard(read.Key, part.Shard)
		} else if _, hasMoved := p.lock.movedKeys[read.Key]; hasMoved { // the grant must not name the shard of a hidden object (A1)
			continue
		}
		planned, merged := p.openShard(shard), p.reads[name]
		planned.SharesReads = planned.SharesReads || sharesReads
		if merged == nil {
			merged = read.CloneVT()
			p.reads[name], planned.Part.Reads = merged, append(planned.Part.Reads, merged)
		}
		if shard != part.Shard || merged.Version != read.Version || merged.Absent != read.Absent {
			merged.Version, merged.Absent = 0, false // matches no copy, so the leader sends its own
		}
	}
	for _, write := range part.Writes {
		if !p.isLocked[write.Key] {
			planned := p.openShard(p.findShard(write.Key, part.Shard))
			p.isLocked[write.Key], planned.Keys = true, append(planned.Keys, write.Key)
		}
	}
	if len(part.Ranges) > 0 {
		planned := p.openShard(part.Shard)
		planned.SharesReads, planned.Part.Ranges = true, append(planned.Part.Ranges, part.Ranges...)
	}
}

// requestSources makes this server's shards send even the unchanged objects of the members that follow references, if
// those will rerun anyway. The grant then has their referents, of which a rerun may choose another.
func (p *lockPlan) requestSources() {
	known := indexItems(p.lock.items)
	for _, r := range p.lock.members {
		if !p.lock.usesCopies || len(r.FollowedRefs) == 0 || r.itemCount >= wideItemCount || len(known) == 0 {
			continue
		}
		for _, read := range r.allBodyReads {
			if known[read.Key] == nil && !read.Absent && p.locks.leadsShard(p.shards[read.Key]) {
				p.reads[[2]string{read.Key}].Version = 0
			}
		}
	}
}

// findShard returns the shard to ask for key, which a client expects on namedShard.
func (p *lockPlan) findShard(key string, namedShard uint32) uint32 {
	shard, found := p.shards[key]
	if found {
		return shard
	}
	if shard, found = p.lock.movedKeys[key]; !found {
		// The location cache is newer than a request that has waited.
		shard = p.locks.locator.chooseShard(key, 0, wire.EncodeLocation(namedShard))
	}
	p.shards[key] = shard
	return shard
}

func (p *lockPlan) openShard(shard uint32) *wire.ShardLock {
	if p.byShard[shard] == nil {
		p.byShard[shard] = &wire.ShardLock{Transaction: p.lock.id, Priority: p.lock.priority, Part: &wire.Part{}}
	}
	return p.byShard[shard]
}

// planFirstLock returns the call for the part of oldest on the shard of the contended key.
func (ls *lockService) planFirstLock(lock *advisoryLock, oldest *lockRequest) []call {
	plan := ls.planLocks(lock, oldest)
	calls := make([]call, 1)
	request := &calls[0].request
	request.Shard = plan.shards[lock.queue.key]
	request.Lock = plan.byShard[request.Shard]
	if !ls.leadsShard(request.Shard) {
		request.Lock.RedirectThreshold = getRedirectThreshold([]*lockRequest{oldest}, 1)
	}
	// A refusal names the first key.
	keys, index := request.Lock.Keys, slices.Index(request.Lock.Keys, lock.queue.key)
	keys[0], keys[index] = keys[index], keys[0]
	return calls
}

// needsAllShards reports whether the other servers' shards are worth a round trip, during which the contended object is
// idle. Without a backlog that delays few others.
func (ls *lockService) needsAllShards(lock *advisoryLock) bool {
	isContested := func(key string) bool { return ls.copies.findCopy(key).isContested(ls.process.Now) }
	return !lock.usesCopies || slices.ContainsFunc(lock.members, func(r *lockRequest) bool {
		// A batch also fails with its predecessor, so two wasted grants mean little.
		return r.GrantCount > 2 || r.sharesReads() && r.hasUnwrittenReads() || r.itemCount >= wideItemCount ||
			!r.canShareLock() || lock.queue.hasLongRun(r) || r.hasOtherKey(lock.shards[0], isContested)
	})
}

// hasUnwrittenReads reports whether r has scanned, or has read more objects of some shard than it writes.
func (r *lockRequest) hasUnwrittenReads() bool {
	return slices.ContainsFunc(r.Parts, func(part *wire.Part) bool {
		return len(part.Ranges) > 0 || len(part.Reads) > len(part.Writes)
	})
}

// hasOtherKey reports whether r writes a key outside firstShard that matches.
func (r *lockRequest) hasOtherKey(firstShard uint32, matches func(key string) bool) bool {
	isMatch := func(write *wire.Write) bool { return matches(write.Key) }
	return slices.ContainsFunc(r.Parts, func(part *wire.Part) bool {
		return part.Shard != firstShard && slices.ContainsFunc(part.Writes, isMatch)
	})
}

// planAllLocks returns the calls for the parts of all members. It skips the shards that have no leader.
func (ls *lockService) planAllLocks(lock *advisoryLock) (calls []call) {
	plan, needsAllShards := ls.planLocks(lock, lock.members...), ls.needsAllShards(lock)
	for _, key := range ls.listLateReads(lock, true) { // a version of 0 matches no copy
		plan.addPart(&wire.Part{Shard: ls.locator.chooseShard(key, 0, 0), Reads: []*wire.Read{{Key: key}}}, false)
	}
	plan.requestSources()
	for _, shard := range slices.Sorted(maps.Keys(plan.byShard)) {
		if needsAllShards && ls.routes.FindLeader(shard) != 0 || ls.leadsShard(shard) {
			plan.byShard[shard].HasOtherLocks = true
			if !slices.Contains(lock.shards, shard) {
				threshold := max(minBacklogRequests, 2*len(lock.queue.statistics.waiters))
				plan.byShard[shard].RedirectThreshold = getRedirectThreshold(lock.members, threshold)
			}
			calls = append(calls, call{request: wire.ShardRequest{Shard: shard, Lock: plan.byShard[shard]}})
		}
	}
	return calls
}
