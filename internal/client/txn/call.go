package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// After maxCallRedirects, a call runs on the shard that it names, even if its key has moved again.
const maxCallRedirects = 3

// A client whose fastest call has taken highLatencyRoundTrip is never redirected. The first call on a moved key then
// commits on one more shard, instead of taking one more round trip.
const highLatencyRoundTrip = 10 * time.Millisecond

// A server's queue is full for seconds, and a call may run once before it is refused.
var refusedCallBackoff = backoff{wire.MaxCallTime / 2, 2 * wire.MaxCallTime}

// functionCall is the state of Engine.Call.
type functionCall struct {
	requester
	locator               locator
	stats                 Stats
	isBackground          bool
	hasForgottenLocations bool
	// queueDeadline is the end of the maximum queue delay, if that is longer than a server accepts. Otherwise it is 0.
	queueDeadline time.Duration
	refusalCount  int // before queueDeadline
}

// Call runs the deployed function name at the leader of the shard of key, and returns its result. The error
// means what that of Run does. Of options, it uses the idempotency key, MaxQueueDelay, Annotation and Stats.
func (e *Engine) Call(ctx context.Context, options Options, name, key string, argument []byte) ([]byte, error) {
	c := functionCall{requester: requester{engine: e, ctx: ctx, trace: e.startTrace(&options, phaseCommit)}, isBackground: options.IsBackground}
	defer func() { c.trace.writeStats(options.Stats, c.stats) }()
	request := &wire.CallRequest{Name: name, Key: key, Argument: argument, MaxQueueDelayMs: options.getMaxQueueDelayMs(), Annotation: options.Annotation}
	if options.HasIdempotencyKey {
		request.IdempotencyKey = &options.IdempotencyKey
	}
	for {
		switch result, err := c.attemptCall(request); {
		case err == nil && result.Error != nil:
			return nil, convertFunctionError(result.Error)
		case err == nil:
			e.budget.deposit()
			return result.Value, nil
		case !errors.Is(err, errConflict):
			return nil, err
		}
	}
}

// attemptCall sends request once, with a new attempt ID (C1). It returns errConflict if that attempt has not
// committed and another should follow.
func (c *functionCall) attemptCall(request *wire.CallRequest) (*wire.CallResult, error) {
	if err := c.prepareCall(request); err != nil {
		return nil, err
	}
	runtime := c.engine.runtime
	sentAt := runtime.GetMonotonicTime()
	response, sent, err := runtime.Call(c.ctx,
		&wire.Request{Operation: &wire.Request_Call{Call: request}, IsBackground: c.isBackground},
		CallOptions{ClusterID: c.sessionServer.ClusterID, Detour: c.retries.detour})
	c.trace.recordResult(response.GetFailure(), err)
	if err != nil && sent || response.GetFailure().GetCode() == wire.Code_CODE_IN_DOUBT {
		return c.resolveCall(request, sentAt)
	}
	elapsed, fastest := int64(runtime.GetMonotonicTime()-sentAt), c.engine.fastestCall.Load()
	if err == nil && (fastest == 0 || elapsed < fastest) {
		c.engine.fastestCall.Store(elapsed)
	}
	switch c.recordResult(response, err, sentAt); {
	case errors.Is(err, ErrConnectionLost):
		err = c.backOffAfterFailover()
	case err != nil:
	case response.Failure != nil:
		err = c.handleCallFailure(request, response.Failure, sentAt)
	case response.Call == nil:
		err = errors.New("qgraph: the server answered a call with neither a result nor a failure")
	default:
		c.finishCall(request, response)
		return response.Call, nil
	}
	if err == nil {
		err = errConflict
	}
	return nil, err
}

func (c *functionCall) prepareCall(request *wire.CallRequest) error {
	isFirst := c.sessionServer == nil
	if err := c.updateSessionServer(); err != nil {
		return err
	}
	runtime, sessionServer := c.engine.runtime, c.sessionServer
	c.locator = locator{hints: &c.engine.hints, sessionServer: sessionServer}
	if isFirst {
		request.Shard = wire.DecodeLocation(c.locator.findStoredLocation(request.Key), keyspace.FindShard(request.Key, sessionServer.ShardCount))
	}
	request.Priority = cmp.Or(request.Priority, runtime.GetClusterTime())
	request.SetAttemptID(runtime.GetClusterTime()+uint64(c.retries.timestampOffset.Microseconds()), runtime.DrawRandom())
	request.TimeoutMs = c.getTimeoutMs()
	if timeout := time.Duration(request.TimeoutMs) * time.Millisecond; isFirst && (timeout != 0 || request.MaxQueueDelayMs != 0) {
		if delay := queuedelay.Choose(time.Duration(request.MaxQueueDelayMs)*time.Millisecond, timeout); delay > wire.MaxCallTime/2 {
			c.queueDeadline = runtime.GetMonotonicTime() + delay
		}
	}
	request.IgnoresLocation = c.retries.redirectCount >= maxCallRedirects ||
		time.Duration(c.engine.fastestCall.Load()) >= highLatencyRoundTrip
	if failure := wire.CheckCall(request, sessionServer.ShardCount); failure != nil {
		return ConvertFailure(failure)
	}
	return nil
}

