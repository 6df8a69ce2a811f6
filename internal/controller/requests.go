package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/placement"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// IsMembershipRequest reports whether request is one for HandleRequest.
func IsMembershipRequest(request *wire.AdminRequest) bool {
	return request.Join != nil || len(request.Drain) > 0 || len(request.Undrain) > 0 || request.Forget != ""
}

// HandleRequest carries out a join, drain, undrain or forget, and returns the resulting layout.
func (c *Controller) HandleRequest(ctx context.Context, request *wire.AdminRequest) (*wire.Layout, error) {
	switch {
	case request.Join != nil:
		return c.admitServer(ctx, request.Join)
	case request.Forget != "":
		return c.forgetServer(ctx, request.Forget)
	case len(request.Undrain) > 0:
		return c.editLayout(ctx, func(layout *wire.Layout) error {
			return placement.SetDraining(layout, request.Undrain, false, placement.Cluster{})
		})
	}
	local := c.Node.GetLayout()
	reports, health := c.callAll(ctx, local, &wire.AdminRequest{GetStatus: true}), map[uint32]placement.Health{}
	for _, server := range local.Servers {
		if reports[server.Id].GetStatus().GetServer() != server.Id {
			health[server.Id] = placement.Down
		}
	}
	return c.editLayout(ctx, func(layout *wire.Layout) error {
		return placement.SetDraining(layout, request.Drain, true, placement.Cluster{Health: health})
	})
}

// admitServer adds a server to the layout, or records a member's new address. It refuses a second
// process with the name of a member that is running.
func (c *Controller) admitServer(ctx context.Context, joining *wire.ServerInfo) (*wire.Layout, error) {
	return c.editLayout(ctx, func(layout *wire.Layout) error {
		if joining.Id != 0 && layout.IsRemoved(joining.Id) {
			return fmt.Errorf("server %s has been removed from the cluster", joining.Name)
		}
		if member := layout.FindServerByName(joining.Name); member != nil && member.Address != joining.Address && !layout.IsForgotten(member.Id) {
			report, _ := c.callServer(ctx, member, &wire.AdminRequest{GetStatus: true})
			// The old address may still reach a member that has merely gained another.
			if report.GetStatus().GetServer() == member.Id && !c.isSameProcess(ctx, joining, report.Status) {
				return fmt.Errorf("server %s is running at %s: stop it first, or choose another name", member.Name, member.Address)
			}
		}
		return placement.AddServer(layout, joining)
	})
}

func (c *Controller) isSameProcess(ctx context.Context, server *wire.ServerInfo, status *wire.NodeStatus) bool {
	report, _ := c.callServer(ctx, server, &wire.AdminRequest{GetStatus: true})
	return report.GetStatus().GetIncarnation() == status.Incarnation
}

// updateOwnEntry records the addresses and zone that this server was started with.
func (c *Controller) updateOwnEntry(ctx context.Context) error {
	entry := c.Node.GetLayout().FindServer(c.Self.Id)
	self := c.Self.CloneVT()
	self.Address, self.Draining, self.Lost = cmp.Or(self.Address, entry.GetAddress()), entry.GetDraining(), entry.GetLost()
	if entry == nil || entry.EqualVT(self) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	_, err := c.admitServer(ctx, self)
	return err
}

// forgetServer declares a server lost for good. It needs no shard: the forgotten sets of all
// servers' layouts merge by union.
func (c *Controller) forgetServer(ctx context.Context, name string) (*wire.Layout, error) {
	layout := c.Node.GetLayout().CloneVT()
	server, err := placement.FindServer(layout, name)
	if err != nil {
		return nil, err
	}
	if !layout.IsForgotten(server.Id) {
		reports := c.callAll(ctx, layout, &wire.AdminRequest{GetStatus: true})
		if reports[server.Id].GetStatus().GetServer() == server.Id {
			return nil, fmt.Errorf("server %s is running at %s: drain it instead, or stop it first", name, server.Address)
		}
		placement.AddForgotten(layout, server.Id)
		if err := checkQuorums(layout, server, reports); err != nil {
			return nil, err
		}
		c.Logger.Warn("forgetting a server", "name", name)
	}
	c.Node.MergeLayout(layout)
	c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout}) // the others learn it from their peers
	return layout, nil
}

// checkQuorums fails if a shard of the forgotten server would be left with more than F servers that
// are forgotten or have lost its data, since no quorum could then ever form (S12).
func checkQuorums(layout *wire.Layout, forgotten *wire.ServerInfo, reports map[uint32]*wire.AdminResponse) error {
	for shard, view := range collectShards(layout, reports) {
		for _, servers := range view.listReplicaSets(layout.Shards[shard]) {
			var lostNames []string
			for _, id := range servers {
				if layout.IsForgotten(id) || reports[id].GetStatus() != nil && !slices.Contains(view.holders, id) {
					lostNames = append(lostNames, layout.FindServer(id).GetName())
				}
			}
			if slices.Contains(servers, forgotten.Id) && len(lostNames) > int(layout.FaultTolerance) {
				return fmt.Errorf("forgetting %s would leave shard %d without a quorum for good, since %s hold %d of its %d replicas: start %s again, or restore a backup",
					forgotten.Name, shard, strings.Join(lostNames, ", "), len(lostNames), len(servers), forgotten.Name)
			}
		}
	}
	return nil
}

func (c *Controller) callServer(ctx context.Context, server *wire.ServerInfo, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.Network.CallAdmin(ctx, server.Address, request)
}

// callAll sends request to every server that is not forgotten, and returns the answers by server ID.
func (c *Controller) callAll(ctx context.Context, layout *wire.Layout, request *wire.AdminRequest) map[uint32]*wire.AdminResponse {
	var group sync.WaitGroup
	var mutex sync.Mutex
	reports := map[uint32]*wire.AdminResponse{}
	for _, server := range layout.Servers {
		if layout.IsForgotten(server.Id) {
			continue
		}
		group.Go(func() {
			if report, err := c.callServer(ctx, server, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[server.Id] = report
			}
		})
	}
	group.Wait()
	return reports
}
