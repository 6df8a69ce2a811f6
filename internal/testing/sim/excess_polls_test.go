package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestLongPollBeyondTheLimitIsRefusedOnlyWithoutTransactions(t *testing.T) {
	t.Parallel()
	const principalPollLimit, waitMs = 512, 20_000
	s := startClusterWithConsumer(t, false)
	c := s.addClient(0)
	c.sessionServers = s.servers[:1]
	feed, cursor := changefeed.Client{Runtime: c}, ""
	s.startTask(func(running *task) {
		page, _ := feed.ReadPage(running, &wire.ReadFeedRequest{After: feedcursor.Latest})
		cursor = page.GetCursor()
	})
	s.runFor(time.Second)
	for range principalPollLimit {
		s.startTask(func(running *task) {
			_, _ = feed.ReadPage(running, &wire.ReadFeedRequest{After: cursor, Prefixes: []string{"idle/"}, WaitMs: waitMs})
		})
	}
	s.runFor(time.Second)
	checkPolls := func(expectedCount int, expectedError error) {
		for index, poll := range []func(*task) (*wire.FeedPage, error){
			func(running *task) (*wire.FeedPage, error) {
				return feed.ReadPage(running, &wire.ReadFeedRequest{After: cursor, WaitMs: waitMs})
			},
			func(running *task) (*wire.FeedPage, error) {
				return feed.ReceiveBatch(running, &wire.ReceiveRequest{Consumer: consumerName, WaitMs: waitMs})
			},
		} {
			page, err := new(wire.FeedPage), errors.New("it still waits")
			s.startTask(func(running *task) { page, err = poll(running) })
			if s.runFor(3 * time.Second); len(page.GetTransactions()) != expectedCount || !errors.Is(err, expectedError) {
				t.Errorf("poll %d returned {%v} and %v, expected %d transactions and %v", index, page, err, expectedCount, expectedError)
			}
		}
	}
	checkPolls(0, txn.ErrOverloaded)
	s.commitTruck(t, "truck/1")
	checkPolls(1, nil)
}
