package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// changeClusterRole commits change, and returns once every server that answers has saved the layout. It also returns the
// layout with ErrOutdated.
func (c *Controller) changeClusterRole(ctx context.Context, change *wire.ClusterRoleChange) (*wire.Layout, error) {
	var refusal error
	layout, err := c.editLayout(ctx, func(layout *wire.Layout) error {
		refusal = applyRoleChange(layout, change, c.Node.GetClusterTime())
		return nil
	})
	if err != nil {
		return nil, err
	}
	if refusal == nil {
		c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout})
	}
	return layout, refusal
}

// applyRoleChange leaves layout as it is if it fails.
func applyRoleChange(layout *wire.Layout, change *wire.ClusterRoleChange, clusterTime uint64) error {
	previous, role := layout.ClusterRole, change.Role.CloneVT()
	switch {
	case role.GetRequestId() == 0:
		return errors.New("the change of the cluster's role has no request ID")
	case role.RequestId == previous.GetRequestId():
		return nil
	case role.ChangeCount != previous.GetChangeCount() || change.Fence != nil && layout.IsFenced():
		return ErrOutdated
	case layout.IsRestoring():
		return errors.New(wire.UnfinishedRestoreMessage)
	case !layout.HasVersion(wire.Version3):
		return fmt.Errorf("a standby needs cluster version %d; upgrade every server first", wire.Version3)
	}
	role.ChangeCount++
	if role.Pairing.GetDiscardsData() && role.Pairing.Id != previous.GetPairing().GetId() {
		role.DiscardedAt = clusterTime
	}
	layout.ClusterRole, layout.Fence = role, wire.SelectHigherFence(layout.Fence, change.Fence)
	if former := role.Succession.GetFormer(); role.Term > previous.GetTerm() && former != nil {
		setAncestors(layout, append([]uint64{former.Id}, former.AncestorIds...))
		layout.Restore = &wire.Restore{Id: layout.Restore.GetId(), IsFinished: true, IsPromoted: true}
	}
	return nil
}

func setAncestors(layout *wire.Layout, clusterIDs []uint64) {
	ancestors := slices.DeleteFunc(slices.Clone(clusterIDs), func(id uint64) bool { return id == layout.ClusterId })
	layout.AncestorClusterIds = ancestors[:min(len(ancestors), wire.MaxAncestorCount)]
}

// RecordFencing adds rivals to the clusters that get the fence with term. Unless fencedID is 0, it also records that the cluster with
// that ID has saved the fence. That outdates no request.
func (c *Controller) RecordFencing(ctx context.Context, term, fencedID uint64, rivals []*wire.RemoteCluster) error {
	_, err := c.editLayout(ctx, func(layout *wire.Layout) error {
		succession := layout.ClusterRole.GetSuccession()
		if layout.ClusterRole.GetTerm() != term || succession == nil {
			return nil
		}
		for _, id := range succession.AddUnfenced(layout.ClusterId, rivals) {
			if !slices.Contains(layout.AncestorClusterIds, id) { // so that its clients move here
				setAncestors(layout, append(layout.AncestorClusterIds, id))
			}
		}
		succession.AddLater(layout.DescribeAsRemote(), rivals)
		if fencedID != 0 {
			succession.EndFencing(fencedID)
		}
		return nil
	})
	return err
}
