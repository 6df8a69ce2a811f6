// Package status combines every server's view of itself into one report on the cluster.
package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// requestTimeout is how long a silent server delays a report.
	requestTimeout = 2 * time.Second
	pollInterval   = 100 * time.Millisecond
)

// ErrNoCluster reports a server that has not been initialized and has not joined a cluster.
var ErrNoCluster = errors.New("the server has no cluster yet; run `qgraph init ADDRESS...`")

// Caller holds the credentials for admin requests. The zero value uses plain TCP.
type Caller struct {
	Token   string
	Options transport.Options
}

// Call sends request to the server at address.
func (c Caller) Call(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return transport.CallAdmin(ctx, address, c.Token, c.Options, request)
}

// Answer is the result of asking one server for its status. Either Status or Err is set.
type Answer struct {
	Status          *wire.NodeStatus
	Rebalancing     *wire.RebalancingStatus // from the server that runs the controller
	DeferredForgets []uint32                // see wire.ForgetState
	Err             error
}

// FetchStatuses asks all servers of layout that are not forgotten, concurrently. The result is keyed
// by server ID.
func (c Caller) FetchStatuses(ctx context.Context, layout *wire.Layout) map[uint32]Answer {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	c.Options.ClusterID = layout.ClusterId
	answers := map[uint32]Answer{}
	var mutex sync.Mutex
	var waitGroup sync.WaitGroup
	for _, server := range layout.Servers {
		if layout.IsForgotten(server.Id) {
			continue
		}
		waitGroup.Go(func() {
			answer := c.fetchStatus(ctx, server)
			mutex.Lock()
			defer mutex.Unlock()
			answers[server.Id] = answer
		})
	}
	waitGroup.Wait()
	return answers
}

func (c Caller) fetchStatus(ctx context.Context, server *wire.ServerInfo) Answer {
	response, err := c.Call(ctx, server.Address, &wire.AdminRequest{GetStatus: true})
	switch {
	case err != nil:
	case response.Status == nil:
		err = errors.New("the server runs, but has not loaded or rejoined its cluster yet")
	case response.Status.Server != server.Id:
		err = fmt.Errorf("%s answers as server %d, expected server %d", server.Address, response.Status.Server, server.Id)
	default:
		return Answer{
			Status: response.Status, Rebalancing: response.Rebalancing,
			DeferredForgets: response.ForgetState.GetDeferred(),
		}
	}
	return Answer{Err: err}
}

// Collect returns a report on the cluster of the first server among addresses that answers.
func (c Caller) Collect(ctx context.Context, addresses ...string) (*Report, error) {
	fetched, err := c.fetchFirstLayout(ctx, addresses)
	if err != nil {
		return nil, err
	}
	return c.BuildReport(ctx, fetched.layout, fetched.declaredAddresses), nil
}

// BuildReport returns a report on the cluster of layout. No layout can record a new address while shard 0 has no
// leader, so a server that does not answer is then also called at its entry in declaredAddresses.
func (c Caller) BuildReport(ctx context.Context, layout *wire.Layout, declaredAddresses map[uint32]string) *Report {
	layout, answers := c.fetchCurrentStatuses(ctx, layout)
	report := Aggregate(layout, answers)
	if len(declaredAddresses) == 0 || report.shards[0].Leader != 0 {
		return report
	}
	moved := &wire.Layout{ClusterId: layout.ClusterId}
	for id, address := range declaredAddresses {
		if answers[id].Err != nil {
			moved.Servers = append(moved.Servers, &wire.ServerInfo{Id: id, Address: address})
		}
	}
	layout = layout.CloneVT()
	for id, answer := range c.FetchStatuses(ctx, moved) {
		if answer.Err == nil {
			answers[id], layout.FindServer(id).Address = answer, declaredAddresses[id]
		}
	}
	return Aggregate(layout, answers)
}

// fetchCurrentStatuses returns a layout and the answers of its servers. It uses a newer layout if a server has one,
// since layout may come from a server that is partitioned.
func (c Caller) fetchCurrentStatuses(ctx context.Context, layout *wire.Layout) (*wire.Layout, map[uint32]Answer) {
	answers := c.FetchStatuses(ctx, layout)
	getVersion := func(server *wire.ServerInfo) uint64 { return answers[server.Id].Status.GetLayoutVersion() }
	source := slices.MaxFunc(layout.Servers, func(a, b *wire.ServerInfo) int {
		return cmp.Compare(getVersion(a), getVersion(b))
	})
	if getVersion(source) <= layout.Version {
		return layout, answers
	}
	newer, err := c.FetchLayout(ctx, source.Address)
	if err != nil || newer.ClusterId != layout.ClusterId {
		return layout, answers
	}
	if !slices.EqualFunc(layout.Servers, newer.Servers, wire.Equal) {
		answers = c.FetchStatuses(ctx, newer)
	}
	return newer, answers
}

// WaitUntil collects reports until check accepts one by returning nil. If ctx ends first, the error
// includes the last complete check's.
func (c Caller) WaitUntil(ctx context.Context, addresses []string, check func(*Report) error) (*Report, error) {
	var lastErr error
	for {
		start := time.Now()
		report, err := c.Collect(ctx, addresses...)
		if err == nil {
			if err = check(report); err == nil {
				return report, nil
			}
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(max(pollInterval, time.Since(start))): // polls a busy cluster less often
		case <-ctx.Done():
			return nil, fmt.Errorf("%w (%w)", context.Cause(ctx), lastErr)
		}
	}
}
