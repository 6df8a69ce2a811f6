package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func TestSweepThatHasBegunDeletesNothingAfterAPause(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
		indexes := &indexAdministration{simulation: s, pageSize: 4}
		definition := &wire.IndexDefinition{Name: "leases", Prefix: "lease/", Fields: []string{"end:time"}, ExpireAfterSeconds: new(uint32(0))}
		indexes.runToCompletion("the build", &wire.IndexRequest{Create: definition})
		s.checkClientError(s.runTransaction(nil, 0, func(tx *txn.Tx) error { return tx.Put("lease/1", []byte(`{"end":"2001-01-01"}`)) }))
		var x *index.Index
		s.runTask(func(c *client, t *task) {
			expiring, err := indexes.newBuilder(c).WaitForExpiringIndexes(t)
			if err != nil {
				s.failf("the set-up failed: %w", err)
			}
			x = expiring[0]
		})
		for expectedCount, request := range []*wire.IndexRequest{{PauseExpiry: &definition.Name}, {ResumeExpiry: &definition.Name}} {
			indexes.runToCompletion("the request", request)
			s.runTask(func(c *client, t *task) {
				deletedCount, err := indexes.newBuilder(c).DeleteExpired(t, x, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
				if deletedCount != expectedCount || err != nil {
					s.failf("after %v, the sweep deleted %d objects and returned %v, expected %d", request, deletedCount, err, expectedCount)
				}
			})
		}
	})
}
