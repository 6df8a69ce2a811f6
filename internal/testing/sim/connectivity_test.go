package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// cutLinksOf cuts, until faults stop, each direction to or from a faulty server for which isKept is false.
func (s *simulation) cutLinksOf(faulty []*server, isKept func(from, to *server) bool) {
	for _, from := range s.servers {
		for _, to := range s.servers {
			if from != to && (slices.Contains(faulty, from) || slices.Contains(faulty, to)) && !isKept(from, to) {
				s.tracef("link %d->%d is cut", from.id, to.id)
				s.blockLink(from.id, to.id, time.Hour, false)
			}
		}
	}
}

// expectServiceDespite expects commits on all shards through every healthy server, and through each
// faulty server that does not advise its clients to move. It also expects that elections end.
func (s *simulation) expectServiceDespite(faulty []*server) {
	healthy, settledAt := s.listOtherServers(faulty...), s.now+pathSettlingTime
	s.expectCommit(healthy, pathSettlingTime, s.listShards()...)
	s.runFor(settledAt - s.now)
	var electionCount uint64
	for range 4 {
		electionCount = s.sumCounter("elections")
		for _, v := range s.servers {
			if !slices.Contains(faulty, v) || !v.processes[0].node.IsUnhealthySessionServer() {
				s.expectCommit([]*server{v}, time.Second, s.listShards()...)
			}
		}
		s.runFor(500 * time.Millisecond)
	}
	if count := s.sumCounter("elections") - electionCount; count > 0 {
		s.failf("%d elections although the connectivity has not changed for %v", count, s.now-settledAt+pathSettlingTime)
	}
}

func configureRing(serverCount int) func(*config) {
	return func(c *config) {
		configureSize(serverCount, 2, serverCount)(c)
		c.usesRealPlacement = true
	}
}

// The two faulty servers reach all others through one relay, and each other only through two.
func TestTwoServersThatEachReachOneOther(t *testing.T) {
	t.Parallel()
	scenario{configure: configureRing(7), counters: []string{"relayed_batches"}, script: func(s *simulation) {
		s.isInjectingFaults = false
		faulty := []*server{s.getServer(1), s.getServer(4)}
		neighbors := map[uint32]uint32{1: 7, 7: 1, 4: 2, 2: 4}
		s.cutLinksOf(faulty, func(from, to *server) bool { return neighbors[from.id] == to.id })
		s.expectServiceDespite(faulty)
	}}.run(t)
}

func (s *simulation) cutRandomLinksOf(faulty []*server) {
	keptFraction := drawElement(s.random, 1/float64(len(s.servers)), 0.25, 0.5, 0.8)
	oneWayFraction := drawElement(s.random, 0, 0.3, 1)
	isKept := map[[2]*server]bool{{faulty[0], faulty[1]}: s.random.drawBool(0.5)}
	s.cutLinksOf(faulty, func(from, to *server) bool {
		kept, isDrawn := isKept[[2]*server{to, from}]
		if !isDrawn || s.random.drawBool(oneWayFraction) {
			kept = isKept[[2]*server{from, to}] || s.random.drawBool(keptFraction)
		}
		isKept[[2]*server{from, to}] = kept
		return kept
	})
}

func TestTwoServersWithRandomConnectivity(t *testing.T) {
	t.Parallel()
	for name, serverCount := range map[string]int{"five": 5, "seven": 7, "sixteen": 16} {
		t.Run(name, scenario{configure: configureRing(serverCount), script: func(s *simulation) {
			s.isInjectingFaults = false
			order := s.random.Perm(serverCount)
			faulty := []*server{s.servers[order[0]], s.servers[order[1]]}
			s.cutRandomLinksOf(faulty)
			s.expectServiceDespite(faulty)
		}}.run)
	}
}

