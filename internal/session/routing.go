package session

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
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
func (s *Session) getRoutes(home *connection, inFlightCount int64) *routeTable {
	now, refreshAt := int64(s.GetMonotonicTime()), s.refreshAt.Load()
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
	if routes == nil || routes.clusterID != home.home.ClusterID || now < s.pausedUntil.Load() || inFlightCount > maxRoutedCalls {
		return nil
	}
	return routes
}

func (s *Session) fetchRoutes(home *connection) {
	response, _, _ := home.call(s.lifetime, &wire.Request{Routes: true}) // without routes, the home server is used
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
func (s *Session) routeCall(ctx context.Context, home *connection, request *wire.Request) (response *wire.Response, sent bool, err error) {
	routes := s.getRoutes(home, s.inFlightCount.Add(1))
	defer s.inFlightCount.Add(-1)
	switch {
	case routes == nil:
	case request.Read.GetPrefersAtomic():
		if response := s.readAtomicallyFromLeader(ctx, home, routes, request.Read); response != nil {
			return response, true, nil
		}
	case request.Read != nil && !request.Read.ThroughHome && len(request.Read.Keys) <= maxRoutedKeys:
		if response := s.readFromLeaders(ctx, home, routes, request.Read); response != nil {
			return response, true, nil
		}
	case request.Commit != nil && len(request.Commit.Parts) <= maxRoutedKeys:
		if c := s.chooseCoordinator(home, routes, request.Commit); c != nil && c != home {
			if response, sent, err = c.call(ctx, request); s.pauseIfUnavailable(response) {
				response = &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_NOT_LEADER, Message: response.Failure.Message}}
			}
			if sent {
				return response, sent, err
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	return home.call(ctx, request)
}

func (s *Session) pauseIfUnavailable(response *wire.Response) bool {
	if response.GetFailure().GetCode() != wire.Code_CODE_UNAVAILABLE {
		return false
	}
	s.pausedUntil.Store(int64(s.GetMonotonicTime() + routingPause))
	return true
}

// readAtomicallyFromLeader returns nil if the home server should read the keys. An atomic read cannot
// be split, so it goes to the leader of its first key.
func (s *Session) readAtomicallyFromLeader(ctx context.Context, home *connection, routes *routeTable, read *wire.ReadRequest) *wire.Response {
	c := s.findConnection(home, routes, routes.Leaders[keyspace.FindShard(read.Keys[0], home.home.ShardCount)])
	if c == nil || c == home || len(read.Keys) > maxRoutedKeys {
		return nil
	}
	response, _, err := c.call(ctx, &wire.Request{Read: read})
	if err != nil || s.pauseIfUnavailable(response) {
		return nil
	}
	return response
}

// readFromLeaders sends each leader its keys. It returns nil if the home server should read them.
func (s *Session) readFromLeaders(ctx context.Context, home *connection, routes *routeTable, read *wire.ReadRequest) *wire.Response {
	var connections [maxRoutedKeys]*connection
	var parts [maxRoutedKeys]*wire.ReadRequest
	partCount := 0
	for i, key := range read.Keys {
		c := s.findConnection(home, routes, routes.Leaders[keyspace.FindShard(key, home.home.ShardCount)])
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
		if calls[i], err = c.startCall(&wire.Request{Read: parts[i]}); err != nil {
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
