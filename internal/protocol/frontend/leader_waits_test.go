package frontend

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const delayedKey = "a"

// readWithDelay sends request as a read of delayedKey. After each tick, isAnswering tells whether the leader answers.
func (l *readLeaders) readWithDelay(t *testing.T, request *wire.Request, isAnswering func(elapsed time.Duration) bool) (response *wire.Response, elapsed time.Duration) {
	t.Helper()
	process := l.frontend.process
	request.Operation = &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{delayedKey}}}
	l.frontend.HandleRequests(1, wire.NewRequestFrame(&wire.RequestBatch{Requests: []*wire.Request{request}}))
	for response == nil {
		process.Now, elapsed = process.Now+timeouts.Tick, elapsed+timeouts.Tick
		process.Scheduler.Run(process.Now, 0)
		process.Scheduler.Tick(0)
		l.frontend.calls.advanceCalls()
		if isAnswering(elapsed) {
			if err := l.frontend.HandleShardResponse(1, wire.Encode(l.buildResponse(l.queued[len(l.queued)-1]))); err != nil {
				t.Fatal(err)
			}
		}
		l.frontend.Flush(func(_ uint32, batch *wire.ResponseBatch) {
			if len(batch.Responses) > 0 {
				response = batch.Responses[0].CloneVT()
			}
		})
	}
	return response, elapsed
}

// The server's own event loop is idle, and it has no commits.
func TestSlowLeadersSaturateAServerThatOnlyPassesViewsOn(t *testing.T) {
	const runningCount = 500
	for latency, isSaturated := range map[time.Duration]bool{timeouts.Stall / 2: false, 2 * timeouts.Stall: true} {
		leaders := startReadLeaders(nil)
		var response *wire.Response
		request := &wire.Request{RunningCount: runningCount}
		for range 4 {
			response, _ = leaders.readWithDelay(t, request, func(elapsed time.Duration) bool {
				request.Sequence++ // that of another view
				leaders.frontend.sessions.byClient[1].schedule.RecordRequest(request, 0)
				return elapsed >= latency
			})
		}
		if response.IsSaturated != isSaturated {
			t.Errorf("with reads of %v IsSaturated is %t, expected %t", latency, response.IsSaturated, isSaturated)
		}
	}
}

func TestReadThatNoLeaderAnswersEndsAtItsLeaderTimeout(t *testing.T) {
	for leaderTimeoutMs, expected := range map[uint32]time.Duration{0: timeouts.Backstop, 500: 500*time.Millisecond + timeouts.Outage} {
		response, elapsed := startReadLeaders(nil).readWithDelay(t, &wire.Request{LeaderTimeoutMs: leaderTimeoutMs}, func(time.Duration) bool { return false })
		if !response.Failure.GetLacksLeader() || elapsed != expected+timeouts.Tick {
			t.Errorf("with LeaderTimeoutMs %d got %v after %v, expected LacksLeader a tick after %v", leaderTimeoutMs, response.Failure, elapsed, expected)
		}
	}
}

// LeaderTimeoutMs is the rest of the 4 s that a transaction may wait for leaders.
func TestSilentLeaderDoesNotExtendTheLeaderTimeout(t *testing.T) {
	const leaderTimeout = 500 * time.Millisecond
	request := &wire.Request{LeaderTimeoutMs: uint32(leaderTimeout.Milliseconds())}
	response, elapsed := startReadLeaders(nil).readWithDelay(t, request, func(time.Duration) bool { return false })
	if !response.Failure.GetLacksLeader() {
		t.Fatalf("got the failure %v, expected LacksLeader", response.Failure)
	}
	var violation error
	if elapsed > leaderTimeout+timeouts.Tick {
		violation = fmt.Errorf("the read ended after %v, expected at most a tick after %v", elapsed, leaderTimeout)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestResponseReportsTheWaitForALeaderButNotItsServiceTime(t *testing.T) {
	const lossTime, electionTime, answerTime = 100 * time.Millisecond, time.Second, 1500 * time.Millisecond
	leaders, shard := startReadLeaders(nil), keyspace.FindShard(delayedKey, readShardCount)
	leaders.frontend.routes.MaxParkedCount, leaders.frontend.routes.MaxParkedBytes = 1, 1<<20
	response, _ := leaders.readWithDelay(t, new(wire.Request), func(elapsed time.Duration) bool {
		switch elapsed {
		case lossTime:
			leaders.frontend.routes.HandleNotLeader(1, shard)
		case electionTime - timeouts.Tick:
			leaders.frontend.routes.HandleRoute(1, &wire.Route{Shard: shard, Leader: 1, Round: 2})
		}
		return elapsed == answerTime
	})
	if response.Failure != nil || int64(response.LeaderWaitMs) != electionTime.Milliseconds() {
		t.Errorf("got the failure %v and LeaderWaitMs %d, expected none and %d", response.Failure, response.LeaderWaitMs, electionTime.Milliseconds())
	}
}

// Another shard stays without a leader, and that of delayedKey elects one.
func TestRequestsForALostShardDoNotUseUpTheWaitsOfAnother(t *testing.T) {
	const maxParkedCount, electionTime = 4, 200 * time.Millisecond
	checkRead := func(waitingCount int) error {
		const otherKey = "other"
		leaders := startReadLeaders(nil)
		shard, otherShard := keyspace.FindShard(delayedKey, readShardCount), keyspace.FindShard(otherKey, readShardCount)
		routes := leaders.frontend.routes
		routes.MaxParkedCount, routes.MaxParkedBytes = maxParkedCount, 1<<20
		routes.HandleNotLeader(1, shard)
		routes.HandleNotLeader(1, otherShard)
		for index := range waitingCount {
			request := &wire.Request{Id: uint64(1 + index), Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{otherKey}}}}
			leaders.frontend.HandleRequests(1, wire.NewRequestFrame(&wire.RequestBatch{Requests: []*wire.Request{request}}))
		}
		if routes.CountParked() != waitingCount || shard == otherShard {
			t.Fatalf("%d requests wait for shard %d, expected %d and a shard other than %d", routes.CountParked(), otherShard, waitingCount, shard)
		}
		response, _ := leaders.readWithDelay(t, new(wire.Request), func(elapsed time.Duration) bool {
			if elapsed == electionTime {
				routes.HandleRoute(1, &wire.Route{Shard: shard, Leader: 1, Round: 2})
			}
			return len(leaders.queued) > 0
		})
		if response.Failure != nil {
			return fmt.Errorf("beside %d requests for another shard, the read got the failure %v", waitingCount, response.Failure)
		}
		return nil
	}
	if err := checkRead(1); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkRead(maxParkedCount))
}
