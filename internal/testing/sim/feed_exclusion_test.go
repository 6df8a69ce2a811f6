package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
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
		s.restartReplicasFromCheckpoints()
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

// The history of a key must not pass an excluded commit, however late the servers learn that the exclusion has ended.
func TestKeyHistoryFailsAfterALateExcludedCommit(t *testing.T) {
	t.Parallel()
	retention := newExcludingRetention()
	retention.ExcludedPrefixes = append(retention.ExcludedPrefixes, "pos/")
	runFeedScript(t, retention, func(s *feedScript) {
		leader, _ := s.findRoles()
		s.metadata.staleServers = s.servers
		s.setRetention(newExcludingRetention())
		s.runFor(30 * time.Second)
		cursor, beforeUs := s.getLatestCursor(), s.readWallTime(leader)
		s.commitNamedKey(leader, "pos/1")
		s.metadata.staleServers = nil
		s.runFor(5 * time.Second)
		afterUs := s.readWallTime(leader)
		s.commitNamedKey(leader, "pos/1")
		s.commitNamedKey(leader, "gps/1")
		s.commitNamedKey(leader, "load/1")
		expectHistories := func() {
			s.expectHistory(&wire.ReadFeedRequest{Key: "pos/1", SinceUs: beforeUs}, 0, txn.ErrCursorExpired)
			s.expectHistory(&wire.ReadFeedRequest{Key: "pos/1", After: cursor}, 0, txn.ErrCursorExpired)
			s.expectHistory(&wire.ReadFeedRequest{Key: "pos/1", SinceUs: afterUs}, 1, nil)
			s.expectHistory(&wire.ReadFeedRequest{Key: "pos/1", After: feedcursor.Earliest}, 1, nil)
			s.expectHistory(&wire.ReadFeedRequest{Key: "load/1", SinceUs: beforeUs}, 1, nil)
		}
		expectHistories()
		s.restartReplicasFromCheckpoints()
		expectHistories()
	})
}

// readWallTime returns the time of a new commit of sessionServer.
func (s *feedScript) readWallTime(sessionServer *server) int64 {
	cursor := s.getLatestCursor()
	s.commitKey(sessionServer)
	page, err := s.readFeedPage(cursor)
	if err != nil || len(page.Transactions) != 1 {
		s.failf("the feed has the page %v and the error %s, expected one transaction", page, fmt.Sprint(err))
	}
	return page.Transactions[0].WallTimeUs
}

func (s *feedScript) expectHistory(request *wire.ReadFeedRequest, expectedCount int, expectedErr error) {
	s.startFeedTask(func(c changefeed.Client, t *task) {
		if page, err := c.ReadPage(t, request); !errors.Is(err, expectedErr) || len(page.GetTransactions()) != expectedCount {
			s.failf("the read %v has %d transactions and the error %s, expected %d and %s",
				request, len(page.GetTransactions()), fmt.Sprint(err), expectedCount, fmt.Sprint(expectedErr))
		}
	})
	s.waitForFeedTasks("the read of a key's history")
}

func (s *feedScript) restartReplicasFromCheckpoints() {
	for _, v := range s.listReplicaServers(0) {
		p := v.processes[0]
		p.handleInput(localSource, func() { p.node.RequestCheckpoint(func() {}) })
		s.runFor(time.Second)
		s.killServer(v, false, time.Second)
		s.runFor(5 * time.Second)
	}
}
