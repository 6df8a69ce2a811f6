// Package standby keeps a cluster at a recent cut of a primary's history, and promotes it (R1-R4).
//
// All durable state is in the two clusters: their roles in their layouts, and the rest in system objects of the standby.
// So any process may follow or promote, may be killed at any step, and needs the primary only for new changes.
package standby

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// contactTimeout bounds a connection to the other cluster, and a read of a layout.
const contactTimeout = 10 * time.Second

var (
	systemOptions   = txn.Options{AllowSystemKeys: true}
	errRoleOutdated = errors.New("another command has changed the cluster's role")
)

// Cluster is a maintenance session that never leaves its cluster. It needs the admin right.
type Cluster struct {
	*session.Session
	ID uint64
	// config has the credentials, which the other cluster accepts too.
	config session.Config
}

// Connect returns a Cluster, which the caller closes. config.ClusterID must be set.
func Connect(ctx context.Context, config session.Config) (*Cluster, error) {
	config.IsMaintenance = true
	connected, err := session.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Cluster{Session: connected, ID: config.ClusterID, config: config}, nil
}

// connectRemote returns the cluster that remote describes, which the caller closes, and its layout.
func (c *Cluster) connectRemote(ctx context.Context, remote *wire.RemoteCluster) (*Cluster, *wire.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	config := c.config
	config.Addresses, config.ClusterID = remote.Addresses, remote.Id
	other, err := Connect(ctx, config)
	if err != nil {
		return nil, nil, fmt.Errorf("connect to cluster %016x: %w", remote.Id, err)
	}
	layout, err := other.fetchLayout(ctx)
	if err != nil {
		other.Close()
		return nil, nil, err
	}
	return other, layout, nil
}

// formatCommand returns a qgraph command for this cluster, in backticks.
func (c *Cluster) formatCommand(arguments ...string) string {
	return "`" + cmdline.Format(c.config.Addresses, arguments...) + "`"
}

// formatSeedCommand returns the command that makes this cluster a standby of primary again.
func (c *Cluster) formatSeedCommand(primary *wire.RemoteCluster) string {
	return c.formatCommand("standby", "init", "--discard-data", "--primary", strings.Join(primary.Addresses, ","))
}

func (c *Cluster) getFeed() changefeed.Client { return changefeed.Client{Runtime: c.Session} }

func (c *Cluster) callAdmin(ctx context.Context, request *wire.AdminRequest) (response *wire.AdminResponse, err error) {
	err = bulk.Retry(func() (err error) {
		if response, err = c.CallAnyServer(ctx, request); err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w, after: %s", ctx.Err(), err.Error())
		}
		return err
	})
	return response, err
}

// fetchLayout returns the layout as of an instant during the call.
func (c *Cluster) fetchLayout(ctx context.Context) (*wire.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	response, err := c.callAdmin(ctx, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
	if err != nil {
		return nil, fmt.Errorf("read the layout of cluster %016x: %w", c.ID, err)
	}
	return response.Layout, nil
}

// changeRole applies edit, unless the role has changed since layout. It returns the current layout, also with errRoleOutdated.
func (c *Cluster) changeRole(ctx context.Context, layout *wire.Layout, edit func(*wire.ClusterRoleChange)) (*wire.Layout, error) {
	change := &wire.ClusterRoleChange{Role: new(wire.ClusterRole)}
	if layout.ClusterRole != nil {
		change.Role = layout.ClusterRole.CloneVT()
	}
	change.Role.RequestId = c.DrawRandom() | 1
	edit(change)
	response, err := c.callAdmin(ctx, &wire.AdminRequest{ChangeClusterRole: change})
	if err != nil {
		return nil, fmt.Errorf("change the role of cluster %016x: %w", c.ID, err)
	} else if response.IsOutdated {
		return response.Layout, errRoleOutdated
	}
	return response.Layout, nil
}

// changePairedRole is changeRole for a standby. It applies edit to any role that has the same pairing as layout.
func (c *Cluster) changePairedRole(ctx context.Context, layout *wire.Layout, edit func(*wire.Layout, *wire.ClusterRole)) (*wire.Layout, error) {
	for pairingID := layout.ClusterRole.Pairing.Id; ; {
		changed, err := c.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) { edit(layout, change.Role) })
		if !errors.Is(err, errRoleOutdated) || changed.ClusterRole.GetPairing().GetId() != pairingID {
			return changed, err
		}
		layout = changed
	}
}

func (c *Cluster) runTransaction(ctx context.Context, function func(*txn.Tx) error) error {
	return bulk.Retry(func() error { return c.Engine.Run(ctx, systemOptions, function) })
}

// takeCut returns the cursor of a barrier, which also tells every leader of the last changeRole.
func (c *Cluster) takeCut(ctx context.Context) (cursor string, err error) {
	err = backup.WithBarrier(ctx, c.Session, func(taken *snapshot.Snapshot) error {
		cursor = taken.FormatCursor()
		return nil
	})
	return cursor, err
}

// readObjects passes the objects at a barrier to visit. It may pass an object again.
func (c *Cluster) readObjects(ctx context.Context, visit backup.ChunkVisitor) error {
	return backup.WithBarrier(ctx, c.Session, func(taken *snapshot.Snapshot) error { return backup.ReadObjects(ctx, taken, visit) })
}

// readValue returns nil for an absent object.
func readValue(tx *txn.Tx, key string) ([]byte, error) {
	objects, err := tx.GetMany(key)
	if err != nil {
		return nil, err
	}
	return objects[0].Value, nil
}
