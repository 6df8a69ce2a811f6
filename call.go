//go:build !wasip1

package qgraph

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Call runs the deployed function name (see package function) as one transaction, on the server that leads the
// object key, and returns the function's result. The function may use any objects; it is fastest if they are
// stored with key, which need not exist.
//
// The error means what that of Update does. A failure of the function is a *function.Error. After a *PendingError,
// ResolveCall returns the outcome and the result. With WithIdempotencyKey, a repeated call returns the result of the
// one that committed, or ErrIdempotencyKeyReused if that had another name, key or argument.
func (c *Client) Call(ctx context.Context, name, key string, argument []byte, opts ...TxOption) ([]byte, error) {
	options := txn.Options{Name: name}
	c.applyOptions(&options, opts)
	result, err := c.session.Engine.Call(ctx, options, name, key, argument)
	return result, c.finishTransaction(ctx, "Call", &options, err)
}

// ResolveCall is Resolve for the PendingError of a Call. If the call has committed, it also returns its result.
func (c *Client) ResolveCall(ctx context.Context, attempt Attempt) (result []byte, committed bool, err error) {
	return c.session.Engine.ResolveCall(ctx, txn.Attempt(attempt))
}
