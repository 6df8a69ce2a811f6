package session

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Through its home server, a client's read takes two round trips, and a commit one extra if that
// server has to forward it. A busy client therefore learns the routes, reads from the leaders, and
// picks its coordinator. Any server serves any request, so a stale route only costs that round trip.
const (
	// A client is busy from this many calls per routeLifetime. The others keep a single connection.
	busyCallCount = 50
	routeLifetime = time.Second
	// More calls in flight mean a heavy load or a congested network, where one connection's larger
	// batches are worth more than a round trip (journal/client-routing.md).
	maxRoutedCalls = 6
	maxRoutedKeys  = 8
	// routingPause follows a server's report that a shard is unavailable, which the home server judges.
	routingPause = 3 * time.Second
)

// router is the part of a Session that chooses a server for a request.
type router struct {
	routes        atomic.Pointer[routeTable]
	callCount     atomic.Int64 // since refreshAt was set
	inFlightCount atomic.Int64
	refreshAt     atomic.Int64 // a monotonic time
	pausedUntil   atomic.Int64 // likewise
}

type routeTable struct {
	*wire.Routes
	clusterID uint64
}

// getRoutes returns nil if the request should go to the home server.
func (s *Session) getRoutes(home *connection, now, inFlightCount int64) *routeTable {
	refreshAt := s.refreshAt.Load()
	callCount := s.callCount.Add(1)
	if now >= refreshAt && s.refreshAt.CompareAndSwap(refreshAt, now+int64(routeLifetime)) {
		s.callCount.Store(0)
		if elapsed := now - refreshAt + int64(routeLifetime); s.config.DisableDiscovery || callCount*int64(routeLifetime) < busyCallCount*elapsed {
			s.routes.Store(nil)
		} else {
			go s.fetchRoutes(home) // ends with the connection
		}
	}
	routes := s.routes.Load()
	if routes == nil || routes.clusterID != home.home.ClusterID || inFlightCount > maxRoutedCalls {
		return nil
	}
	return routes
}

func (s *Session) fetchRoutes(home *connection) {
	response, _, _ := home.call(s.lifetime, &wire.Request{Routes: true}, nil) // without routes, the home server is used
	if routes := response.GetRoutes(); len(routes.GetLeaders()) == int(home.home.ShardCount) && len(routes.Replicas) == len(routes.Leaders)*int(routes.ReplicaCount) {
		s.routes.Store(&routeTable{routes, home.home.ClusterID})
	}
}

// findConnection returns a usable connection to a server of routes, or nil. It does not wait for one.
func (s *Session) findConnection(home *connection, routes *routeTable, server uint32) *connection {
	if server == 0 || int(server) > len(routes.Addresses) {
		return nil
	}
	if address := routes.Addresses[server-1]; address != home.address {
		return s.openDirectServer(address, routes.clusterID).findResponsiveConnection()
	}
	return home
}

