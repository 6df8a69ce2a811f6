package sim

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func (s *simulation) readFeedPage(after string) (page *wire.FeedPage, err error) {
	s.startFeedTask(func(c changefeed.Client, t *task) { page, err = c.ReadPage(t, &wire.ReadFeedRequest{After: after}) })
	s.waitForFeedTasks("a read of the change feed")
	return page, err
}

// A cursor must fail if a later commit was never retained, or has been dropped.
func TestCursorBeforeAMissingCommitExpires(t *testing.T) {
	t.Parallel()
	for name, interruption := range map[string]*wire.ChangeRetention{"disabled": nil, "short": {MaxAgeMs: 100, MaxBytes: 1 << 30}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 1, func(seed uint64, _ io.Writer) Result {
				s := startSmallCluster(t, seed)
				setRetention := func(retention *wire.ChangeRetention) {
					s.setRetention(retention)
					s.runFor(time.Second)
				}
				setRetention(s.config.feed.retention)
				first, err := s.readFeedPage(feedcursor.Latest)
				if err != nil {
					return Result{Err: err}
				}
				setRetention(interruption)
				s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put("missing", nil) })
				s.runFor(time.Second + s.config.limits.CheckpointInterval)
				setRetention(s.config.feed.retention)
				if page, err := s.readFeedPage(first.Cursor); !errors.Is(err, txn.ErrCursorExpired) {
					return Result{Err: fmt.Errorf("at %v: got the page %v and the error %s, expected an expired cursor", s.now, page, fmt.Sprint(err))}
				}
				return Result{}
			})
		})
	}
}
