package txn

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A transaction without a contended key requests an advisory lock after conflictsBeforeLock conflicts, or after one
// if it has read at least wideLockedReads objects. The server decides what the lock covers.
const (
	conflictsBeforeLock = 2
	wideLockedReads     = 32
)

// For descriptionPeriod after a refusal because of an outage, lock requests describe the indexed writes of runs that write
// up to maxDescribedBytes.
const (
	maxDescribedBytes = 8 << 10
	descriptionPeriod = 5 * time.Second
)

// errGranted ends a run whose transaction has an advisory lock for the next one.
var errGranted = errors.New("qgraph: the transaction has an advisory lock and will be rerun")

// lockState is what a transaction keeps between its runs to request advisory locks.
type lockState struct {
	// The entries and ranges of the last complete run. An entry with sourceRequested was read, and is stale.
	entries      []entry
	ranges       []shardRange
	scans        []*wire.ScanRequest
	followedRefs []*wire.Ref
	// The last run is embedded. previousRun is zero until there have been two.
	runDuration
	previousRun runDuration

	// refusals has the keys that the last refusal named, and whether each is contended.
	refusals   map[string]bool
	grantCount int
	leaveCount int // of the runs that have ended with errLeftBatch
	// unlockedRunCount counts the runs that were too slow for their lock.
	unlockedRunCount int
	runsAlone        bool
	wasDenied        bool // the last request got no lock
}

// runDuration is the time of a run without its requests: in all, and the longest between two of them.
type runDuration struct{ runTime, longestCallGap time.Duration }

// heldLock is a granted advisory lock. All members of a batch share it, and its fields never change.
type heldLock struct {
	*wire.LockGrant
	priority uint64
	location uint32
	items    itemSet // only the member that runs may use it
	pages    []*wire.ScannedPage
}

func (l *heldLock) getLease() time.Duration { return time.Duration(l.LeaseUs) * time.Microsecond }

// isStale reports whether a run under the lock must not use an earlier copy of key.
func (l *heldLock) isStale(key string) bool { return slices.Contains(l.StaleKeys, key) }

// mayWasteLock reports whether cached, a copy of key, is too likely to be stale for a run under t.lock. A stale one
// would fail a whole batch, and an object in the contended object's group is probably written by its queue.
func (t *Tx) mayWasteLock(key string, cached *body) bool {
	return cached.hot || t.locking.grantCount > 1 || t.lock.isStale(key) ||
		t.member != nil && cached.location == wire.EncodeLocation(t.lock.Shards[0])
}

// getLockOwner returns the transaction ID and the priority that the run's requests carry.
func (t *Tx) getLockOwner() (id, priority uint64) {
	if t.lock != nil {
		return t.lock.Lock, t.lock.priority
	}
	return t.id, t.priority
}

// getLockID returns the ID of the run's advisory lock, or 0.
func (t *Tx) getLockID() uint64 {
	if t.lock == nil {
		return 0
	}
	return t.lock.Lock
}

func isContended(e *entry) bool { return e.body.hot && e.change.kind != changeNone }

func hasContendedEntry(entries []entry) bool {
	for i := range entries {
		if isContended(&entries[i]) {
			return true
		}
	}
	return false
}

// recordRefusal keeps the keys that a conflict names.
func (t *Tx) recordRefusal(failure *wire.Failure) {
	if t.options.ReadOnly {
		return
	}
	t.locking.refusals = map[string]bool{}
	for _, key := range failure.StaleKeys {
		t.locking.refusals[key] = failure.NeedsLock || failure.Code == wire.Code_CODE_LOCKED && t.retries.conflictCount > 0
	}
	for _, item := range failure.Items {
		t.locking.refusals[item.Key] = item.Hot
	}
}

// shouldLockAfterConflict reports whether the next run should have an advisory lock.
func (t *Tx) shouldLockAfterConflict() bool {
	if t.options.ReadOnly {
		return false
	}
	if t.retries.conflictCount > 0 && locateWrittenScan(t.scans, t.entries) != 0 {
		return true
	}
	if count := t.retries.conflictCount; count >= conflictsBeforeLock || count > 0 && t.readObjects >= wideLockedReads {
		return true
	}
	return t.locking.grantCount > 0 || slices.ContainsFunc(t.entries, func(e entry) bool {
		return e.change.kind != changeNone && t.locking.refusals[e.key]
	})
}

