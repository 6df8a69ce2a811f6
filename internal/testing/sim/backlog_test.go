package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// 600 clients wait over a second for the depot, in which time others write many of their trucks.
func TestLongQueueDoesNotWasteTurnsOnStaleReads(t *testing.T) {
	t.Parallel()
	var s *simulation
	contentionScenario{
		fleet: "tiny", distribution: fleet.Distribution{SingleDepot: true}, clientCount: 600, duration: 4 * time.Second,
		hopLatency: time.Millisecond, syncLatency: dataCenterSync, prepare: func(prepared *simulation) { s = prepared },
	}.measure(t)
	if turns, commits := s.counters["lock_grants"], s.counters["commits_coordinated"]; commits == 0 || turns > commits*5/4 {
		t.Errorf("%d commits took %d turns on the depot, expected at most a quarter more", commits, turns)
	}
}
