package controller

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// IsMembershipRequest reports whether request is one for HandleRequest.
func IsMembershipRequest(request *wire.AdminRequest) bool {
	return request.Join != nil || len(request.Drain) > 0 || len(request.Undrain) > 0 || request.Forget != "" ||
		request.Restore != nil || request.Promote != nil || request.ChangeClusterRole != nil || request.PreferZones != nil || request.RaiseCommitClock != 0
}

// HandleRequest carries out a request that changes the layout or reads it from shard 0, and returns the resulting layout, also with ErrOutdated.
func (c *Controller) HandleRequest(ctx context.Context, request *wire.AdminRequest) (*wire.Layout, error) {
	switch {
	case request.GetLayout && request.IsLinearizable:
		return c.editLayout(ctx, func(*wire.Layout) error { return nil })
	case request.Join != nil:
		return c.admitServer(ctx, request.Join)
	case request.Restore != nil:
		return c.changeRestore(ctx, request.Restore)
	case request.Promote != nil:
		return c.promoteCluster(ctx, request.Promote)
	case request.ChangeClusterRole != nil:
		return c.changeClusterRole(ctx, request.ChangeClusterRole)
	case request.RaiseCommitClock != 0:
		return c.raiseCommitClock(ctx, request.RaiseCommitClock)
	case request.Forget != "":
		return c.forgetServer(ctx, request.Forget, request.ExpectedServerId)
	case request.PreferZones != nil:
		return c.editForOperator(ctx, request.ExpectedChangeCount, func(layout *wire.Layout) error {
			return placement.SetPreferredZones(layout, request.PreferZones.Zones)
		})
	case len(request.Undrain) > 0:
		return c.editForOperator(ctx, request.ExpectedChangeCount, func(layout *wire.Layout) error {
			return placement.SetDraining(layout, request.Undrain, false, placement.Cluster{})
		})
	}
	return c.drainServers(ctx, request.ExpectedChangeCount, request.Drain)
}

// drainServers checks the precondition in the transaction that marks the servers, on the layout that it reads.
func (c *Controller) drainServers(ctx context.Context, expectedCount *uint64, names []string) (*wire.Layout, error) {
	survey := c.newSurvey()
	survey.collectReports(ctx, c.Node.GetLayout()) // waits for silent servers outside the transaction
	return c.editForOperator(ctx, expectedCount, func(layout *wire.Layout) error {
		reports, health := survey.collectReports(ctx, layout), map[uint32]placement.Health{}
		partitioned := shardview.FindPartitionedServers(collectShards(layout, reports))
		for _, server := range layout.Servers {
			if !isRunning(reports, server.Id) || partitioned[server.Id] {
				health[server.Id] = placement.Down
			}
		}
		return placement.SetDraining(layout, names, true, placement.Cluster{Health: health})
	})
}

// admitServer adds a server to the layout, or records a member's new address. It refuses a second
// process with the name of a member that is running.
func (c *Controller) admitServer(ctx context.Context, joining *wire.ServerInfo) (*wire.Layout, error) {
	return c.editLayout(ctx, func(layout *wire.Layout) error {
		if joining.Id != 0 && layout.IsRemoved(joining.Id) {
			return fmt.Errorf("server %s has been removed from the cluster", joining.Name)
		}
		if member := layout.FindServerByName(joining.Name); member != nil && !layout.IsForgotten(member.Id) {
			if err := c.checkReturningMember(ctx, member, joining); err != nil {
				return err
			}
		}
		return placement.AddServer(layout, joining)
	})
}

// checkReturningMember fails unless joining, whose ID is 0 if its data directory is empty, may replace member.
func (c *Controller) checkReturningMember(ctx context.Context, member, joining *wire.ServerInfo) error {
	isMoving := member.Address != joining.Address
	if !isMoving && joining.Id != 0 {
		return nil
	}
	report, _ := c.callServer(ctx, member, &wire.AdminRequest{GetStatus: true})
	// Of two processes that join under one name at once, the first has no status yet.
	if isMoving && report.GetServerName() == member.Name && report.Status == nil && joining.Id == 0 {
		return fmt.Errorf("%w, because a server named %s is starting at %s", ErrUnavailable, member.Name, member.Address)
	}
	if isMoving && joining.Id != 0 && joining.Id != c.Self.Id {
		if moved, _ := c.callServer(ctx, joining, &wire.AdminRequest{GetStatus: true}); moved.GetStatus().GetServer() != member.Id {
			return fmt.Errorf("%w, because server %s cannot reach %s at %s", ErrUnavailable, c.Self.Name, member.Name, joining.Address)
		}
	}
	// The old address may still reach a member that has merely gained another.
	if report.GetStatus().GetServer() == member.Id && (!isMoving || !c.isSameProcess(ctx, joining, report.Status)) {
		return fmt.Errorf("server %s is running at %s: stop it first, or choose another name", member.Name, member.Address)
	}
	return nil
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
	if entry == nil || wire.Equal(entry, self) {
		return nil
	}
	ctx, cancel := c.Runtime.WithTimeout(ctx, 5*callTimeout)
	defer cancel()
	// Another server records a new address, after it has dialled it. If all have moved, none can be reached yet.
	if self.Address != entry.Address {
		if peer := c.drawRunningPeer(ctx); peer != nil {
			request := &wire.AdminRequest{Join: self, BinaryVersion: wire.BinaryVersion}
			response, err := c.Network.CallAdmin(ctx, peer.Address, request)
			if response.GetLayout() != nil {
				c.Node.MergeLayout(response.Layout)
			}
			return err
		}
	}
	_, err := c.admitServer(ctx, self)
	return err
}

// drawRunningPeer returns a random other member that answers at its address in the layout, or nil.
func (c *Controller) drawRunningPeer(ctx context.Context) *wire.ServerInfo {
	layout := c.Node.GetLayout()
	peers := filterMembers(layout, func(id uint32) bool { return id != c.Self.Id })
	reports := c.callServers(ctx, peers, &wire.AdminRequest{GetStatus: true})
	if peers = filterMembers(layout, func(id uint32) bool { return isRunning(reports, id) }); len(peers) == 0 {
		return nil
	}
	return peers[c.Runtime.DrawRandom()%uint64(len(peers))]
}