// saveRun keeps the run that has just ended, unless it was part of a batch.
func (t *Tx) saveRun() {
	state := &t.locking
	if len(t.entries)+len(t.ranges) > 0 {
		state.saveEntries(slices.Clone(t.entries))
		state.ranges, state.scans, state.followedRefs = t.ranges, t.scans, t.listFollowedRefs()
	}
	for i := range state.entries {
		e := &state.entries[i]
		if isContended, found := state.refusals[e.key]; found {
			e.body = body{hot: e.body.hot || isContended}
			if e.needsRead() {
				e.source = sourceRequested
			}
		}
	}
	state.refusals = nil
}

// saveEntries replaces s.entries. A contended key stays so, because a blind write has no copy that tells.
func (s *lockState) saveEntries(entries []entry) {
	if hasContendedEntry(s.entries) {
		wasContended := map[string]bool{}
		for i := range s.entries {
			wasContended[s.entries[i].key] = isContended(&s.entries[i])
		}
		for i := range entries {
			entries[i].body.hot = entries[i].body.hot || wasContended[entries[i].key]
		}
	}
	s.entries = entries
}

// listFollowedRefs returns wire.LockRequest.FollowedRefs, with one label per object.
func (t *Tx) listFollowedRefs() (followed []*wire.Ref) {
	for i := range t.entries[:min(len(t.entries), wire.MaxFollowedRefs)] {
		source := &t.entries[i]
		for label, key := range wire.AllRefs(source.body.content) {
			if index, found := t.findEntry(key); found && t.entries[index].needsRead() && t.entries[index].readNumber > source.readNumber {
				followed = append(followed, &wire.Ref{Label: label, Key: source.key})
				break
			}
		}
	}
	return followed
}

func (t *Tx) buildLockRequest(member uint64) *wire.Request {
	state := &t.locking
	request := &wire.LockRequest{
		Member: member, FollowedRefs: state.followedRefs, Priority: t.priority, TimeoutMs: t.getTimeoutMs(),
		RunUs:         uint32(min(state.runTime, time.Hour).Microseconds()),
		RoundTripUs:   uint32(cmp.Or(time.Duration(t.engine.roundTrip.Load()), t.lastCallTime).Microseconds()),
		ConflictCount: uint32(t.retries.conflictCount), GrantCount: uint32(state.grantCount), RunsAlone: state.runsAlone,
		Scans: state.scans,
	}
	var indexing wire.IndexingBuilder
	if t.engine.runtime.GetMonotonicTime() < time.Duration(t.engine.describesLocksUntil.Load()) && state.countWrittenBytes() <= maxDescribedBytes {
		indexing.Prefixes = t.engine.GetIndexedPrefixes()
	}
	for i := range state.entries {
		e := &state.entries[i]
		part := wire.OpenPart(&request.Parts, e.getShard())
		if e.needsRead() || e.source == sourceRequested {
			part.Reads = append(part.Reads, wire.NewRead(e.buildItem()))
		}
		for _, item := range e.counters {
			part.Reads = append(part.Reads, wire.NewRead(item))
		}
		// Adds do not conflict with each other, so they ask for an exclusive lock only after two grants have not helped.
		if e.change.kind != changeNone || e.change.groupChange != nil || len(e.change.adds) > 0 && state.grantCount > 1 {
			part.Writes = append(part.Writes, buildLockedWrite(e, &indexing))
		}
		if change := e.change.groupChange; change != nil {
			request.Groups = append(request.Groups, change.Group)
		}
		if isContended(e) && len(request.ContendedKeys) < wire.MaxContendedKeys {
			request.ContendedKeys = append(request.ContendedKeys, e.key)
		}
	}
	if len(request.ContendedKeys) > 0 { // otherwise it is not expected to queue, and a refusal would only waste its runs
		request.MaxQueueDelayMs = t.options.getMaxQueueDelayMs()
	}
	request.Parts = addRanges(request.Parts, state.ranges)
	t.addCheckedCounters(request)
	return &wire.Request{Operation: &wire.Request_Lock{Lock: request}}
}