func (c *functionCall) finishCall(request *wire.CallRequest, response *wire.Response) {
	c.stats.Attempts, c.stats.Replayed = int(response.Call.RunCount), response.Call.IsReplayed
	for _, redirect := range response.Redirects {
		c.storeKeyShard(request.Key, redirect.Shard)
	}
	if response.Call.IsCommitted {
		c.engine.runtime.PostAcknowledgement(&wire.Acknowledge{
			AttemptTime: request.AttemptTime, AttemptNonce: request.AttemptNonce, Shard: request.Shard,
		})
	}
}

// handleCallFailure returns nil if request should be sent again.
func (c *functionCall) handleCallFailure(request *wire.CallRequest, failure *wire.Failure, sentAt time.Duration) error {
	directory := keyspace.FindShard(request.Key, c.sessionServer.ShardCount)
	switch {
	case len(failure.Redirects) > 0:
		c.retries.redirectCount++
		request.Shard = failure.Redirects[0].Shard
	case failure.UnavailableShard != nil && *failure.UnavailableShard == request.Shard && request.Shard != directory && !c.hasForgottenLocations:
		request.Shard, c.hasForgottenLocations = directory, true // the key may have left the unavailable shard
	case failure.Code == wire.Code_CODE_STALE, failure.Code == wire.Code_CODE_LOCKED:
		defer c.trace.setPhase(c.trace.enterPhase(phaseRetry))
		return c.backOffAfterLock()
	default:
		defer c.trace.setPhase(c.trace.enterPhase(phaseRetry))
		err := c.handleServerFailure(failure, sentAt, func(uint32) bool { return false })
		if errors.Is(err, ErrOverloaded) && c.engine.runtime.GetMonotonicTime() < c.queueDeadline {
			return c.waitInClient(request)
		}
		return err
	}
	c.storeKeyShard(request.Key, request.Shard)
	return nil
}

// waitInClient precedes the repetition of a refused call that may wait for longer than a server lets it.
func (c *functionCall) waitInClient(request *wire.CallRequest) error {
	c.trace.setPhase(phaseQueue)
	runtime := c.engine.runtime
	delay := refusedCallBackoff.drawDelay(runtime.DrawRandom(), c.refusalCount)
	c.refusalCount++
	err := runtime.Sleep(c.ctx, min(delay, c.queueDeadline-runtime.GetMonotonicTime()), nil)
	if request.MaxQueueDelayMs != 0 {
		request.MaxQueueDelayMs = convertQueueDelay(max(c.queueDeadline-runtime.GetMonotonicTime(), time.Millisecond))
	}
	return err
}

func (c *functionCall) storeKeyShard(key string, shard uint32) {
	c.locator.recordShard(keyspace.HashKey(key), shard, keyspace.FindShard(key, c.sessionServer.ShardCount))
}

// resolveCall learns the outcome of a call whose response was lost or in doubt.
func (c *functionCall) resolveCall(request *wire.CallRequest, sentAt time.Duration) (*wire.CallResult, error) {
	attempt := newAttempt(c.sessionServer.ClusterID, &wire.Commit{
		AttemptTime: request.AttemptTime, AttemptNonce: request.AttemptNonce, RetainingShard: &request.Shard,
	})
	// The floor may have passed the call while it was queued or running (S6).
	elapsed := c.engine.runtime.GetMonotonicTime() - sentAt
	c.retries.timestampOffset = min(2*max(c.retries.timestampOffset, elapsed), wire.MaxCallTime)
	response, err := c.waitForOutcome(attempt, sentAt)
	return &wire.CallResult{Value: response.GetCall().GetValue()}, err
}

func convertFunctionError(failure *wire.FunctionError) error {
	converted := &funcabi.Error{Code: failure.Code, Message: failure.Message}
	for _, sentinel := range Sentinels {
		if sentinel.Code == failure.CauseCode {
			converted.Cause = sentinel.Err
		}
	}
	return converted
}
