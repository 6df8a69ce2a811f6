package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// HandleRequests processes and releases a client's frame, whose requests have passed wire.CheckRequest.
func (h *Frontend) HandleRequests(client uint32, batch *wire.RequestFrame) {
	defer batch.Release()
	s := h.sessions[client]
	if s == nil {
		return
	}
	if batch.Ping {
		h.openBatch(s)
	}
	for _, acknowledgement := range batch.Acknowledgements {
		if int(acknowledgement.Shard) >= len(h.process.Layout.Shards) {
			continue
		}
		if leader := h.routes.FindLeader(acknowledgement.Shard); leader != 0 {
			h.links.SendAcknowledge(leader, acknowledgement)
		}
	}
	for _, release := range batch.Releases {
		h.Watches.CloseWatch(client, release.Watch)
		h.forwardRelease(release)
		if release.Transaction != 0 {
			s.recordActivity(h.process.Now)
		}
	}
	for index, request := range batch.Requests {
		h.process.Counters.Requests++
		op := h.newOperation(s)
		op.memory, op.bytes = batch.TakeMemory(index)
		h.handleRequest(op, request)
	}
}

// recordActivity follows a request or a release, which shows that the client is running.
func (s *session) recordActivity(now time.Duration) { s.requestedAt = now }

func (h *Frontend) forwardRelease(release *wire.Release) {
	slices.Sort(release.Shards)
	for _, shard := range slices.Compact(release.Shards) {
		if int(shard) < len(h.process.Layout.Shards) {
			h.sendRelease(shard, release.Transaction, 0)
		}
	}
}

// handleRequest takes an operation that has only its session, its memory and its size.
func (h *Frontend) handleRequest(op *operation, request *wire.Request) {
	if h.serveWithoutAdmission(op.session, request) {
		h.operations.retire(op)
	} else {
		h.admitRequest(op, request)
	}
}

// serveWithoutAdmission reports whether it has refused request, or passed it to a part that has limits of its own.
func (h *Frontend) serveWithoutAdmission(s *session, request *wire.Request) bool {
	if request.GetResolve() != nil {
		h.resolve(s, request)
		return true
	}
	if failure := h.observeClientTime(request.ClientTime); failure != nil {
		h.sendResponse(s, request.Id, &wire.Response{Failure: failure})
		return true
	}
	if request.GetWatch() != nil && h.answerWatch(s, request) {
		return true
	}
	if request.GetFeed() != nil {
		h.serveFeed(s, request)
		return true
	}
	if s.canRead != nil && !h.checkEntryRights(s, request) {
		return true
	}
	s.recordActivity(h.process.Now)
	if request.GetLock() != nil {
		h.requestLock(s, request)
		return true
	}
	return false
}

// admitRequest starts, queues or refuses request.
func (h *Frontend) admitRequest(op *operation, request *wire.Request) {
	s := op.session
	op.requestID, op.cost = request.Id, workcost.EstimateRequestCost(request)
	op.isCommit, op.isValidation = request.GetCommit() != nil, request.GetValidate() != nil
	op.isUpdate = op.isCommit || request.GetRead().GetIsForUpdate()
	op.isSearch = request.GetScan() != nil || request.GetTraverse() != nil || request.GetQuery() != nil
	op.isWatchLoad = request.GetRead().GetThroughSessionServer() || request.GetScan().GetThroughSessionServer()
	if op.priority = h.choosePriority(op, request); op.priority == foreground {
		op.isBulkWrite = s.detectBulkWrite(request.GetCommit(), h.process.Now)
		s.schedule.RecordRequest(request, s.requestCount)
	}
	switch failure := h.admit(op, request); {
	case failure != nil:
		h.process.Counters.OverloadRefusals++
		response := &wire.Response{Failure: failure}
		s.schedule.WriteLimit(response)
		h.sendResponse(s, request.Id, response)
		h.operations.retire(op)
	case op.priority == background:
		h.submitRequest(op, request)
	case h.process.Scheduler.TryStart() || h.isUnderLock(request):
		h.startRequest(op, request)
	default:
		h.enqueueRequest(op, request)
	}
}

func (h *Frontend) enqueueRequest(op *operation, request *wire.Request) {
	if !h.process.Scheduler.Enqueue(op.isCommit || op.isValidation, func() { h.startRequest(op, request) }) {
		h.process.Counters.OverloadRefusals++
		h.finish(op, &wire.Response{Failure: saturatedFailure})
	}
}

