package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// Each transfer creates a counter on the second object, so a view that missed a new counter would see a negative sum.
func TestListedCountersAreCurrentAtOneInstant(t *testing.T) {
	t.Parallel()
	const transferCount = 200
	runQuietScript(t, 4, func(*node.Limits) {}, func(s *simulation) {
		keys := []string{s.findKey(0), s.findKey(1), s.findKey(2)}
		s.expectCommit(s.servers, time.Second, 0, 1)
		writer, reader := s.addClient(0), s.addClient(0)
		writer.sessionServers, reader.sessionServers = s.servers[:1], s.servers[1:2]
		s.startTask(func(t *task) {
			for index := range transferCount {
				if err := writer.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
					return cmp.Or(tx.Add(keys[0], "stock", -1), tx.Add(keys[1], fmt.Sprint("order", index), 1))
				}); err != nil {
					s.failf("transfer %d: %w", index, err)
				}
			}
		})
		viewCount, listedCount := 0, 0
		s.startTask(func(t *task) {
			for ; listedCount < transferCount; viewCount++ {
				var counters []map[string]int64
				err := reader.engine.Run(t, txn.Options{ReadOnly: true}, func(tx *txn.Tx) (err error) {
					counters, err = txn.ListCounters(tx, keys)
					return err
				})
				if err != nil || counters[0]["stock"] != -int64(len(counters[1])) || counters[2] != nil {
					s.failf("got the counters %v and the error %w, expected one order per unit of stock", counters, err)
				}
				listedCount = len(counters[1])
			}
		})
		s.waitUntil("the transfers", 30*time.Second, func() error {
			if listedCount < transferCount {
				return fmt.Errorf("%d counters are listed", listedCount)
			}
			return nil
		})
		if viewCount < transferCount/10 {
			s.failf("%d views have finished beside %d transfers, expected at least %d", viewCount, transferCount, transferCount/10)
		}
	})
}
