package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
	"github.com/dalmoor-freight/qgraph/internal/workload/generator"
)

// The clients' home servers survive, because the simulated client does not detect failures as the real one does.
func TestTwoFailuresStallTransactionsBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		inject     func(*simulation, *server)
		maxLatency generator.Milliseconds
	}{
		"kill":  {func(s *simulation, v *server) { s.killServer(v, false, time.Hour) }, 100},
		"pause": {func(_ *simulation, v *server) { v.processes[0].pause(time.Hour) }, 200},
	} {
		t.Run(name, func(t *testing.T) {
			reassign := contentionScenario{
				fleet: "small", distribution: fleet.Distribution{HotFraction: 0.05}, serverCount: maxServerCount,
				clientCount: 20, rate: 3000, hopLatency: 1500 * time.Microsecond, syncLatency: dataCenterSync,
				prepare: func(s *simulation) {
					s.runFor(2 * time.Second)
					failed := s.listReplicaServers(0)[:2]
					for _, c := range s.clients {
						c.homeServers = s.listOtherServers(failed...)
					}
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
