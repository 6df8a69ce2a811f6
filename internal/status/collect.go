// Package status combines every server's view of itself into one report on the cluster.
package status

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// requestTimeout is how long a silent server delays a report.
	requestTimeout = 2 * time.Second
	pollInterval   = 100 * time.Millisecond
)

// ErrNoCluster reports a server that has not been initialized and has not joined a cluster.
var ErrNoCluster = errors.New("the server has no cluster yet; run `qgraph init`")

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
	Status      *wire.NodeStatus
	Rebalancing *wire.RebalancingStatus // from the server that runs the controller
	Err         error
}

// FetchLayout returns the layout of the first server among addresses that has one.
func (c Caller) FetchLayout(ctx context.Context, addresses ...string) (*wire.Layout, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no server address was given")
	}
	var failures []error
	for _, address := range addresses {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := c.Call(requestCtx, address, &wire.AdminRequest{GetLayout: true})
		cancel()
		if err == nil && response.Layout != nil {
			return response.Layout, nil
		}
		if err == nil {
			err = fmt.Errorf("%s: %w", address, ErrNoCluster)
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// FetchStatuses asks all servers of layout that are not forgotten, concurrently. The result is keyed
// by server ID.
func (c Caller) FetchStatuses(ctx context.Context, layout *wire.Layout) map[uint32]Answer {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
		return Answer{Status: response.Status, Rebalancing: response.Rebalancing}
	}
	return Answer{Err: err}
}

// Collect returns a report on the cluster of the first server among addresses that answers.
func (c Caller) Collect(ctx context.Context, addresses ...string) (*Report, error) {
	layout, err := c.FetchLayout(ctx, addresses...)
	if err != nil {
		return nil, err
	}
	return Aggregate(layout, c.FetchStatuses(ctx, layout)), nil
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