// The links keep starting from paths that no longer work.
func TestTwoServersWithChangingConnectivity(t *testing.T) {
	t.Parallel()
	scenario{configure: configureRing(7), script: func(s *simulation) {
		s.isInjectingFaults = false
		order, end := s.random.Perm(len(s.servers)), s.now+6*time.Second
		faulty := []*server{s.servers[order[0]], s.servers[order[1]]}
		for at := s.now; at < end; at += s.random.drawDuration(50*time.Millisecond, 2*time.Second) {
			s.runAt(at, func() {
				s.stopFaults()
				s.cutRandomLinksOf(faulty)
			})
		}
		for ; s.now < end; s.runFor(50 * time.Millisecond) {
			s.expectCommit(s.listOtherServers(faulty...), 2*time.Second, s.listShards()...)
		}
		s.expectServiceDespite(faulty)
	}}.run(t)
}

// Only inner hears outer, and outer hears all but inner. Path trials then get through, but no path lasts.
func TestServerWithOnlyOneWayLinksAdvisesItsClientsToMove(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(9, 2, 1), script: func(s *simulation) {
		s.isInjectingFaults = false
		members := s.drawMembers()
		outer, inner, neighbor := members[0], members[1], members[2]
		s.cutLinksOf(members[:2], func(from, to *server) bool {
			return (from != outer || to == inner) && (from != inner || to == neighbor)
		})
		s.expectServiceDespite(members[:2])
	}}.run(t)
}

// The trigger is sparse traffic to the isolated server. Each batch counts as an answer to that server's pings, and they are too
// few for the leader to expect a reply. The control has none.
func TestServerThatCannotSendReportsItsIsolationInTime(t *testing.T) {
	t.Parallel()
	const serverCount = 4
	for _, getsInvalidations := range []bool{false, true} {
		var maxDelay time.Duration
		for phase := range time.Duration(serverCount) { // the leader's gossip pings another server each second
			maxDelay = max(maxDelay, measureIsolationDelay(t, serverCount, (2+phase)*time.Second, getsInvalidations))
		}
		if t.Logf("getsInvalidations=%t: %v", getsInvalidations, maxDelay); maxDelay > pathSettlingTime {
			t.Errorf("the server reported its isolation after %v, expected at most %v", maxDelay, pathSettlingTime)
		}
	}
}

// measureIsolationDelay drops the outgoing messages of a server without replicas, and returns the time until that server
// advises its clients to move. Before, the cluster runs for startDelay, and a stall raises all timeouts to accrual.MaxTimeout.
func measureIsolationDelay(t *testing.T, serverCount int, startDelay time.Duration, getsInvalidations bool) time.Duration {
	const writeInterval, stallDuration = 400 * time.Millisecond, 900 * time.Millisecond
	s, keys := newSimulation(1, nil), listNumberedKeys("cached/", 20)
	s.config = config{
		serverCount: serverCount, faultTolerance: 1, shardCount: 1, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20, latencySpread: 1,
		networkLatency: dataCenterHop, clientLatency: dataCenterHop, diskLatency: dataCenterSync, flushDelay: dataCenterHop / 20,
	}
	defer s.stopTasks()
	s.startCluster()
	s.runFor(startDelay)
	s.mustCommit(t, rewriteObjects(keys))
	replicaServers := s.listReplicaServers(0)
	faulty := s.listOtherServers(replicaServers...)[:1]
	if getsInvalidations {
		reader := s.addClient(1 << 20)
		reader.sessionServers = faulty
		s.startTask(func(running *task) {
			err := (&caller{reader, running, time.Second}).Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				_, err := tx.GetMany(keys...)
				return err
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	s.runFor(100 * time.Millisecond)
	for p := range s.allProcesses {
		p.pause(stallDuration)
	}
	s.runFor(stallDuration + 200*time.Millisecond)
	isolated := faulty[0].processes[0].node
	if isolated.IsUnhealthySessionServer() {
		t.Fatal("the server is unhealthy before its links are cut")
	}
	s.cutLinksOf(faulty, func(from, _ *server) bool { return from != faulty[0] })
	cutTime := s.now
	for index, key := range keys {
		s.runAfter(time.Duration(index+1)*writeInterval, func() { s.startTransaction(replicaServers, time.Second, rewriteObjects([]string{key})) })
	}
	for ; !isolated.IsUnhealthySessionServer(); s.runFor(time.Millisecond) {
		if s.now-cutTime > stallLimit {
			t.Fatalf("the server has not reported its isolation after %v", stallLimit)
		}
	}
	return s.now - cutTime
}
