package feed

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

func TestEmptyReceiveTellsWhetherItHasSeenTheEnd(t *testing.T) {
	for _, hasSeenEnd := range []bool{false, true} {
		process := nodestate.NewState(1, 1, &wire.Layout{})
		c := &consumer{table: &consumerTable{environment: &environment{Config: Config{Process: process}}}, stored: &wire.Consumer{}, isReading: true}
		var page *wire.FeedPage
		c.handleReceive(&wire.FeedRequest{Receive: &wire.ReceiveRequest{Receipt: 1}}, func(response *wire.Response) {
			page = new(wire.FeedPage)
			wire.MustDecode(response.Feed.Page, page)
		})
		c.waiting[0].hasSeenEnd = hasSeenEnd
		process.Now += time.Minute
		if c.advance(); page == nil || page.HasMore == hasSeenEnd {
			t.Errorf("with hasSeenEnd=%t the page is %v, expected has_more=%t", hasSeenEnd, page, !hasSeenEnd)
		}
	}
}
