package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// timedClient implements checkload.Client with the public API.
type timedClient struct {
	client  *qgraph.Client
	timeout time.Duration
}

func (c timedClient) update(function func(*qgraph.Tx) error, options ...qgraph.TxOption) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	return c.client.Update(ctx, function, options...)
}

func (c timedClient) Run(options txn.Options, function func(*txn.Tx) error) error {
	err := c.update(func(tx *qgraph.Tx) error { return function((*txn.Tx)(tx)) }, func(o *txn.Options) { *o = options })
	return convertPendingError(err)
}

// convertPendingError gives a *qgraph.PendingError the type that the workloads expect.
func convertPendingError(err error) error {
	if pending, isPending := errors.AsType[*qgraph.PendingError](err); isPending {
		return &txn.PendingError{Attempt: txn.Attempt(pending.Attempt), Cause: pending.Cause}
	}
	return err
}

func (c timedClient) Resolve(attempt txn.Attempt) (committed bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	return c.client.Resolve(ctx, qgraph.Attempt(attempt))
}

func (c timedClient) Call(options txn.Options, name, key string, argument []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	result, err := c.client.Call(ctx, name, key, argument, func(o *txn.Options) { *o = options })
	return result, convertPendingError(err)
}

func (c timedClient) ResolveCall(attempt txn.Attempt) (result []byte, committed bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	return c.client.ResolveCall(ctx, qgraph.Attempt(attempt))
}

// errPending stands for every *qgraph.PendingError in the counts of errors.
var errPending = errors.New("pending")

// classifyError returns the sentinel of an error that a fault or an overload may cause.
func classifyError(err error) (class error, isExpected bool) {
	if _, isPending := errors.AsType[*txn.PendingError](convertPendingError(err)); isPending {
		return errPending, true
	}
	for _, class := range []error{qgraph.ErrUnavailable, qgraph.ErrOverloaded, context.DeadlineExceeded} {
		if errors.Is(err, class) {
			return class, true
		}
	}
	return err, err == nil
}
