package sim

import (
	"io"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestSnapshotSurvivesTheMoveOfItsReplica(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, 1)
		configureSize(4, 1, 1)(&s.config)
		return s.runScript(func() {
			s.waitForConvergence()
			err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) error { return tx.Put("pinned", nil) })
			var taken *snapshot.Snapshot
			s.runTask(func(c *client, running *task) {
				if err == nil {
					taken, err = snapshot.New(running, snapshot.Config{Runtime: c, ForEach: visitInOrder})
				}
				if err == nil {
					err = taken.Capture(running)
				}
			})
			if err != nil {
				s.failf("the capture returned: %w", err)
				return
			}
			source := s.waitForLeader(0)
			s.replaceReplica(0, source.server)
			s.waitForConvergence()
			if status := source.node.GetStatus(); len(status.Replicas) > 0 || status.Gauges["snapshots"] == 0 {
				s.failf("%v has %d replicas and %d snapshots, expected only snapshots", source, len(status.Replicas), status.Gauges["snapshots"])
			}
			isFound := false
			s.runTask(func(_ *client, running *task) {
				err = taken.ReadShard(running, 0, func(object *wire.SnapshotObject) error {
					isFound = isFound || object.Key == "pinned"
					return nil
				})
			})
			if err != nil || !isFound {
				s.failf("ReadShard found the object: %t, and returned: %w", isFound, err)
			}
		})
	})
}
