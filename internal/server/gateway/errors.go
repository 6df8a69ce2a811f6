package gateway

import (
	"context"
	"errors"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var (
	errConditionFailed = errors.New("qgraph: condition failed")
	errUnauthenticated = errors.New("qgraph: unauthenticated")
)

var errorCodes = []struct {
	sentinel error
	code     connect.Code
}{
	{txn.ErrIndexOutcomeUnknown, connect.CodeUnknown}, // precedes its causes, because proxies retry "unavailable"
	{txn.ErrIndexRequestOutdated, connect.CodeAborted},
	{errConditionFailed, connect.CodeAborted},
	{jsonedit.ErrPatchFailed, connect.CodeAborted},
	{errUnauthenticated, connect.CodeUnauthenticated},
	{txn.ErrBound, connect.CodeFailedPrecondition},
	{txn.ErrNotFound, connect.CodeNotFound},
	{txn.ErrIdempotencyKeyReused, connect.CodeAlreadyExists},
	{txn.ErrUniqueViolation, connect.CodeAlreadyExists},
	{txn.ErrInvalid, connect.CodeInvalidArgument},
	{txn.ErrTooLarge, connect.CodeInvalidArgument},
	{txn.ErrPermissionDenied, connect.CodePermissionDenied},
	{txn.ErrOverloaded, connect.CodeResourceExhausted},
	{txn.ErrUnavailable, connect.CodeUnavailable},
	{txn.ErrClosed, connect.CodeUnavailable},
	{txn.ErrCursorExpired, connect.CodeOutOfRange},
	{changefeed.ErrOutdated, connect.CodeAborted},
	{changefeed.ErrLeaseLost, connect.CodeAborted},
	{txn.ErrOutcomeExpired, connect.CodeOutOfRange},
	{context.DeadlineExceeded, connect.CodeDeadlineExceeded},
	{context.Canceled, connect.CodeCanceled},
}

func findErrorCode(err error) connect.Code {
	if pending, isPending := errors.AsType[*txn.PendingError](err); isPending { // its cause must not pass for an outcome
		if errors.Is(pending.Cause, context.DeadlineExceeded) {
			return connect.CodeDeadlineExceeded
		}
		return connect.CodeUnavailable
	}
	for _, candidate := range errorCodes {
		if errors.Is(err, candidate.sentinel) {
			return candidate.code
		}
	}
	return connect.CodeInternal
}

// convertError returns the API's form of an error of package txn, or nil for nil.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	return connect.NewError(findErrorCode(err), limitMessage(err, 0))
}

// convertCommitError is convertError with a detail that states the outcome. failure, which may be nil, holds
// the failed conditions or patch, if those are the cause.
func convertCommitError(err error, failure *qgraphv1.Failure) error {
	code := findErrorCode(err)
	if failure == nil || !errors.Is(err, errConditionFailed) && !errors.Is(err, jsonedit.ErrPatchFailed) {
		failure = &qgraphv1.Failure{}
	}
	failure.Outcome = qgraphv1.Outcome_OUTCOME_NOT_COMMITTED
	if pending, isPending := errors.AsType[*txn.PendingError](err); isPending {
		// Not "unavailable", which proxies and gRPC clients retry by themselves.
		code, failure.Outcome, failure.Attempt = connect.CodeUnknown, qgraphv1.Outcome_OUTCOME_PENDING, pending.Attempt.String()
	}
	if violation, found := errors.AsType[*txn.UniqueViolationError](err); found {
		failure.UniqueViolation = &qgraphv1.UniqueViolation{Index: violation.Index, Key: violation.Key, ExistingKey: violation.ExistingKey}
	}
	if functionError, isFunctionError := errors.AsType[*funcabi.Error](err); isFunctionError {
		if failure.FunctionCode = functionError.Code; functionError.Cause == nil {
			code = connect.CodeFailedPrecondition
		}
	}
	converted := connect.NewError(code, limitMessage(err, proto.Size(failure)))
	if detail, err := connect.NewErrorDetail(failure); err == nil { // without the detail, the outcome counts as unknown
		converted.AddDetail(detail)
	}
	return converted
}

// limitMessage shortens err's message until it fits in gRPC's trailers beside a detail of detailBytes. The message
// travels twice: percent-encoded, and with the detail in base64.
func limitMessage(err error, detailBytes int) error {
	const maxTrailerBytes = 7 << 10 // of the 8 KiB that clients accept by default
	message, escapedBytes := err.Error(), 0
	for index, character := range message {
		if escapedBytes++; character < ' ' || character > '~' || character == '%' {
			escapedBytes += 3*utf8.RuneLen(character) - 1
		}
		if escapedBytes+(index+detailBytes)*4/3 > maxTrailerBytes {
			return errors.New(message[:index] + "...")
		}
	}
	return err
}
