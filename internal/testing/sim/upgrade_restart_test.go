package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// At cluster version 1 a clean stop writes no stop record, so the next process is a learner.
func TestCleanRestartDuringAnUpgradeWithTwoServersDown(t *testing.T) {
	configure := func(c *config) {
		configureSize(5, 2, 3)(c)
		c.firstClusterVersion, c.takesSnapshots = wire.Version1, false
		c.limits.CacheBytes, c.limits.UnsyncedLogBytes = 16<<20, 64<<20
	}
	scenario{configure: configure, script: func(s *simulation) {
		survivors := s.killTwoOfFive()
		s.expectCommit(survivors, 5*time.Second, s.listShards()...)
		s.waitForCleanStop(survivors[0])
		s.runFor(500 * time.Millisecond)
		s.startProcess(survivors[0], survivors[0].disk)
		s.runFor(2 * time.Second)
		err := s.runTransaction(survivors, 5*time.Second, s.putValue("new", s.listShards()...))
		if err != nil && !errors.Is(err, txn.ErrUnavailable) {
			s.failf("got %w, expected a commit or ErrUnavailable", err)
		}
		knownbug.ExpectFailure(t, err)
	}}.run(t)
}
