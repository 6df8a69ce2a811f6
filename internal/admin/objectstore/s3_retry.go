package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	defaultStallTimeout = 30 * time.Second
	defaultRetryTimeout = 2 * time.Minute
	// firstRetryTimeout applies until the service has answered, so that a wrong endpoint or missing credentials fail soon.
	firstRetryTimeout = 3 * time.Second
	minRetryDelay     = 50 * time.Millisecond
	maxRetryDelay     = 5 * time.Second
)

// errFileReplaced is permanent: the start of the file has been returned already.
var errFileReplaced = errors.New("the file was replaced during its download, or the service ignores the Range header")

// retryPolicy repeats the requests of one store. The client library repeats none: it would miss failures within a response body.
type retryPolicy struct {
	// stallTimeout bounds the wait for the next part of a response.
	stallTimeout time.Duration
	// retryTimeout bounds the time from a request's first failure to its last attempt.
	retryTimeout time.Duration
	hasResponse  atomic.Bool
}

// isTransient reports whether another attempt may succeed. That is so for every error other than a refusal by the service.
func isTransient(err error) bool {
	var response minio.ErrorResponse
	if !errors.As(err, &response) {
		return !errors.Is(err, errFileReplaced)
	}
	switch status := response.StatusCode; {
	case response.Code == "RequestTimeout", response.Code == "ExpiredToken", response.Code == "InternalError":
		return true
	case status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		return true
	default:
		return status >= http.StatusInternalServerError && status != http.StatusNotImplemented
	}
}

// isRegionCorrection reports whether the client library may have learned the bucket's region from err, for its next request.
func isRegionCorrection(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Region != "" && slices.Contains([]string{minio.AuthorizationHeaderMalformed, minio.InvalidRegion, minio.AccessDenied}, response.Code)
}

// repeatRequest calls send until it succeeds or fails permanently, with exponential backoff.
func (p *retryPolicy) repeatRequest(ctx context.Context, send func() error) error {
	var firstFailureAt time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := send()
		if isRegionCorrection(err) {
			err = send()
		}
		if err == nil || errors.As(err, new(minio.ErrorResponse)) {
			p.hasResponse.Store(true)
		}
		if err == nil || ctx.Err() != nil || !isTransient(err) {
			return err
		}
		if firstFailureAt.IsZero() {
			firstFailureAt = time.Now()
		}
		timeout := p.retryTimeout
		if !p.hasResponse.Load() {
			timeout = min(timeout, firstRetryTimeout)
		}
		if time.Since(firstFailureAt) >= timeout {
			// Not wrapped, because a reader of a file would take io.ErrUnexpectedEOF for its truncation.
			return fmt.Errorf("requests to S3 have failed for %v: %s", timeout, err.Error())
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, after the failure: %s", ctx.Err(), err.Error())
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
	}
}

// startStallTimer calls cancel after stallTimeout.
func (p *retryPolicy) startStallTimer(cancel context.CancelCauseFunc) *time.Timer {
	return time.AfterFunc(p.stallTimeout, func() { cancel(fmt.Errorf("S3 has not continued a response within %v", p.stallTimeout)) })
}

// repeatWithStallTimeout is repeatRequest. An attempt fails once stallTimeout has passed since its start, its last response or its last
// call of resetTimeout.
func (p *retryPolicy) repeatWithStallTimeout(ctx context.Context, send func(ctx context.Context, resetTimeout func()) error) error {
	return p.repeatRequest(ctx, func() error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := p.startStallTimer(cancel)
		defer timer.Stop()
		// A response that stalls or ends early is an answer too, and so is a page of a listing without keys.
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() {
			p.hasResponse.Store(true)
			timer.Reset(p.stallTimeout)
		}})
		err := send(ctx, func() { timer.Reset(p.stallTimeout) })
		return cmp.Or(context.Cause(ctx), err) // a canceled listing may end without an error
	})
}