func (s *lockState) countWrittenBytes() (byteCount int) {
	for i := range s.entries {
		byteCount += len(s.entries[i].change.content)
	}
	return byteCount
}

// buildLockedWrite describes the change of e if indexing covers it. While an index partition is down, the server otherwise
// refuses the lock until a commit has shown that it does not need that partition.
func buildLockedWrite(e *entry, indexing *wire.IndexingBuilder) *wire.Write {
	write := &wire.Write{Key: e.key}
	if indexing.Prefixes.CoversKey(e.key) && e.hasBody() && e.change.replacesBody() {
		write.Content, write.Delete = e.change.content, e.change.kind == changeDelete
		indexing.SetPrevious(write, wire.Body{Content: e.body.content, Exists: !e.body.absent})
	}
	return write
}

func (e *entry) buildItem() *wire.Item {
	b := &e.body
	return &wire.Item{
		Key: e.key, Version: b.version, Absent: b.absent, Content: b.content, Clock: b.clock, ReadIndex: b.readIndex,
		Hot: b.hot, SpeculativeBallot: b.speculativeBallot, Location: e.location,
	}
}

// requestLock asks for an advisory lock on the objects of the last run, and waits for it. It returns errGranted
// if the function must run again under the lock. It returns nil if the run's reads are still current, or if no
// lock is available: the transaction then goes on without one.
func (t *Tx) requestLock() error {
	defer t.trace.setPhase(t.trace.enterPhase(phaseLock))
	engine := t.engine
	t.saveRun()
	if len(t.locking.entries)+len(t.locking.ranges) == 0 {
		return nil
	}
	// A waiting transaction costs the cluster nothing, and more of them make larger batches.
	t.releaseSlot()
	defer t.resumeSlot()
	m := engine.batches.addMember(engine.runtime.DrawRandom(), t.options.Tag)
	request := t.buildLockRequest(m.id)
	t.lockLocation = cmp.Or(
		engine.keyCounts.chooseLockLocation(t.locking.entries), locateWrittenScan(t.locking.scans, t.locking.entries))
	response, sentAt, err := t.sendLockRequest(request)
	grant := response.GetGrant()
	t.locking.wasDenied = err != nil || grant == nil
	if t.locking.wasDenied {
		engine.removeMember(m)
		return t.handleLockFailure(response.GetFailure(), err)
	}
	t.locking.grantCount++
	if len(grant.Members) > 0 {
		engine.recordRoundTrip(engine.runtime.GetMonotonicTime() - sentAt - time.Duration(grant.WaitUs)*time.Microsecond)
		lock := &heldLock{LockGrant: grant, priority: t.priority, location: t.lockLocation, items: itemSet{}, pages: response.Pages}
		lock.items.addAll(response.Items)
		if len(grant.Members) == 1 {
			engine.removeMember(m)
			return t.acceptSoleGrant(lock, request.GetLock().ContendedKeys)
		}
		engine.startBatch(lock)
	}
	return t.joinBatch(m, time.Duration(grant.LeaseUs)*time.Microsecond)
}

func (t *Tx) acceptSoleGrant(lock *heldLock, contendedKeys []string) error {
	t.lock = lock
	t.trace.recordGrant(lock.Key)
	if len(lock.items)+len(lock.StaleKeys) > 0 {
		return errGranted
	}
	for _, key := range contendedKeys {
		t.sessionServer.Cache.storeHotMark(keyspace.HashKey(key), false)
	}
	// A grant does not compare counters and ranges.
	if len(t.ranges) > 0 || slices.ContainsFunc(t.entries, func(e entry) bool { return len(e.counters) > 0 }) {
		return errGranted
	}
	return nil
}

func (t *Tx) handleLockFailure(failure *wire.Failure, err error) error {
	switch {
	case err != nil && !errors.Is(err, ErrConnectionLost):
		return err
	case failure.GetCode() == wire.Code_CODE_LOCKED:
		t.engine.describesLocksUntil.Store(int64(t.engine.runtime.GetMonotonicTime() + descriptionPeriod))
		return nil
	case failure.GetCode() != wire.Code_CODE_OVERLOADED:
		return nil
	case failure.IsQueueFull:
		return cmp.Or(t.engine.backOff(t.ctx, fullQueueBackoff, 0), errConflict)
	}
	t.engine.expireRoundTrip()
	return ConvertFailure(failure)
}

