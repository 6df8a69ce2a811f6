package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The TypeScript client's test of the same updates runs on real processes, and so has no such timeout.
func TestSimultaneousUpdatesOfAnIndexedObjectEndWithinTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	const updateCount, timeout = 400, 10 * time.Second
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	indexes := &indexAdministration{simulation: c.simulation, pageSize: 4}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, IsUnique: true}})
	c.commitOnce(func(tx *txn.Tx) error { return errors.Join(putSlot(tx, "slot/taken", 0), putSlot(tx, "slot/hot", 1)) })
	finishedCount := 0
	for index := range updateCount {
		slot, expected := 1, error(nil)
		if index%40 == 20 {
			slot, expected = 0, txn.ErrUniqueViolation
		}
		c.startTask(func(running *task) {
			err := (&caller{c.loadClients[0], running, timeout}).Run(txn.Options{}, func(tx *txn.Tx) error {
				_, err := tx.Get("slot/hot")
				return errors.Join(err, tx.Put("slot/hot", fmt.Appendf(nil, `{"slot":%d,"update":%d}`, slot, index)))
			})
			if finishedCount++; !errors.Is(err, expected) {
				t.Errorf("update %d returned %v, expected %v", index, err, expected)
			}
		})
	}
	if c.advance(timeout); finishedCount != updateCount {
		t.Errorf("%d of %d updates have ended after %v", finishedCount, updateCount, timeout)
	}
}
