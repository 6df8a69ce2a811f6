package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// After maxCallRedirects, a call runs on the shard that it names, even if its key has moved again.
const maxCallRedirects = 3

// A client whose fastest call has taken highLatencyRoundTrip is never redirected. The first call on a moved key then
// commits on one more shard, instead of taking one more round trip.
const highLatencyRoundTrip = 10 * time.Millisecond

// Call runs the deployed function name at the leader of the shard of key, and returns its result. The error
// means what that of Run does. Of options, it uses the idempotency key and Stats.
func (e *Engine) Call(ctx context.Context, options Options, name, key string, argument []byte) ([]byte, error) {
	t := &Tx{engine: e, ctx: ctx, options: Options{IsBackground: options.IsBackground}}
	t.trace = e.startTrace(&options, phaseCommit)
	defer func() { t.trace.writeStats(options.Stats, t.stats) }()
	request := &wire.CallRequest{Name: name, Key: key, Argument: argument}
	if options.HasIdempotencyKey {
		request.IdempotencyKey = &options.IdempotencyKey
	}
	for {
		switch result, err := t.attemptCall(request); {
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
func (t *Tx) attemptCall(request *wire.CallRequest) (*wire.CallResult, error) {
	if err := t.prepareCall(request); err != nil {
		return nil, err
	}
	runtime := t.engine.runtime
	sentAt := runtime.GetMonotonicTime()
	response, sent, err := runtime.Call(t.ctx,
		&wire.Request{Operation: &wire.Request_Call{Call: request}, IsBackground: t.options.IsBackground},
		CallOptions{ClusterID: t.sessionServer.ClusterID, Detour: t.retries.detour})
	t.trace.recordResult(response.GetFailure(), err)
	if err != nil && sent || response.GetFailure().GetCode() == wire.Code_CODE_IN_DOUBT {
		return t.resolveCall(request, sentAt)
	}
	elapsed, fastest := int64(runtime.GetMonotonicTime()-sentAt), t.engine.fastestCall.Load()
	if err == nil && (fastest == 0 || elapsed < fastest) {
		t.engine.fastestCall.Store(elapsed)
	}
	switch t.recordResult(response, err, sentAt); {
	case errors.Is(err, ErrConnectionLost):
		err = t.backOffAfterFailover()
	case err != nil:
	case response.Failure != nil:
		err = t.handleCallFailure(request, response.Failure, sentAt)
	case response.Call == nil:
		err = errors.New("qgraph: the server answered a call with neither a result nor a failure")
	default:
		t.finishCall(request, response)
		return response.Call, nil
	}
	if err == nil {
		err = errConflict
	}
	return nil, err
}

func (t *Tx) prepareCall(request *wire.CallRequest) error {
	if err := t.ctx.Err(); err != nil {
		return err
	}
	sessionServer, err := t.waitForSessionServer()
	switch {
	case err != nil:
		return err
	case t.sessionServer == nil:
		t.sessionServer = sessionServer
		location := t.findStoredLocation(request.Key)
		request.Shard = wire.DecodeLocation(location, keyspace.FindShard(request.Key, sessionServer.ShardCount))
	case t.sessionServer.ClusterID != sessionServer.ClusterID:
		return NewClusterChangedError(t.sessionServer.ClusterID, sessionServer.ClusterID)
	}
	runtime := t.engine.runtime
	t.sessionServer = sessionServer
	request.Priority = cmp.Or(request.Priority, runtime.GetClusterTime())
	request.SetAttemptID(runtime.GetClusterTime()+uint64(t.retries.timestampOffset.Microseconds()), runtime.DrawRandom())
	request.TimeoutMs = t.getTimeoutMs()
	request.IgnoresLocation = t.retries.redirectCount >= maxCallRedirects ||
		time.Duration(t.engine.fastestCall.Load()) >= highLatencyRoundTrip
	if failure := wire.CheckCall(request, sessionServer.ShardCount); failure != nil {
		return ConvertFailure(failure)
	}
	return nil
}

func (t *Tx) finishCall(request *wire.CallRequest, response *wire.Response) {
	t.stats.Attempts, t.stats.Replayed = int(response.Call.RunCount), response.Call.IsReplayed
	for _, redirect := range response.Redirects {
		t.storeKeyShard(request.Key, redirect.Shard)
	}
	if response.Call.IsCommitted {
		t.engine.runtime.PostAcknowledgement(&wire.Acknowledge{
			AttemptTime: request.AttemptTime, AttemptNonce: request.AttemptNonce, Shard: request.Shard,
		})
	}
}

// handleCallFailure returns nil if request should be sent again.
func (t *Tx) handleCallFailure(request *wire.CallRequest, failure *wire.Failure, sentAt time.Duration) error {
	directory := keyspace.FindShard(request.Key, t.sessionServer.ShardCount)
	switch {
	case len(failure.Redirects) > 0:
		t.retries.redirectCount++
		request.Shard = failure.Redirects[0].Shard
	case failure.UnavailableShard != nil && *failure.UnavailableShard == request.Shard && request.Shard != directory && !t.retries.hasForgottenLocations:
		request.Shard, t.retries.hasForgottenLocations = directory, true // the key may have left the unavailable shard
	default:
		return t.handleFailure(failure, sentAt)
	}
	t.storeKeyShard(request.Key, request.Shard)
	return nil
}

func (t *Tx) storeKeyShard(key string, shard uint32) {
	t.recordShard(keyspace.HashKey(key), shard, keyspace.FindShard(key, t.sessionServer.ShardCount))
}

// resolveCall learns the outcome of a call whose response was lost or in doubt.
func (t *Tx) resolveCall(request *wire.CallRequest, sentAt time.Duration) (*wire.CallResult, error) {
	attempt := newAttempt(t.sessionServer.ClusterID, &wire.Commit{
		AttemptTime: request.AttemptTime, AttemptNonce: request.AttemptNonce, RetainingShard: &request.Shard,
	})
	// The floor may have passed the call while it was queued or running (S6).
	elapsed := t.engine.runtime.GetMonotonicTime() - sentAt
	t.retries.timestampOffset = min(2*max(t.retries.timestampOffset, elapsed), wire.MaxCallTime)
	response, err := t.waitForOutcome(attempt, sentAt)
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
