package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// sizeInterval is how often shard sizes are fetched.
const sizeInterval = 30 * time.Second

// monitor polls each server on a goroutine of its own, so that a silent one delays nothing.
type monitor struct {
	controller *Controller
	group      sync.WaitGroup
	isActive   atomic.Bool // poll at activeInterval

	mutex   sync.Mutex
	servers map[uint32]*observation
}

type observation struct {
	report    *wire.AdminResponse // nil if the last poll failed
	downSince time.Time           // zero until the first poll has ended, and while report is set
}

// observe returns the latest report of each live server and the downtime of each other one.
// isComplete is false while a server has not been polled yet.
func (m *monitor) observe(ctx context.Context, layout *wire.Layout) (reports map[uint32]*wire.AdminResponse, downtimes map[uint32]time.Duration, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports, downtimes, isComplete = map[uint32]*wire.AdminResponse{}, map[uint32]time.Duration{}, true
	for _, server := range layout.Servers {
		switch latest := m.servers[server.Id]; {
		case layout.IsForgotten(server.Id):
		case latest == nil:
			m.servers[server.Id], isComplete = &observation{}, false
			m.group.Go(func() { m.pollServer(ctx, server.Id) })
		case latest.report != nil:
			reports[server.Id] = latest.report
		case latest.downSince.IsZero():
			isComplete = false
		default:
			downtimes[server.Id] = time.Since(latest.downSince)
			if server.Lost { // an earlier controller has waited for it
				downtimes[server.Id] += m.controller.ReplaceAfter
			}
		}
	}
	return reports, downtimes, isComplete
}

// pollServer runs until ctx ends or the server is removed.
func (m *monitor) pollServer(ctx context.Context, id uint32) {
	c := m.controller
	var shardBytes map[uint32]uint64
	var sizedAt time.Time
	for ctx.Err() == nil {
		layout := c.Node.GetLayout()
		if layout.IsRemoved(id) {
			return
		}
		server, request := layout.FindServer(id), &wire.AdminRequest{GetStatus: true, WithShardBytes: time.Since(sizedAt) >= sizeInterval}
		startedAt := time.Now()
		report, err := c.callServer(ctx, server, request)
		if err == nil && report.GetStatus() == nil && report.GetServerName() == server.Name {
			c.Logger.Info("sending the layout to a server with an empty data directory", "name", server.Name)
			_, _ = c.callServer(ctx, server, &wire.AdminRequest{MergeLayout: layout}) // repeated by the next poll
		}
		if report.GetStatus().GetServer() != id {
			report = nil
		} else if request.WithShardBytes {
			shardBytes, sizedAt = report.ShardBytes, startedAt
		} else {
			report.ShardBytes = shardBytes
		}
		m.record(id, report, startedAt)
		for sleep(ctx, activeInterval); ctx.Err() == nil && !m.isActive.Load() && time.Since(startedAt) < idleInterval; {
			sleep(ctx, activeInterval)
		}
	}
}

func (m *monitor) record(id uint32, report *wire.AdminResponse, polledAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := m.servers[id]
	if latest.report = report; report != nil {
		latest.downSince = time.Time{}
	} else if latest.downSince.IsZero() {
		latest.downSince = polledAt
	}
}
