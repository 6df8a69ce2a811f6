package callworker

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
)

// maxErrorBytes bounds the code and the message of a function's error.
const maxErrorBytes = 16 << 10

// call is a request in progress, and the txn.Options.Tag of its transaction. One goroutine or batch owns it at a time.
type call struct {
	request  *wire.CallRequest
	reply    func(*wire.Response)
	deadline time.Duration
	function Function // nil until the first run
	slot     slot
	waiting  waitingReservation
	isShed   bool // the worker has refused it because of an overload

	wasLeader      bool // of request.Shard, at the last run
	isLocated      bool
	hasWaited      bool   // a run has called Wait
	keyShard       uint32 // valid once isLocated
	longestRunTime time.Duration
	runCount       int
	stats          txn.Stats // of the last txn.Engine.Run
	result         []byte    // of the last run

	sequenced     sequencer.Transaction
	functionError error // of the last run that the sequencer has taken

	// The goroutine that commits a batch sets these for all its calls.
	isInAttempt atomic.Bool // an attempt has carried the writes of the last run
	isRefused   atomic.Bool // the retaining shard will never vote for the call again
}

func (c *call) buildOptions(sequence txn.Sequence) txn.Options {
	request := c.request
	options := txn.Options{
		Tag: c, Stats: &c.stats, Caller: request.Caller.GetName(), Sequence: sequence, Priority: request.Priority,
		WaitingMemory: &c.waiting,
		Annotation:    request.Annotation, Slot: &c.slot, Principal: request.Caller.GetName(), MaxQueueDelay: time.Duration(request.MaxQueueDelayMs) * time.Millisecond,
	}
	if request.Caller.GetIsRestricted() {
		options.Rights = auth.ConvertCaller(request.Caller)
	}
	if request.IdempotencyKey != nil {
		digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %s", request.Name, request.Key, request.Argument))
		options.IdempotencyKey, options.HasIdempotencyKey = *request.IdempotencyKey, true
		options.IdempotencyPrefix = auth.ConvertCaller(request.Caller).GetIdempotencyPrefix()
		options.RequestDigest, options.Result = base64.RawURLEncoding.EncodeToString(digest[:16]), &c.result
	}
	return options
}

// finishCall answers c, whose transaction has ended with err. Unless the response has CODE_IN_DOUBT, it tells whether
// the call has committed.
func (w *Worker) finishCall(c *call, err error) {
	isComplete := err == nil || convertFunctionError(err) != nil
	if isComplete && !c.isInAttempt.Load() {
		w.admission.recordReadOnlyCall(c)
	}
	c.slot.finish(isComplete)
	if c.reply(c.buildResponse(err)); c.function != nil {
		c.function.Release()
	}
}

func (c *call) buildResponse(err error) *wire.Response {
	answer := new(struct {
		response wire.Response
		result   wire.CallResult
	})
	response, result := &answer.response, &answer.result
	response.Call, result.RunCount, result.IsReplayed = result, uint32(c.runCount), c.stats.Replayed
	if err == nil {
		result.Value, result.IsCommitted = c.result, c.isInAttempt.Load() && !c.stats.Replayed
	} else if result.Error = convertFunctionError(err); result.Error == nil {
		return &wire.Response{Failure: c.convertError(err)}
	}
	if c.isLocated && c.keyShard != c.request.Shard {
		response.Redirects = wire.NewCallRedirect(c.request.Key, c.keyShard).Redirects
	}
	return response
}

// convertFunctionError returns nil unless err is the function's own. One that only passes on a timeout or an
// outage is not, because the client may avoid that through another server. Nor is a server's refusal of a written value,
// which the caller may lack the right to read.
func convertFunctionError(err error) *wire.FunctionError {
	failure, found := errors.AsType[*funcabi.Error](err)
	_, isRefusal := errors.AsType[*txn.ObjectError](err)
	if !found || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) ||
		isRefusal && failure.Code == funcabi.FindSentinelCode(err, txn.Sentinels) ||
		failure.Code == funcabi.CodeUnavailable && errors.Is(err, txn.ErrUnavailable) {
		return nil
	}
	limitText := func(text string) string { return strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "\uFFFD") }
	return &wire.FunctionError{
		Code: limitText(failure.Code), Message: limitText(failure.Message),
		CauseCode: funcabi.FindSentinelCode(err, txn.Sentinels),
	}
}

// longRunTime is the time after which a stopped run counts as too large.
const longRunTime = wire.MaxCallTime * 9 / 10

func (c *call) convertError(err error) *wire.Failure {
	_, isPending := errors.AsType[*txn.PendingError](err)
	switch failure := txn.ConvertError(err); {
	case isPending || errors.Is(err, errInDoubt) || c.isRefused.Load():
		return wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the outcome of the call is not known yet")
	case errors.Is(err, errKeyMoved):
		return wire.NewCallRedirect(c.request.Key, c.keyShard)
	case failure != nil:
		failure.IsSaturated = c.isShed
		return failure
	case c.longestRunTime > longRunTime:
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"one run of function %s, with its reads, has reached the limit of %v", c.request.Name, wire.MaxCallTime)
	}
	return wire.NewFailure(wire.Code_CODE_RETRY, "function %s was stopped: %v", c.request.Name, err)
}
