package sim

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/callworker"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// sentCall is one attempt of a function call. It is the callworker.Function that runs it.
type sentCall struct {
	id       wire.AttemptID
	function mixedload.Function
	// predecessor is the caller's last commit when it sent the call, and commit the attempt that has carried it (H3).
	predecessor, commit wire.AttemptID
	// sequencedAttempts has the nonces of the attempts that a queue of the worker has built, and that list the call.
	sequencedAttempts []uint64
}

// Run implements callworker.Function.
func (c *sentCall) Run(ctx context.Context, tx *txn.Tx, _ string, _ []byte) ([]byte, error) {
	t := ctx.(*task)
	t.runningCall = c
	if t.client.simulation.config.restartsCalls && c.id.Nonce%4 == 0 {
		txn.EndRunAtRead(tx)
	}
	return c.function(tx, &caller{client: t.client, task: t}, c.id)
}

// Release implements callworker.Function.
func (*sentCall) Release() {}

// Call implements mixedload.Client.
func (c *caller) Call(options txn.Options, key string, function mixedload.Function) ([]byte, error) {
	defer c.applyTimeout()()
	c.task.calledFunction = function
	defer c.advanceClockFrom(c.client.simulation.now)
	return c.client.engine.Call(c.task, options, "generated", key, nil)
}

// recordSentCall takes each request of the running task.
func (s *simulation) recordSentCall(request *wire.Request, predecessor wire.AttemptID) {
	if id, _, _ := request.FindAttempt(); request.GetCall() != nil {
		t := s.runningTask
		s.sentCalls[id.Nonce] = &sentCall{id: id, function: t.calledFunction, predecessor: predecessor}
		t.sentAttempts = append(t.sentAttempts, mixedload.SentAttempt{AttemptID: id})
	}
	if commit := request.GetCommit(); commit.GetReturnsVersions() {
		for _, listed := range wire.OpenPart(&commit.Parts, commit.GetRetainingShard()).Calls {
			sent := s.sentCalls[listed.AttemptNonce]
			sent.sequencedAttempts = append(sent.sequencedAttempts, commit.AttemptNonce)
		}
	}
}

// recordCallOrder is recordClientOrder for calls.
func (s *simulation) recordCallOrder(c *client, request *wire.Request, response *wire.Response) {
	id, _, _ := request.FindAttempt()
	for _, part := range request.GetCommit().GetParts() {
		for _, listed := range part.Calls {
			s.sentCalls[listed.AttemptNonce].commit = id
		}
		if len(part.Calls) > 1 {
			s.counters["sim_call_batches"]++
		}
		if len(part.Calls) > 1 && request.GetCommit().ContendedKey != "" {
			s.counters["sim_sequenced_batches"]++
		}
	}
	if response.Call.GetIsCommitted() {
		s.times.lastCommits[c.number] = s.sentCalls[id.Nonce].commit
	}
}

// startCall implements session server.CallRunner. The worker's session is a client that can reach only p.
func (p *process) startCall(request *wire.CallRequest, reply func(*wire.Response)) {
	s := p.simulation
	if p.worker == nil {
		p.workerClient = s.addClient(drawElement(s.random, 0, 2<<10, 1<<20))
		p.workerClient.ownProcess = p
		waitingBytes := 32 << 20
		if s.config.restartsCalls && p.workerClient.number%2 == 0 {
			waitingBytes = 0 // every call discards its run while it waits
		}
		p.worker = callworker.New(callworker.Config{
			Runtime: p.workerClient, Replicas: p.node, ShardCount: s.config.shardCount, StartTask: p.startWorkerTask,
			Submit: p.submitWorkerRequest, WaitingBytes: waitingBytes,
			AcquireFunction: func(ctx context.Context, request *wire.CallRequest) (callworker.Function, error) {
				ctx.(*task).runningCall = s.sentCalls[request.AttemptNonce]
				return s.sentCalls[request.AttemptNonce], nil
			},
		})
	}
	p.worker.StartCall(request, func(response *wire.Response) {
		s.runAfter(0, func() { p.handleInput(localSource, func() { reply(response) }) })
	})
}

func (p *process) startWorkerTask(run func(context.Context)) {
	if running := p.simulation.runningTask; running == nil || !running.isStopped {
		p.workerClient.startTask(func(t *task) {
			t.client = p.workerClient
			run(t)
		})
	}
}

// submitWorkerRequest implements callworker.Config.Submit. Unlike a server's own session, the simulated one can fail.
func (p *process) submitWorkerRequest(request *wire.Request, done func(*wire.Response)) {
	p.startWorkerTask(func(ctx context.Context) {
		var response *wire.Response
		sessionServer, err := p.workerClient.GetSessionServer(ctx)
		sent := false
		if err == nil {
			response, sent, err = p.workerClient.Call(ctx, request, txn.CallOptions{ClusterID: sessionServer.ClusterID, IsTransferred: true})
		}
		switch {
		case err != nil && sent:
			response = &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "%v", err)}
		case err != nil:
			response = &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "%v", err)}
		}
		done(response)
	})
}
