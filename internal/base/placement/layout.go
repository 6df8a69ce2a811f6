// Package placement decides which servers hold each shard. Its functions are pure and deterministic.
//
// NewLayout makes the first layout. After that, PlanTarget computes the layout that the cluster
// should reach, and PlanStep the next few moves towards it.
//
// Two servers are replication peers if they share a shard. Few peers mean large batches, and few
// combinations of failures that leave a shard without a quorum; journal/replication-peers.md has the
// measurements.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// MaxShardCount keeps an encoded layout within the size limit of one object.
const MaxShardCount = 16384

// setsPerServer is the least number of distinct replica sets that a server's load is spread over.
const setsPerServer = 3

// NewLayout returns version 1 of a cluster's layout. Each server needs a distinct positive ID.
func NewLayout(clusterID uint64, servers []*wire.ServerInfo, shardCount, faultTolerance int) (*wire.Layout, error) {
	switch {
	case clusterID == 0:
		return nil, errors.New("the cluster ID must not be 0")
	case shardCount < 1 || shardCount > MaxShardCount:
		return nil, fmt.Errorf("the shard count is %d, but must be between 1 and %d", shardCount, MaxShardCount)
	case faultTolerance < 0:
		return nil, fmt.Errorf("the fault tolerance is %d, but must not be negative", faultTolerance)
	case len(servers) < 2*faultTolerance+1:
		return nil, fmt.Errorf("fault tolerance %d needs at least %d servers, but there are %d", faultTolerance, 2*faultTolerance+1, len(servers))
	}
	layout := &wire.Layout{ClusterId: clusterID, Version: 1, ClusterVersion: wire.BinaryVersion, FaultTolerance: uint32(faultTolerance)}
	layout.Servers = slices.SortedFunc(slices.Values(servers), func(a, b *wire.ServerInfo) int { return cmp.Compare(a.Id, b.Id) })
	if err := checkServers(layout.Servers); err != nil {
		return nil, err
	}
	a := newAssignment(layout, shardCount, Cluster{})
	leaders := a.fillRing()
	a.balanceLoad(0)
	a.limitPeers()
	firstChoices := a.chooseLeaders(leaders, true)
	layout.Shards = a.orderSets(firstChoices, firstChoices)
	return layout, nil
}

// checkServers verifies that the IDs, names and addresses of servers, sorted by ID, are distinct.
func checkServers(servers []*wire.ServerInfo) error {
	names, addresses := map[string]bool{}, map[string]bool{}
	for index, server := range servers {
		switch {
		case server.Id == 0:
			return fmt.Errorf("server %q has ID 0, but an ID must be positive", server.Name)
		case index > 0 && server.Id == servers[index-1].Id:
			return fmt.Errorf("two servers have ID %d", server.Id)
		case server.Name != "" && names[server.Name]:
			return fmt.Errorf("two servers have the name %q", server.Name)
		case server.Address != "" && addresses[server.Address]:
			return fmt.Errorf("two servers have the address %s", server.Address)
		}
		names[server.Name], addresses[server.Address] = true, true
	}
	return nil
}
