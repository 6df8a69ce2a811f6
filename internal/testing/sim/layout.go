package sim

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The first layout, and arbitrary moves that no controller would plan.

func (s *simulation) addServer(layout *wire.Layout) *server {
	v := &server{id: uint32(len(s.servers) + 1), disk: newDisk(layout)}
	s.servers = append(s.servers, v)
	layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: v.id, Name: fmt.Sprint("server", v.id), Address: formatAddress(v.id)})
	return v
}

func (s *simulation) createLayout() {
	s.layout = &wire.Layout{ClusterId: s.random.Uint64() | 1, Version: 1, FaultTolerance: uint32(s.config.faultTolerance)}
	s.layout.ClusterVersion = cmp.Or(s.config.firstClusterVersion, wire.BinaryVersion)
	if s.config.feed.startsAt == 0 {
		s.layout.ChangeRetention = s.config.feed.retention
	}
	for range s.config.serverCount {
		s.addServer(s.layout)
	}
	if s.config.usesRealPlacement {
		placed, err := placement.NewLayout(s.layout.ClusterId, s.layout.Servers, s.config.shardCount, s.config.faultTolerance)
		if err != nil {
			s.failf("placing the shards: %w", err)
		}
		s.layout.Shards = placed.GetShards()
		return
	}
	for range s.config.shardCount {
		s.layout.Shards = append(s.layout.Shards, s.completeReplicaSet(s.layout, nil))
	}
}

// completeReplicaSet adds random servers to kept, leaves out forgotten ones, and shuffles the result.
func (s *simulation) completeReplicaSet(layout *wire.Layout, kept []uint32) *wire.ReplicaSet {
	servers := slices.DeleteFunc(slices.Clone(kept), layout.IsForgotten)
	for len(servers) < s.config.getReplicaCount() {
		if id := drawElement(s.random, layout.Servers...).Id; !slices.Contains(servers, id) && !layout.IsForgotten(id) {
			servers = append(servers, id)
		}
	}
	s.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return &wire.ReplicaSet{Servers: servers}
}

// changeLayout applies change at once, or through shard 0 while controllers run.
func (s *simulation) changeLayout(change func(*wire.Layout)) {
	if s.administration != nil {
		s.editStoredLayout(change)
		return
	}
	layout := proto.CloneOf(s.layout)
	layout.Version++
	change(layout)
	s.layout = layout
	s.tracef("layout %d: %v, forgotten %v", layout.Version, layout.Shards, layout.Forgotten)
	s.publishLayout()
}

// publishLayout tells one server, which spreads the layout.
func (s *simulation) publishLayout() {
	layout := s.layout
	for _, index := range s.random.Perm(len(s.servers)) {
		if v := s.servers[index]; len(v.processes) > 0 && !layout.IsForgotten(v.id) {
			p := v.processes[0]
			p.handleInput(localSource, func() { p.node.MergeLayout(layout) })
			return
		}
	}
}

func (s *simulation) injectMove() {
	s.changeLayout(func(layout *wire.Layout) {
		isForgotten := func(info *wire.ServerInfo) bool { return layout.IsForgotten(info.Id) }
		if len(slices.DeleteFunc(slices.Clone(layout.Servers), isForgotten)) < s.config.getReplicaCount() {
			return
		}
		for range 1 + s.random.IntN(2) {
			shard := s.random.IntN(len(layout.Shards))
			servers := layout.Shards[shard].Servers
			keptCount := drawElement(s.random, len(servers)-1, s.random.IntN(len(servers)))
			layout.Shards[shard] = s.completeReplicaSet(layout, servers[len(servers)-keptCount:])
		}
	})
}
