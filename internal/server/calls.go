package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/callworker"
)

// callRunner passes function calls from the event loop to the worker.
type callRunner struct {
	instance *instance
	session  *localSession
	worker   *callworker.Worker

	finished *queue[finishedCall]
	// isExchanging is set while the event loop is certain to take finished and the session's messages next.
	isExchanging atomic.Bool

	// Only the event loop uses these.
	budget       *callworker.Budget
	runningCount int
	taken        []finishedCall
}

type finishedCall struct {
	request   *wire.CallRequest
	startedAt time.Duration
	reply     func(*wire.Response)
	response  *wire.Response
}

// startCallRunner precedes the start of the event loop.
func startCallRunner(i *instance) *callRunner {
	r := &callRunner{instance: i}
	wake := func() {
		if !r.isExchanging.Load() {
			i.poller.Wake()
		}
	}
	r.session, r.finished = openLocalSession(i, i.server.memory.callCacheBytes, wake), newQueue[finishedCall](0, wake)
	r.budget = callworker.NewBudget(i.server.memory.callBytes)
	r.worker = callworker.New(callworker.Config{
		Runtime: r.session, Replicas: i.node, ShardCount: int(r.session.sessionServer.ShardCount),
		AcquireFunction: i.server.acquireFunction, StartTask: i.helpers.callTasks.startTask,
		Submit: r.session.submitRequest, WaitingBytes: i.server.memory.callBytes,
	})
	i.node.SetCallRunner(r.startCall)
	i.node.SetMetadataCache(i.server.metadata)
	i.node.SetFunctionCatalog(i.server.functions)
	return r
}

func (s *Server) acquireFunction(ctx context.Context, request *wire.CallRequest) (callworker.Function, error) {
	deployed, err := s.functions.Acquire(ctx, request.Name)
	if err == nil {
		return deployed, nil
	}
	if find := s.config.FindLinkedFunction; find != nil && errors.Is(err, txn.ErrNotFound) && find(request.Name) != nil {
		return callworker.Linked(find(request.Name)), nil
	}
	return nil, err
}

func (r *callRunner) startCall(request *wire.CallRequest, reply func(*wire.Response)) {
	if !r.budget.Acquire(request) {
		reply(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_OVERLOADED,
			"server %s is running %d function calls", r.instance.server.config.Name, r.runningCount)})
		return
	}
	if request.Caller != nil && r.instance.layout.Load().HasVersion(wire.Version4) {
		request.Caller.NameHash = wire.HashPrincipal(request.Caller.Name)
	}
	r.runningCount++
	startedAt := time.Since(r.instance.startTime)
	r.worker.StartCall(request, func(response *wire.Response) {
		r.finished.push(finishedCall{request, startedAt, reply, response})
	})
}

// exchangeWithWorker precedes each flush. The worker gets its responses first, so that the answers to its committed
// calls and the next batch of a hot object leave in this flush.
func (r *callRunner) exchangeWithWorker() {
	helpers := r.instance.helpers
	helpers.callTasks.setDelegated(helpers.canRunCalls() && r.instance.parallelism.shouldUseHelpers())
	if len(r.session.pending) > 0 {
		r.isExchanging.Store(true)
		r.instance.node.FlushClient(r.session.id)
		r.isExchanging.Store(false)
	}
	r.session.sendPosted()
	if r.taken = r.finished.take(r.taken); len(r.taken) == 0 {
		return
	}
	now := time.Since(r.instance.startTime)
	for _, c := range r.taken {
		r.runningCount--
		r.budget.Release(c.request)
		r.instance.conflicts.RecordCall(c.request.Key, c.startedAt, now)
		c.reply(c.response)
	}
}
