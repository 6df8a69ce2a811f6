package server

import (
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/callworker"
)

const minCallBytes = 32 << 20

// callRunner passes function calls from the event loop to the worker. Only the event loop changes its fields.
type callRunner struct {
	instance *instance
	session  *localSession
	worker   *callworker.Worker

	budget       *callworker.Budget
	runningCount int
}

// startCallRunner precedes the start of the event loop.
func startCallRunner(i *instance) *callRunner {
	r := &callRunner{instance: i, session: openLocalSession(i, i.server.config.MemoryBytes/64)}
	r.budget = callworker.NewBudget(max(i.server.config.MemoryBytes/16, minCallBytes))
	r.worker = callworker.New(callworker.Config{
		Runtime: r.session, Replicas: i.node, ShardCount: int(r.session.sessionServer.ShardCount),
		AcquireFunction: i.server.acquireFunction, StartTask: (&goroutinePool{instance: i}).startTask,
		Submit: r.session.submitRequest,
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
	r.runningCount++
	startedAt := time.Since(r.instance.startTime)
	r.worker.StartCall(request, func(response *wire.Response) {
		r.instance.peerEvents.push(event{call: func() {
			r.runningCount--
			r.budget.Release(request)
			r.instance.conflicts.RecordCall(request.Key, startedAt, time.Since(r.instance.startTime))
			reply(response)
		}})
	})
}
