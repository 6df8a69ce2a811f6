package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// The front end acquires an advisory lock in up to three steps: the oldest request's part on the contended object's
// shard, then all members' parts in parallel, and then the objects that changed references lead to.

// The constants come from journal/advisory-locks.md.
const (
	// A lease is leaseRoundTrips of the client, plus leaseRunTimes of the members' last runs, plus allowances.
	leaseRoundTrips       = 2
	leaseRunTimes         = 3
	leasePerItem          = 20 * time.Microsecond
	leaseTimeoutExtension = 2 * time.Millisecond // for scheduling delays
	defaultRoundTrip      = 5 * time.Millisecond
	// While this server works on a request of the lock's owner, the lease is longer by up to this factor.
	requestLeaseFactor = 4
	// A client cannot renew a lock for longer, so that the requests behind it get their turn.
	maxRenewalPeriod = 2 * advisory.MaxLease
	// After this many restarts in a row, a lock waits for the next tick.
	maxImmediateRestarts = 3
)

// lockService has the advisory locks that this server acquires or has granted, and the requests for them.
type lockService struct {
	process  *nodestate.State
	routes   *route.Table
	limits   *Limits
	calls    *callTable
	locator  *locator
	sessions *sessionTable
	placer   *affinity.Placer
	outages  *outageTracker

	lockQueueTable
	byID        map[uint64]*advisoryLock
	activeLocks []*advisoryLock // may include ended locks

	copies        copyTable
	copyWaiters   []copyWaiter
	incomingMoves []*incomingMoves
}

// advisoryLock is the locks of one batch on all its shards.
type advisoryLock struct {
	id, priority uint64
	queue        *lockQueue
	oldest       *lockRequest   // whose part on the first shard is locked first
	members      []*lockRequest // nil until the first shard has granted its part
	shards       []uint32       // that have been asked
	items        []*wire.Item
	pages        []*wire.ScannedPage
	staleKeys    []string          // see wire.LockGrant
	movedKeys    map[string]uint32 // the shards that redirects have named
	restartCount int
	memberCount  int
	requestBytes int // of the members, from the grant

	lease, grantedAt, expiresAt time.Duration // 0 until the grant
	isEnded, needsRestart       bool
	// usesCopies is set if the contended object has a backlog, and this front end leads it and so sees its commits.
	usesCopies       bool
	wasLeader        bool // of the first shard, when this front end asked for its part
	isTimed          bool // see turnTimer
	outlivesPrepares bool // see wire.Commit.KeepsAdvisoryLock
}

// startLock starts to acquire a lock for the requests of q, in place of any that is being acquired.
func (ls *lockService) startLock(q *lockQueue, restartCount int) {
	lock := &advisoryLock{id: ls.process.DrawID(), queue: q, restartCount: restartCount}
	if q.pending != nil {
		lock.movedKeys = q.pending.movedKeys
		ls.endLock(q.pending, nil)
		q.pending = nil
	}
	ls.removeExpiredRequests(q)
	if len(q.requests) == 0 {
		return
	}
	oldest := q.requests[0]
	lock.oldest = oldest
	lock.priority, q.pending, ls.byID[lock.id] = ls.chooseLockPriority(oldest), lock, lock
	ls.activeLocks = append(ls.activeLocks, lock)
	if q.session.grants.isSuspended(ls.process.Now) {
		lock.needsRestart = true
		return
	}
	if q.key == "" {
		lock.members = []*lockRequest{oldest}
		ls.lockAllParts(lock)
		return
	}
	calls := ls.planFirstLock(lock, oldest)
	lock.wasLeader = ls.leadsShard(calls[0].request.Shard)
	ls.startLockStep(lock, calls, func(response *wire.Response) {
		switch code := response.Failure.GetCode(); {
		case len(response.Redirects) > 0 || code == wire.Code_CODE_LOCKED:
			ls.restartLock(lock, response.Failure)
		case response.Failure != nil:
			ls.answerLockRequest(oldest, &wire.Response{Failure: response.Failure})
			ls.startLock(q, 0)
		default:
			lock.addItems(response.Items)
			lock.usesCopies = q.statistics.hasBacklog(ls.process.Now) && ls.leadsShard(lock.shards[0])
			ls.beginTurn(lock)
			if ls.isPausedByMoves(lock) { // the batch that the moves wait for may need these keys
				ls.restartLockWhen(lock, func() bool { return !ls.isPausedByMoves(lock) })
			} else {
				ls.chooseMembers(lock)
			}
		}
	})
}

