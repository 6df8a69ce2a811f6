package home

import "github.com/dalmoor-freight/qgraph/internal/wire"

// buildRoutes describes the servers that are fit to serve a client, and their shards.
func (h *Home) buildRoutes() *wire.Routes {
	layout := h.process.Layout
	shardCount, replicaCount := uint32(len(layout.Shards)), uint32(layout.CountReplicas())
	routes := &wire.Routes{Leaders: make([]uint32, shardCount), Replicas: make([]uint32, shardCount*replicaCount), ReplicaCount: replicaCount}
	numbers := make([]uint32, layout.Servers[len(layout.Servers)-1].Id+1)
	getNumber := func(server uint32) uint32 {
		if int(server) >= len(numbers) {
			return 0
		}
		return numbers[server]
	}
	for _, server := range layout.Servers {
		if !h.links.IsSuspected(server.Id) && !h.links.IsDegraded(server.Id) && !layout.IsForgotten(server.Id) {
			routes.Addresses = append(routes.Addresses, server.Address)
			numbers[server.Id] = uint32(len(routes.Addresses))
		}
	}
	routes.Self = getNumber(h.process.Server)
	for shard := range shardCount {
		routes.Leaders[shard] = getNumber(h.routes.FindLeader(shard))
		servers := h.routes.GetServers(shard)
		for i, server := range servers[:min(len(servers), int(replicaCount))] {
			routes.Replicas[int(shard*replicaCount)+i] = getNumber(server)
		}
	}
	return routes
}
