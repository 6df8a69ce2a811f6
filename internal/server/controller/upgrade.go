package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// migrationTimeout bounds Config.PrepareMigration, which may copy function modules.
const migrationTimeout = 2 * time.Minute

// RunUpgrade raises the cluster version to wire.BinaryVersion once this server leads shard 0 and every server runs
// such a binary. It returns when the cluster has that version, or ctx ends.
func (c *Controller) RunUpgrade(ctx context.Context) {
	defer c.upgradeError.Store(nil)
	for ; ctx.Err() == nil && !c.Node.GetLayout().HasVersion(wire.BinaryVersion); c.Runtime.Sleep(ctx, idleInterval) {
		if !c.Node.IsLeader(systemShard) || !c.areAllServersUpgraded(ctx) {
			c.upgradeError.Store(nil)
			continue
		}
		if err := c.raiseVersion(ctx); err != nil {
			c.upgradeError.Store(&err)
			c.Logger.Warn("cannot raise the cluster version; retrying", "error", err)
		} else {
			c.Logger.Info("raised the cluster version", "version", wire.BinaryVersion)
		}
	}
}

// areAllServersUpgraded also requires that each server is ready, so that a binary that does not work can be
// rolled back.
func (c *Controller) areAllServersUpgraded(ctx context.Context) bool {
	layout := c.Node.GetLayout()
	reports := c.callAll(ctx, layout, &wire.AdminRequest{GetStatus: true})
	return len(filterMembers(layout, func(id uint32) bool {
		status := reports[id].GetStatus()
		return status.GetServer() != id || status.BinaryVersion < wire.BinaryVersion || !status.Ready
	})) == 0
}

// raiseVersion first makes every server close its data directory to older binaries. None changes the metadata in its former
// form, which a cluster below wire.Version3 has, from then on, so that can be collected. One transaction then stores it and
// changes the layout. That fails if the stored layout has a server that did not take the first step, such as one that just
// joined, or an operator has changed it.
func (c *Controller) raiseVersion(ctx context.Context) error {
	if c.CheckMigration != nil && !c.Node.GetLayout().HasVersion(wire.Version3) { // only an older binary can reduce the metadata, so a rollback must stay possible
		if err := c.CheckMigration(ctx, c.Node.GetLayout()); err != nil {
			return err
		}
	}
	prepared := c.callAll(ctx, c.Node.GetLayout(), &wire.AdminRequest{PrepareVersion: wire.BinaryVersion})
	checkPrepared := func(layout *wire.Layout) error {
		for _, server := range layout.Servers {
			if !layout.IsForgotten(server.Id) && prepared[server.Id].GetServerName() != server.Name {
				return fmt.Errorf("server %s has not prepared version %d", server.Name, wire.BinaryVersion)
			}
		}
		return nil
	}
	editLayout := func(store Store, edit func(*wire.Layout) error) (*wire.Layout, error) {
		ctx, cancel := c.Runtime.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return c.editLayoutInStore(ctx, store, edit)
	}
	migrated, err := editLayout(c.Store, checkPrepared)
	if err != nil || migrated.HasVersion(wire.BinaryVersion) {
		return err
	}
	store := c.Store
	if c.PrepareMigration != nil && !migrated.HasVersion(wire.Version3) {
		migrationCtx, cancel := c.Runtime.WithTimeout(ctx, migrationTimeout)
		defer cancel()
		if store, err = c.PrepareMigration(migrationCtx, migrated); err != nil {
			return err
		}
	}
	_, err = editLayout(store, func(layout *wire.Layout) error {
		if layout.OperatorChangeCount != migrated.OperatorChangeCount {
			return errors.New("a command has changed the layout since its metadata was collected")
		}
		layout.ClusterVersion = max(layout.ClusterVersion, wire.BinaryVersion)
		return checkPrepared(layout)
	})
	return err
}
