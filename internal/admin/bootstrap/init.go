// Package bootstrap creates a cluster from running servers that have none.
package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// DefaultFaultTolerance is the number of failed servers that a cluster survives by default.
const DefaultFaultTolerance = 2

const (
	retryInterval   = 50 * time.Millisecond
	maxInitAttempts = 16
)

// InitConfig describes a cluster to create from running servers, local or not.
type InitConfig struct {
	Addresses        []string // as the servers reach each other; server IDs follow this order, from 1
	RelatedAddresses []string // further servers that are meant for the same cluster, and must not have one yet
	ShardCount       int
	FaultTolerance   int
	Caller           status.Caller
}

// CheckShape returns the error that Init would return for these sizes, without any server.
func CheckShape(serverCount, shardCount, faultTolerance int) error {
	if serverCount < 2*faultTolerance+1 {
		return fmt.Errorf("--fault-tolerance %d needs at least %d servers, but there are %d; add servers or use --fault-tolerance %d",
			faultTolerance, 2*faultTolerance+1, serverCount, max(0, serverCount-1)/2)
	}
	servers := make([]*wire.ServerInfo, serverCount)
	for index := range servers {
		name := fmt.Sprint("s", index+1)
		servers[index] = &wire.ServerInfo{Id: uint32(index + 1), Name: name, Address: name + ":1"}
	}
	_, err := placement.NewLayout(1, servers, shardCount, faultTolerance)
	return err
}

// Init creates a cluster, retrying each server until ctx ends. If the servers already form a
// cluster, it changes nothing and returns that cluster's layout with isNew false. It does not wait
// for the shards to elect leaders. After an interruption or a server's crash it may be called again.
// Of concurrent calls for the same servers, one creates the cluster and the others return it.
func Init(ctx context.Context, config InitConfig) (layout *wire.Layout, isNew bool, err error) {
	if err := CheckShape(len(config.Addresses), config.ShardCount, config.FaultTolerance); err != nil {
		return nil, false, err
	}
	for attemptCount := 1; ; attemptCount++ {
		startedAt := time.Now()
		responses, err := callAll(ctx, config.Caller, config.Addresses, &wire.AdminRequest{GetLayout: true})
		if err != nil {
			return nil, false, err
		}
		// A server without a cluster is never prepared for an existing one: it may have lost its disk, and
		// must then rejoin as a learner (S11). The servers that run contact it.
		if layout, err := findExistingLayout(config.Addresses, responses); layout != nil || err != nil {
			return layout, false, err
		}
		if layout, err = buildLayout(config, responses); err != nil {
			return nil, false, err
		}
		if err := checkRelatedServers(ctx, config, responses); err != nil {
			return nil, false, err
		}
		if err = commitLayout(ctx, config.Caller, layout); err == nil {
			return layout, true, nil
		}
		// A refusal means that a concurrent call is ahead. The next attempt finds its cluster, or supersedes it.
		refused, isRefused := errors.AsType[*transport.RefusedError](err)
		if !isRefused || refused.Failure.Code == wire.Code_CODE_PERMISSION_DENIED || attemptCount == maxInitAttempts {
			return nil, false, err
		}
		select {
		case <-time.After(rand.N(time.Duration(attemptCount) * (retryInterval + 2*time.Since(startedAt)))):
		case <-ctx.Done():
			return nil, false, err
		}
	}
}

// buildLayout returns a layout whose cluster ID is above all that the servers have prepared, and whose cluster
// version all their binaries understand. responses is parallel to config.Addresses.
func buildLayout(config InitConfig, responses []*wire.AdminResponse) (*wire.Layout, error) {
	clusterID, clusterVersion := 1+rand.Uint64N(1<<63), wire.BinaryVersion
	servers := make([]*wire.ServerInfo, len(responses))
	for index, response := range responses {
		servers[index] = &wire.ServerInfo{
			Id: uint32(index + 1), Name: response.ServerName, Address: config.Addresses[index],
			Zone: response.Zone, HttpAddress: response.HttpAddress,
		}
		hasSameName := func(server *wire.ServerInfo) bool { return server.Name == response.ServerName }
		if other := slices.IndexFunc(servers[:index], hasSameName); other >= 0 {
			return nil, fmt.Errorf("%s and %s both have the name %q; list each server once, and give each its own --name",
				config.Addresses[other], config.Addresses[index], response.ServerName)
		}
		if preparedID := response.InitState.GetPreparedClusterId(); preparedID >= clusterID {
			// The increment takes a small part of the remaining IDs, so that many later attempts fit.
			clusterID = preparedID + 1 + rand.Uint64N((math.MaxUint64-preparedID)>>12+1)
		}
		if response.InitState.GetBinaryVersion() < wire.Version2 {
			return nil, fmt.Errorf("%s runs release 141b739 or earlier; upgrade that server", config.Addresses[index])
		}
		clusterVersion = min(clusterVersion, response.InitState.GetBinaryVersion())
	}
	layout, err := placement.NewLayout(clusterID, servers, config.ShardCount, config.FaultTolerance)
	if err != nil {
		return nil, err
	}
	layout.ClusterVersion = clusterVersion
	return layout, nil
}

// checkRelatedServers fails if a server that is not being initialized has a cluster, and is listed in
// config.RelatedAddresses or in a --join flag of the servers.
func checkRelatedServers(ctx context.Context, config InitConfig, responses []*wire.AdminResponse) error {
	related := slices.Clone(config.RelatedAddresses)
	for _, response := range responses {
		related = append(related, response.InitState.GetJoinAddresses()...)
	}
	slices.Sort(related)
	existing, _ := config.Caller.FetchLayout(ctx, slices.Compact(related)...) // after an error, none has a cluster
	if existing == nil {
		return nil
	}
	// A concurrent call may just have created that cluster from the same servers.
	if slices.ContainsFunc(existing.Servers, func(s *wire.ServerInfo) bool { return s.Address == config.Addresses[0] }) {
		return nil
	}
	return fmt.Errorf("--address or a server's --join also leads to cluster %016x, so this would create a second cluster; "+
		"add these servers with `qgraph server --join %s`", existing.ClusterId, existing.Servers[0].Address)
}

// commitLayout prepares every server for layout, and then starts them. Both requests go to the server with the
// lowest name first. That server starts only if no other call has prepared it since, and so no other server either.
func commitLayout(ctx context.Context, caller status.Caller, layout *wire.Layout) error {
	var addresses []string
	compareNames := func(a, b *wire.ServerInfo) int { return strings.Compare(a.Name, b.Name) }
	for _, server := range slices.SortedFunc(slices.Values(layout.Servers), compareNames) {
		addresses = append(addresses, server.Address)
	}
	for _, request := range []*wire.AdminRequest{{Init: layout}, {MergeLayout: layout}} {
		for _, group := range [][]string{addresses[:1], addresses[1:]} {
			if _, err := callAll(ctx, caller, group, request); err != nil {
				return err
			}
		}
	}
	return nil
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
			return nil, fmt.Errorf("%s and %s belong to different clusters (%016x and %016x); to merge them, export one, "+
				"empty the data directories of its servers, and start those with `qgraph server --join`",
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
func callAll(
	ctx context.Context, caller status.Caller, addresses []string, request *wire.AdminRequest,
) ([]*wire.AdminResponse, error) {
	responses := make([]*wire.AdminResponse, len(addresses))
	group, ctx := errgroup.WithContext(ctx)
	for index, address := range addresses {
		group.Go(func() (err error) {
			for {
				if responses[index], err = caller.Call(ctx, address, request); !isTransient(err) {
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
