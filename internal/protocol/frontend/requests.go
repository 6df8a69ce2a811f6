package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"time"
)

// HandleRequests processes and releases a client's frame, whose requests have passed wire.CheckRequest.
func (h *Frontend) HandleRequests(client uint32, batch *wire.RequestFrame) {
	defer batch.Release()
	s := h.sessions.byClient[client]
	if s == nil {
		return
	}
	if batch.Ping {
		s.grants = grantHistory{}
		h.sessions.openBatch(s)
	}
	for _, acknowledgement := range batch.Acknowledgements {
		if int(acknowledgement.Shard) < len(h.process.Layout.Shards) {
			h.calls.sendAcknowledgement(acknowledgement)
		}
	}
	for _, release := range batch.Releases {
		h.Watches.CloseWatch(client, release.Watch)
		h.calls.forwardRelease(release)
		if release.Transaction != 0 {
			s.recordActivity(h.process.Now)
			h.locks.cancelLockRequest(s, release.Transaction)
		}
	}
	for index, request := range batch.Requests {
		h.process.Counters.Requests++
		op := h.newOperation(s)
		op.memory, op.bytes = batch.TakeMemory(index)
		h.handleRequest(op, request)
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
		h.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure})
		return true
	}
	if request.GetWatch() != nil && h.answerWatch(s, request) {
		return true
	}
	if request.GetFeed() != nil {
		h.serveFeed(s, request)
		return true
	}
	if s.canRead != nil {
		if failure := h.catalogs.checkEntryRights(s, request); failure != nil {
			h.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure})
			return true
		}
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
	op.isRead = request.GetRead() != nil
	op.isUpdate = op.isCommit || request.GetRead().GetIsForUpdate()
	op.isSearch = request.GetScan() != nil || request.GetTraverse() != nil || request.GetQuery() != nil
	op.isWatchLoad = request.GetRead().GetThroughSessionServer() || request.GetScan().GetThroughSessionServer()
	if op.isCall = request.GetCall() != nil; op.isCall {
		op.functionHash = keyspace.HashKey(request.GetCall().Name)
	}
	isUnderLock := h.locks.isUnderLock(request)
	if op.priority = h.admission.choosePriority(op, request, isUnderLock); op.priority == foreground {
		op.isBulkWrite = s.detectBulkWrite(request.GetCommit(), h.process.Now)
		if s.principal == WorkerPrincipal {
			h.process.Scheduler.RecordCallRequest(op.cost)
		} else {
			s.schedule.RecordRequest(request, s.requestCount)
		}
	}
	switch failure := h.admission.admit(op); {
	case failure != nil:
		h.process.Counters.OverloadRefusals++
		h.process.Counters.RequestLimitRefusals++
		response := &wire.Response{Failure: failure}
		s.schedule.WriteLimit(response)
		h.sessions.sendResponse(s, request.Id, response)
		h.operations.retire(op)
	case op.priority == background:
		h.submitRequest(op, request)
	case h.process.Scheduler.TryStart() || isUnderLock:
		h.startRequest(op, request)
	default:
		h.enqueueRequest(op, request)
	}
}

func (h *Frontend) enqueueRequest(op *operation, request *wire.Request) {
	h.process.Scheduler.Enqueue(op.isCommit || op.isValidation, request.GetMaxQueueDelay(), func(isAdmitted bool) {
		if isAdmitted {
			h.startRequest(op, request)
		} else {
			h.process.Counters.OverloadRefusals++
			h.process.Counters.QueueDelayRefusals++
			h.finish(op, &wire.Response{Failure: saturatedFailure})
		}
	})
}

func (h *Frontend) startRequest(op *operation, request *wire.Request) {
	op.startedAt = h.process.Now
	if request.LeaderTimeoutMs != 0 && op.priority == foreground { // a leader may hold it for timeouts.Outage, because of a lock
		op.expiresAt = op.startedAt + time.Duration(request.LeaderTimeoutMs)*time.Millisecond + timeouts.Outage
	}
	op.contention = h.locks.findContention(request.GetCommit().GetTransaction())
	op.lock = h.locks.findRequestLock(request)
	if op.session.ranges == nil || !h.guardRequest(op, request) {
		h.dispatchRequest(op, request)
	}
}

