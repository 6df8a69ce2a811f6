package connpool

import (
	"testing"
	"testing/synctest"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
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

func TestRefusalByTheSessionServerEndsThePauseOfRouting(t *testing.T) {
	runWithSessionServer(t, func(t *testing.T, sessionServer *Connection) {
		p := sessionServer.pool
		refusal := &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_UNAVAILABLE, UnavailableShard: new(uint32)}}
		isPaused := func() bool { return p.pause.includes(newRead(), int64(p.environment.GetMonotonicTime())) }
		if p.checkUnavailable(refusal, false); !isPaused() {
			t.Fatal("the refusal by another server has not paused direct routing")
		}
		go func() { _, _, _ = p.routeCall(t.Context(), sessionServer, newRead(), txn.CallOptions{}) }()
		refusal.Id = receiveBatch(t, sessionServer).Requests[0].Id
		if err := sessionServer.HandleBatch(wire.Encode(&wire.ResponseBatch{Responses: []*wire.Response{refusal}})); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); isPaused() {
			t.Error("direct routing is still paused after the session server has refused the same shard")
		}
	})
}
