package metadatacache

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// ExchangeTimeout is how long a server waits for a peer to take or give a copy.
	ExchangeTimeout = 2 * time.Second
	// pollInterval is the period at which the leader of the metadata's shard reads the version.
	pollInterval       = time.Second
	fetchRetryInterval = 100 * time.Millisecond
	// confirmationReadTimeout is how long a server that has heard F peers waits for the metadata's shard too.
	confirmationReadTimeout = 500 * time.Millisecond
)

// HandleExchange answers AdminRequest.exchange_metadata: it adopts the pushed copy if that is newer, and returns the
// server's copy if that is newer.
func (c *Cache) HandleExchange(request *wire.MetadataExchange) (*wire.Metadata, *wire.Failure) {
	if clusterID := c.GetLayout().GetClusterId(); clusterID == 0 || clusterID != request.ClusterId {
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s is not a member of cluster %016x", c.ServerName, request.ClusterId)
	}
	if err := c.Install(request.Pushed); err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	if current := c.Get(); current.Version > request.KnownVersion {
		return current, nil
	}
	return nil, nil
}

func (c *Cache) buildExchange(known, pushed *wire.Metadata) *wire.AdminRequest {
	return &wire.AdminRequest{ExchangeMetadata: &wire.MetadataExchange{
		ClusterId: c.GetLayout().GetClusterId(), KnownVersion: known.Version, Pushed: pushed,
	}}
}

// Publish gives the copy to every peer, and describes those that did not confirm it within ExchangeTimeout.
func (c *Cache) Publish(ctx context.Context) (unconfirmed []string) {
	current := c.Get()
	_, failures := c.CallPeers(ctx, ExchangeTimeout, c.buildExchange(current, current))
	for _, err := range failures {
		unconfirmed = append(unconfirmed, err.Error())
	}
	return unconfirmed
}

func (c *Cache) fetchFromPeer(ctx context.Context, peer *wire.ServerInfo) error {
	response, err := c.CallPeer(ctx, peer, c.buildExchange(c.Get(), nil))
	if err != nil {
		return err
	}
	return c.Install(response.Metadata)
}

// FetchFromPeers fails unless it has taken the copies of F peers, where F is the cluster's fault tolerance. Within the fault
// bound at most F servers miss a change, so this server or one of those has each. A healthy shard has enough servers for that.
func (c *Cache) FetchFromPeers(ctx context.Context) error {
	layout, peers := c.GetLayout(), c.ListPeers()
	requiredCount := min(int(layout.GetFaultTolerance()), len(peers))
	failures := RunForPeers(ctx, ExchangeTimeout, peers, max(requiredCount, 1), func(ctx context.Context, peer *wire.ServerInfo) error {
		if layout.HasVersion(wire.Version3) {
			return c.fetchFromPeer(ctx, peer)
		}
		// The copy comes last, so that it covers an upgrade that finishes in between.
		if err := c.FetchLegacyRights(ctx, peer); err != nil {
			return err
		}
		if err := c.fetchFromPeer(ctx, peer); !IsRefusedAsInvalid(err) { // an older release has no copy
			return err
		}
		return nil
	})
	if answerCount := len(peers) - len(failures); answerCount < requiredCount {
		return fmt.Errorf("%d other servers have answered, and %d must: %w", answerCount, requiredCount, errors.Join(failures...))
	}
	return nil
}

// CatchUp fails unless the copy has every change that was confirmed before the call. The metadata's shard proves that, also
// to a server that can dial no peer, or after more than F servers missed a change. While that shard is down, F peers do.
func (c *Cache) CatchUp(ctx context.Context) error {
	err, timeout := c.FetchFromPeers(ctx), confirmationReadTimeout
	if !c.GetLayout().HasVersion(wire.Version3) || err != nil && !c.Store.IsReachable(ctx) {
		return err
	}
	if err != nil {
		timeout = ExchangeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if c.Refresh(ctx) == nil {
		return nil
	}
	return err
}

// Run fetches the versions that peers announce and, at the leader of the metadata's shard, distributes the stored
// metadata. It returns when ctx ends.
func (c *Cache) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		confirmedVersions := map[uint32]uint64{}
		runPeriodically(ctx, pollInterval, func() { c.distribute(ctx, confirmedVersions) })
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		for c.IsBehind() && ctx.Err() == nil {
			if err := c.fetchAnnouncedVersion(ctx); err != nil {
				c.Logger.Debug("cannot fetch the cluster's metadata", "error", err)
				sleep(ctx, fetchRetryInterval)
			}
		}
	}
}

// fetchAnnouncedVersion asks the peer that announced it, and then the shard.
func (c *Cache) fetchAnnouncedVersion(ctx context.Context) error {
	announced := c.announced.Load()
	var peerErr error
	if peer := c.GetLayout().FindServer(announced.server); peer != nil {
		peerCtx, cancel := context.WithTimeout(ctx, ExchangeTimeout)
		peerErr = c.fetchFromPeer(peerCtx, peer)
		cancel()
	}
	if c.GetVersion() >= announced.version {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ExchangeTimeout)
	defer cancel()
	err := c.Refresh(ctx)
	if c.GetVersion() >= announced.version {
		return nil
	}
	c.announced.CompareAndSwap(announced, &announcement{c.drawPeerID(), announced.version})
	return errors.Join(fmt.Errorf("server %d has not given version %d", announced.server, announced.version), peerErr, err)
}

// drawPeerID returns the ID of a random peer, or 0 if there is none.
func (c *Cache) drawPeerID() uint32 {
	peers := c.ListPeers()
	if len(peers) == 0 {
		return 0
	}
	return peers[rand.IntN(len(peers))].Id
}

// distribute covers a change whose server failed before it was published, and peers that exchange no batch with a server
// that has it. confirmedVersions has, by server ID, the last version that each has taken from this server.
func (c *Cache) distribute(ctx context.Context, confirmedVersions map[uint32]uint64) {
	if !c.GetLayout().HasVersion(wire.Version3) || !c.Store.IsLeader() {
		return
	}
	readCtx, cancel := context.WithTimeout(ctx, ExchangeTimeout)
	defer cancel()
	if err := c.Refresh(readCtx); err != nil {
		c.Logger.Debug("cannot read the cluster's metadata", "error", err)
	}
	current := c.Get()
	peers := slices.DeleteFunc(c.ListPeers(), func(peer *wire.ServerInfo) bool { return confirmedVersions[peer.Id] >= current.Version })
	responses, _ := c.callEach(ctx, ExchangeTimeout, peers, c.buildExchange(current, current)) // the next call repeats the others
	for id := range responses {
		confirmedVersions[id] = current.Version
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func runPeriodically(ctx context.Context, interval time.Duration, step func()) {
	for ctx.Err() == nil {
		step()
		sleep(ctx, interval)
	}
}
