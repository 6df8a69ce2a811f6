package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/txn"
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
	return c.update(func(tx *qgraph.Tx) error { return function((*txn.Tx)(tx)) }, func(o *txn.Options) { *o = options })
}

func (c timedClient) Resolve(attempt txn.Attempt) (committed bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	return c.client.Resolve(ctx, attempt)
}

// errPending stands for every *qgraph.PendingError in the counts of errors.
var errPending = errors.New("pending")

// classifyError returns the sentinel of an error that a fault or an overload may cause.
func classifyError(err error) (class error, isExpected bool) {
	if _, isPending := errors.AsType[*qgraph.PendingError](err); isPending {
		return errPending, true
	}
	for _, class := range []error{qgraph.ErrUnavailable, qgraph.ErrOverloaded, context.DeadlineExceeded} {
		if errors.Is(err, class) {
			return class, true
		}
	}
	return err, err == nil
}