// startLockStep sends calls, and calls done with their response unless lock has ended by then.
func (ls *lockService) startLockStep(lock *advisoryLock, calls []call, done func(*wire.Response)) {
	for i := range calls {
		if part := calls[i].request.Lock; part != nil {
			lock.queue.requests[0].setYielding(part, ls.process.Now)
			// A rerun needs few of the objects that its last run has read, and a move takes several round trips.
			part.OmitsMoving = lock.queue.statistics.hasBacklog(ls.process.Now) && ls.leadsShard(calls[i].request.Shard)
		}
		if request := &calls[i].request; request.Lock != nil && !slices.Contains(lock.shards, request.Shard) {
			lock.shards = append(lock.shards, request.Shard)
		}
	}
	if len(calls) == 0 {
		done(&wire.Response{})
		return
	}
	ls.calls.startCalls(lock.queue.session, calls, false, func(response *wire.Response) {
		if lock.isEnded {
			if response.Failure == nil { // a call was repeated after the release, as at a change of leader
				ls.releaseShards(lock, nil)
			}
			return
		}
		ls.outages.recordRefusal(response.Failure)
		for _, redirect := range response.Redirects {
			if lock.movedKeys == nil {
				lock.movedKeys = map[string]uint32{}
			}
			lock.movedKeys[redirect.Read.Key] = redirect.Shard
		}
		done(response)
	})
}

// restartLock follows a refusal of lock, or a redirect to another shard, for which failure is nil.
func (ls *lockService) restartLock(lock *advisoryLock, failure *wire.Failure) {
	if key := failure.GetQueueKey(); key != "" {
		ls.redirectRequests(lock.queue, key)
	} else if failure != nil {
		lock.queue.recordOverlap()
	}
	ls.process.Counters.LockRestarts++
	if lock.restartCount < maxImmediateRestarts {
		ls.startLock(lock.queue, lock.restartCount+1)
	} else {
		ls.endLock(lock, nil)
		lock.needsRestart = true
	}
}

// restartLockWhen ends lock, and starts its successor once isReady returns true.
func (ls *lockService) restartLockWhen(lock *advisoryLock, isReady func() bool) {
	ls.endLock(lock, nil)
	ls.waitUntil(isReady, func() {
		if lock.queue.pending == lock {
			ls.startLock(lock.queue, 0)
		}
	})
}

// chooseMembers follows the grant of the part of lock.oldest on the first shard.
func (ls *lockService) chooseMembers(lock *advisoryLock) {
	q, oldest := lock.queue, lock.oldest
	if q.session.grants.isSuspended(ls.process.Now) {
		ls.endLock(lock, nil)
		lock.needsRestart = true
		return
	}
	ls.removeExpiredRequests(q)
	lock.members = slices.Clone(q.requests[:q.countNextMembers()])
	switch isAlone := len(lock.members) == 1 && lock.members[0] == oldest; {
	case len(lock.members) == 0:
		ls.startLock(q, 0)
	case isAlone && len(oldest.Parts) == 1 && len(ls.listLateReads(lock, true)) == 0:
		ls.fetchReferents(lock, 0)
	default:
		ls.lockAllParts(lock)
	}
}

func (ls *lockService) lockAllParts(lock *advisoryLock) {
	ls.enterPhase(lock, &ls.process.Counters.LockTurnShardMicroseconds)
	ls.startLockStep(lock, ls.planAllLocks(lock), func(response *wire.Response) {
		lock.addItems(response.Items)
		switch {
		case response.Failure.GetCode() == wire.Code_CODE_LOCKED:
			ls.restartLock(lock, response.Failure)
		case response.Failure != nil && ls.refuseBlockedMembers(lock):
			ls.startLock(lock.queue, 0)
		case response.Failure == nil && len(response.Redirects) > 0 && lock.restartCount < maxRedirects:
			lock.restartCount++
			ls.lockAllParts(lock)
		case response.Failure == nil && lock.mayHaveBeenPassed(response.Items):
			lock.restartCount++
			ls.lockAllParts(lock)
		default: // the commit reports any other failure
			ls.fetchReferents(lock, 0)
		}
	})
}

// mayHaveBeenPassed reports whether l, which has no queue and follows a wasted grant, should compare its reads again.
// If items has a prepared write, that batch may have changed the other shards after they had answered.
func (l *advisoryLock) mayHaveBeenPassed(items []*wire.Item) bool {
	return l.queue.key == "" && l.members[0].GrantCount > 0 && l.restartCount < maxImmediateRestarts && len(l.shards) > 1 &&
		slices.ContainsFunc(items, func(item *wire.Item) bool { return item.SpeculativeBallot != 0 })
}

