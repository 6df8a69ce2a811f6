// Package callworker runs the function calls that reach a server.
//
// Each shard has a sequencer.Sequencer, which decides when a call runs, and merges the runs into attempts. A call that it
// cannot take is an ordinary transaction of one txn.Engine.
//
// Like package txn, it blocks only inside a txn.Runtime, so the deterministic simulator runs it.
package callworker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/fairshare"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// Function is one version of a function. A call uses the same for all its runs.
type Function interface {
	// Run runs the function once. A failure of the function itself is a *funcabi.Error.
	Run(ctx context.Context, tx *txn.Tx, caller string, argument []byte) ([]byte, error)
	// Release follows the call's last run.
	Release()
}

// Replicas is the part of the server's node that any goroutine may use. All its results are hints.
type Replicas interface {
	// ReadConcurrently sets item to a committed body of key, with its bytes in memory. It leaves item unchanged unless the
	// server leads shard, and caches a body of at least minVersion.
	ReadConcurrently(shard uint32, key string, keyHash, minVersion uint64, memory *buffer.Arena, item *wire.Item) (found bool)
	// FindVotedVersion returns the version of a write of a key that ReadConcurrently does not show yet, or 0.
	FindVotedVersion(shard uint32, keyHash uint64) uint64
	// InspectCall reports whether the server leads shard, and whether that is known to refuse the call id.
	InspectCall(shard uint32, id wire.AttemptID) (isLeader, isRefused bool)
	// IsBlockedByOutage reports whether a commit of accesses would need a shard that is down, or an overdue attempt's object.
	IsBlockedByOutage(accesses []txn.Access) bool
	GetCallLoad() scheduler.CallLoad
}

// Config connects a Worker to its server.
type Config struct {
	// Runtime is a session of that server.
	Runtime    txn.Runtime
	Replicas   Replicas
	ShardCount int
	// WaitingBytes bounds the reads and writes of the calls that wait between two runs.
	WaitingBytes int
	// AcquireFunction returns the current version of the function that request names.
	AcquireFunction func(ctx context.Context, request *wire.CallRequest) (Function, error)
	// StartTask runs task concurrently. It does not block. A task calls Done of its context before it blocks, and Err while it computes.
	StartTask func(task func(context.Context))
	// Submit sends a valid request through the session of Runtime, and takes its memory. It does not block.
	// done is called once, later, unless the server stops. It borrows the response, and must not block.
	Submit func(request *wire.Request, done func(*wire.Response))
}

// Worker runs calls. It is safe for concurrent use if its Config is.
type Worker struct {
	runtime   txn.Runtime
	replicas  Replicas
	acquire   func(context.Context, *wire.CallRequest) (Function, error)
	startTask func(func(context.Context))
	submit    func(*wire.Request, func(*wire.Response))
	engine    *txn.Engine
	admission admission
	waiting   waitingMemory
	queues    []queue // by shard

	retainsChanges atomic.Bool // as of the last batch's response
}

// New returns a Worker without calls.
func New(config Config) *Worker {
	w := &Worker{
		runtime: config.Runtime, replicas: config.Replicas, acquire: config.AcquireFunction, startTask: config.StartTask,
		submit: config.Submit, queues: make([]queue, config.ShardCount),
	}
	w.engine = txn.NewEngine(recordingRuntime{config.Runtime, &w.admission})
	w.admission.worker, w.admission.limit = w, newConcurrencyLimit()
	w.waiting.unchargedBytes, w.waiting.byFunction = config.WaitingBytes/maxCallCount, fairshare.NewBudget[string](config.WaitingBytes)
	for shard := range w.queues {
		w.queues[shard].worker, w.queues[shard].shard = w, uint32(shard)
	}
	return w
}

var (
	errRefused  = errors.New("the retaining shard has refused the call")
	errDeposed  = errors.New("the server no longer leads the shard")
	errKeyMoved = errors.New("the key of the call has moved")

	errRightsOutdated = errors.New("its caller's rights must be checked again after Wait")
)

