package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// publishRestore gives servers a layout with restore.
func (s *simulation) publishRestore(restore *wire.Restore, servers []*server) {
	layout := s.layout.CloneVT()
	layout.Version++
	layout.Restore = restore
	s.layout = layout
	for _, informed := range servers {
		p := informed.processes[0]
		p.handleInput(localSource, func() { p.node.MergeLayout(layout) })
	}
}

// A real server closes its sessions when it learns of a restore, so it must learn before it gets any data. The
// simulator closes none, so the leader alone must refuse the commit.
func TestServerThatMissedTheStartOfARestore(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 1, 8), script: func(s *simulation) {
		s.isInjectingFaults = false
		s.expectCommit(nil, time.Second, s.listShards()...)
		stale := drawElement(s.random, s.listOtherServers(s.listReplicaServers(0)...)...)
		others := s.listOtherServers(stale)
		partitionDuration := drawElement(s.random, 20*time.Millisecond, 40*time.Millisecond, time.Second)
		for _, other := range others {
			s.blockLink(other.id, stale.id, partitionDuration, false)
		}
		s.publishRestore(&wire.Restore{Id: 1}, others)
		s.runFor(partitionDuration)
		for slices.ContainsFunc(others, func(v *server) bool { return !v.processes[0].node.GetLayout().IsRestoring() }) {
			s.runFor(time.Millisecond)
		}

		err := s.runTransaction([]*server{stale}, 2*time.Second, func(tx *txn.Tx) error {
			_, err := tx.Get(s.findKey(0))
			if err == nil && !stale.processes[0].node.GetLayout().IsRestoring() {
				s.failf("server %d returned an object before it knew of the restore", stale.id)
			}
			return errors.Join(err, tx.Put(s.findKey(0), []byte("refused")))
		})
		if err == nil {
			s.failf("a commit succeeded during a restore")
		}
		s.publishRestore(&wire.Restore{Id: 1, IsFinished: true}, s.servers)
		s.runFor(100 * time.Millisecond)
		s.expectCommit(nil, 3*time.Second, s.listShards()...)
	}}.run(t)
}
