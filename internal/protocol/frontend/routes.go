package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// buildRoutes describes the servers that are fit to serve a client, and their shards.
func (h *Frontend) buildRoutes() *wire.Routes {
	layout := h.process.Layout
	shardCount := uint32(len(layout.Shards))
	routes := &wire.Routes{Leaders: make([]uint32, shardCount)}
	numbers := make([]uint32, layout.Servers[len(layout.Servers)-1].Id+1)
	getNumber := func(server uint32) uint32 {
		if int(server) >= len(numbers) {
			return 0
		}
		return numbers[server]
	}
	for _, server := range layout.Servers {
		if h.links.CanTakeWork(server.Id) && !layout.IsForgotten(server.Id) {
			routes.Addresses = append(routes.Addresses, server.Address)
			numbers[server.Id] = uint32(len(routes.Addresses))
		}
	}
	routes.Self = getNumber(h.process.Server)
	if !layout.IsFullyReplicated() && len(layout.PreferredZones) == 0 { // a client could choose a distant coordinator
		routes.ReplicaCount = uint32(layout.CountReplicas())
		routes.Replicas = make([]uint32, shardCount*routes.ReplicaCount)
	}
	for shard := range shardCount {
		routes.Leaders[shard] = getNumber(h.routes.FindLeader(shard))
		servers, replicas := h.routes.GetServers(shard), routes.Replicas[shard*routes.ReplicaCount:][:routes.ReplicaCount]
		for index := range min(len(servers), len(replicas)) {
			replicas[index] = getNumber(servers[index])
		}
	}
	return routes
}
