package node

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The gauges of recentPlacement cover between one and two placementWindow.
const placementWindow = 5 * time.Second

var placementCounters = [...]string{"client_commits", "client_commit_shards", "objects_moved"}

// recentPlacement keeps two earlier copies of the counters, so that a single status shows current rates.
type recentPlacement struct {
	older, newer     [len(placementCounters)]uint64
	olderAt, newerAt time.Duration
}

func (n *Node) tickRecentPlacement() {
	if r := &n.recentPlacement; n.process.Now-r.newerAt >= placementWindow {
		r.older, r.olderAt, r.newerAt = r.newer, r.newerAt, n.process.Now
		counters := n.executors.SumCounters()
		for index, name := range placementCounters {
			r.newer[index] = counters[name]
		}
	}
}

func (r *recentPlacement) addGauges(status *wire.NodeStatus, now time.Duration) {
	for index, name := range placementCounters {
		status.Gauges["recent_"+name] = status.Counters[name] - r.older[index]
	}
	status.Gauges["recent_window_milliseconds"] = uint64((now - r.olderAt).Milliseconds())
}
