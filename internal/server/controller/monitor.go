package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// sizeInterval is how often shard sizes are fetched.
const sizeInterval = 30 * time.Second

// monitor polls each server in a task of its own, so that a silent one delays nothing.
type monitor struct {
	controller *Controller
	pollers    map[uint32]func() // by server ID: waits for the end of its task
	isActive   atomic.Bool       // poll at activeInterval
	isStopped  atomic.Bool
	// reportTimes has, by server, when the last result of collectReports was requested.
	reportTimes map[uint32]time.Time

	mutex sync.Mutex
	// reports has the result of each server's last poll, which is nil if that has failed.
	reports   map[uint32]*wire.AdminResponse
	pollTimes map[uint32]time.Time
}

func newMonitor(controller *Controller) *monitor {
	return &monitor{
		controller: controller, pollers: map[uint32]func(){}, reports: map[uint32]*wire.AdminResponse{},
		pollTimes: map[uint32]time.Time{},
	}
}

// collectReports returns the latest report of each server that answers, and starts to poll new servers.
// isComplete is false until the first poll of every server without a recorded outage has ended.
func (m *monitor) collectReports(
	ctx context.Context, layout *wire.Layout,
) (reports map[uint32]*wire.AdminResponse, isComplete bool) {
	for _, server := range filterMembers(layout, func(id uint32) bool { return m.pollers[id] == nil }) {
		m.pollers[server.Id] = m.controller.Runtime.StartTask(ctx, func(ctx context.Context) {
			m.pollServer(ctx, server.Id)
		})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reportTimes = maps.Clone(m.pollTimes)
	reports, isComplete = map[uint32]*wire.AdminResponse{}, true
	for _, server := range layout.Servers {
		switch report, isPolled := m.reports[server.Id]; {
		case layout.IsForgotten(server.Id):
		case report != nil:
			reports[server.Id] = report
		case !isPolled && findOutage(layout.Outages, server.Id) == nil:
			isComplete = false
		}
	}
	return reports, isComplete
}

// stopPolling returns when every poll has ended.
func (m *monitor) stopPolling() {
	m.isStopped.Store(true)
	for _, id := range slices.Sorted(maps.Keys(m.pollers)) {
		m.pollers[id]()
	}
}

// pollServer runs until ctx ends, stopPolling is called or the server is removed.
func (m *monitor) pollServer(ctx context.Context, id uint32) {
	c := m.controller
	var shardBytes map[uint32]uint64
	var polledAt, sizedAt time.Time
	for ; ctx.Err() == nil && !m.isStopped.Load(); c.Runtime.Sleep(ctx, activeInterval) {
		layout := c.Node.GetLayout()
		if layout.IsRemoved(id) {
			return
		}
		if !m.isActive.Load() && c.getTimeSince(polledAt) < idleInterval {
			continue
		}
		polledAt = c.Runtime.GetTime()
		server := layout.FindServer(id)
		request := &wire.AdminRequest{GetStatus: true, WithShardBytes: c.getTimeSince(sizedAt) >= sizeInterval}
		report, err := c.callServer(ctx, server, request)
		if err == nil && report.GetStatus() == nil && report.GetServerName() == server.Name {
			c.Logger.Info("sending the layout to a server with an empty data directory", "name", server.Name)
			_, _ = c.callServer(ctx, server, &wire.AdminRequest{MergeLayout: layout}) // repeated by the next poll
		}
		switch {
		case report.GetStatus().GetServer() != id:
			report = nil
		case request.WithShardBytes:
			shardBytes, sizedAt = report.ShardBytes, polledAt
		default:
			report.ShardBytes = shardBytes
		}
		m.mutex.Lock()
		m.reports[id], m.pollTimes[id] = report, polledAt
		m.mutex.Unlock()
	}
}
