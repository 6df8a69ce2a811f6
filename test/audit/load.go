package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph"
)

const (
	busyClientCount = 3 // these share nine tenths of the rate, which makes them route directly
	idleClientCount = 8
	callTimeout     = 20 * time.Second
	probeInterval   = 500 * time.Millisecond
	maxProbeCount   = 64
)

var errFunction = errors.New("the transaction function failed on purpose")

// auditor applies the load and fills the record.
type auditor struct {
	options     options
	record      *Record
	prefix      string
	status      clusterStatus // at the start
	clients     []*qgraph.Client
	lastVersion atomic.Int64
	// lifetime bounds the resolvers, which outlive the load.
	lifetime  context.Context
	resolvers sync.WaitGroup
}

func (a *auditor) createVersion() string { return fmt.Sprint("v", a.lastVersion.Add(1)) }

// sleepFor waits for duration, and reports whether ctx is still live.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func (a *auditor) chooseClient() *qgraph.Client {
	if rand.N(10) == 0 {
		return chooseOne(a.clients[busyClientCount:])
	}
	return chooseOne(a.clients[:busyClientCount])
}

// chooseTimeout returns a timeout that in one call of eight tends to end during the commit.
func chooseTimeout() time.Duration {
	if rand.N(8) == 0 {
		return 200 * time.Microsecond << rand.N(9)
	}
	return callTimeout
}

// callTransaction calls Update or View once, and records t. Other clients resolve a pending outcome.
func (a *auditor) callTransaction(client *qgraph.Client, t *Transaction, isWrite bool, timeout time.Duration, function transactionFunction) Outcome {
	ctx, cancel := context.WithTimeout(a.lifetime, timeout)
	defer cancel()
	var stats qgraph.Stats
	call, options := client.View, []qgraph.TxOption{qgraph.WithStats(&stats)}
	if isWrite {
		call = client.Update
	}
	if t.IdempotencyKey != "" {
		options = append(options, qgraph.WithIdempotencyKey(t.IdempotencyKey))
	}
	t.Start = a.record.getTime()
	err := recoverFunctionPanic(func() error {
		return call(ctx, func(tx *qgraph.Tx) error {
			t.RunStart = a.record.getTime()
			t.Version, t.Reads, t.Writes, t.Adds, t.Counters, t.Anomaly = a.createVersion(), nil, nil, nil, nil, ""
			return function(&functionRun{t, tx, a.prefix})
		}, options...)
	})
	t.End, t.CacheHitCount, t.Outcome = a.record.getTime(), stats.CacheHits, classifyResult(err, stats.Replayed)
	if err != nil {
		t.Error = err.Error()
	}
	if pending, ok := errors.AsType[*qgraph.PendingError](err); ok {
		a.resolveTwice(t, func(ctx context.Context) (bool, error) { return a.resolveAttempt(ctx, client, pending.Attempt) })
	}
	a.record.addTransaction(t)
	return t.Outcome
}

// recoverFunctionPanic returns errFunction if call panics with it.
func recoverFunctionPanic(call func() error) (err error) {
	defer func() {
		if value := recover(); value == errFunction { //nolint:errorlint // the panic's value itself
			err = errFunction
		} else if value != nil {
			panic(value)
		}
	}()
	return call()
}

func classifyResult(err error, isReplayed bool) Outcome {
	_, isPending := errors.AsType[*qgraph.PendingError](err)
	switch {
	case err == nil && isReplayed:
		return outcomeReplayed
	case err == nil:
		return outcomeCommitted
	case isPending:
		return outcomePending
	case errors.Is(err, errFunction):
		return outcomeValidated
	case errors.Is(err, qgraph.ErrBound):
		return outcomeBound
	case errors.Is(err, context.DeadlineExceeded):
		return outcomeTimeout
	}
	return outcomeRefused
}

// resolveAttempt asks a client other than sender.
func (a *auditor) resolveAttempt(ctx context.Context, sender *qgraph.Client, attempt qgraph.Attempt) (bool, error) {
	client := sender
	for client == sender {
		client = chooseOne(a.clients)
	}
	return client.Resolve(ctx, attempt)
}

// resolveTwice gets two answers in the background. They are up to 8 s apart, so that the second often
// follows a fault, or the expiry of the servers' in-memory records.
func (a *auditor) resolveTwice(t *Transaction, resolve func(context.Context) (bool, error)) {
	a.resolvers.Go(func() {
		for delay := time.Duration(0); len(t.Resolutions) < 2 && sleepFor(a.lifetime, delay); {
			committed, err := resolve(a.lifetime)
			if delay = 200 * time.Millisecond; err != nil {
				continue
			}
			if t.Resolutions = append(t.Resolutions, committed); len(t.Resolutions) == 1 {
				t.ResolvedAt, delay = a.record.getTime(), rand.N(8*time.Second)
			}
		}
	})
}

