package connpool

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestLostShardPausesOnlyTheRoutingOfRepeatedCommits(t *testing.T) {
	var pause routingPause
	var now int64
	repeated := &wire.Request{Operation: &wire.Request_Commit{Commit: &wire.Commit{RetryCount: 1}}}
	refuse := func(shard uint32, isFromSessionServer, expectsPause bool) {
		t.Helper()
		pause.recordRefusal(&wire.Failure{Code: wire.Code_CODE_UNAVAILABLE, UnavailableShard: &shard}, isFromSessionServer, now)
		if isPaused := pause.includes(newRead(), now); isPaused != expectsPause || !pause.includes(repeated, now) {
			t.Errorf("a read is paused: %v, expected %v; a repeated commit: %v", isPaused, expectsPause, pause.includes(repeated, now))
		}
	}
	refuse(1, false, true)
	refuse(2, false, true)
	refuse(1, true, true) // the server that has refused shard 2 may be cut off
	refuse(2, true, false)
	refuse(1, false, false)
	if now += int64(timeouts.Outage); pause.includes(repeated, now) {
		t.Error("the pause has not ended")
	}
	refuse(1, false, true) // the shard may have returned
}
