package view

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
)

// The constants come from journal/views.md.
const (
	// MinLockTimeout is the first timeout of a view's shared locks, which ends a deadlock with a writer.
	MinLockTimeout = 20 * time.Millisecond
	// The views that lock within one lockPhase have the same priority. So views and waiting writers alternate at most
	// once per phase, at any rate of views.
	lockPhase = MinLockTimeout / 2
	// A refresh takes no lock in its first optimisticRoundCount rounds, or in twice as many if only one shard is busy,
	// unless it expects more than maxExpectedChanges during one round.
	optimisticRoundCount = 2
	maxExpectedChanges   = 0.5
	// After maxUnlockedBacklogRounds, a backlog of changes is taken to grow as fast as it is read.
	maxUnlockedBacklogRounds = 100
	maxRoundCount            = 3 * maxUnlockedBacklogRounds
	maxLockCount             = 8
	// From failuresBeforeLease failed reruns, the locks last for leaseRunTimes of the last run (V2).
	failuresBeforeLease = 2
	leaseRunTimes       = 3
)

// Refresh brings a stale read set up to date, in rounds of requests to its leaders (V1). The leaders track the set,
// so that each round after the first takes time in proportion to the changes. It is complete once every shard has
// confirmed its part after the last change on any other shard.
type Refresh struct {
	memberSet
	queryTable
	// ID names the refresh's trackers and locks.
	ID      uint64
	options *wire.RefreshOptions

	limitedScans []*limitedScan
	extensions   map[*wire.ScanRequest]*limitedScan // of this round
	// busiest is the only shard that was stale, or nil. It copies its part (V3), so that it needs no lock.
	busiest *shardState

	readAt, roundStartedAt, roundTime time.Duration
	otherChangeCount                  int // outside busiest, since readAt
	roundCount, bulkRoundCount        int
	lockCount                         int
	lockedAt                          uint64 // the cluster time at which the locks were requested
	isLocked                          bool
}

// NewRefresh follows the validation of request, which lasted from startedAt to now and failed on staleShards.
func NewRefresh(
	id uint64, request *wire.ValidateRequest, locateKey Locator, staleShards []uint32, startedAt, now time.Duration,
) *Refresh {
	r := &Refresh{
		memberSet: newMemberSet(request, locateKey), ID: id, options: request.Refresh, roundStartedAt: startedAt,
		readAt: startedAt - time.Duration(request.Refresh.RunUs)*time.Microsecond, roundTime: now - startedAt,
	}
	for _, scan := range r.options.LimitedScans {
		r.limitedScans = append(r.limitedScans, &limitedScan{LimitedScan: scan})
	}
	slices.Sort(staleShards)
	staleShards = slices.Compact(staleShards)
	for _, number := range staleShards {
		if shard := r.shardsByNumber[number]; shard != nil { // otherwise a redirect has led to it
			shard.needsRead = true
		}
	}
	if len(staleShards) == 1 {
		r.busiest = r.shardsByNumber[staleShards[0]]
	} else {
		r.otherChangeCount = len(staleShards)
	}
	return r
}

// IsComplete reports whether the set was current at one instant. It follows a PlanRound without requests.
func (r *Refresh) IsComplete() bool {
	return !slices.ContainsFunc(r.shards, func(s *shardState) bool { return !s.isConfirmed })
}

// HasConfirmation reports whether any shard's part counts as confirmed. Otherwise the set's instant is yet to come.
func (r *Refresh) HasConfirmation() bool {
	return slices.ContainsFunc(r.shards, func(s *shardState) bool { return s.isConfirmed })
}