// fetchReferents completes the items of lock and grants it. It has waited for pending copies waitCount times.
func (ls *lockService) fetchReferents(lock *advisoryLock, waitCount int) {
	const maxWaitCount = 2 // for the members' reads, and for their referents
	if lock.isEnded {
		return
	}
	ls.enterPhase(lock, &ls.process.Counters.LockTurnCopyMicroseconds)
	items := ls.collectItems(lock)
	defer ls.advanceCopies()
	if isReady := ls.checkCopies(items); waitCount < maxWaitCount && !isReady() {
		for _, c := range items.pending {
			if c.isFrequentlyWritten(uint64(len(c.writerNumbers))) { // each batch waits for its predecessor's vote on that shard
				ls.placer.ExpediteMove(c.key)
			}
		}
		if !ls.deferLock(lock, isReady) {
			ls.waitUntil(func() bool { return lock.isEnded || isReady() }, func() { ls.fetchReferents(lock, waitCount+1) })
		}
		return
	}
	lock.items, lock.staleKeys = append(lock.items, items.copies...), append(lock.staleKeys, items.missingKeys...)
	calls := append(ls.planLockedReads(lock, items.unreadKeys), planScans(lock.members)...)
	ls.startLockStep(lock, calls, func(response *wire.Response) {
		lock.items, lock.pages = append(lock.items, response.Items...), response.Pages
		if lock.usesCopies && len(response.Items) < len(items.unreadKeys) {
			found := indexItems(response.Items)
			lock.staleKeys = append(lock.staleKeys, slices.DeleteFunc(items.unreadKeys, func(key string) bool { return found[key] != nil })...)
		}
		ls.grantLock(lock)
	})
}

// addItems takes the items of a response to a wire.ShardLock. Those of moving objects have no version.
func (l *advisoryLock) addItems(items []*wire.Item) {
	for _, item := range items {
		switch {
		case l.queue.session.isConditional(item.Key): // see range_locks.go
		case item.Version == 0 && !item.Absent:
			l.staleKeys = append(l.staleKeys, item.Key)
		default:
			l.items = append(l.items, item)
		}
	}
}

// omitPreparedWrites makes a transaction that has failed to use many grants read those objects again. Two
// transactions can otherwise keep running on each other's attempts, of which each aborts for that reason.
func (l *advisoryLock) omitPreparedWrites() {
	if l.members[0].GrantCount < 2*maxMemberGrants {
		return
	}
	l.items = slices.DeleteFunc(l.items, func(item *wire.Item) bool {
		if item.SpeculativeBallot != 0 {
			l.staleKeys = append(l.staleKeys, item.Key)
		}
		return item.SpeculativeBallot != 0
	})
}

func (ls *lockService) grantLock(lock *advisoryLock) {
	q, now := lock.queue, ls.process.Now
	// The wait for the other keys may have used up the time of the oldest member, whose run would waste the lock.
	if lock.members[0].isExpired(now) {
		ls.startLock(q, 0)
		return
	}
	lock.omitPreparedWrites()
	ls.enterPhase(lock, &ls.process.Counters.LockTurnClientMicroseconds)
	ls.process.Counters.LockGrants++
	ls.process.Counters.BatchMembers += uint64(len(lock.members))
	lock.lease, lock.grantedAt, lock.memberCount = computeLease(lock.members), now, len(lock.members)
	isClientSlow := slices.ContainsFunc(lock.members, q.statistics.averages.isClientSlow) // some may have no estimate
	if isClientSlow && q.statistics.hasBacklog(now) && !lock.members[0].isSlow() {
		lock.lease = q.statistics.averages.limitSlowLease(lock.lease)
	}
	q.statistics.recordGrant(now, lock.memberCount, isClientSlow)
	q.statistics.averages.recordGrant(lock.members[0], isClientSlow, now)
	ls.renewLock(lock, lock.lease)
	brief := &wire.LockGrant{Lock: lock.id, LeaseUs: uint32(lock.lease.Microseconds())}
	grant := &wire.LockGrant{
		Lock: lock.id, LeaseUs: brief.LeaseUs, Shards: lock.shards, Key: q.key, StaleKeys: append(lock.staleKeys, lock.listConditionalKeys()...),
		WaitUs: uint32((now - lock.members[0].arrivedAt).Microseconds()),
	}
	if q.key != "" {
		grant.LeaderHttpAddress = ls.findLeader(lock.shards[0]).GetHttpAddress()
	}
	for _, member := range lock.members {
		grant.Members = append(grant.Members, member.Member)
		lock.requestBytes += member.bytes
		ls.countTurn(lock, &ls.process.Counters.LockTurnMembers)
	}
	// The leaders keep the members' keys for as long as the client renews the lease, so the lock counts as a request.
	ls.chargeRequest(q.session, 1, lock.requestBytes)
	ls.answerLockRequest(lock.members[0], &wire.Response{Grant: grant, Items: lock.items, Pages: lock.pages})
	for _, member := range lock.members[1:] {
		ls.answerLockRequest(member, &wire.Response{Grant: brief})
	}
	q.session.grants.recordGrant(now, lock.lease)
	q.pending, q.deferralCount, q.overlapScore = nil, 0, max(q.overlapScore-1, 0)
	lock.members, lock.items, lock.pages = nil, nil, nil
	ls.startLock(q, 0)
}

