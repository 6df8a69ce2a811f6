package frontend

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// A batch commits as one attempt, so one member that cannot commit fails all others. A transaction that needs a shard
// that is down, or an object that an overdue attempt locks, therefore joins no batch. It commits alone and without an
// advisory lock, and so finds its own error (journal/lost-shard-blocks-hot-objects.md).

const (
	// overdueKeyLifetime counts from the last refusal that has named the key.
	overdueKeyLifetime = timeouts.Stall
	maxOverdueKeys     = 4096
)

// outage is what a transaction cannot use at present. It is immutable.
type outage struct {
	shardCount  uint32
	downShards  []uint32 // ascending
	overdueKeys []string // ascending
	catalog     *index.Catalog
	// downIndexes have a partition on one of downShards.
	downIndexes []*index.Index
}

// outageTracker publishes the current outage to all goroutines.
type outageTracker struct {
	process  *nodestate.State
	routes   *route.Table
	catalogs *catalogCache

	current     atomic.Pointer[outage] // nil if there is none
	keyExpiries map[string]time.Duration
}

// recordRefusal takes the failure, which may be nil, of any request.
func (t *outageTracker) recordRefusal(failure *wire.Failure) {
	keyCount := len(t.keyExpiries)
	for _, key := range failure.ListOverdueKeys() {
		if _, found := t.keyExpiries[key]; found || len(t.keyExpiries) < maxOverdueKeys {
			t.keyExpiries[strings.Clone(key)] = t.process.Now + overdueKeyLifetime
		}
	}
	if len(t.keyExpiries) > keyCount {
		t.publishOutage(t.routes.ListDownShards())
	}
}

// translateLockedRead takes the response to a read under an advisory lock. It turns a refusal because of an overdue attempt
// into a conflict, at which the client releases the lock instead of repeating the read.
func translateLockedRead(response *wire.Response) *wire.Response {
	failure := response.Failure
	if failure.GetCode() != wire.Code_CODE_RETRY || len(failure.StaleKeys) == 0 {
		return response
	}
	return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_LOCKED, Message: failure.Message, StaleKeys: failure.StaleKeys}}
}

// advanceOutage runs once per tick.
func (t *outageTracker) advanceOutage() {
	keyCount, shards, last := len(t.keyExpiries), t.routes.ListDownShards(), t.current.Load()
	maps.DeleteFunc(t.keyExpiries, func(_ string, expiresAt time.Duration) bool { return t.process.Now >= expiresAt })
	if last == nil && len(shards) > 0 ||
		last != nil && (len(t.keyExpiries) < keyCount || !slices.Equal(shards, last.downShards) || last.catalog != t.catalogs.current) {
		t.publishOutage(shards)
	}
}

func (t *outageTracker) publishOutage(downShards []uint32) {
	if len(downShards)+len(t.keyExpiries) == 0 {
		t.current.Store(nil)
		return
	}
	next := &outage{
		shardCount: uint32(len(t.process.Layout.Shards)), downShards: downShards,
		overdueKeys: slices.Sorted(maps.Keys(t.keyExpiries)), catalog: t.catalogs.current,
	}
	for _, x := range next.catalog.ListIndexes() {
		if len(downShards) > 0 && slices.ContainsFunc(x.ListPartitionPrefixes(), next.isDirectoryDown) {
			next.downIndexes = append(next.downIndexes, x)
		}
	}
	t.current.Store(next)
}

func (o *outage) isShardDown(shard uint32) bool {
	_, found := slices.BinarySearch(o.downShards, shard)
	return found
}

func (o *outage) isDirectoryDown(key string) bool {
	return o.isShardDown(keyspace.FindShard(key, o.shardCount))
}

func (o *outage) isGroupDown(group uint64) bool {
	return group != 0 && o.isShardDown(keyspace.FindGroupShard(group, o.shardCount))
}

func (o *outage) isKeyOverdue(key string) bool {
	_, found := slices.BinarySearch(o.overdueKeys, key)
	return found
}

func (o *outage) hasDownIndex(key string) bool {
	return slices.ContainsFunc(o.downIndexes, func(x *index.Index) bool { return x.CoversKey(key) })
}

// listOverdueKeys returns those of the keys of request that are overdue.
func (o *outage) listOverdueKeys(request *wire.LockRequest) (keys []string) {
	for _, part := range request.Parts {
		for _, read := range part.Reads {
			if o.isKeyOverdue(read.Key) {
				keys = append(keys, read.Key)
			}
		}
		for _, write := range part.Writes {
			if o.isKeyOverdue(write.Key) {
				keys = append(keys, write.Key)
			}
		}
	}
	return keys
}