// PlanRound returns the requests of the next round, once those of the previous round have been answered. It returns
// none if the refresh is complete or has failed.
func (r *Refresh) PlanRound(now time.Duration, clusterTime uint64) []*wire.ShardRequest {
	r.roundTime, r.roundStartedAt = max(r.roundTime/2, now-r.roundStartedAt), now
	if !r.isLocked {
		r.lockedAt = clusterTime
	}
	r.roundCount++
	requests := r.planQueryScans(r.planExtensions())
	if r.roundCount > maxRoundCount || r.lockCount > maxLockCount || requests == nil && r.IsComplete() {
		return nil
	}
	unsentCount, needsRead, hasBacklog := 0, requests != nil, false
	for _, shard := range r.shards {
		unsentCount += shard.countUnsent()
		needsRead, hasBacklog = needsRead || shard.needsRead, hasBacklog || shard.hasBacklog
	}
	step, isSelected := wire.ViewStep_VIEW_STEP_READ, func(s *shardState) bool { return s.needsRead }
	switch {
	case !r.isLocked && (unsentCount > SliceItems || hasBacklog) && r.bulkRoundCount < maxUnlockedBacklogRounds:
		r.bulkRoundCount++
		isSelected = func(s *shardState) bool { return s.needsRead || s.countUnsent() > 0 }
	case !r.isLocked && requests != nil:
		return requests
	case !r.isLocked && r.shouldLock():
		r.isLocked = true
		r.lockCount++
		step, isSelected = wire.ViewStep_VIEW_STEP_LOCK, func(*shardState) bool { return true }
	case !needsRead:
		step, isSelected = wire.ViewStep_VIEW_STEP_VALIDATE, func(s *shardState) bool { return !s.isConfirmed }
	case r.isLocked:
		step = wire.ViewStep_VIEW_STEP_LOCK
	}
	for _, shard := range r.shards {
		if isSelected(shard) {
			requests = r.appendRequests(requests, shard, step)
		}
	}
	r.isLocked = r.isLocked && step != wire.ViewStep_VIEW_STEP_VALIDATE
	return requests
}

// shouldLock reports whether the set is unlikely to stay unchanged from a read to a validation.
func (r *Refresh) shouldLock() bool {
	unlockedRoundCount := optimisticRoundCount + max(r.bulkRoundCount-1, 0)
	if r.busiest != nil && r.otherChangeCount == 0 {
		unlockedRoundCount += optimisticRoundCount
	}
	changeRate := float64(r.otherChangeCount) / float64(r.roundStartedAt-r.readAt+1)
	return r.keepsLocks() || r.roundCount > unlockedRoundCount || changeRate*float64(r.roundTime) > maxExpectedChanges
}

func (r *Refresh) keepsLocks() bool { return r.options.FailureCount >= failuresBeforeLease }

func (r *Refresh) planExtensions() (requests []*wire.ShardRequest) {
	r.extensions = map[*wire.ScanRequest]*limitedScan{}
	needsSpareEntries := !r.isLocked && !r.IsComplete() && r.shouldLock() // so that no extension prolongs the locks
	for _, scan := range r.limitedScans {
		if extension := scan.planExtension(needsSpareEntries); extension != nil {
			r.extensions[extension] = scan
			requests = append(requests, &wire.ShardRequest{Shard: scan.Shard, Scan: extension})
		}
	}
	return requests
}

// appendRequests appends one request for step, or only registers the shard's part if that has several slices.
// Responses to parallel requests could be applied out of order, so those report no changes.
func (r *Refresh) appendRequests(
	requests []*wire.ShardRequest, shard *shardState, step wire.ViewStep,
) []*wire.ShardRequest {
	switch {
	case shard.countUnsent() > SliceItems:
		step = wire.ViewStep_VIEW_STEP_REGISTER
	case shard == r.busiest && !r.isLocked && !r.keepsLocks():
		step = wire.ViewStep_VIEW_STEP_COPY
	}
	shard.hasRequests, shard.isConfirmed, shard.needsRead = true, false, step == wire.ViewStep_VIEW_STEP_REGISTER
	priority := r.lockedAt - r.lockedAt%uint64(lockPhase.Microseconds())
	if r.options.FailureCount > failuresBeforeLease {
		priority = 0 // older writers may be waiting for the locks of the view's previous refresh
	}
	for isFirst := true; isFirst || shard.countUnsent() > 0; isFirst = false {
		requests = append(requests, &wire.ShardRequest{Shard: shard.number, View: &wire.ShardView{
			Id: r.ID, Priority: priority, RequestedAt: r.lockedAt, Step: step, LockUs: uint32(r.getLockTimeout().Microseconds()),
			Added: shard.takeUnsent(), Tracker: shard.tracker, ChangeCount: shard.changeCount, KeepsLock: r.keepsLocks(),
		}})
	}
	return requests
}

// getLockTimeout doubles with each lock that has not led to a complete refresh.
func (r *Refresh) getLockTimeout() time.Duration {
	const lockedRoundCount = 4
	return min((MinLockTimeout+lockedRoundCount*r.roundTime)<<max(r.lockCount-1, 0), advisory.MaxLease)
}

