package mixedbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// driver runs the transactions of one application.
type driver struct {
	*DataSet
	clients []*qgraph.Client
	// acknowledgedCount and unknownCount cover the transactions that increment a record's commitCount.
	acknowledgedCount, unknownCount atomic.Int64
	firstViolation                  atomic.Pointer[error]
}

// startDriver connects the clients of data, each with the settings of config, and loads it. The caller calls close.
func startDriver(ctx context.Context, config qgraph.Config, data *DataSet) (*driver, error) {
	d := &driver{DataSet: data, clients: make([]*qgraph.Client, data.ClientCount)}
	config.CacheBytes = min(qgraph.DefaultCacheBytes, 2<<30/data.ClientCount)
	var group errgroup.Group
	group.SetLimit(32)
	for index := range d.clients {
		group.Go(func() (err error) {
			d.clients[index], err = qgraph.Connect(ctx, config)
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		err = d.load(ctx, d.clients[0])
	}
	if err != nil {
		d.close()
		return nil, fmt.Errorf("load: %w", err)
	}
	return d, nil
}

func (d *driver) close() {
	for _, client := range d.clients {
		if client != nil {
			_ = client.Close() // always nil
		}
	}
}

// execute runs one transaction of kind on a random client.
func (d *driver) execute(ctx context.Context, kind Kind, request generator.Request) generator.Outcome {
	ctx, cancel := context.WithTimeout(ctx, kind.GetTimeout())
	defer cancel()
	client := d.clients[request.Random.IntN(len(d.clients))]
	runTransaction := client.Update
	if d.IsReadOnly(kind) {
		runTransaction = client.View
	}
	var stats qgraph.Stats
	function := d.NewFunction(kind, request.Random.Uint64(), request.Elapsed, time.Sleep)
	err := runTransaction(ctx, function, qgraph.WithStats(&stats))

	isCounted := !d.IsReadOnly(kind) && !d.getBehavior(kind).usesRanges
	switch _, isPending := errors.AsType[*qgraph.PendingError](err); {
	case err == nil && isCounted:
		d.acknowledgedCount.Add(1)
	case isPending:
		if err = context.DeadlineExceeded; isCounted {
			d.unknownCount.Add(1)
		}
	case errors.Is(err, errViolation):
		d.firstViolation.CompareAndSwap(nil, &err)
	}
	return generator.Outcome{Err: err, Attempts: stats.Attempts}
}

// measureIdleLatency returns the median latency of kind when nothing else runs. It takes at least three samples,
// or one if the think time alone exceeds the sampling time.
func (d *driver) measureIdleLatency(ctx context.Context, kind Kind) (generator.Milliseconds, error) {
	const samplingTime = 100 * time.Millisecond
	minSampleCount := 3
	if kind.ThinkTime > samplingTime {
		minSampleCount = 1
	}
	var samples []time.Duration
	request := generator.Request{Random: rand.New(rand.NewPCG(d.Seed, 1))}
	for begin := time.Now(); len(samples) < minSampleCount || time.Since(begin) < samplingTime; {
		start := time.Now()
		if err := d.execute(ctx, kind, request).Err; err != nil {
			return 0, fmt.Errorf("%s on an idle cluster: %w", kind.Name, err)
		}
		samples = append(samples, time.Since(start))
	}
	slices.Sort(samples)
	return generator.Milliseconds(samples[len(samples)/2].Microseconds()) / 1000, nil
}

func (d *driver) newStream(kind Kind) generator.Stream {
	const maxInFlight = 20_000
	return generator.Stream{
		Name: kind.Name, Rate: kind.Rate, MaxInFlight: maxInFlight,
		Execute: func(ctx context.Context, request generator.Request) generator.Outcome {
			return d.execute(ctx, kind, request)
		},
	}
}

// verify returns an error that wraps errViolation if a transaction saw inconsistent data, or if the final data is.
func (d *driver) verify(ctx context.Context) error {
	if violation := d.firstViolation.Load(); violation != nil {
		return *violation
	}
	commitCount, err := d.check(ctx, d.clients[0])
	if err != nil {
		return err
	}
	if err := fleet.VerifyCommitCount(commitCount, d.acknowledgedCount.Load(), d.unknownCount.Load()); err != nil {
		return fmt.Errorf("%w: %w", errViolation, err)
	}
	return nil
}
