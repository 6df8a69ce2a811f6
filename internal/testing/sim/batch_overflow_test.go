package sim

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// One member raises a counter to MaxInt64. The next one subtracts that twice, which is refused outside a batch.
func TestEarlierMemberHidesNoOverflowOfDeltas(t *testing.T) {
	t.Parallel()
	scenario{configure: func(c *config) {
		configureSize(3, 1, 8)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots, c.limits.RequestsPerClient = 1, 0, false, 1024
	}, counters: []string{"sim_batches"}, script: func(s *simulation) {
		c := s.addClient(1 << 20)
		for range 12 {
			for index := range 8 {
				s.startTask(func(running *task) {
					subtractionCount := 0
					err := (&caller{client: c, task: running}).Run(txn.Options{}, func(tx *txn.Tx) error {
						objects, err := tx.GetMany("hot")
						if err != nil {
							return err
						}
						length := len(objects[0].Value)
						err = tx.Put("hot", append(slices.Clone(objects[0].Value), 0))
						if subtractionCount = length % 2 * (1 + index%2); subtractionCount == 0 {
							return errors.Join(err, tx.Add("hot", "n", math.MaxInt64))
						}
						for range subtractionCount {
							err = errors.Join(err, tx.Add("hot", "n", -math.MaxInt64))
						}
						return err
					})
					if errors.Is(err, txn.ErrBound) != (subtractionCount == 2) {
						s.failf("a transaction that subtracts MaxInt64 %d times returned %v", subtractionCount, err)
					}
				})
			}
			s.runFor(400 * time.Millisecond)
		}
	}}.run(t)
}