// HandleResponse takes the successful response to a request of PlanRound.
func (r *Refresh) HandleResponse(request *wire.ShardRequest, response *wire.ShardResponse) {
	shard, result := r.openShard(request.Shard), response.View
	if r.applyQueryPage(shard, request, response) {
		return
	}
	switch scan := r.extensions[request.Scan]; {
	case scan != nil:
		scan.ScannedEnd, scan.isExtended = response.Range.End, true
		scan.missingCount -= len(response.Items)
		shard.ranges, shard.needsRead, shard.hasChanged = append(shard.ranges, response.Range), true, true
	case shard.tracker != 0 && shard.tracker != result.Tracker:
		shard.tracker, shard.changeCount = result.Tracker, 0
		shard.sentReadCount, shard.sentRangeCount, shard.needsRead = 0, 0, true
		return
	case request.View.Step == wire.ViewStep_VIEW_STEP_REGISTER:
		shard.tracker = result.Tracker
	default:
		shard.tracker, shard.changeCount, shard.rangeChangeCount = result.Tracker, result.ChangeCount, result.RangeChangeCount
		shard.hasBacklog, shard.needsRead = response.Truncated, shard.needsRead || response.Truncated
	}
	shard.isConfirmed = result.GetIsConfirmed() && !shard.needsRead
	for _, item := range response.Items {
		if r.applyQueryChange(shard, item) || r.applyItem(shard, item) && request.Scan == nil {
			r.countChange(shard, item)
		}
	}
	for _, redirect := range response.Redirects {
		r.applyQueryChange(shard, &wire.Item{Key: redirect.Read.Key, Counter: redirect.Read.Counter}) // a forwarding record is listed
		r.applyRedirect(shard, redirect)
	}
}

func (r *Refresh) countChange(shard *shardState, item *wire.Item) {
	if shard != r.busiest {
		r.otherChangeCount++
	}
	if !item.Absent || len(shard.ranges) == 0 {
		return
	}
	for _, scan := range r.limitedScans {
		if scan.Start <= item.Key && item.Key < scan.ScannedEnd {
			scan.missingCount++
		}
	}
}

// FinishRound follows the last response of a round. A change voids the confirmations of all other shards, because a
// validation must follow the last read (V1).
func (r *Refresh) FinishRound() {
	changedCount := 0
	for _, shard := range r.shards {
		if shard.hasChanged {
			changedCount++
		}
	}
	for _, shard := range r.shards {
		isLastRead := changedCount == 0 || changedCount == 1 && shard.hasChanged
		shard.isConfirmed, shard.hasChanged = shard.isConfirmed && isLastRead, false
	}
}

// GetChangedBytes returns the memory of the changed items.
func (r *Refresh) GetChangedBytes() int { return r.changedBytes }

// HasLocked reports whether the refresh has taken shared locks on all its shards.
func (r *Refresh) HasLocked() bool { return r.lockCount > 0 }

// ListShards returns the shards that may have a tracker or a lock.
func (r *Refresh) ListShards() (numbers []uint32) {
	for _, shard := range r.shards {
		if shard.hasRequests {
			numbers = append(numbers, shard.number)
		}
	}
	return numbers
}

// BuildResponse returns the result of a complete refresh, and the time for which its locks must last, or 0.
func (r *Refresh) BuildResponse() (response *wire.Response, lease time.Duration) {
	result := &wire.RefreshResult{}
	response = &wire.Response{Refresh: result, Items: make([]*wire.Item, len(r.changed))}
	for index, m := range r.changed {
		response.Items[index] = m.item
	}
	for _, shard := range r.shards {
		for _, scanned := range shard.ranges {
			scanned.ChangeCount = shard.rangeChangeCount
		}
		if ranges := removeQueryRanges(shard.ranges); len(ranges) > 0 {
			result.Parts = append(result.Parts, &wire.Part{Shard: shard.number, Ranges: ranges})
		}
	}
	for _, e := range r.queries {
		result.Queries = append(result.Queries, e.BuildResult())
	}
	if r.keepsLocks() {
		result.Lock, result.LockShards = r.ID, r.ListShards()
		runTime := time.Duration(r.options.RunUs) * time.Microsecond
		doublingCount := min(r.options.FailureCount-failuresBeforeLease, maxLockCount)
		lease = min((leaseRunTimes*runTime+r.getLockTimeout())<<doublingCount, advisory.MaxLease)
	}
	return response, lease
}
