package frontend

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

func TestOnlyAnIdleWatchingClientGetsItsInvalidationsLate(t *testing.T) {
	const idleWatcher, activeWatcher, idleClient = 1, 2, 3
	state := nodestate.NewState(1, 1, &wire.Layout{Shards: []*wire.ReplicaSet{{}}})
	links := link.NewTable(state, nil)
	h := New(state, links, route.NewTable(state, links), nil, func(uint32) int { return 0 }, Limits{WatchBytes: 1 << 20})
	state.Now = time.Hour
	for client := uint32(idleWatcher); client <= idleClient; client++ {
		if h.OpenSession(client, Identity{}); client != idleClient {
			h.Watches.HandleRequest(client, &wire.WatchRequest{Id: 1, Keys: []string{"a"}})
		}
	}
	h.sessions.byClient[activeWatcher].requestedAt = state.Now
	var counts [4]int
	expectCounts := func(expected [4]int) {
		t.Helper()
		h.sessions.sendOverdueInvalidations()
		h.Flush(func(client uint32, batch *wire.ResponseBatch) { counts[client] += len(batch.InvalidatedHashes) })
		if counts != expected {
			t.Fatalf("the clients have got %v invalidations, expected %v", counts, expected)
		}
	}
	for client := range h.sessions.byClient {
		h.sessions.sendInvalidation(client, 7, 1)
	}
	expectCounts([4]int{0, 0, 1, 1})
	h.sessions.openBatch(h.sessions.byClient[idleWatcher]) // as a frame does
	expectCounts([4]int{0, 1, 1, 1})
	h.sessions.sendInvalidation(idleWatcher, 8, 1)
	expectCounts([4]int{0, 1, 1, 1})
	state.Now += invalidationDeferral
	expectCounts([4]int{0, 2, 1, 1})
}
