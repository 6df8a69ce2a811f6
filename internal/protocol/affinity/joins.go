package affinity

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A larger commit is a bulk job, whose objects are not used together.
	maxJoinOperations = 64
	maxJoinCount      = 8
	// An element and its two containers are on two shards even without locality. A transfer has one more object there.
	minTransferObjects = 4

	// A shard takes at most 1/joinShareDivisor of a front end's recent joins, or maxFairShares times its share, and
	// joinBurst more. So an object that all new ones refer to, such as a tariff, attracts nothing.
	joinShareDivisor = 64
	maxFairShares    = 4
	joinBurst        = 8
	joinWindow       = 4096
	// Clients send a commit to the leader of most of its objects, which so sees all the joins of its own shards, and few others.
	// Their share grows with the number of servers, up to this factor, unless the anchor is only read.
	maxLeaderShareFactor = 8
)

// Join is an object that may enter the group of another, its anchor, in the attempt of the transaction that links them.
// That costs a read by the front end. A later move would cost that read too, a sample and an attempt of its own.
type Join struct {
	Key, AnchorKey     string
	Shard, AnchorShard uint32 // where they are expected
	AnchorGroup        uint64 // 0 if the anchor has to be read
	// isNew is set if the transaction may create the object. Otherwise it makes it an element of the anchor.
	isNew bool
}

// access is what a commit does with one object.
type access struct {
	key       string
	shard     uint32
	write     *wire.Write // or nil
	exists    bool        // the commit fails otherwise
	isChanged bool
}

// joinFinder finds the joins of commits.
type joinFinder struct {
	accesses []access // of the current commit

	recentCounts []uint16 // by the anchor's shard; all are halved after each joinWindow
	recentCount  int
}

// ListJoins returns the joins of commit, which has no group change. findShard returns the likeliest shard of a key that
// the client has named on namedShard.
func (p *Placer) ListJoins(commit *wire.Commit, findShard func(key string, namedShard uint32) uint32) (joins []Join) {
	if len(commit.Parts) < 2 || !p.IsEnabled() || !mayHaveJoins(commit.Parts) {
		return nil
	}
	f, shardCount := &p.joins, uint32(len(p.process.Layout.Shards))
	f.collectAccesses(commit.Parts, findShard)
	for index := range f.accesses {
		a := &f.accesses[index]
		if a.write == nil || a.write.Delete || len(a.write.RefEdits) > 0 || !keyspace.IsMovable(a.key) {
			continue
		}
		var anchor *access
		if a.exists {
			anchor = f.findContainer(a, shardCount)
		} else if a.shard == keyspace.FindShard(a.key, shardCount) {
			anchor = f.findAnchorOfNewObject(a, shardCount)
		}
		if anchor != nil && anchor.shard != a.shard && len(joins) < maxJoinCount && f.admitJoin(anchor.shard, shardCount, p.computeShareFactor(anchor)) {
			joins = append(joins, Join{Key: a.key, AnchorKey: anchor.key, Shard: a.shard, AnchorShard: anchor.shard, isNew: !a.exists})
		}
	}
	clear(f.accesses)
	return joins
}

func (p *Placer) computeShareFactor(anchor *access) int {
	if anchor.isChanged && p.environment.IsLeader(anchor.shard) {
		return min(len(p.process.Layout.Servers), maxLeaderShareFactor)
	}
	return 1
}

// mayHaveJoins reports whether parts are small, and write a reference.
func mayHaveJoins(parts []*wire.Part) (hasReference bool) {
	operationCount := 0
	for _, part := range parts {
		if operationCount += part.CountOperations(); operationCount > maxJoinOperations {
			return false
		}
		for _, write := range part.Writes {
			hasReference = hasReference || len(write.RefEdits) > 0 || len(wire.TrimValueField(write.Content)) > 0
		}
	}
	return hasReference
}

