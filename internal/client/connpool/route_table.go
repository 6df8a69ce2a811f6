package connpool

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxSplitKeys bounds the reads that a client divides among leaders.
const maxSplitKeys = 8

// routeTable is the routes of one cluster. A server is its position in Addresses, from 1.
type routeTable struct {
	*wire.Routes
	clusterID uint64
	// servers is parallel to Addresses. An element is nil until a request needs that server.
	servers []atomic.Pointer[Connection]
}

// newRouteTable returns nil unless routes, which may be nil, covers shardCount shards.
func newRouteTable(routes *wire.Routes, clusterID uint64, shardCount uint32) *routeTable {
	if len(routes.GetLeaders()) != int(shardCount) || len(routes.GetReplicas()) != int(shardCount)*int(routes.GetReplicaCount()) {
		return nil
	}
	return &routeTable{routes, clusterID, make([]atomic.Pointer[Connection], len(routes.GetAddresses()))}
}

// isAvoided reports whether server has recently reported saturation. 0 stands for the session server.
func (r *routeTable) isAvoided(sessionServer *Connection, server uint32, now int64) bool {
	if server == 0 || server == r.Self || int(server) > len(r.servers) {
		return sessionServer.isAvoided(now)
	}
	return r.servers[server-1].Load().isAvoided(now)
}

// chooseServer returns the server that need not pass request on, or 0 if it knows none. isSplit is set for a read
// that needs several leaders.
func (r *routeTable) chooseServer(request *wire.Request, isAvoided func(server uint32) bool) (server uint32, isSplit bool) {
	shardCount := uint32(len(r.Leaders))
	if shard, found := request.FindOnlyShard(shardCount); found {
		return r.Leaders[shard], false
	}
	if commit := request.GetCommit(); commit != nil {
		if shard, found := findMoveSource(commit); found && r.ReplicaCount == 0 {
			return r.Leaders[shard], false // any server may coordinate, and this one reads the object without a round trip
		}
		if r.ReplicaCount == 0 && len(commit.Parts) > 0 {
			// The objects that join another group are usually among the others that the transaction has read.
			largest := slices.MaxFunc(commit.Parts, func(a, b *wire.Part) int { return len(a.Reads) - len(b.Reads) })
			if leader := r.Leaders[largest.Shard]; len(largest.Reads) > 1 || isAvoided(0) && !isAvoided(leader) {
				return leader, false
			}
		}
		return r.chooseCoordinator(commit, isAvoided), false
	}
	switch read := request.GetRead(); {
	case read == nil || read.ThroughSessionServer || len(read.Keys) > maxSplitKeys:
		return 0, false
	case read.LacksLocations():
		// That server has the key's forwarding record, and has cached the locations of the keys that are read with it.
		return r.Leaders[read.FindShard(0, shardCount)], false
	}
	return 0, true
}

// findMoveSource returns the shard on which commit has read the object of its first group change.
func findMoveSource(commit *wire.Commit) (shard uint32, found bool) {
	if len(commit.GetGroupChanges()) == 0 || len(commit.Parts) > maxSplitKeys {
		return 0, false
	}
	isMoving := func(read *wire.Read) bool { return read.Key == commit.GroupChanges[0].Key }
	for _, part := range commit.Parts {
		if slices.ContainsFunc(part.Reads, isMoving) {
			return part.Shard, true
		}
	}
	return 0, false
}

// chooseCoordinator returns a server outside the replica sets of commit, or 0. It prefers one that is not avoided, and
// among equals the session server.
func (r *routeTable) chooseCoordinator(commit *wire.Commit, isAvoided func(server uint32) bool) uint32 {
	serverCount := uint32(len(r.Addresses))
	if r.ReplicaCount == 0 || serverCount == 0 || len(commit.Parts) > maxSplitKeys {
		return 0
	}
	isReplica := func(server uint32) bool {
		return slices.ContainsFunc(commit.Parts, func(part *wire.Part) bool {
			return slices.Contains(r.Replicas[part.Shard*r.ReplicaCount:][:r.ReplicaCount], server)
		})
	}
	fallback := uint32(0)
	if r.Self != 0 && !isReplica(r.Self) {
		if fallback = r.Self; !isAvoided(r.Self) {
			return r.Self
		}
	}
	start := uint32(commit.AttemptNonce % uint64(serverCount))
	for offset := range serverCount {
		if server := (start+offset)%serverCount + 1; !isReplica(server) {
			if fallback = cmp.Or(fallback, server); !isAvoided(server) {
				return server
			}
		}
	}
	return fallback
}

// isScattered reports whether request shows no sign of locality.
func isScattered(request *wire.Request) bool {
	read, commit := request.GetRead(), request.GetCommit()
	return read != nil && read.IsScattered() || len(commit.GetParts()) > 1 && len(commit.GroupChanges) == 0
}
