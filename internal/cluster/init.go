package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/placement"
	"github.com/dalmoor-freight/qgraph/internal/status"
	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// DefaultFaultTolerance is the number of failed servers that a cluster survives by default.
const DefaultFaultTolerance = 2

const retryInterval = 50 * time.Millisecond

// InitConfig describes a cluster to create from running servers, local or not.
type InitConfig struct {
	Addresses      []string // as the servers reach each other; server IDs follow this order, from 1
	ShardCount     int
	FaultTolerance int
	Caller         status.Caller
}

// checkShape returns the error that Init would return for these sizes, without any server.
func checkShape(serverCount, shardCount, faultTolerance int) error {
	if serverCount < 2*faultTolerance+1 {
		return fmt.Errorf("--fault-tolerance %d needs at least %d servers, but there are %d; add servers or use --fault-tolerance %d",
			faultTolerance, 2*faultTolerance+1, serverCount, max(0, serverCount-1)/2)
	}
	servers := make([]*wire.ServerInfo, serverCount)
	for index := range servers {
		name := formatServerID(index)
		servers[index] = &wire.ServerInfo{Id: uint32(index + 1), Name: name, Address: name + ":1"}
	}
	_, err := placement.NewLayout(1, servers, shardCount, faultTolerance)
	return err
}

// Init creates a cluster, retrying each server until ctx ends. If the servers already form a
// cluster, it changes nothing and returns that cluster's layout with isNew false. It does not wait
// for the shards to elect leaders. After an interruption or a server's crash it may be called again.
func Init(ctx context.Context, config InitConfig) (layout *wire.Layout, isNew bool, err error) {
	if err := checkShape(len(config.Addresses), config.ShardCount, config.FaultTolerance); err != nil {
		return nil, false, err
	}
	responses, err := callAll(ctx, config, &wire.AdminRequest{GetLayout: true})
	if err != nil {
		return nil, false, err
	}
	// A server without a cluster is never prepared for an existing one: it may have lost its disk, and
	// must then rejoin as a learner (S11). The servers that run contact it.
	if layout, err := findExistingLayout(config.Addresses, responses); layout != nil || err != nil {
		return layout, false, err
	}
	servers := make([]*wire.ServerInfo, len(responses))
	for index, response := range responses {
		servers[index] = &wire.ServerInfo{
			Id: uint32(index + 1), Name: response.ServerName, Address: config.Addresses[index],
			Zone: response.Zone, HttpAddress: response.HttpAddress,
		}
		if other := slices.IndexFunc(servers[:index], func(s *wire.ServerInfo) bool { return s.Name == response.ServerName }); other >= 0 {
			return nil, false, fmt.Errorf("%s and %s both have the name %q; list each server once, and give each its own --name",
				config.Addresses[other], config.Addresses[index], response.ServerName)
		}
	}
	if layout, err = placement.NewLayout(max(1, rand.Uint64()), servers, config.ShardCount, config.FaultTolerance); err != nil {
		return nil, false, err
	}
	// No server starts until all have stored the layout.
	for _, request := range []*wire.AdminRequest{{Init: layout}, {MergeLayout: layout}} {
		if _, err := callAll(ctx, config, request); err != nil {
			return nil, false, err
		}
	}
	return layout, true, nil
}

// findExistingLayout returns nil twice if no server has a cluster.
func findExistingLayout(addresses []string, responses []*wire.AdminResponse) (*wire.Layout, error) {
	first := slices.IndexFunc(responses, func(response *wire.AdminResponse) bool { return response.Layout != nil })
	if first < 0 {
		return nil, nil
	}
	layout := responses[first].Layout
	for index, response := range responses {
		if response.Layout != nil && response.Layout.ClusterId != layout.ClusterId {
			return nil, fmt.Errorf("%s and %s belong to different clusters (%016x and %016x)",
				addresses[first], addresses[index], layout.ClusterId, response.Layout.ClusterId)
		}
		if response.Layout == nil && !slices.ContainsFunc(layout.Servers, func(s *wire.ServerInfo) bool { return s.Name == response.ServerName }) {
			return nil, fmt.Errorf("%s belongs to cluster %016x, which does not include %s; add that server with `qgraph server --join`",
				addresses[first], layout.ClusterId, addresses[index])
		}
	}
	return layout, nil
}

// callAll sends request to every server, and retries until it answers or refuses for good.
func callAll(ctx context.Context, config InitConfig, request *wire.AdminRequest) ([]*wire.AdminResponse, error) {
	responses := make([]*wire.AdminResponse, len(config.Addresses))
	group, ctx := errgroup.WithContext(ctx)
	for index, address := range config.Addresses {
		group.Go(func() (err error) {
			for {
				if responses[index], err = config.Caller.Call(ctx, address, request); !isTransient(err) {
					return err
				}
				select {
				case <-time.After(retryInterval):
				case <-ctx.Done():
					return fmt.Errorf("%w (%w)", context.Cause(ctx), err)
				}
			}
		})
	}
	return responses, group.Wait()
}

func isTransient(err error) bool {
	if refused, ok := errors.AsType[*transport.RefusedError](err); ok {
		return slices.Contains([]wire.Code{wire.Code_CODE_RETRY, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED}, refused.Failure.Code)
	}
	return err != nil
}
