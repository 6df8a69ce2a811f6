// Package metadatacache keeps a server's copy of the cluster's metadata, so that no call or authorization reads a shard.
//
// Package metadata gives each state of the metadata a version, so copies need no merging: the higher version wins. A
// server gets a newer one in four ways. The server that handles a change pushes it to all. The leader of the metadata's
// shard repeats that until each has it. A server fetches it from a peer whose batch has a higher version. And a server
// that was down or paused asks for it before it trusts its roles and revocations again.
package metadatacache

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Store is the cluster's stored metadata. Its reads are linearizable.
type Store interface {
	ReadVersion(ctx context.Context) (uint64, error)
	Read(ctx context.Context) (*wire.Metadata, error)
	// IsLeader reports whether this server leads the metadata's shard.
	IsLeader() bool
	// IsReachable reports whether this server reaches the leader of any shard.
	IsReachable(ctx context.Context) bool
}

// Config connects a Cache to its server.
type Config struct {
	Peers
	Store Store
	// Save stores its argument durably, for the next New.
	Save func(*wire.Metadata) error
	// FetchLegacyRights takes from one peer what a cluster below version 3 has in place of roles and revocations.
	FetchLegacyRights func(ctx context.Context, peer *wire.ServerInfo) error
	Logger            *slog.Logger
}

// announcement is a peer's claim to have a version.
type announcement struct {
	server  uint32
	version uint64
}

// Cache is safe for concurrent use.
type Cache struct {
	Config
	current   atomic.Pointer[wire.Metadata] // immutable; its version never falls
	announced atomic.Pointer[announcement]  // the highest so far, or nil
	wake      chan struct{}                 // follows a new announcement

	mutex       sync.Mutex // serializes installations, and guards the fields below
	subscribers []func(*wire.Metadata)
	installed   chan struct{} // closed and replaced by each installation
}

// New returns a Cache that starts from saved, which may be nil.
func New(config Config, saved *wire.Metadata) *Cache {
	c := &Cache{Config: config, wake: make(chan struct{}, 1), installed: make(chan struct{})}
	if saved == nil {
		saved = new(wire.Metadata)
	}
	c.current.Store(saved)
	return c
}

// Get returns the latest copy, which is never nil and must not be modified.
func (c *Cache) Get() *wire.Metadata { return c.current.Load() }

// GetVersion returns the version of the latest copy.
func (c *Cache) GetVersion() uint64 { return c.Get().Version }

// Subscribe calls apply with the latest copy, and then with each newer one before its installation is acknowledged.
// apply must not block, or call the Cache's Subscribe, Install or WaitForVersion.
func (c *Cache) Subscribe(apply func(*wire.Metadata)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.subscribers = append(c.subscribers, apply)
	apply(c.Get())
}

// Install adopts a copy of received if that is newer. It takes effect only once it is saved, so a restart does not undo it.
// The caller has checked that received is of this cluster.
func (c *Cache) Install(received *wire.Metadata) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if received.GetVersion() <= c.GetVersion() {
		return nil
	}
	adopted := new(wire.Metadata)
	wire.MustDecode(wire.Encode(received), adopted) // received may point into a frame
	adopted.ClusterId = c.GetLayout().GetClusterId()
	if err := c.Save(adopted); err != nil {
		return err
	}
	c.current.Store(adopted)
	for _, apply := range c.subscribers {
		apply(adopted)
	}
	close(c.installed)
	c.installed = make(chan struct{})
	return nil
}

// WaitForVersion returns once the copy has at least version, or with the error of ctx.
func (c *Cache) WaitForVersion(ctx context.Context, version uint64) error {
	for {
		c.mutex.Lock()
		isReached, installed := c.GetVersion() >= version, c.installed
		c.mutex.Unlock()
		if isReached {
			return nil
		}
		select {
		case <-installed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ObserveVersion records that server has version. It does not block.
func (c *Cache) ObserveVersion(server uint32, version uint64) {
	for version > c.GetVersion() {
		known := c.announced.Load()
		if known != nil && known.version >= version {
			return
		}
		if c.announced.CompareAndSwap(known, &announcement{server, version}) {
			select {
			case c.wake <- struct{}{}:
			default:
			}
		}
	}
}

// GetAnnouncedVersion returns 0, or the highest version that a peer has announced while the copy lacked it.
func (c *Cache) GetAnnouncedVersion() uint64 {
	if announced := c.announced.Load(); announced != nil {
		return announced.version
	}
	return 0
}

// IsBehind reports whether a peer has announced a newer version than the copy's.
func (c *Cache) IsBehind() bool { return c.GetAnnouncedVersion() > c.GetVersion() }

// Refresh makes the copy at least as new as the stored metadata was when the call began.
func (c *Cache) Refresh(ctx context.Context) error {
	version, err := c.Store.ReadVersion(ctx)
	if err != nil || version <= c.GetVersion() {
		return err
	}
	stored, err := c.Store.Read(ctx)
	if err != nil {
		return err
	}
	return c.Install(stored)
}
