// Package linked holds the functions that this process has registered, for the servers that run inside it.
package linked

import (
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Function is a registered function.
type Function = func(tx *txn.Tx, argument []byte) ([]byte, error)

var functions sync.Map

// Register adds or replaces the function name.
func Register(name string, function Function) { functions.Store(name, function) }

// Find returns the function name, or nil.
func Find(name string) Function {
	stored, _ := functions.Load(name)
	function, _ := stored.(Function)
	return function
}
