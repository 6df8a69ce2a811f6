package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// Waiting would make a transaction's reads stale. So occasional large requests start at once, for as long as their
// cost stays below 1/occasionalShareDivisor of the time, after a burst of maxOccasionalBurst.
const (
	occasionalShareDivisor = 2
	maxOccasionalBurst     = 500 * time.Millisecond
	// A larger request would stall the event loops of all its replicas for long enough to cause elections.
	maxOccasionalBytes = 4 << 20
	// A client whose large updates follow each other within jobInterval runs a job, and they are not occasional.
	jobInterval = 200 * time.Millisecond
	// Random arrivals are sometimes that close too. So after a longer interval, the next exemptCommitCount are no job.
	exemptCommitCount = 4
	// A commit with fewer writes is never a bulk write.
	minBulkWriteCount = 16
)

var noSpareCapacity = &wire.Failure{
	Code: wire.Code_CODE_OVERLOADED, IsSaturated: true,
	Message: "a large or background request has waited for spare capacity until shortly before its deadline",
}

// An attempt that has waited until maxAttemptAge after its time would meet the low watermarks (S6).
const maxAttemptAge = time.Second

var attemptTooOld = &wire.Failure{
	Code: wire.Code_CODE_ATTEMPT_TIME, Message: "the attempt's time has passed while it waited for spare capacity",
}

// priority is how the scheduler treats a request.
type priority uint8

const (
	foreground priority = iota
	background
	// urgent is for a large or marked request that others wait for. It starts at once.
	urgent
	// occasional is for a large request that is not part of a job. It starts at once.
	occasional
)

func (a *admission) choosePriority(op *operation, request *wire.Request, isUnderLock bool) priority {
	isLarge := workcost.IsLarge(request, op.cost, a.process.Scheduler.LargeCost) ||
		op.isSearch && op.session.hasLargeSearches
	switch {
	case !isLarge && !request.IsBackground:
		return foreground
	case op.isValidation || request.GetRead().GetThroughSessionServer() || isUnderLock:
		return urgent
	case request.IsBackground, op.bytes > maxOccasionalBytes, op.isCommit && !a.process.Scheduler.HasCommitMemory(op.bytes):
		return background
	case op.isUpdate && op.session.detectJob(a.process.Now):
		return background
	case a.occasionalPaidAt-a.process.Now < occasionalShareDivisor*maxOccasionalBurst:
		a.chargeOccasionalCost(op.cost)
		return occasional
	}
	return background
}

// detectJob takes a large request of an update, and reports whether it is part of a job.
func (s *session) detectJob(now time.Duration) bool {
	isClose := s.hasRecentLargeUpdate(now)
	if !isClose && s.jobEndsAt != 0 {
		s.exemptCount = exemptCommitCount
	}
	return isClose && s.largeUpdateCount >= s.exemptCount
}

func (s *session) hasRecentLargeUpdate(now time.Duration) bool {
	return s.largeUpdateCount > 0 || now < s.jobEndsAt
}

// detectBulkWrite reports whether commit, which may be nil, is one of a loader's smaller batches: it has many writes,
// and either no read set or a session with large updates. Its latency must not limit that loader's larger batches.
func (s *session) detectBulkWrite(commit *wire.Commit, now time.Duration) bool {
	writeCount, hasReads := 0, false
	for _, part := range commit.GetParts() {
		if len(part.Calls) > 0 { // which are small transactions
			return false
		}
		writeCount += len(part.Writes)
		hasReads = hasReads || len(part.Reads)+len(part.Ranges) > 0
	}
	return writeCount >= minBulkWriteCount && (!hasReads || s.hasRecentLargeUpdate(now))
}

func (a *admission) chargeOccasionalCost(cost time.Duration) {
	a.occasionalPaidAt = max(a.occasionalPaidAt, a.process.Now) + occasionalShareDivisor*cost
}

func (op *operation) isLargeUpdate() bool { return op.isUpdate && op.priority != foreground }

// getLargeCommitBytes returns 0 unless op is a commit that may have to wait for memory.
func (op *operation) getLargeCommitBytes() int {
	if op.isCommit && (op.priority == background || op.priority == occasional) {
		return op.bytes
	}
	return 0
}