// computeLease doubles the lease for each grant that a member has failed to use.
func computeLease(members []*lockRequest) time.Duration {
	lease, roundTrip, grantCount := leaseTimeoutExtension, time.Duration(0), uint32(0)
	for _, member := range members {
		lease += leaseRunTimes*time.Duration(member.RunUs)*time.Microsecond + time.Duration(member.itemCount)*leasePerItem
		roundTrip = max(roundTrip, time.Duration(member.RoundTripUs)*time.Microsecond)
		grantCount = max(grantCount, member.GrantCount)
	}
	lease = min(lease+leaseRoundTrips*cmp.Or(roundTrip, defaultRoundTrip), advisory.MaxLease)
	const maxDoublings = 12
	return min(lease<<min(grantCount, maxDoublings), advisory.MaxLease)
}

// renewLock makes lock expire after lease, unless that changes little.
func (ls *lockService) renewLock(lock *advisoryLock, lease time.Duration) {
	const minChangedFraction = 8
	now := ls.process.Now
	if lock.isEnded || (now+lease-lock.expiresAt).Abs() < lock.lease/minChangedFraction || now-lock.grantedAt > maxRenewalPeriod {
		return
	}
	lock.expiresAt, lock.queue.statistics.leaseEndsAt = now+lease, now+lease
	for _, shard := range lock.shards {
		ls.calls.sendRelease(shard, lock.id, lease)
	}
}

// endLock releases lock, which may be nil, except on the shards of parts: their Prepares or validations do that.
func (ls *lockService) endLock(lock *advisoryLock, parts []*wire.Part) {
	if lock == nil || lock.isEnded {
		return
	}
	lock.isEnded = true
	ls.enterPhase(lock, &ls.process.Counters.LockTurnHandoffMicroseconds)
	delete(ls.byID, lock.id)
	if lock.lease != 0 {
		ls.chargeRequest(lock.queue.session, -1, -lock.requestBytes)
	}
	ls.releaseShards(lock, parts)
}

func (ls *lockService) releaseShards(lock *advisoryLock, parts []*wire.Part) {
	for _, shard := range lock.shards {
		if _, found := wire.FindPart(parts, shard); !found {
			ls.calls.sendRelease(shard, lock.id, 0)
		}
	}
}

// findRequestLock returns the granted lock that request is made under, or nil.
func (ls *lockService) findRequestLock(request *wire.Request) *advisoryLock {
	if len(ls.byID) == 0 {
		return nil
	}
	return ls.findGrantedLock(cmp.Or(request.GetCommit().GetTransaction(), request.GetRead().GetTransaction(),
		request.GetScan().GetTransaction(), request.GetTraverse().GetTransaction(), request.GetQuery().GetTransaction(),
		request.GetValidate().GetTransaction()))
}

// extendLock precedes a read for the owner of lock. A lease limits the client's time, and not this server's: that would
// waste the lock of every run whose read has to wait for an undecided write.
func (ls *lockService) extendLock(lock *advisoryLock) {
	ls.renewLock(lock, max(lock.lease, min(requestLeaseFactor*lock.lease, advisory.AcquisitionTimeout)))
}

