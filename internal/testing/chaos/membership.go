package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// rebalancingTimeout is how long the replicas of one server may take to move.
const rebalancingTimeout = 5 * time.Minute

// joinAndDrain adds a server and removes another, and kills servers while their replicas move.
func (i *injector) joinAndDrain() {
	leaving := i.drawSubset(i.listMembers(), 1)[0]
	joined := i.addServer()
	i.crashDuringMoves(joined, 0)
	i.waitUntilBalanced()
	name := i.layout.FindServer(leaving).GetName()
	index := i.findIndex(leaving)
	i.run.leavingServers.Store(name, true)
	i.sendAdminRequest(&wire.AdminRequest{Drain: []string{name}})
	i.crashDuringMoves(leaving, 0)
	i.waitUntil(func(report *status.Report) error {
		if slices.ContainsFunc(report.Servers, func(server status.Server) bool { return server.Number == leaving }) {
			return fmt.Errorf("%s has not been drained: %+v", name, report.Rebalancing)
		}
		return nil
	})
	i.waitUntilBalanced()
	i.check(i.local.Wipe(index))
}

// replaceLostServer destroys and forgets a server, and kills others while its replicas are rebuilt.
func (i *injector) replaceLostServer() {
	lost := i.drawSubset(i.listMembers(), 1)[0]
	i.check(i.local.Wipe(i.findIndex(lost)))
	i.sendAdminRequest(&wire.AdminRequest{Forget: i.layout.FindServer(lost).GetName()})
	i.crashDuringMoves(i.addServer(), 1)
	i.waitUntilBalanced()
}

// addServer returns the ID of a new server once it has joined.
func (i *injector) addServer() (id uint32) {
	index, err := i.local.AddServer()
	if i.check(err); err != nil {
		return 0
	}
	name := i.local.GetServers()[index].ID
	i.waitUntil(func(report *status.Report) error {
		for _, server := range report.Servers {
			if server.ID == name {
				id = server.Number
				return nil
			}
		}
		return fmt.Errorf("%s has not joined", name)
	})
	return id
}

// crashDuringMoves restarts, a few times, the moving server, the controller (which leads the system
// shard) and any others, which are sources and leaders. With lostCount servers gone, at most F are
// down at a time, so no shard is excused from committing.
func (i *injector) crashDuringMoves(moving uint32, lostCount int) {
	for range 3 {
		i.sleepBetween(100, 1500)
		if i.refreshLayout(); i.err != nil {
			return
		}
		members := i.listMembers()
		candidates := slices.Concat([]uint32{moving, i.layout.Shards[0].Servers[0]}, i.drawSubset(members, 2))
		candidates = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(candidates))), func(id uint32) bool { return !slices.Contains(members, id) })
		servers := i.findIndexes(i.drawSubset(candidates, max(0, int(i.layout.FaultTolerance)-lostCount)))
		i.restarted = append(i.restarted, servers...)
		i.apply(i.local.Kill, servers)
		i.sleepBetween(100, 1500)
		i.apply(i.local.Restart, servers)
		i.waitUntil(func(report *status.Report) error { return i.checkRejoined(report, servers) })
	}
}

// checkRejoined returns nil once each of servers votes again, or has left the cluster.
func (i *injector) checkRejoined(report *status.Report, servers []int) error {
	for _, index := range servers {
		for _, server := range report.Servers {
			if server.ID == i.local.GetServers()[index].ID && server.State != status.ServerReady {
				return fmt.Errorf("%s is %s", server.ID, server.State)
			}
		}
	}
	return nil
}

func (i *injector) waitUntil(check func(*status.Report) error) {
	if i.err == nil {
		ctx, cancel := context.WithTimeout(i.ctx, rebalancingTimeout)
		defer cancel()
		_, err := status.Caller{}.WaitUntil(ctx, i.local.GetAddresses(), check)
		i.check(err)
	}
}

func (i *injector) waitUntilBalanced() {
	i.waitUntil(func(report *status.Report) error {
		if !report.Rebalancing.IsBalanced {
			return fmt.Errorf("rebalancing has not finished: %+v", report.Rebalancing)
		}
		return nil
	})
	i.refreshLayout()
}

func (i *injector) sendAdminRequest(request *wire.AdminRequest) {
	ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
	defer cancel()
	i.check(retryUntilSuccess(ctx, func() (failures error) {
		for _, address := range i.local.GetAddresses() {
			_, err := status.Caller{}.Call(ctx, address, request)
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}))
}
