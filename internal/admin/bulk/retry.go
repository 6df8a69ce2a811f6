package bulk

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const retryTimeout = 2 * time.Minute

// Retry repeats action for up to retryTimeout while the cluster is overloaded or unavailable.
func Retry(action func() error) error {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(rand.N(100 * time.Millisecond)) {
		err := action()
		isTransient := errors.Is(err, txn.ErrOverloaded) || errors.Is(err, txn.ErrUnavailable)
		if !isTransient || time.Now().After(deadline) {
			return err
		}
	}
}