// runWorker makes its share of options.rate calls a second until ctx ends.
func (a *auditor) runWorker(ctx context.Context) {
	var weighted []workload
	for _, w := range workloads {
		for range w.weight {
			weighted = append(weighted, w)
		}
	}
	for sleepFor(ctx, rand.N(2*time.Duration(a.options.workerCount)*time.Second/time.Duration(a.options.rate))) {
		w, group, isWrite, variant := chooseOne(weighted), rand.N(groupCount), rand.N(5) < 3, rand.N(20)
		function := func(r *functionRun) error {
			if err := w.run(r, group, isWrite); err != nil || variant != 0 {
				return err
			}
			if rand.N(2) == 0 {
				panic(errFunction)
			}
			return errFunction
		}
		switch {
		case variant == 1 && isWrite:
			a.repeatIdempotently(ctx, w.name, function)
		case variant == 2:
			chooseOne(httpWorkloads)(a, group)
		default:
			a.callTransaction(a.chooseClient(), &Transaction{Workload: w.name}, isWrite, chooseTimeout(), function)
		}
	}
}

// repeatIdempotently sends one request from two clients at once, each of which repeats it after an error.
func (a *auditor) repeatIdempotently(ctx context.Context, name string, function transactionFunction) {
	key := a.prefix + a.createVersion()
	var senders sync.WaitGroup
	for range 2 {
		senders.Go(func() {
			for timeout := time.Millisecond << rand.N(6); timeout < callTimeout && ctx.Err() == nil; timeout *= 8 {
				outcome := a.callTransaction(a.chooseClient(), &Transaction{Workload: name, IdempotencyKey: key}, true, timeout, function)
				if outcome == outcomeCommitted || outcome == outcomeReplayed {
					return
				}
			}
		})
	}
	senders.Wait()
}

// runProbe writes two keys of its own, on known shards, until ctx ends. Every fourth probe only reads
// them, because a View cannot be pending and so must fail fast.
func (a *auditor) runProbe(ctx context.Context, index int) {
	keys, shards := listKeys(2, "%sprobe/%d/", a.prefix, index), []int{}
	for _, key := range keys {
		shards = append(shards, int(xxhash.Sum64String(key)%uint64(a.status.Shards.Total)))
	}
	client, isWrite := a.clients[index%len(a.clients)], index%4 != 3
	for sleepFor(ctx, rand.N(probeInterval)) {
		t := &Transaction{Workload: fmt.Sprint("probe ", index), Shards: shards}
		a.callTransaction(client, t, isWrite, a.options.stallLimit, func(r *functionRun) error {
			if err := r.readItems(keys...); err != nil || !isWrite {
				return err
			}
			return errors.Join(r.writeItem(keys[0]), r.writeItem(keys[1]))
		})
	}
}

// createObjects creates the objects that Add and AddRef need.
func (a *auditor) createObjects() error {
	return a.clients[0].Update(a.lifetime, func(tx *qgraph.Tx) (err error) {
		for group := range groupCount {
			for _, key := range append(listTrucks(a.prefix, group), getDepotKey(a.prefix, group)) {
				err = errors.Join(err, tx.Put(key, nil))
			}
		}
		return err
	})
}

// readFinalState reads every item that any call tried to write, and every counter, with a new client.
func (a *auditor) readFinalState() error {
	client, err := qgraph.Connect(a.lifetime, qgraph.Config{Addresses: a.options.addresses})
	if err != nil {
		return err
	}
	defer client.Close()
	var functions []transactionFunction
	for group := range groupCount {
		functions = append(functions, func(r *functionRun) error {
			return errors.Join(r.traverseTrucks(group), r.readCopies(listCopies(r.prefix, group)))
		})
		for _, run := range []func(*functionRun, int, bool) error{runTokens, runCounters} {
			functions = append(functions, func(r *functionRun) error { return run(r, group, false) })
		}
	}
	items := map[string]bool{}
	for _, t := range a.record.Transactions {
		for _, write := range t.Writes {
			if write.Location == "" {
				items[write.Item] = true
			}
		}
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(items)), 100) {
		functions = append(functions, func(r *functionRun) error { return r.readItems(keys...) })
	}
	for _, function := range functions {
		t := &Transaction{Workload: finalWorkload}
		if a.callTransaction(client, t, false, callTimeout, function) != outcomeCommitted {
			return fmt.Errorf("final read: %s", t.Error)
		}
	}
	return nil
}
