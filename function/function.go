// Package function declares transactions that run on the servers, next to their data.
//
// A package registers its functions in init, "qgraph function deploy DIR" installs them, and qgraph.Client.Call
// runs one in a single round trip. A function is ordinary Go, so a test runs it through qgraph.Client.Update.
//
// On a server, every run starts from the state that the package had after init, and has no files or network.
package function

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
)

// Limits of one call. Exceeding one fails with qgraph.ErrTooLarge.
const (
	MaxArgumentBytes = funcabi.MaxArgumentBytes
	MaxResultBytes   = funcabi.MaxResultBytes
)

// Register makes fn callable as name once its package is deployed. Like the function of an Update, fn commits
// its writes if it returns no error, and may be rerun.
//
// name has 1 to 128 letters, digits, "_", "." or "-". Register panics if name is invalid or fn is nil. A package
// that registers a name twice cannot be deployed.
func Register(name string, fn func(tx *qgraph.Tx, argument []byte) ([]byte, error)) {
	if err := funcabi.CheckName(name); err != nil {
		panic("function.Register: " + err.Error())
	}
	if fn == nil {
		panic(fmt.Sprintf("function.Register: the function %q is nil", name))
	}
	exportFunction(name, fn)
}

// RegisterJSON is Register for a function whose argument and result are JSON. An empty argument is the zero A,
// and one that does not decode fails the call with qgraph.ErrInvalid.
func RegisterJSON[A, R any](name string, fn func(tx *qgraph.Tx, argument A) (R, error)) {
	Register(name, func(tx *qgraph.Tx, encoded []byte) ([]byte, error) {
		var argument A
		if len(encoded) > 0 {
			if err := fastjson.Unmarshal(encoded, &argument); err != nil {
				return nil, fmt.Errorf("%w: decode the argument of %s as JSON: %w", qgraph.ErrInvalid, name, err)
			}
		}
		result, err := fn(tx, argument)
		if err != nil {
			return nil, err
		}
		return fastjson.Marshal(&result)
	})
}