// beginLockedRequest takes a request under lock.
func (ls *lockService) beginLockedRequest(lock *advisoryLock, request *wire.Request) {
	lock.outlivesPrepares = request.GetCommit().GetKeepsAdvisoryLock()
	switch commit := request.GetCommit(); {
	case request.GetValidate() != nil:
		ls.endLock(lock, request.GetValidate().Parts)
	case lock.outlivesPrepares: // the lease allows for the client's round trips, and not for those of a commit and a validation
		ls.renewLock(lock, max(lock.lease, advisory.AcquisitionTimeout))
	case commit == nil || len(commit.GroupChanges) > 0: // the front end first reads the objects that move
		ls.extendLock(lock)
		ls.countTurn(lock, &ls.process.Counters.LockTurnReads)
		ls.enterPhase(lock, &ls.process.Counters.LockTurnReadMicroseconds)
		ls.recordLateReads(lock, request.GetRead())
	}
}

// finishLockedRequest precedes the response to a request under lock. A refused commit or validation may have reached no leader.
func (ls *lockService) finishLockedRequest(lock *advisoryLock, isCommit bool, failure *wire.Failure) {
	switch {
	case failure != nil && lock.isEnded:
		ls.releaseShards(lock, nil)
	case isCommit && lock.outlivesPrepares && failure.NeedsValidation():
	case isCommit:
		ls.endLock(lock, nil)
	default:
		ls.renewLock(lock, lock.lease)
	}
}

// endRefusedLock ends the lock of commit, which gets no Prepare, as its Prepares would have.
func (ls *lockService) endRefusedLock(commit *wire.Commit) {
	if !commit.KeepsAdvisoryLock {
		ls.endLock(ls.findGrantedLock(commit.Transaction), nil)
	}
}

// endCommittedLock returns the lock that commit is made under, or nil. It ends that lock, unless commit keeps it.
func (ls *lockService) endCommittedLock(commit *wire.Commit) *advisoryLock {
	lock := ls.findGrantedLock(commit.Transaction)
	if commit.HasAdvisoryLock, commit.LockPriority = lock != nil, 0; lock != nil {
		commit.LockPriority = lock.priority
	}
	commit.KeepsAdvisoryLock = commit.KeepsAdvisoryLock && lock != nil
	if lock != nil || commit.ContendedKey != "" {
		commit.Priority = wire.NewQueuePriority(ls.process.GetClusterTime())
	}
	if lock != nil && !lock.queue.statistics.hasBacklog(ls.process.Now) {
		commit.IsDirect = false // so that this server and the coordinator keep pacing their flushes
	}
	if !commit.KeepsAdvisoryLock {
		ls.endLock(lock, commit.Parts)
	}
	return lock
}

// findGrantedLock returns nil unless id names a lock that this server has granted.
func (ls *lockService) findGrantedLock(id uint64) *advisoryLock {
	if lock := ls.byID[id]; lock != nil && lock.lease != 0 {
		return lock
	}
	return nil
}

// advanceLocks restarts the locks that wait for a tick, and ends those that have expired or lost their session.
func (ls *lockService) advanceLocks() {
	for _, lock := range ls.activeLocks { // startLock appends locks that need no visit
		if lock.queue.pending == lock {
			ls.refuseLateRequests(&lock.queue.statistics.waitList)
		}
		switch q := lock.queue; {
		case q.pending == lock && (lock.needsRestart || q.session.isClosed):
			ls.startLock(q, lock.restartCount)
		case q.pending == lock && ls.hasLostLeadership(lock):
			ls.redirectRequests(q, q.key)
			ls.startLock(q, 0)
		case lock.lease != 0 && (q.session.isClosed || ls.process.Now > lock.expiresAt+min(lock.lease, timeouts.Outage)):
			ls.endLock(lock, nil)
		}
	}
	ls.activeLocks = slices.DeleteFunc(ls.activeLocks, func(lock *advisoryLock) bool {
		return lock.isEnded && lock.queue.pending != lock
	})
	ls.copies.removeExpired(ls.process.Now)
	ls.advanceCopies()
	ls.lockStatistics.decayCounts(ls.process.Now)
}

func (ls *lockService) isUnderLock(request *wire.Request) bool {
	if request.GetCommit().GetContendedKey() != "" { // a batch of calls, for which the next one waits
		return true
	}
	return ls.findRequestLock(request) != nil
}

func (ls *lockService) findContention(transaction uint64) affinity.Contention {
	if lock := ls.findGrantedLock(transaction); lock != nil {
		return affinity.Contention{Key: lock.queue.key, TransactionCount: lock.memberCount}
	}
	return affinity.Contention{}
}