// guardRequest reports whether request waits for the check of its conditional keys (A1).
func (h *Frontend) guardRequest(op *operation, request *wire.Request) bool {
	if op.lock != nil {
		h.locks.extendLock(op.lock)
	}
	refuse := func(failure *wire.Failure) {
		if op.isCommit {
			op.knownCatalogVersion = h.catalogs.translateVersion(request.GetCommit().CatalogVersion)
			h.commits.refuseCommit(op, request.GetCommit(), failure)
		} else {
			h.locks.endLock(op.lock, nil) // as the validation would have
			h.finish(op, &wire.Response{Failure: failure})
		}
	}
	return h.reads.guardRequest(op, request, refuse, func() { h.dispatchRequest(op, request) })
}

func (h *Frontend) dispatchRequest(op *operation, request *wire.Request) {
	if op.lock != nil {
		h.locks.beginLockedRequest(op.lock, request)
	}
	switch {
	case request.GetRead() != nil:
		h.reads.read(op, request.GetRead())
	case request.GetCommit() != nil:
		if failure := h.checkCommitSecret(request.GetCommit()); failure != nil {
			h.commits.refuseCommit(op, request.GetCommit(), failure)
		} else {
			h.commits.commit(op, request.GetCommit())
		}
	case request.GetValidate() != nil:
		h.reads.validate(op, request.GetValidate())
	case request.GetCall() != nil:
		if failure := h.checkCallSecret(request.GetCall()); failure != nil {
			h.finish(op, &wire.Response{Failure: failure})
		} else {
			h.callFunction(op, request.GetCall())
		}
	case request.GetScan() != nil:
		h.reads.scan(op, request.GetScan())
	case request.GetInstallCatalog() != nil:
		h.catalogs.installCatalog(op, request.GetInstallCatalog())
	case request.GetWatch() != nil:
		h.fetchWatchedIndex(op, request.GetWatch().Query.GetSelectedRange())
	case request.GetRoutes():
		h.finish(op, &wire.Response{Routes: h.buildRoutes()})
	case request.GetSnapshot() != nil:
		h.forwardSnapshotRequest(op, request.GetSnapshot())
	case request.GetTraverse() != nil:
		h.reads.traverse(op, request.GetTraverse())
	case request.GetQuery() != nil:
		h.reads.runQuery(op, request.GetQuery())
	default:
		h.finish(op, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_INVALID, "request has no operation that this server knows")})
	}
}

var saturatedFailure = &wire.Failure{
	Code: wire.Code_CODE_OVERLOADED, IsSaturated: true,
	Message: "the server receives more requests than the cluster completes",
}

// finish sends the response of op, which it keeps until the next flush.
func (h *Frontend) finish(op *operation, response *wire.Response) {
	h.operations.retire(op)
	if h.commits.releaseMoveLocks(op.moveLocks, nil); op.lock != nil {
		h.locks.finishLockedRequest(op.lock, op.isCommit, response.Failure)
	}
	if h.outages.recordRefusal(response.Failure); op.lock != nil && !op.isCommit {
		response = translateLockedRead(response)
	}
	if op.moves != nil {
		h.finishMoves(op.moves, response.Failure)
		return
	}
	if op.session.ranges != nil && (op.isCommit || op.isValidation || op.isSearch) {
		op.session.hideObjects(response)
	}
	h.admission.release(op, response)
	response.LeaderWaitMs = uint32(op.group.leaderWait.Milliseconds())
	if op.isCommit && op.knownCatalogVersion != h.catalogs.current.GetVersion() {
		response.IndexedPrefixes = h.catalogs.describePrefixes()
	}
	h.sessions.sendResponse(op.session, op.requestID, response)
}

func (h *Frontend) resolve(s *session, request *wire.Request) {
	if !h.mayResolve(s, request.GetResolve()) {
		h.sessions.sendResponse(s, request.Id, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the server is resolving %d attempts", h.resolveCount)})
		return
	}
	h.resolveCount++
	s.resolveCount++
	h.coordinator.Resolve(request.GetResolve(), func(response *wire.Response) {
		h.resolveCount--
		s.resolveCount--
		if result := response.Call; result.GetCallerHash() != 0 {
			if s.canRead != nil && result.CallerHash != wire.HashPrincipal(s.principal) {
				response = &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
					"%q may not resolve the result of another principal's call: that needs the admin right", s.principal)}
			}
			result.CallerHash = 0
		}
		h.sessions.sendResponse(s, request.Id, response)
	})
}
