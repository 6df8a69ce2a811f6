package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The large add would violate the bounds of the small ones, of which some are always undecided.
func TestAddIsNotStarvedByLaterBoundedAdds(t *testing.T) {
	t.Parallel()
	const depotKey, counter, capacity = "depot", "free", 1000
	for _, shards := range [][]int{nil, {0, 1}} {
		s := startSingleLeaderCluster(t)
		s.mustCommit(t, func(tx *txn.Tx) error { return errors.Join(tx.Put(depotKey, nil), tx.Add(depotKey, counter, capacity)) })
		for worker := range 24 {
			c := s.addClient(0)
			c.startTask(func(running *task) {
				var err error
				for delta := int64(-1); err == nil && running.sleep(s.random.drawAround(100*time.Microsecond)) == nil; delta = -delta {
					err = c.engine.Run(running, txn.Options{}, func(tx *txn.Tx) error {
						return errors.Join(tx.Put(fmt.Sprint("truck/", worker), nil), tx.Add(depotKey, counter, delta, txn.Min(0)))
					})
				}
			})
		}
		s.runFor(20 * time.Millisecond)
		err := s.runTransaction(nil, 500*time.Millisecond, func(tx *txn.Tx) error {
			return errors.Join(s.putValue("", shards...)(tx), tx.Add(depotKey, counter, -2*capacity))
		})
		if err != nil {
			t.Errorf("the add with writes on shards %v returned %v", shards, err)
		}
	}
}
