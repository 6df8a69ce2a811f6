package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/controller"
	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	membershipTimeout = 10 * time.Second
	joinRetryDelay    = 500 * time.Millisecond
)

// checkMembership fails if the server has been removed from its cluster.
func checkMembership(layout *wire.Layout, id uint32, name string) error {
	if !layout.IsRemoved(id) {
		return nil
	}
	reason := "drained"
	if layout.IsForgotten(id) {
		reason = "forgotten"
	}
	return fmt.Errorf("server %s was %s, and is no longer a member of cluster %016x; to add it again, empty its data directory and start it with --join",
		name, reason, layout.ClusterId)
}

// stopIfRemoved ends the instance if layout removes its server: gracefully at the end of a drain,
// and otherwise at once and with an error.
func (i *instance) stopIfRemoved(previous, layout *wire.Layout) {
	id := i.server.GetID()
	switch err := checkMembership(layout, id, i.server.config.Name); {
	case err == nil || previous.IsRemoved(id):
	case previous.FindServer(id).GetDraining() && !layout.IsForgotten(id):
		i.server.logger.Info("the drain is complete, and this server is no longer a member of the cluster")
		close(i.drained)
	default:
		i.Stop(err)
	}
}

func (s *Server) describeSelf() *wire.ServerInfo {
	return &wire.ServerInfo{Id: s.GetID(), Name: s.config.Name, Address: s.GetAddress(), HttpAddress: s.GetHTTPAddress(), Zone: s.config.Zone}
}

// joinCluster asks the servers at Config.JoinAddresses to admit this server, until one does or
// refuses. A server that is a member already only fetches their layout, once.
func (s *Server) joinCluster(ctx context.Context) error {
	if host, _, err := net.SplitHostPort(s.GetAddress()); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("other servers cannot dial the address %s: set --advertise", s.GetAddress())
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		address, isMember := s.config.JoinAddresses[attempt%len(s.config.JoinAddresses)], !s.isNew
		request := &wire.AdminRequest{GetLayout: true}
		if !isMember {
			request = &wire.AdminRequest{Join: s.describeSelf()}
		}
		callCtx, cancel := context.WithTimeout(ctx, membershipTimeout)
		response, err := transport.CallAdmin(callCtx, address, "", s.getPeerOptions(), request)
		cancel()
		refused, isRefused := errors.AsType[*transport.RefusedError](err)
		switch {
		case err == nil && response.Layout != nil:
			if failure := s.adoptLayout(ctx, response.Layout); failure != nil {
				return fmt.Errorf("cannot join the cluster of %s: %s", address, failure.Message)
			}
			s.MergeLayout(response.Layout)
			return nil
		case isMember && attempt+1 == len(s.config.JoinAddresses):
			return nil
		case isMember:
		case isRefused && (refused.Failure.Code == wire.Code_CODE_INVALID || refused.Failure.Code == wire.Code_CODE_PERMISSION_DENIED):
			return fmt.Errorf("cannot join: %w", err)
		default:
			s.logger.Warn("cannot join the cluster; retrying", "error", err)
			select {
			case <-ctx.Done():
			case <-time.After(time.Duration(min(attempt+1, 10)) * joinRetryDelay):
			}
		}
	}
	return nil
}

// startController starts the server's part in changing the layout.
func (s *Server) startController(ctx context.Context) {
	self := s.describeSelf()
	if !s.declaresAddress() {
		self.Address = "" // the address given to `qgraph init` may be the only one that others can dial
	}
	store := &controller.ClientStore{ShardCount: uint32(len(s.GetLayout().Shards)), Connect: s.connectClient}
	running := controller.New(controller.Config{
		Self: self, Node: s, Store: store, Network: &transport.Pool{GetOptions: s.getPeerOptions},
		ReplaceAfter: s.config.ReplaceAfter, Logger: s.logger,
	})
	s.controller.Store(running)
	s.tasks.Go(func() {
		defer store.Close()
		running.Run(ctx)
	})
}

// connectClient returns a client without a cache whose first home is this server.
func (s *Server) connectClient(ctx context.Context) (*qgraph.Client, error) {
	return qgraph.Connect(ctx, qgraph.Config{Addresses: s.listOwnAddresses(), TLS: s.config.Authenticator.GetDialerTLS(), CacheBytes: -1})
}

// declaresAddress reports whether the server's own address replaces the one in the layout.
func (s *Server) declaresAddress() bool {
	return len(s.config.JoinAddresses) > 0 || s.config.AdvertisedAddress != ""
}

// listOwnAddresses omits a replaced address, where a server of another cluster may run by now.
func (s *Server) listOwnAddresses() []string {
	addresses := []string{s.GetAddress()}
	if entry := s.GetLayout().FindServer(s.GetID()); entry != nil && !s.declaresAddress() {
		addresses = append(addresses, entry.Address)
	}
	return addresses
}

// changeMembership handles a join, drain, undrain or forget.
func (s *Server) changeMembership(ctx context.Context, request *wire.AdminRequest) (*wire.Layout, *wire.Failure) {
	running := s.controller.Load()
	if running == nil {
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s is starting, or has no cluster yet", s.config.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	layout, err := running.HandleRequest(ctx, request)
	switch {
	case err == nil:
		return layout, nil
	case errors.Is(err, controller.ErrStoreUnavailable):
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
}

// checkLayout returns an error unless a node can run on a layout that came from the network.
func checkLayout(layout *wire.Layout) error {
	if layout.GetClusterId() == 0 || len(layout.Shards) == 0 {
		return errors.New("the layout has no cluster ID or no shards")
	}
	var previousID uint32
	for _, server := range layout.Servers {
		if server.Id <= previousID {
			return fmt.Errorf("the layout lists server ID %d after %d, expected ascending positive IDs", server.Id, previousID)
		}
		previousID = server.Id
	}
	for shard, set := range layout.Shards {
		seen := map[uint32]bool{}
		for _, id := range set.Servers {
			if layout.FindServer(id) == nil || seen[id] {
				return fmt.Errorf("the layout gives shard %d server %d, which is unknown or repeated", shard, id)
			}
			seen[id] = true
		}
		if expected := layout.CountReplicas(); len(set.Servers) != expected {
			return fmt.Errorf("the layout gives shard %d %d servers, expected %d", shard, len(set.Servers), expected)
		}
	}
	return nil
}