// isUnderRepair reports whether a server of part's replica set needs repair.
func (a *admission) isUnderRepair(part *wire.Part) bool {
	shared := a.process.Scheduler
	return slices.ContainsFunc(a.process.Layout.Shards[part.Shard].Servers, func(server uint32) bool {
		return shared.PeerNeedsRepair(server) || server == a.process.Server && shared.NeedsRepair()
	})
}

// submitRequest starts a background request when the scheduler allows it.
func (h *Frontend) submitRequest(op *operation, request *wire.Request) {
	task, failure := scheduler.Task{Cost: op.cost, EndsTransaction: op.isCommit, CommitBytes: op.getLargeCommitBytes()}, noSpareCapacity
	task.DelaysRepair = slices.ContainsFunc(request.GetCommit().GetParts(), h.admission.isUnderRepair)
	if timeoutMs := cmp.Or(request.TimeoutMs, request.GetCall().GetTimeoutMs()); timeoutMs != 0 {
		task.Deadline = h.process.Now + time.Duration(timeoutMs)*time.Millisecond/4*3
	}
	if attempt, _, isAttempt := request.FindAttempt(); isAttempt {
		lead := min(int64(attempt.Time-h.process.GetClusterTime()), wire.MaxTimestampOffset.Microseconds())
		expiresAt := h.process.Now + max(time.Duration(lead)*time.Microsecond, 0) + maxAttemptAge
		if task.Deadline == 0 || expiresAt < task.Deadline {
			task.Deadline, failure = expiresAt, attemptTooOld
		}
	}
	task.Drop = func() {
		h.process.Counters.OverloadRefusals++
		h.process.Counters.BackgroundRefusals++
		op.cost = 0
		h.process.Scheduler.AddCommitBytes(op.getLargeCommitBytes()) // which finish subtracts
		h.finish(op, &wire.Response{Failure: failure})
	}
	task.Start = func() {
		h.process.Counters.BackgroundRequests++
		h.process.Scheduler.AddRunningCost(op.cost)
		h.process.Scheduler.AddCommitBytes(op.getLargeCommitBytes())
		h.startRequest(op, request)
	}
	op.session.schedule.Submit(task)
}

// reportToScheduler charges the cost of a finished request, and adds the client's limit to response.
func (a *admission) reportToScheduler(op *operation, response *wire.Response) {
	shared, client, now := a.process.Scheduler, op.session.schedule, a.process.Now
	cost := max(op.cost, workcost.EstimateResponseCost(response))
	if client.RecordUsage(cost, op.priority != foreground); op.isSearch {
		op.session.hasLargeSearches = cost >= shared.LargeCost
	}
	if op.isLargeUpdate() {
		hasCommitted := op.isCommit && response.Failure == nil // the next attempt of one update is no job
		if op.session.largeUpdateCount--; hasCommitted || op.priority == background {
			op.session.jobEndsAt, op.session.exemptCount = now+jobInterval, max(op.session.exemptCount-1, 0)
		}
	}
	switch client.WriteLimit(response); {
	case op.priority == background:
		shared.AddRunningCost(-op.cost)
		client.Charge(cost - op.cost)
	case op.priority == occasional:
		a.chargeOccasionalCost(cost - op.cost)
	case op.priority == urgent && op.isCommit:
		client.Charge(cost)
	case op.priority == urgent || op.session.isMaintenance:
	case op.isBulkWrite:
		shared.RecordBulkWrite(now-op.startedAt, response.Failure)
	case op.isCommit:
		shared.RecordCommit(now-op.startedAt, response.Failure)
	case response.Failure != nil:
	case op.isValidation:
		shared.RecordValidation(now - op.startedAt)
		shared.RecordViewRequest(now - op.startedAt)
	case op.isSearch:
		shared.RecordValidation(now - op.startedAt)
	case op.isRead && !op.isUpdate && !op.isWatchLoad:
		shared.RecordViewRequest(now - op.startedAt)
	}
}

// getBackgroundCost returns the cost over which the messages of op may be spread.
func (op *operation) getBackgroundCost() time.Duration {
	if op.priority != background {
		return 0
	}
	return op.cost
}