// mayNeedDownShard reports whether the commit of r may need an index partition, a group's shard or a directory that is down.
// The contended object itself is rarely deleted or moved.
func (o *outage) mayNeedDownShard(r *lockRequest) bool {
	isSuspect := func(write *wire.Write) bool {
		return write.Key != r.queue.key && o.isDirectoryDown(write.Key) || o.mayWriteDownEntry(write)
	}
	return slices.ContainsFunc(r.Groups, o.isGroupDown) ||
		slices.ContainsFunc(r.Parts, func(part *wire.Part) bool { return slices.ContainsFunc(part.Writes, isSuspect) })
}

// checkOutage returns a failure if r should get no lock because of the current outage.
//
// A request does not tell for certain which shards its commit needs. A commit does, and meets no conflict while one has no
// leader. So a request that may need one is refused until a commit without a lock has met a conflict. That slows the
// other transactions, so it applies only to the objects of recordLeaderlessCommit.
func (ls *lockService) checkOutage(r *lockRequest) *wire.Failure {
	o := ls.outages.current.Load()
	if o == nil {
		return nil
	}
	if keys := o.listOverdueKeys(r.LockRequest); len(keys) > 0 {
		return wire.NewOverdueFailure(keys)
	}
	if r.ConflictCount > r.GrantCount || ls.process.Now >= r.queue.statistics.checksShardsUntil || r.checkedOutage == o {
		return nil
	}
	if r.checkedOutage = o; o.mayNeedDownShard(r) {
		return wire.NewFailure(wire.Code_CODE_LOCKED, "the commit may need one of %d shards that are down", len(o.downShards))
	}
	return nil
}

// recordLeaderlessCommit takes a commit with all its parts. If one of them has no leader during an outage, later
// transactions on its contended objects may have the same need.
func (ls *lockService) recordLeaderlessCommit(commit *wire.Commit) {
	lacksLeader := func(part *wire.Part) bool { return ls.routes.FindLeader(part.Shard) == 0 }
	if ls.outages.current.Load() == nil || !slices.ContainsFunc(commit.Parts, lacksLeader) {
		return
	}
	for _, part := range commit.Parts {
		for _, write := range part.Writes {
			if statistics := ls.lockStatistics.byKey[write.Key]; statistics != nil {
				statistics.checksShardsUntil = ls.process.Now + timeouts.Outage
			}
		}
	}
}

// mayWriteDownEntry takes a write of a lock request. A client describes those while it gets refusals because of an outage.
func (o *outage) mayWriteDownEntry(write *wire.Write) bool {
	previous := write.Indexing.GetPrevious()
	return o.hasDownIndex(write.Key) &&
		(previous == nil || o.changesDownEntry(write.Key, previous.BuildBody(write.Content), wire.Body{Content: write.Content, Exists: !write.Delete}))
}

func (o *outage) changesDownEntry(key string, previous, next wire.Body) bool {
	changes, _ := o.catalog.DeriveChanges(key, previous, next) // the commit reports an error
	return slices.ContainsFunc(changes.Added, o.isDirectoryDown) || slices.ContainsFunc(changes.Removed, o.isDirectoryDown)
}

// blocksAccess reports whether a commit with access is likely to fail because of o.
func (o *outage) blocksAccess(access *rwset.Access) bool {
	needsDirectory := access.IsDelete || access.GroupChange != nil
	if o.isShardDown(access.Shard) || o.isKeyOverdue(access.Key) || o.isGroupDown(access.GroupChange.GetGroup()) ||
		needsDirectory && o.isDirectoryDown(access.Key) {
		return true
	}
	// A blind write probably creates its object.
	return (access.IsPut || access.IsDelete) && o.hasDownIndex(access.Key) &&
		o.changesDownEntry(access.Key, *cmp.Or(access.Previous, &wire.Body{}), wire.Body{Content: access.Content, Exists: access.IsPut})
}

// IsBlockedByOutage reports whether a commit of accesses is likely to need a shard that is down, or an object that an overdue
// attempt locks. Any goroutine may call it.
func (h *Frontend) IsBlockedByOutage(accesses []rwset.Access) bool {
	o := h.outages.current.Load()
	for i := 0; o != nil && i < len(accesses); i++ {
		if o.blocksAccess(&accesses[i]) {
			return true
		}
	}
	return false
}
