package watch

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Each session server stays within its own limit, and all their keys are on one shard.
func TestLeaderBoundsTheSubscriptionsOfAllSessionServers(t *testing.T) {
	const serverCount, keyCount, limitBytes = 20, 300, 64 << 10
	h := newHarness(limitBytes)
	shard := h.findShard(listTaggedKeys("", 1)[0])
	for server := range uint32(serverCount) {
		keys := listTaggedKeys(fmt.Sprint(server), keyCount)
		h.sendToPublisher(testServer+1+server, &wire.WatchSubscription{Stream: 1, OpensStream: true, Sequence: 1, Shard: shard, Keys: keys})
		h.tickPublisher()
	}
	held := new(wire.WatchRequest)
	for subscribed := range h.publisher.shards[shard].table.subscribers {
		held.Keys = append(held.Keys, subscribed.text)
	}
	var violation error
	if heldBytes := measureTargets(held); heldBytes > 4*limitBytes {
		violation = fmt.Errorf("the leader holds subscriptions of %d bytes, expected at most 4 times the %d of one session server", heldBytes, limitBytes)
	}
	knownbug.ExpectFailure(t, violation)
}