// routeCall sends request to the servers that answer it soonest.
func (s *Session) routeCall(ctx context.Context, home *connection, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	now := int64(s.GetMonotonicTime())
	routes := s.getRoutes(home, now, s.inFlightCount.Add(1))
	defer s.inFlightCount.Add(-1)
	var chosen *connection
	switch read := request.Read; {
	case now < s.pausedUntil.Load():
	case options.PreferredAddress != "":
		chosen = s.connectToPreferred(ctx, home, options.PreferredAddress)
	case routes == nil:
	case request.Commit != nil && len(request.Commit.Parts) <= maxRoutedKeys:
		chosen = s.chooseCoordinator(home, routes, request.Commit)
	case read == nil || read.ThroughHome || len(read.Keys) > maxRoutedKeys:
	case len(read.Keys) == 1:
		chosen = s.findLeader(home, routes, read.Keys[0])
	default:
		if response := s.readFromLeaders(ctx, home, routes, read); response != nil {
			return response, true, nil
		}
	}
	if chosen != nil && chosen != home && ctx.Err() == nil {
		if response, sent, err = s.callDirect(ctx, chosen, request, options.Buffer); response != nil || sent && request.Commit != nil {
			return response, sent, err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, sent, err
	}
	return home.call(ctx, request, options.Buffer)
}

// connectToPreferred returns nil unless a usable connection to address exists soon.
func (s *Session) connectToPreferred(ctx context.Context, home *connection, address string) *connection {
	if address == home.address {
		return home
	}
	if c := s.getDirectConnection(ctx, address, home.home.ClusterID); c != nil && c.home.ClusterID == home.home.ClusterID && c.isResponsive() {
		return c
	}
	return nil
}

// callDirect calls a server other than the home server. If that reports a shard unavailable, a commit's
// response says that it should be retried, and a read has none.
func (s *Session) callDirect(ctx context.Context, c *connection, request *wire.Request, buffer *txn.ResponseBuffer) (response *wire.Response, sent bool, err error) {
	switch response, sent, err = c.call(ctx, request, buffer); {
	case err != nil:
	case s.pauseIfUnavailable(response):
		if request.Commit == nil {
			return nil, sent, nil
		}
		response.Failure.Code = wire.Code_CODE_NOT_LEADER
	case request.Commit != nil && response.Failure == nil:
		s.directCommits.Store(request.Commit.AttemptNonce, c)
	}
	return response, sent, err
}

func (s *Session) pauseIfUnavailable(response *wire.Response) bool {
	if response.GetFailure().GetCode() != wire.Code_CODE_UNAVAILABLE {
		return false
	}
	s.pausedUntil.Store(int64(s.GetMonotonicTime() + routingPause))
	return true
}

// findLeader is findConnection for the leader of key's shard.
func (s *Session) findLeader(home *connection, routes *routeTable, key string) *connection {
	return s.findConnection(home, routes, routes.Leaders[keyspace.FindShard(key, home.home.ShardCount)])
}

// readFromLeaders sends each leader its keys. It returns nil if the home server should read them.
func (s *Session) readFromLeaders(ctx context.Context, home *connection, routes *routeTable, read *wire.ReadRequest) *wire.Response {
	var connections [maxRoutedKeys]*connection
	var parts [maxRoutedKeys]*wire.ReadRequest
	partCount := 0
	for i, key := range read.Keys {
		c := s.findLeader(home, routes, key)
		if c == nil {
			c = home
		}
		index := slices.Index(connections[:partCount], c)
		if index < 0 {
			index, partCount = partCount, partCount+1
			connections[index], parts[index] = c, read.CopyOptions()
		}
		if parts[index].Keys = append(parts[index].Keys, key); len(read.Counters) > 0 {
			parts[index].Counters = append(parts[index].Counters, read.Counters[i])
		}
	}
	if partCount == 1 && connections[0] == home {
		return nil
	}
	var calls [maxRoutedKeys]*call
	for i, c := range connections[:partCount] {
		var err error
		if calls[i], err = c.startCall(ctx, &wire.Request{Read: parts[i]}, nil); err != nil {
			return nil
		}
	}
	merged := &wire.Response{Items: make([]*wire.Item, 0, len(read.Keys))}
	for _, started := range calls[:partCount] {
		response, err := started.wait(ctx)
		if err != nil || s.pauseIfUnavailable(response) {
			return nil
		}
		if response.Failure != nil {
			return response
		}
		merged.Items = append(merged.Items, response.Items...)
	}
	return merged
}

// chooseCoordinator returns a server that need not forward commit: the leader of its only shard, or
// one outside all its replica sets. The result may be nil.
func (s *Session) chooseCoordinator(home *connection, routes *routeTable, commit *wire.Commit) *connection {
	if len(commit.Parts) == 1 {
		return s.findConnection(home, routes, routes.Leaders[commit.Parts[0].Shard])
	}
	isReplica := func(server uint32) bool {
		return slices.ContainsFunc(commit.Parts, func(part *wire.Part) bool {
			return slices.Contains(routes.Replicas[part.Shard*routes.ReplicaCount:][:routes.ReplicaCount], server)
		})
	}
	if !isReplica(routes.Self) || len(routes.Addresses) == 0 { // the routes omit degraded servers
		return home
	}
	serverCount := uint32(len(routes.Addresses))
	start := rand.Uint32N(serverCount)
	for i := range serverCount {
		if server := (start+i)%serverCount + 1; !isReplica(server) {
			if c := s.findConnection(home, routes, server); c != nil {
				return c
			}
		}
	}
	return nil
}
