package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	clientsession "github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
)

const membershipTimeout = 10 * time.Second

// ErrRemoved is the error of a server that was drained or forgotten. Starting it again fails in the same way.
var ErrRemoved = errors.New("no longer a member")

// outdatedChange is the failure of changeMembership that stands for AdminResponse.is_outdated.
var outdatedChange = wire.NewFailure(wire.Code_CODE_STALE, "%v", controller.ErrOutdated)

// checkMembership fails if the server has been removed from its cluster.
func checkMembership(layout *wire.Layout, id uint32, name string) error {
	if !layout.IsRemoved(id) {
		return nil
	}
	reason := "drained"
	if layout.IsForgotten(id) {
		reason = "forgotten"
	}
	return fmt.Errorf("server %s was %s, and is %w of cluster %016x; to add it again, empty its data directory and start it with --join",
		name, reason, ErrRemoved, layout.ClusterId)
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

// startController starts the server's part in changing the layout.
func (s *Server) startController(ctx context.Context) {
	self := s.describeSelf()
	if !s.declaresAddress() && !s.isAtMemberAddress() {
		// The address given to `qgraph init` may be the only one that others can dial.
		self.Address = ""
	}
	store := &controller.ClientStore{ShardCount: uint32(len(s.GetLayout().Shards)), GetSession: s.getMaintenanceSession}
	running := controller.New(controller.Config{
		Self: self, Node: s, Store: store, Network: &transport.Pool{IsMaintenance: true, GetOptions: s.getPeerOptions},
		ReplaceAfter: s.config.ReplaceAfter, Logger: s.logger, GetDeclaredAddress: s.getDeclaredAddress,
		ForgetState: s.loadForgetState(), SaveForgetState: s.saveForgetState,
		CheckMigration: s.checkMigration, PrepareMigration: s.prepareMigration,
	})
	s.controller.Store(running)
	s.tasks.Go(func() { running.RunUpgrade(ctx) })
	s.tasks.Go(func() { running.Run(ctx) })
}

// newSessionConfig configures a session whose first session server is this server, and that never leaves its cluster.
func (s *Server) newSessionConfig() clientsession.Config {
	return clientsession.Config{
		Addresses: s.listOwnAddresses(), TLS: s.config.Authenticator.GetDialerTLS(), ClusterID: s.GetLayout().ClusterId,
		OnDial: s.closeOnRevocation,
	}
}

// GetClusterTime implements controller.Node. It returns 0 if no node runs.
func (s *Server) GetClusterTime() uint64 {
	if current := s.instance.Load(); current != nil {
		return current.clusterTime.Load()
	}
	return 0
}

func (s *Server) getDeclaredAddress(server uint32) string {
	if server == s.GetID() { // the mesh has only the addresses of peers
		return s.getPeerAddress()
	}
	if current := s.instance.Load(); current != nil {
		return current.mesh.GetDeclaredAddress(server)
	}
	return ""
}

// collectDeclaredAddresses returns, by server ID, the declared addresses that layout lacks. layout may be nil.
func (s *Server) collectDeclaredAddresses(layout *wire.Layout) map[uint32]string {
	addresses := map[uint32]string{}
	for _, server := range layout.GetServers() {
		if address := s.getDeclaredAddress(server.Id); address != "" && address != server.Address {
			addresses[server.Id] = address
		}
	}
	return addresses
}

// declaresAddress reports whether the server's own address replaces the one in the layout.
func (s *Server) declaresAddress() bool {
	return len(s.config.JoinAddresses) > 0 || s.config.AdvertisedAddress != "" || s.hasMemberAddress
}

// getPeerAddress returns the address that this server gives to its peers. A peer with an empty data directory
// fetches the layout from it.
func (s *Server) getPeerAddress() string {
	if entry := s.GetLayout().FindServer(s.GetID()); entry != nil && !isDialable(s.GetAddress()) {
		return entry.Address
	}
	return s.GetAddress()
}

// isDialable reports whether address names a host, and not all local interfaces.
func isDialable(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && host != "" && !net.ParseIP(host).IsUnspecified()
}

// describeUnrecordedAddress returns "" unless the layout lacks the address that this server declares.
func (s *Server) describeUnrecordedAddress(layout *wire.Layout) string {
	if entry := layout.FindServer(s.GetID()); entry == nil || !s.declaresAddress() || entry.Address == s.GetAddress() {
		return ""
	}
	return fmt.Sprintf("the layout lacks the address %s: the other servers cannot dial it, or shard 0 is down", s.GetAddress())
}

// isAtMemberAddress reports whether the layout lists the listener's address, for this server or another.
func (s *Server) isAtMemberAddress() bool {
	isOwnAddress := func(member *wire.ServerInfo) bool { return member.Address == s.GetAddress() }
	return slices.ContainsFunc(s.GetLayout().GetServers(), isOwnAddress)
}

// listOwnAddresses omits a replaced address, where a server of another cluster may run by now.
func (s *Server) listOwnAddresses() []string {
	addresses := []string{s.GetAddress()}
	if entry := s.GetLayout().FindServer(s.GetID()); entry != nil && !s.declaresAddress() {
		addresses = append(addresses, entry.Address)
	}
	return addresses
}

// changeMembership handles a request that changes the layout, or reads it from shard 0.
func (s *Server) changeMembership(ctx context.Context, request *wire.AdminRequest) (*wire.Layout, *wire.Failure) {
	running := s.controller.Load()
	if running == nil {
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s is starting, or has no cluster yet", s.config.Name)
	}
	if err := s.GetLayout().CheckBinaryVersion(request.BinaryVersion); request.Join != nil && err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	layout, err := running.HandleRequest(ctx, request)
	switch {
	case err == nil:
		return layout, nil
	case errors.Is(err, controller.ErrOutdated):
		return layout, outdatedChange
	case errors.Is(err, controller.ErrUnavailable):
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
	return layout.CheckBinaryVersion(wire.BinaryVersion)
}
