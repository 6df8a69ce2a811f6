// Package controller changes a running cluster's layout: it admits, drains and forgets servers,
// replaces those that stay down, and rebalances.
//
// The desired layout is an object on shard 0, changed only by transactions, so any number of servers
// may edit it at once. A committed layout is handed to the local node, which spreads it; each shard's
// leader then carries out its own move. Nothing here is on the commit path. The forgotten servers are
// agreed on separately, without shard 0 (forget.go).
//
// Every server has a Controller, which answers operators' requests. Only that of shard 0's leader
// polls and plans.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// DefaultReplaceAfter is long enough for a reboot.
const DefaultReplaceAfter = 10 * time.Minute

const (
	systemShard = 0
	// The controller polls and steps at activeInterval while there is work, otherwise at idleInterval.
	activeInterval = 250 * time.Millisecond
	idleInterval   = time.Second
	callTimeout    = 2 * time.Second
)

// ErrUnavailable reports a request that may succeed if it is repeated, or may have succeeded.
var ErrUnavailable = errors.New("the layout cannot be changed now")

// ErrStoreUnavailable is the ErrUnavailable of an edit of the stored layout.
var ErrStoreUnavailable = fmt.Errorf("%w, because its transaction on shard 0 failed", ErrUnavailable)

// Node is the local server's protocol state. Its methods are safe for concurrent use.
type Node interface {
	GetLayout() *wire.Layout
	MergeLayout(layout *wire.Layout)
	IsLeader(shard uint32) bool
	// GetClusterTime returns the cluster time in microseconds.
	GetClusterTime() uint64
}

// Network reaches the admin interface of any server.
type Network interface {
	CallAdmin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error)
	CloseIdle()
}

// Store keeps the layout object.
type Store interface {
	// Update replaces the object in one transaction by edit's result, unless that is nil. stored is nil
	// if there is no object. edit may be called repeatedly.
	Update(ctx context.Context, edit func(stored []byte) ([]byte, error)) error
}

// Config configures a Controller.
type Config struct {
	// Self has this server's ID and name, and the addresses and zone that it was started with. An empty
	// address leaves the one in the layout.
	Self    *wire.ServerInfo
	Node    Node
	Network Network
	Store   Store
	// CheckMigration, unless nil, changes nothing. It fails if cluster version 3 cannot hold the cluster's metadata.
	CheckMigration func(ctx context.Context, layout *wire.Layout) error
	// PrepareMigration, unless nil, precedes the change of layout to cluster version 3. It returns a Store that writes the
	// cluster's metadata in the transaction of that change.
	PrepareMigration func(ctx context.Context, layout *wire.Layout) (Store, error)
	// GetDeclaredAddress, unless nil, returns the address that a server has declared and that the layout lacks, or "".
	GetDeclaredAddress func(server uint32) string
	// Runtime of nil means the system clock and goroutines.
	Runtime Runtime
	// ReplaceAfter is how long a server may be down before its replicas are rebuilt on others.
	ReplaceAfter time.Duration
	// MaxMoveCount limits the replicas and leaders that move at once. Zero means no further limit.
	MaxMoveCount int
	// ForgetState is what SaveForgetState has last made durable on this server, or nil.
	ForgetState     *wire.ForgetState
	SaveForgetState func(*wire.ForgetState) error
	Logger          *slog.Logger
}

// Controller is one server's part in changing the layout.
type Controller struct {
	Config
	progress     atomic.Pointer[progress] // nil unless this server rebalances
	upgradeError atomic.Pointer[error]    // of the last round of RunUpgrade, or nil
	acceptor     forgetAcceptor
}

// progress is a status, and the layout for which it was computed.
type progress struct {
	status *wire.RebalancingStatus
	layout *wire.Layout
}

// New returns a Controller that does nothing by itself until Run is called.
func New(config Config) *Controller {
	if config.Runtime == nil {
		config.Runtime = systemRuntime{}
	}
	state := cmp.Or(config.ForgetState, &wire.ForgetState{}).CloneVT()
	state.Deferred = nil // the servers may have run while this one was down
	c := &Controller{Config: config, acceptor: forgetAcceptor{save: config.SaveForgetState, deferralTimes: map[uint32]uint64{}}}
	c.acceptor.state.Store(state)
	return c
}

// GetStatus returns the progress of rebalancing, or nil if another server is in charge of it.
// c may be nil.
func (c *Controller) GetStatus() *wire.RebalancingStatus {
	if c == nil {
		return nil
	}
	latest := c.progress.Load()
	if latest == nil {
		return nil
	}
	status, layout := latest.status.CloneVT(), c.Node.GetLayout()
	status.IsBalanced = status.IsBalanced && layout.Version == latest.layout.Version && len(layout.Forgotten) == len(latest.layout.Forgotten)
	if err := c.upgradeError.Load(); err != nil {
		status.UpgradeObstacle = (*err).Error()
	}
	return status
}

// Run keeps this server's directory entry current, finishes requests to forget servers and, whenever the
// server leads shard 0, rebalances the cluster. It returns when ctx ends.
func (c *Controller) Run(ctx context.Context) {
	wait := c.Runtime.StartTask(ctx, func(ctx context.Context) {
		holders := requestHolders{}
		for c.Runtime.Sleep(ctx, idleInterval); ctx.Err() == nil; c.Runtime.Sleep(ctx, idleInterval) {
			c.resumeCollection(ctx, holders)
		}
	})
	defer wait()
	for ; ctx.Err() == nil; c.Runtime.Sleep(ctx, idleInterval/4) {
		if c.Node.IsLeader(systemShard) {
			c.rebalance(ctx)
		} else if err := c.updateOwnEntry(ctx); err != nil {
			c.Logger.Warn("cannot update this server's address and zone in the layout", "error", err)
			c.Runtime.Sleep(ctx, 5*idleInterval)
		}
		c.Network.CloseIdle()
	}
}

// editLayout applies edit to a copy of the stored layout, commits it with the next version if it
// differs, and publishes the result.
func (c *Controller) editLayout(ctx context.Context, edit func(*wire.Layout) error) (*wire.Layout, error) {
	return c.editLayoutInStore(ctx, c.Store, edit)
}

func (c *Controller) editLayoutInStore(ctx context.Context, store Store, edit func(*wire.Layout) error) (*wire.Layout, error) {
	var edited *wire.Layout
	var refusal error
	err := store.Update(ctx, func(stored []byte) ([]byte, error) {
		local, base := c.Node.GetLayout(), new(wire.Layout)
		if err := wire.Decode(stored, base); err != nil {
			return nil, err
		}
		if base.ClusterId != local.ClusterId { // no edit since the cluster was created or restored
			base = local
		}
		base = base.CloneVT()
		placement.AddForgotten(base, local.Forgotten...)
		base.Fence = wire.SelectHigherFence(base.Fence, local.Fence)
		edited = base.CloneVT()
		if refusal = edit(edited); refusal != nil || wire.Equal(edited, base) {
			return nil, nil
		}
		c.raiseCommitClockToTerm(edited)
		edited.Version++
		return edited.MarshalVT()
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStoreUnavailable, err)
	}
	if refusal != nil {
		return nil, refusal
	}
	c.Node.MergeLayout(edited)
	return edited, nil
}
