package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// connectConcurrency bounds the handshakes in progress.
const connectConcurrency = 64

// clientPool is a set of clients, each with its own connection and cache.
type clientPool struct {
	clients []*qgraph.Client
	proxies []*delayProxy
}

// connectClients spreads count clients evenly over the servers.
func (d *driver) connectClients(ctx context.Context, count, cacheBytes int, roundTrip time.Duration) (*clientPool, error) {
	pool := &clientPool{clients: make([]*qgraph.Client, count)}
	var addresses []string
	for _, server := range d.layout.Servers {
		if slices.Contains(d.layout.Forgotten, server.Id) {
			continue
		}
		addresses = append(addresses, server.Address)
		if roundTrip > 0 {
			proxy, err := startDelayProxy(server.Address, roundTrip/2)
			if err != nil {
				pool.close()
				return nil, err
			}
			pool.proxies, addresses[len(addresses)-1] = append(pool.proxies, proxy), proxy.listener.Addr().String()
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index := range pool.clients {
		group.Go(func() (err error) {
			config := d.Client
			config.CacheBytes, config.DisableDiscovery = cacheBytes, roundTrip > 0
			if d.Rate == 0 { // a closed loop is a pool of workers
				config.MaxQueueDelay = cmp.Or(config.MaxQueueDelay, qgraph.UnlimitedQueueDelay)
			}
			config.Addresses = []string{addresses[((d.Part.Number-1)*count+index)%len(addresses)]}
			if pool.clients[index], err = qgraph.Connect(ctx, config); errors.Is(err, qgraph.ErrUnavailable) {
				config.Addresses = addresses // that server is down
				pool.clients[index], err = qgraph.Connect(ctx, config)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		pool.close()
		return nil, fmt.Errorf("connecting %d clients: %w", count, err)
	}
	return pool, nil
}

func (p *clientPool) get(index int) *qgraph.Client { return p.clients[index%len(p.clients)] }

func (p *clientPool) close() {
	for _, client := range p.clients {
		if client != nil {
			_ = client.Close() // always nil
		}
	}
	for _, proxy := range p.proxies {
		proxy.close()
	}
}

// chooseClient gives each worker of a closed loop its own client, if the counts allow that.
func (d *driver) chooseClient(request generator.Request) *qgraph.Client {
	if d.Rate == 0 && d.Concurrency >= d.ClientCount {
		return d.clients.get(request.Worker)
	}
	return d.clients.get(request.Random.IntN(d.ClientCount))
}

// transactionRunner is Client.Update or Client.View.
type transactionRunner func(context.Context, func(*qgraph.Tx) error, ...qgraph.TxOption) error

// measureTransaction runs function and converts its statistics.
func measureTransaction(ctx context.Context, run transactionRunner, function func(*qgraph.Tx) error) generator.Outcome {
	var stats qgraph.Stats
	err := run(ctx, function, qgraph.WithStats(&stats))
	return convertStats(&stats, err)
}

func convertStats(stats *qgraph.Stats, err error) generator.Outcome {
	timing := &stats.Timing
	return generator.Outcome{
		Err: err, Attempts: stats.Attempts, Reads: stats.CacheHits + stats.CacheMisses, CacheHits: stats.CacheHits, ClockEntries: len(stats.Clock),
		Phases: generator.Phases{0, timing.Function, timing.Queue, timing.Read, timing.Lock, timing.Commit, timing.Retry},
	}
}

// pendingAttempts holds the reassignments whose outcome was unknown at their deadline or the run's end.
type pendingAttempts struct {
	mutex    sync.Mutex
	attempts []qgraph.Attempt
}

// addIfPending returns err, with the attempt's ID removed so that the errors are counted together.
func (p *pendingAttempts) addIfPending(err error) error {
	pending, ok := errors.AsType[*qgraph.PendingError](err)
	if !ok {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.attempts = append(p.attempts, pending.Attempt)
	return errors.New("outcome unknown at the deadline or the end of the run")
}

// resolve returns how many of the attempts committed, and how many remain unknown.
func (p *pendingAttempts) resolve(ctx, interruption context.Context, client *qgraph.Client) (committedCount, unknownCount int64) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	defer context.AfterFunc(interruption, func() { time.AfterFunc(timeouts.Backstop, cancel) })()
	for _, attempt := range p.attempts {
		if committed, err := client.Resolve(ctx, attempt); err != nil {
			unknownCount++
		} else if committed {
			committedCount++
		}
	}
	return committedCount, unknownCount
}

// violationList keeps the first few violated invariants that were seen during a run.
type violationList struct {
	mutex    sync.Mutex
	messages []string
}

// errViolation marks an error that a transaction function returns for inconsistent data. The client
// passes it on only after validating the reads.
var errViolation = errors.New("invariant violated")

// addIfViolation records err if it wraps errViolation.
func (v *violationList) addIfViolation(err error) {
	const maxMessages = 10
	if !errors.Is(err, errViolation) {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.messages) < maxMessages {
		v.messages = append(v.messages, err.Error())
	}
}

func (v *violationList) list() []string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.messages)
}
