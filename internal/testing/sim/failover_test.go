package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

func TestTwoFailuresStallTransactionsBriefly(t *testing.T) {
	t.Parallel()
	pause := func(_ *simulation, v *server) { v.processes[0].pause(time.Hour) }
	for name, test := range map[string]struct {
		inject      func(*simulation, *server)
		maxLatency  generator.Milliseconds
		usesProxies bool // with DisableDiscovery
	}{
		"kill":                 {func(s *simulation, v *server) { s.killServer(v, false, time.Hour) }, 100, false},
		"pause":                {pause, 200, false},
		"pause behind proxies": {pause, 200, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reassign := contentionScenario{
				fleet: "small", distribution: fleet.Distribution{HotFraction: 0.05}, serverCount: maxServerCount,
				clientCount: 20, rate: 3000, hopLatency: 1500 * time.Microsecond, syncLatency: dataCenterSync,
				prepare: func(s *simulation) {
					s.runFor(2 * time.Second)
					for _, c := range s.clients {
						if test.usesProxies {
							c.sessionServers = s.servers
						}
					}
					failed := s.listReplicaServers(0)[:2]
					for _, v := range failed {
						s.runAfter(800*time.Millisecond, func() { test.inject(s, v) })
					}
				},
			}.measure(t)["reassign"]
			if reassign.Max > test.maxLatency || len(reassign.Errors) > 0 {
				t.Errorf("got %+v and errors %v, expected no error and at most %v ms", reassign.Summary, reassign.Errors, test.maxLatency)
			}
		})
	}
}

// The lease is seconds long, because the lock request announces a slow function.
func TestAdvisoryLockEndsWithItsFrontEnd(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
		leader, holder := s.waitForLeader(0).server, s.addClient(0)
		frontEnd := s.listOtherServers(leader)[0]
		holder.sessionServers = []*server{frontEnd}
		lock := &wire.LockRequest{
			Member: 1, Priority: 1, RunUs: 1_000_000, Parts: []*wire.Part{{Writes: []*wire.Write{{Key: s.findKey(0)}}}},
		}
		request := s.startTask(func(t *task) {
			response, err := holder.getPool().CallRaw(t, &wire.Request{Operation: &wire.Request_Lock{Lock: lock}})
			if lease := time.Duration(response.GetGrant().GetLeaseUs()) * time.Microsecond; lease < time.Second {
				s.failf("got %v and the error %v, expected a lease of over a second", response, err)
			}
		})
		for !request.isFinished {
			s.runFor(pollInterval)
		}
		frontEnd.processes[0].pause(5 * time.Second)
		s.expectCommit([]*server{leader}, 500*time.Millisecond, 0)
	})
}

// outageDuration is how long each of the outages lasts.
const outageDuration = 2 * time.Second

var outages = map[string]func(s *simulation, failed []*server){
	"kill": func(s *simulation, failed []*server) {
		for _, v := range failed {
			s.killServer(v, false, outageDuration)
		}
	},
	"pause": func(_ *simulation, failed []*server) {
		for _, v := range failed {
			v.processes[0].pause(outageDuration)
		}
	},
	"cut": func(s *simulation, failed []*server) { s.partitionServers(failed, false, outageDuration) },
	"slow": func(s *simulation, failed []*server) {
		for _, v := range failed {
			for _, other := range s.servers {
				l := s.getLink(v.id, other.id)
				l.extraLatency = 40 * time.Millisecond
				s.runAfter(outageDuration, func() { l.extraLatency = 0 })
			}
		}
	},
}

// measureOutage fails the first two replicas of depot 0 just after the first measured second.
func measureOutage(t *testing.T, c contentionScenario, inject func(*simulation, []*server)) map[string]*generator.Series {
	c.fleet, c.serverCount, c.clientCount, c.duration = "small", 7, 20, 7*time.Second
	c.hopLatency, c.syncLatency = 500*time.Microsecond, dataCenterSync
	c.prepare = func(s *simulation) {
		s.runFor(2 * time.Second)
		depot := fleet.Object{Kind: fleet.Depot}.String()
		failed := s.listReplicaServers(int(keyspace.FindShard(depot, uint32(s.config.shardCount))))[:2]
		s.runAfter(1550*time.Millisecond, func() { inject(s, failed) })
	}
	return c.measure(t)
}

// A slow server answers until it has handed over, so requests with many round trips take longer than in a failover.
func TestLatencyThroughAnOutageOfTwoServersAndTheirReturn(t *testing.T) {
	t.Parallel()
	spread := contentionScenario{rate: 150, viewRate: 20}
	hotDepot := contentionScenario{distribution: fleet.Distribution{SingleDepot: true}, rate: 300}
	for name, test := range map[string]struct {
		load       contentionScenario
		outage     string
		maxLatency generator.Milliseconds
	}{
		"kill": {spread, "kill", 200}, "pause": {spread, "pause", 200}, "cut": {spread, "cut", 200},
		"slow":                          {spread, "slow", 750},
		"kill of a hot depot's leader":  {hotDepot, "kill", 200},
		"pause of a hot depot's leader": {hotDepot, "pause", 200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seriesName, series := range measureOutage(t, test.load, outages[test.outage]) {
				if series.Max > test.maxLatency || len(series.Errors) > 0 {
					t.Errorf("%s: the slowest took %v ms with errors %v, expected at most %v ms and no error",
						seriesName, series.Max, series.Errors, test.maxLatency)
				}
				// The return costs a few requests one retry each. In a run this short, they would set the p99.
				before, during := series.SummarizeRange(0, 1), series.SummarizeRange(2, 3)
				hasP99 := before.Completed >= 100
				if during.P50 > 2*before.P50 || hasP99 && during.P99 > 2*before.P99 {
					t.Errorf("%s: got %+v before the outage and %+v during it, expected at most twice the latency",
						seriesName, before, during)
				}
			}
		})
	}
}

// The first stalls are shorter than the least timeout, and the later ones over twice as long.
func TestRareStallsOfContendedMachinesCauseNoElection(t *testing.T) {
	t.Parallel()
	runQuietScript(t, 8, func(*node.Limits) {}, func(s *simulation) {
		s.runFor(3 * time.Second)
		electionCount := s.sumCounter("elections")
		stallEachServer := func(duration, interval time.Duration) {
			for _, v := range s.servers {
				v.processes[0].pause(duration)
				s.runFor(s.random.drawAround(interval))
			}
		}
		for range 30 {
			stallEachServer(38*time.Millisecond, 200*time.Millisecond)
		}
		stallEachServer(95*time.Millisecond, 10*time.Second)
		if count := s.sumCounter("elections") - electionCount; count > 0 {
			s.failf("%d elections, expected none", count)
		}
	})
}
