package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A front end sends its waiting requests again after each reset of the link.
func TestCopiesOfAWaitingLockRequestAreQueuedOnce(t *testing.T) {
	t.Parallel()
	const copyCount = 4000
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	c.advance(time.Second)
	newRequest := func(id uint64) *wire.ShardRequest {
		return &wire.ShardRequest{Id: id, Lock: &wire.ShardLock{Transaction: id, Priority: id, Keys: []string{c.findKey(0)}}}
	}
	requests := append([]*wire.ShardRequest{newRequest(1)}, slices.Repeat([]*wire.ShardRequest{newRequest(2)}, copyCount)...)
	responseCount, isSent := 0, false
	c.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
		if !isSent && batch.TargetIncarnation == c.findLeader(0).incarnation {
			isSent, batch.Messages = true, append(batch.Messages, wire.Encode(&wire.Messages{ShardRequests: requests})...)
			return
		}
		var messages wire.Messages
		c.decodeMessage(batch.Messages, &messages)
		for _, response := range messages.ShardResponses {
			if response.Id == 2 {
				if responseCount++; response.Failure != nil && responseCount == 1 {
					t.Errorf("the waiting request got %v, expected a grant", response.Failure)
				}
			}
		}
	}
	c.advance(2 * time.Second)
	if responseCount != 1 {
		t.Errorf("the waiting request got %d responses, expected 1", responseCount)
	}
}
