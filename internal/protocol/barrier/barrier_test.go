package barrier

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

const (
	serverCount  = 3
	testInterval = time.Second
)

// testServer has the ID shard+1, and leads that shard.
type testServer struct {
	state       *nodestate.State
	links       *link.Table
	participant *Participant
	leaderIndex uint64
	timeLimit   committime.Time // of its quorum; 0 if it cannot confirm its ballot
	resumeCount int
}

func (*testServer) HandleLinkChange(uint32, bool)   {}
func (s *testServer) FindLeaderIndex(uint32) uint64 { return s.leaderIndex }
func (s *testServer) ResumeVotes()                  { s.resumeCount++ }

func (s *testServer) CloseTime(_ uint32, proposed committime.Time, _ bool, done func(committime.Time)) {
	done(min(proposed, s.timeLimit))
}

// testCluster has its coordinator on the first server.
type testCluster struct {
	*testing.T
	servers     []*testServer
	coordinator *Coordinator
	cuts        []committime.Time
	failure     *wire.Failure
}

func newTestCluster(t *testing.T) *testCluster {
	c, layout := &testCluster{T: t}, &wire.Layout{Shards: []*wire.ReplicaSet{{}, {}, {}}}
	for shard := range uint32(serverCount) {
		s := &testServer{state: nodestate.NewState(shard+1, uint64(shard+1), layout), leaderIndex: 1, timeLimit: 1 << 60}
		s.links = link.NewTable(s.state, s)
		s.participant = NewParticipant(s.state, s.links, s)
		c.servers = append(c.servers, s)
	}
	routes := route.NewTable(c.servers[0].state, c.servers[0].links)
	for shard := range uint32(serverCount) {
		routes.HandleRoute(shard+1, &wire.Route{Shard: shard, Leader: shard + 1, Round: 1})
		c.servers[0].links.Ping(shard + 1)
	}
	c.coordinator = NewCoordinator(c.servers[0].state, c.servers[0].links, routes, testInterval)
	c.runRounds(1)
	return c
}

func (c *testCluster) requestBarrier() {
	c.coordinator.RequestBarrier(func(cut committime.Time, failure *wire.Failure) {
		c.failure = failure
		if failure == nil {
			c.cuts = append(c.cuts, cut)
		}
	})
}

// runRounds delivers the coordinator's messages and their replies, count times.
func (c *testCluster) runRounds(count int) {
	handleBatch := func(from uint32, to *testServer, batch *wire.PeerBatch) {
		to.participant.HandleBatch(from, batch)
		c.coordinator.HandleBatch(from, batch)
	}
	for range count {
		for _, s := range c.servers {
			for s.links.HasLocalBatch() {
				handleBatch(s.state.Server, s, s.links.TakeLocalBatch())
			}
			s.links.Flush(func(server uint32, batch *wire.PeerBatch) {
				if to := c.servers[server-1]; to.links.Receive(s.state.Server, 0, batch) {
					handleBatch(s.state.Server, to, batch.CloneVT())
				}
			})
		}
	}
}

func (c *testCluster) advanceClocks(duration time.Duration, servers ...*testServer) {
	for _, s := range servers {
		s.state.Now += duration
		s.participant.Tick()
	}
	c.coordinator.Tick()
}

func (c *testCluster) expectVoid(cause string) {
	c.Helper()
	if len(c.cuts) > 0 || !strings.Contains(c.failure.GetMessage(), cause) {
		c.Fatalf("got the cuts %v and the failure %v, expected only a failure with %q", c.cuts, c.failure, cause)
	}
	c.expectCutCount(0)
}

// expectCutCount also expects that no server is paused.
func (c *testCluster) expectCutCount(expected int) {
	c.Helper()
	if len(c.cuts) != expected {
		c.Fatalf("got the cuts %v and the failure %v, expected %d cuts", c.cuts, c.failure, expected)
	}
	for _, s := range c.servers {
		if s.participant.IsPaused() {
			c.Fatalf("server %d is still paused", s.state.Server)
		}
	}
}

func TestCutEndsTheMicrosecondOfTheHighestTime(t *testing.T) {
	c := newTestCluster(t)
	c.requestBarrier()
	c.runRounds(1)
	highest := c.servers[2].state.CommitClock.Advance(700)
	c.runRounds(1)
	if !c.servers[2].participant.IsPaused() {
		t.Error("a server has resumed before it got the cut")
	}
	c.runRounds(1)
	c.expectCutCount(1)
	if c.cuts[0] != committime.RoundUp(highest) {
		t.Errorf("the cut is %d, expected %d", c.cuts[0], committime.RoundUp(highest))
	}
}

func TestEventDuringThePauseVoidsTheBarrier(t *testing.T) {
	for _, test := range []struct {
		name, cause string
		inject      func(*testCluster, *testServer)
	}{
		{"timeout", "timed out", func(c *testCluster, s *testServer) { c.advanceClocks(2*minPauseTimeout, s) }},
		{"resignation", "has changed", func(_ *testCluster, s *testServer) { s.leaderIndex = 0 }},
		{"reelection", "has changed", func(_ *testCluster, s *testServer) { s.leaderIndex++ }},
		{"unnoticed_failover", "has changed", func(_ *testCluster, s *testServer) { s.timeLimit = 0 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t)
			c.requestBarrier()
			c.runRounds(2)
			test.inject(c, c.servers[2])
			c.runRounds(2)
			c.expectVoid(test.cause)
		})
	}
}

func TestSilentServerOrStaleRoutePausesNothing(t *testing.T) {
	for cause, inject := range map[string]func(*testCluster){
		"did not answer": func(c *testCluster) { c.advanceClocks(2*roundTimeout, c.servers[0]) },
		"has changed":    func(c *testCluster) { c.servers[2].leaderIndex = 0 },
	} {
		c := newTestCluster(t)
		c.requestBarrier()
		inject(c)
		c.runRounds(3)
		c.expectVoid(cause)
		if count := c.servers[1].resumeCount; count > 0 {
			t.Errorf("%s: a server has paused %d times", cause, count)
		}
	}
}

func TestPauseTimeoutGrowsUntilABarrierCompletes(t *testing.T) {
	const pauseDuration = 6 * minPauseTimeout // after three doublings
	c := newTestCluster(t)
	for range 4 {
		c.expectCutCount(0)
		c.advanceClocks(testInterval, c.servers...)
		c.requestBarrier()
		c.runRounds(2)
		c.advanceClocks(pauseDuration, c.servers...)
		c.runRounds(2)
	}
	c.expectCutCount(1)
}

func TestClosingWaitsForTheTimeLimitWithoutAPause(t *testing.T) {
	c := newTestCluster(t)
	c.servers[2].timeLimit = 1
	c.requestBarrier()
	c.runRounds(4)
	c.expectCutCount(0)
	c.servers[2].timeLimit = 1 << 60
	c.advanceClocks(time.Millisecond, c.servers...)
	c.runRounds(1)
	c.expectCutCount(1)
}

func TestLaterRequestsShareOneBarrierAfterTheInterval(t *testing.T) {
	c := newTestCluster(t)
	for range 5 {
		c.requestBarrier()
	}
	c.runRounds(3)
	c.advanceClocks(testInterval/2, c.servers...)
	c.runRounds(3)
	c.expectCutCount(1)
	c.advanceClocks(testInterval/2, c.servers...)
	c.runRounds(3)
	c.expectCutCount(5)
	if count := c.servers[1].resumeCount; count != 2 {
		t.Errorf("a server has paused %d times, expected 2", count)
	}
}
