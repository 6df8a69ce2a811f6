package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newExcludingRetention() *wire.ChangeRetention {
	retention := newRetention(time.Hour, 1<<30)
	retention.ExcludedPrefixes = []string{"gps/"}
	return retention
}

func (s *feedScript) expectCompleteReadError(cursor string, expected error) {
	s.startFeedTask(func(c changefeed.Client, t *task) {
		if _, err := c.ReadPage(t, &wire.ReadFeedRequest{After: cursor, IsComplete: true}); !errors.Is(err, expected) {
			s.failf("the read of a backup has the error %w, expected %w", err, expected)
		}
	})
	s.waitForFeedTasks("the read of a backup")
}

// A backup must not pass a commit that was excluded, also after the exclusion has ended and all servers have restarted.
func TestExcludedCommitEndsOnlyTheCursorsOfBackups(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newExcludingRetention(), func(s *feedScript) {
		leader, _ := s.findRoles()
		cursor := s.getLatestCursor()
		s.commitNamedKey(leader, "gps/1")
		s.committedKeys = nil
		s.commitKey(leader)
		s.expectCompleteReadError(cursor, txn.ErrInvalid)
		s.setRetention(newRetention(time.Hour, 1<<30))
		for _, v := range s.listReplicaServers(0) {
			p := v.processes[0]
			p.handleInput(localSource, func() { p.node.RequestCheckpoint(func() {}) })
			s.runFor(time.Second)
			s.killServer(v, false, time.Second)
			s.runFor(5 * time.Second)
		}
		s.expectCommittedKeys(cursor)
		s.expectCompleteReadError(cursor, txn.ErrCursorExpired)
		s.expectCompleteReadError(s.getLatestCursor(), nil)
	})
}

func TestServerWithAStaleExclusionOmitsNoChange(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newExcludingRetention(), func(s *feedScript) {
		_, followers := s.findRoles()
		s.metadata.staleServers = followers[:1]
		s.setRetention(newRetention(time.Hour, 1<<30))
		s.runFor(time.Second)
		cursor := s.getLatestCursor()
		s.runAfter(time.Second, func() { s.metadata.staleServers = nil })
		s.commitNamedKey(followers[0], "gps/1")
		s.expectCommittedKeys(cursor)
	})
}