func (f *joinFinder) collectAccesses(parts []*wire.Part, findShard func(string, uint32) uint32) {
	f.accesses = f.accesses[:0]
	for _, part := range parts {
		openAccess := func(key string) *access {
			if found := f.findAccess(key); found != nil {
				return found
			}
			f.accesses = append(f.accesses, access{key: key, shard: findShard(key, part.Shard)})
			return &f.accesses[len(f.accesses)-1]
		}
		for _, read := range part.Reads {
			a := openAccess(read.Key)
			a.exists = a.exists || read.Counter == "" && !read.Absent
		}
		for _, write := range part.Writes {
			a := openAccess(write.Key)
			a.write, a.isChanged, a.exists = write, true, a.exists || len(write.RefEdits) > 0
		}
		for _, add := range part.Adds {
			a := openAccess(add.Key)
			a.isChanged, a.exists = true, a.exists || a.write == nil
		}
	}
	f.accesses = slices.DeleteFunc(f.accesses, func(a access) bool { return strings.HasPrefix(a.key, keyspace.SystemPrefix) })
}

func (f *joinFinder) findAccess(key string) *access {
	if index := slices.IndexFunc(f.accesses, func(a access) bool { return a.key == key }); index >= 0 {
		return &f.accesses[index]
	}
	return nil
}

func (f *joinFinder) countExistingObjects(shard uint32) (count int) {
	for _, a := range f.accesses {
		if a.exists && a.shard == shard {
			count++
		}
	}
	return count
}

// findContainer returns the object of which the commit makes a an element, if both have been placed. So nothing moves
// without locality.
func (f *joinFinder) findContainer(a *access, shardCount uint32) *access {
	container := findOnlyReferent(a.write.Content, f.findAccess)
	if container == nil || container.shard == keyspace.FindShard(container.key, shardCount) ||
		f.countExistingObjects(a.shard)+f.countExistingObjects(container.shard) < minTransferObjects || !addsElement(container.write, a.key) {
		return nil
	}
	return container
}

// findAnchorOfNewObject returns one of the placed objects that the commit links with a, if they are on one shard. Those
// that it only reads count if it changes none of them.
func (f *joinFinder) findAnchorOfNewObject(a *access, shardCount uint32) *access {
	for _, isChanged := range []bool{true, false} {
		var anchor *access
		for index := range f.accesses {
			other := &f.accesses[index]
			if !other.exists || other.isChanged != isChanged || !addsReference(a.write, other.key) && !addsReference(other.write, a.key) {
				continue
			}
			if other.shard == keyspace.FindShard(other.key, shardCount) && f.countExistingObjects(other.shard) == 1 {
				continue // nothing shows that it has been placed
			}
			if anchor != nil && anchor.shard != other.shard {
				return nil
			}
			anchor = other
		}
		if anchor != nil {
			return anchor
		}
	}
	return nil
}

// admitJoin counts a join to shard, and reports whether that is within shareFactor times its share.
func (f *joinFinder) admitJoin(shard, shardCount uint32, shareFactor int) bool {
	if f.recentCounts == nil {
		f.recentCounts = make([]uint16, shardCount)
	}
	if f.recentCount++; f.recentCount >= 2*joinWindow {
		f.recentCount /= 2
		for index := range f.recentCounts {
			f.recentCounts[index] /= 2
		}
	}
	f.recentCounts[shard]++
	return int(f.recentCounts[shard]) <= joinBurst+max(shareFactor*f.recentCount/joinShareDivisor, maxFairShares*f.recentCount/int(shardCount))
}

// BuildGroupChange takes the wire.WholeObject items of j's object and, unless AnchorGroup is set, of its anchor.
// It returns nil if the object stays.
func (j Join) BuildGroupChange(item, anchorItem *wire.Item) *wire.GroupChange {
	var stored, anchor wire.StoredObject
	wire.MustDecode(item.Content, &stored)
	placement, group := stored.Placement, j.AnchorGroup
	if group == 0 && !anchorItem.Absent {
		wire.MustDecode(anchorItem.Content, &anchor)
		group = cmp.Or(anchor.Placement.GetGroup(), keyspace.GetImplicitGroup(j.AnchorKey))
	}
	if group == 0 || item.Hot || len(item.Content) > maxMovedObjectBytes || placement.GetIsDeclared() ||
		placement.GetReversalCount() > 0 || placement.GetGroup() == group || j.isNew && placement.GetGroup() != 0 {
		return nil
	}
	return &wire.GroupChange{Key: j.Key, Group: group}
}

// IsTransfer reports whether the object of j leaves the others of its transaction, which is then no evidence of locality.
func (j Join) IsTransfer() bool { return !j.isNew }
