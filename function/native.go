//go:build !wasip1

package function

import (
	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/linked"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// GetCaller returns the name of the token or certificate that called the function, which the server has verified.
// It is "" on a cluster without authentication.
func GetCaller(tx *qgraph.Tx) string { return txn.GetCaller((*txn.Tx)(tx)) }

// WithCaller sets the result of GetCaller for a function that a test runs through Update or View. Call ignores it.
func WithCaller(name string) qgraph.TxOption {
	return func(options *txn.Options) { options.Caller = name }
}

// exportFunction lets the clusters of package qgraphtest call fn.
func exportFunction(name string, fn func(*qgraph.Tx, []byte) ([]byte, error)) {
	linked.Register(name, func(tx *txn.Tx, argument []byte) ([]byte, error) { return fn((*qgraph.Tx)(tx), argument) })
}
