package sim

import (
	"fmt"
	"io"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Every server runs this binary, as in the last step of a rolling upgrade. The layout spreads during faults, so some servers
// act on the former cluster version while others have the new one.
func TestClusterVersionRisesDuringFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/10, 1), runUpgrade)
	for _, name := range []string{"sim_frames", "sim_snapshots", "sim_batches_of_former_version"} {
		if counters[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("no seed has raised the counter %s", name)
		}
	}
}

func runUpgrade(seed uint64, trace io.Writer) Result {
	s := newSimulation(seed, trace)
	s.config.enableGenerator(newConfigRandom(seed, 3))
	s.config.drawFeed(newConfigRandom(seed, 17))
	s.config.firstClusterVersion, s.config.watcherCount = wire.Version3, 3
	s.editPeerBatch = func(sender *server, _ *wire.PeerBatch) {
		if s.layout.HasVersion(wire.Version4) && len(sender.processes) > 0 && !sender.processes[0].node.GetLayout().HasVersion(wire.Version4) {
			s.counters["sim_batches_of_former_version"]++
		}
	}
	result := s.runScript(func() {
		s.runFor(s.config.faultPhase / 2)
		s.startBurst(1)
		s.runFor(s.random.drawAround(2 * (s.config.clientLatency + s.config.networkLatency)))
		s.changeLayout(func(layout *wire.Layout) { layout.ClusterVersion = wire.Version4 })
		s.runFor(s.config.faultPhase / 2)
	})
	for p := range s.allProcesses {
		if version := p.node.GetLayout().ClusterVersion; result.Err == nil && version != wire.Version4 {
			result.Err = fmt.Errorf("%v ends with cluster version %d, expected %d", p, version, wire.Version4)
		}
	}
	return result
}