// recordRoundTrip follows a longer sample quickly and a shorter one slowly. The estimate is thus near the 90th
// percentile, and few leases expire on a machine whose delays vary. One pause of the process changes it little.
func (e *Engine) recordRoundTrip(sample time.Duration) {
	const riseSmoothing, fallSmoothing, maxRiseFactor, schedulingDelay = 2, 16, 4, 5 * time.Millisecond
	sample = max(sample, time.Microsecond)
	previous := cmp.Or(time.Duration(e.roundTrip.Load()), sample)
	sample = min(sample, maxRiseFactor*previous+schedulingDelay)
	e.roundTrip.Store(int64(previous + max((sample-previous)/riseSmoothing, (sample-previous)/fallSmoothing)))
	e.roundTripSampledAt.Store(int64(e.runtime.GetMonotonicTime()))
}

// expireRoundTrip follows a refused lock request. Only a grant gives a sample, and a long estimate gets fewer grants.
func (e *Engine) expireRoundTrip() {
	const maxSampleAge = time.Second
	if e.runtime.GetMonotonicTime()-time.Duration(e.roundTripSampledAt.Load()) > maxSampleAge {
		e.roundTrip.Store(0)
	}
}

// recordCallGap precedes a request, which renews the run's lease, and follows the function.
func (t *Tx) recordCallGap(now time.Duration) {
	runTime := max(now-t.startedAt-t.callTime, 0)
	t.stallTime += max(runTime-t.lastCallRunTime-maxStepTime, 0)
	t.lastCallRunTime, t.longestCallGap = runTime, max(t.longestCallGap, runTime-t.lastCallRunTime)
}

// outlastsLease reports whether a lock with lease would expire during a run like s, and so only delay the
// other writers. That requires the server's longest lease, because any other is at least three run times.
func (s runDuration) outlastsLease(lease time.Duration) bool {
	const maxRenewedLeaseCount = 3 // the server renews the longest lease only within twice its duration
	return s.longestCallGap > lease || s.runTime > maxRenewedLeaseCount*lease
}

// releaseUselessLock lets the run go on as after an expiry if the last two would have outlasted the lease. It fails a
// transaction for which that has not helped, because it would otherwise run until its timeout.
func (t *Tx) releaseUselessLock() error {
	const maxUnlockedRuns = 2
	state, lease := &t.locking, t.lock.getLease()
	if t.member != nil || !state.outlastsLease(lease) || !cmp.Or(state.previousRun, state.runDuration).outlastsLease(lease) {
		return nil
	}
	if state.unlockedRunCount == maxUnlockedRuns {
		return fmt.Errorf("%w: the function takes %v, which is too long for a lock of %v, and other transactions keep changing its objects",
			ErrTooLarge, state.runTime.Round(time.Millisecond), lease)
	}
	state.unlockedRunCount++
	t.engine.postRelease(t.lock)
	return nil
}

// beginLockedRun gives the run the copies of its grant, and those of the last run that the grant has not replaced.
func (t *Tx) beginLockedRun() error {
	t.prefetched, t.lockLocation = t.lock.items, t.lock.location
	for i := range t.locking.entries {
		if e := &t.locking.entries[i]; e.needsRead() && t.prefetched[itemName{key: e.key}] == nil && !t.lock.isStale(e.key) {
			t.prefetched[itemName{key: e.key}] = e.buildItem()
		}
	}
	return t.releaseUselessLock()
}

// releaseLock ends an advisory lock that no commit or validation has ended. A member cancels its batch.
func (t *Tx) releaseLock() {
	if t.member != nil {
		t.engine.removeMember(t.member)
	} else if t.lock != nil {
		t.engine.postRelease(t.lock)
	}
	t.lock, t.member = nil, nil
}

func (e *Engine) postRelease(lock *heldLock) {
	e.runtime.PostRelease(&wire.Release{Transaction: lock.Lock, Shards: lock.Shards})
}