// StartCall runs request, which has passed wire.CheckCall, and does not block. Any goroutine may then call reply,
// once. reply must neither block nor use w.
func (w *Worker) StartCall(request *wire.CallRequest, reply func(*wire.Response)) {
	now := w.runtime.GetMonotonicTime()
	waiting := waitingReservation{memory: &w.waiting, functionName: request.Name}
	w.admission.admitCall(&call{request: request, reply: reply, deadline: now + request.GetTimeout(), waiting: waiting}, now)
}

// submitRequest is Config.Submit that also takes the settings of the cluster from the response.
func (w *Worker) submitRequest(request *wire.Request, done func(*wire.Response)) {
	w.submit(request, func(response *wire.Response) {
		w.engine.RecordIndexedPrefixes(response)
		response.UpdateRetainsChanges(&w.retainsChanges)
		done(response)
	})
}

// runTransaction runs c until sequence, which may be nil, has taken its run. Otherwise it answers c and returns false.
func (w *Worker) runTransaction(ctx context.Context, c *call, sequence txn.Sequence) (isTaken bool) {
	ctx, cancel := w.runtime.WithTimeout(ctx, c.deadline-w.runtime.GetMonotonicTime())
	defer cancel()
	var err error
	if c.function == nil {
		c.function, err = w.acquire(ctx, c.request)
	}
	// The repeat of a committed call gets its result also if the function has been removed.
	acquireError := err
	if c.stats = (txn.Stats{}); err == nil || errors.Is(err, txn.ErrNotFound) && c.request.IdempotencyKey != nil {
		err = w.engine.Run(ctx, c.buildOptions(sequence), func(tx *txn.Tx) error {
			if acquireError != nil {
				return acquireError
			}
			return w.runOnce(ctx, tx, c)
		})
	}
	c.runCount += c.stats.Attempts
	if isTaken = errors.Is(err, txn.ErrSequenced); !isTaken {
		w.finishCall(c, err)
	}
	return isTaken
}

func (w *Worker) runOnce(ctx context.Context, tx *txn.Tx, c *call) (err error) {
	request := c.request
	id := wire.AttemptID{Time: request.AttemptTime, Nonce: request.AttemptNonce}
	isLeader, isRefused := w.replicas.InspectCall(request.Shard, id)
	if isRefused || c.isRefused.Load() {
		c.isRefused.Store(true)
		return errRefused
	}
	if c.wasLeader && !isLeader { // the call should join the new leader's batches, and not compete with them
		return errDeposed
	}
	c.wasLeader = isLeader
	// Only the session server knows whether the caller still has its rights, and it checks the client's repetition.
	if age := w.runtime.GetMonotonicTime() - c.deadline + request.GetTimeout(); c.hasWaited && age > auth.RecheckInterval {
		return errRightsOutdated
	}
	if !c.isLocated {
		if c.keyShard, err = txn.LocateKey(tx, request.Key, request.Shard); err != nil {
			return err
		}
		if c.keyShard != request.Shard && !request.IgnoresLocation {
			return errKeyMoved
		}
		c.isLocated = true
	}
	c.isInAttempt.Store(false)
	startedAt := w.getRunClock(tx, request)
	c.result, err = c.function.Run(ctx, tx, request.Caller.GetName(), request.Argument)
	c.hasWaited = c.hasWaited || txn.HasCalledWait(tx)
	c.longestRunTime = max(c.longestRunTime, w.getRunClock(tx, request)-startedAt)
	c.isShed = errors.Is(err, txn.ErrOverloaded) && convertFunctionError(err) == nil // it has found no slot
	return err
}

// getRunClock omits pauses, unless an earlier attempt of the call may have reached the time limit too. A read that takes
// seconds looks like a pause, and its call would be repeated for ever.
func (w *Worker) getRunClock(tx *txn.Tx, request *wire.CallRequest) time.Duration {
	if request.AttemptTime > request.Priority+uint64(longRunTime.Microseconds()) {
		return w.runtime.GetMonotonicTime() - txn.GetExcludedTime(tx)
	}
	return txn.GetRunClock(tx)
}
