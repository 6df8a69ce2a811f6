package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// No checkpoint has the objects yet, so the first scan waits until their leader has indexed them.
func TestShortScansOfManyNewObjectsDelayNothing(t *testing.T) {
	t.Parallel()
	const objectCount, batchSize, scanCount, scanInterval, timeout = 200_000, 2000, 150, 20 * time.Millisecond, 2 * time.Second
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	for first := 0; first < objectCount; first += batchSize {
		c.commitOnce(func(tx *txn.Tx) (err error) {
			for index := first; index < first+batchSize && err == nil; index++ {
				err = tx.Put(fmt.Sprint("{due}/", index), make([]byte, 200))
			}
			return err
		})
	}
	var latencies []time.Duration
	for index := range scanCount {
		c.startTask(func(running *task) {
			startedAt, client := c.now, &caller{c.loadClients[0], running, timeout}
			err := client.Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				_, err := tx.Scan("{due}/", txn.ScanOptions{Limit: 1})
				return err
			})
			if err == nil {
				err = client.Run(txn.Options{}, func(tx *txn.Tx) error { return tx.Put(fmt.Sprint("other/", index), nil) })
			}
			if latencies = append(latencies, c.now-startedAt); err != nil {
				t.Errorf("scan and update %d: %v", index, err)
			}
		})
		c.advance(scanInterval)
	}
	c.advance(timeout)
	if slowest := findPercentile(latencies, 100); len(latencies) != scanCount || slowest > timeout {
		t.Errorf("%d of %d calls have ended, the slowest after %v; expected all within %v", len(latencies), scanCount, slowest, timeout)
	}
}
