package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Each read of a key visits all its subscriptions, so those of closed sessions slow it. The clients of the control have no cache.
func TestClosedSessionsLeaveNoSubscriptionsOfPopularKeys(t *testing.T) {
	t.Parallel()
	const clientCount, keyCount = 100, 70
	err := checkAfterControl(t, func(hasCache bool) error {
		c, keys, cacheBytes := startClusterWithSeparateShards(t), listNumberedKeys("popular/", keyCount), 0
		if c.mustCommit(t, rewriteObjects(keys)); hasCache {
			cacheBytes = 1 << 20
		}
		runClients := func(count int) (elementCount int) {
			for range count {
				reader := c.addClient(cacheBytes)
				reader.sessionServers = c.servers[:1]
				views := c.startClientStream("view", []*client{reader}, 1, time.Nanosecond, func() func(*txn.Tx) error {
					return func(tx *txn.Tx) error {
						_, err := tx.GetMany(keys...)
						return err
					}
				})
				if c.advance(20 * time.Millisecond); len(views.latencies) != 1 {
					t.Fatalf("the read has not committed; its error is %v", views.lastError)
				}
				c.killClient(reader)
			}
			c.advance(10 * time.Second)
			return c.countTableElements()
		}
		before := runClients(clientCount / 10)
		if growth := runClients(clientCount) - before; growth > clientCount*keyCount/4 {
			return fmt.Errorf("%d closed sessions that read %d keys left %d table elements, expected few", clientCount, keyCount, growth)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
