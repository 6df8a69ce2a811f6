package server

import (
	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
)

// healthLog has what the log needs to explain a change of leaders.
type healthLog struct {
	loggedHealth healthReasons
	loopMeter    loopMeter
}

// logHealth logs each change of the reasons for which the server takes no leadership.
func (i *instance) logHealth() {
	current := healthReasons{i.node.IsSlow(), i.node.IsStarved(), i.node.IsCatchingUp(), i.isDegraded}
	if current != i.loggedHealth {
		i.loggedHealth = current
		delays := i.node.GetHealthDelays()
		i.server.logger.Info("the server's ability to lead has changed",
			"is_slow", current.isSlow, "is_starved", current.isStarved, "is_catching_up", current.isCatchingUp, "loads_functions", current.loadsFunctions,
			"nearest_round_trip", delays.NearestRoundTrip, "tick_lag", delays.TickLag, "storage_delay", delays.Storage, "sync_delay", delays.Sync,
			"stolen_delay", delays.Stolen)
	}
}

type healthReasons struct{ isSlow, isStarved, isCatchingUp, loadsFunctions bool }

// logSilences logs the start and end of each suspicion of a replication peer.
func (i *instance) logSilences() {
	for _, silence := range i.node.GetSilences() {
		peer := i.node.GetLayout().FindServer(silence.Server).GetName()
		if silence.HasEnded {
			i.server.logger.Info("a suspected server has answered", "peer", peer, "silence", silence.Duration)
		} else {
			i.server.logger.Info("a server is suspected", "peer", peer, "silence", silence.Duration,
				"timeout", silence.Timeout, "is_reported", silence.IsReported)
		}
	}
}

// recordLoopStall follows each tick. A stall in which the process has used no CPU time was one of its machine.
func (i *instance) recordLoopStall() {
	lateness := i.node.GetTickLateness()
	if lateness > accrual.StallThreshold {
		i.server.metrics.loopStalls.Add(1)
		i.server.metrics.loopStallMicroseconds.Add(uint64(lateness.Microseconds()))
	}
	if lateness > 2*accrual.StallThreshold {
		i.server.logger.Info("the event loop has stalled", "duration", lateness, "process_cpu_time", i.loopMeter.tickCPUTime)
	}
}
