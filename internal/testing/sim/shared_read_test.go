package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Every update reads one settings object, which is written now and then. The readers must not queue for it.
func TestReadersOfAWrittenObjectDoNotQueue(t *testing.T) {
	t.Parallel()
	for _, writeRate := range []float64{2, 20} {
		t.Run(fmt.Sprint(writeRate, " writes a second"), func(t *testing.T) {
			t.Parallel()
			s := startContendedCluster(t, 500*time.Microsecond)
			readers := &openLoad{rate: 5000, draw: func() func(*txn.Tx) error {
				key := fmt.Sprint("shipment/", s.random.Uint64())
				return func(tx *txn.Tx) error {
					_, err := tx.GetMany("settings")
					return errors.Join(err, tx.Put(key, nil))
				}
			}}
			writers := &openLoad{rate: writeRate, draw: func() func(*txn.Tx) error { return rewriteObjects([]string{"settings"}) }}
			s.runOpenLoads(t, 4*time.Second, 4, readers, writers)
		})
	}
}
