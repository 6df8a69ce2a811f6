package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func TestBatchHidesNoValueThatAnIndexRefuses(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
		const workerCount, updatesPerWorker = 12, 20
		indexes := &indexAdministration{simulation: s, pageSize: 4}
		indexes.runToCompletion("the build", &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "due", Prefix: "load/", Fields: []string{"due:time"}}})
		c, updateCount := s.addClient(0), 0
		for worker := range workerCount {
			c.startTask(func(t *task) {
				for number := range updatesPerWorker {
					due, expected := "2030-01-08", error(nil)
					if worker < 3 && number%4 == worker {
						due, expected = "2030-01-08 14:00", txn.ErrInvalid
					}
					err := c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
						_, err := tx.GetMany("load/hot")
						return errors.Join(err, tx.Put("load/hot", fmt.Appendf(nil, `{"due":%q,"worker":%d}`, due, worker)))
					})
					if !errors.Is(err, expected) {
						s.failf("the update with due %q returned %v, expected %v", due, err, expected)
					}
					updateCount++
				}
			})
		}
		s.waitUntil("the updates", 30*time.Second, func() error {
			if updateCount < workerCount*updatesPerWorker {
				return fmt.Errorf("%d have returned", updateCount)
			}
			return nil
		})
	})
}