func (h *Frontend) startRequest(op *operation, request *wire.Request) {
	op.startedAt = h.process.Now
	op.contention = h.findContention(request.GetCommit().GetTransaction())
	if op.lock = h.findRequestLock(request); op.lock != nil {
		h.beginLockedRequest(op.lock, request)
	}
	switch {
	case request.GetRead() != nil:
		h.read(op, request.GetRead())
	case request.GetCommit() != nil:
		if failure := h.checkCommitSecret(request.GetCommit()); failure != nil {
			h.refuseCommit(op, request.GetCommit(), failure)
		} else {
			h.commit(op, request.GetCommit())
		}
	case request.GetValidate() != nil:
		h.validate(op, request.GetValidate())
	case request.GetCall() != nil:
		if failure := h.checkCallSecret(request.GetCall()); failure != nil {
			h.finish(op, &wire.Response{Failure: failure})
		} else {
			h.callFunction(op, request.GetCall())
		}
	case request.GetScan() != nil:
		h.scan(op, request.GetScan())
	case request.GetInstallCatalog() != nil:
		h.installCatalog(op, request.GetInstallCatalog())
	case request.GetWatch() != nil:
		h.fetchWatchedIndex(op, request.GetWatch().Query.Range)
	case request.GetRoutes():
		h.finish(op, &wire.Response{Routes: h.buildRoutes()})
	case request.GetSnapshot() != nil:
		h.forwardSnapshotRequest(op, request.GetSnapshot())
	case request.GetTraverse() != nil:
		h.traverse(op, request.GetTraverse())
	case request.GetQuery() != nil:
		h.runQuery(op, request.GetQuery())
	default:
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID, "request has no operation that this server knows")})
	}
}

var saturatedFailure = &wire.Failure{
	Code: wire.Code_CODE_OVERLOADED, IsSaturated: true,
	Message: "the server receives more requests than the cluster completes",
}

// requestBudget counts requests in progress.
type requestBudget struct{ count, bytes int }

func (h *Frontend) getBudget(op *operation) *requestBudget {
	if op.priority == background {
		return &h.background
	}
	return &h.foreground
}

func (h *Frontend) admit(op *operation, request *wire.Request) *wire.Failure {
	s, budget := op.session, h.getBudget(op)
	startedCount := budget.count - min(h.process.Scheduler.CountQueuedRequests(), h.limits.Requests)
	switch {
	case s.requestCount >= h.limits.RequestsPerClient:
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the client has %d requests in progress", s.requestCount)
	case startedCount >= h.limits.Requests || budget.count > 0 && budget.bytes+op.bytes > h.limits.RequestBytes:
		return wire.NewFailure(wire.Code_CODE_OVERLOADED,
			"the server has %d requests of %d bytes in progress", budget.count, budget.bytes)
	}
	if s.requestCount++; op.isLargeUpdate() {
		s.largeUpdateCount++
	}
	if op.isWatchLoad {
		s.watchLoadCount++
	}
	budget.count++
	budget.bytes += op.bytes
	return nil
}

// finish sends the response of op, which it keeps until the next flush.
func (h *Frontend) finish(op *operation, response *wire.Response) {
	h.operations.retire(op)
	if h.releaseMoveLocks(op.moveLocks, nil); op.lock != nil {
		h.renewLock(op.lock, op.lock.lease)
	}
	if op.moves != nil {
		h.finishMoves(op.moves, response.Failure)
		return
	}
	if op.session.requestCount--; op.isWatchLoad {
		op.session.watchLoadCount--
	}
	budget := h.getBudget(op)
	budget.count--
	budget.bytes -= op.bytes
	h.reportToScheduler(op, response)
	if op.isCommit && op.knownCatalogVersion != h.catalog.GetVersion() {
		response.IndexedPrefixes = h.catalog.GetPrefixes()
	}
	h.sendResponse(op.session, op.requestID, response)
}

func (h *Frontend) sendResponse(s *session, requestID uint64, response *wire.Response) {
	if s.isClosed {
		return
	}
	response.Id = requestID
	response.HighestCommitTime = h.process.CommitClock.GetHighestCommitTime()
	response.RetainsChanges = h.process.ChangeRetention != nil
	if s.internal != nil {
		s.internal.deliver(response)
		return
	}
	batch := h.openBatch(s)
	batch.Responses = append(batch.Responses, response)
	h.subscribe(s, response.Failure.GetItems())
}

func (h *Frontend) resolve(s *session, request *wire.Request) {
	if h.resolveCount >= h.limits.Requests {
		h.sendResponse(s, request.Id, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the server is resolving %d attempts", h.resolveCount)})
		return
	}
	h.resolveCount++
	h.commits.Resolve(request.GetResolve(), func(response *wire.Response) {
		h.resolveCount--
		h.sendResponse(s, request.Id, response)
	})
}
