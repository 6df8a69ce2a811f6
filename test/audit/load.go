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
	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const (
	busyClientCount = 3 // these share nine tenths of the rate, which makes them route directly
	idleClientCount = 8
	callTimeout     = 20 * time.Second
	probeInterval   = 500 * time.Millisecond
	maxProbeCount   = 64
)

// auditor applies the load and fills the record.
type auditor struct {
	options     options
	record      *Record
	prefix      string
	status      clusterStatus // at the start
	clients     []*qgraph.Client
	firstCursor string // of the change feed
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
		return workload.ChooseOne(a.clients[busyClientCount:])
	}
	return workload.ChooseOne(a.clients[:busyClientCount])
}

func (a *auditor) getClientNumber(client *qgraph.Client) int {
	return slices.Index(a.clients, client) + 1
}

// chooseTimeout returns a timeout that in one call of eight tends to end during the commit.
func chooseTimeout() time.Duration {
	if rand.N(8) == 0 {
		return 200 * time.Microsecond << rand.N(9)
	}
	return callTimeout
}

func listOptions(t *Transaction, stats *qgraph.Stats) []qgraph.TxOption {
	if t.IdempotencyKey == "" {
		return []qgraph.TxOption{qgraph.WithStats(stats)}
	}
	return []qgraph.TxOption{qgraph.WithStats(stats), qgraph.WithIdempotencyKey(t.IdempotencyKey)}
}

// callTransaction calls Update or View once, and records t. Other clients resolve a pending outcome.
func (a *auditor) callTransaction(client *qgraph.Client, t *Transaction, function func(*workload.Run) error) Outcome {
	ctx, cancel := context.WithTimeout(a.lifetime, t.Timeout)
	defer cancel()
	var stats qgraph.Stats
	call := client.View
	if t.Method == methodUpdate {
		call = client.Update
	}
	t.Client, t.Start = a.getClientNumber(client), a.record.getTime()
	err := recoverFunctionPanic(func() error {
		return call(ctx, func(tx *qgraph.Tx) error {
			t.RunCount++
			t.RunStart, t.Accesses = a.record.getTime(), workload.Accesses{Version: a.createVersion()}
			return function(workload.NewRun(tx, workload.Request{Prefix: a.prefix}, &t.Accesses))
		}, listOptions(t, &stats)...)
	})
	t.End, t.CacheHitCount, t.Outcome = a.record.getTime(), stats.CacheHits, classifyResult(err, stats.Replayed)
	if err != nil {
		t.Error = err.Error()
	}
	if pending, ok := errors.AsType[*qgraph.PendingError](err); ok {
		a.resolveTwice(t, func(ctx context.Context) (bool, error) {
			return a.chooseOtherClient(client).Resolve(ctx, pending.Attempt)
		})
	}
	a.record.addTransaction(t)
	return t.Outcome
}

// recoverFunctionPanic returns workload.ErrFunction if call panics with it.
func recoverFunctionPanic(call func() error) (err error) {
	defer func() {
		if value := recover(); value == workload.ErrFunction { //nolint:errorlint // the panic's value itself
			err = workload.ErrFunction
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
	case errors.Is(err, workload.ErrFunction):
		return outcomeValidated
	case errors.Is(err, qgraph.ErrBound):
		return outcomeBound
	case errors.Is(err, qgraph.ErrUniqueViolation):
		return outcomeUnique
	case errors.Is(err, context.DeadlineExceeded):
		return outcomeTimeout
	}
	return outcomeRefused
}

func (a *auditor) chooseOtherClient(sender *qgraph.Client) *qgraph.Client {
	client := sender
	for client == sender {
		client = workload.ChooseOne(a.clients)
	}
	return client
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

func (a *auditor) countProbes() int { return min(maxProbeCount, 1+a.options.rate/20) }

func (a *auditor) listProbeKeys(index int) (keys []string, shards []int) {
	for _, tag := range workload.ListKeys(2, "probe%d-", index) { // a key with a tag never moves
		keys = append(keys, a.prefix+"{"+tag+"}")
		shards = append(shards, int(xxhash.Sum64String(tag)%uint64(a.status.Shards.Total)))
	}
	return keys, shards
}

// locateProbes records the replica sets of the probes' shards.
func (a *auditor) locateProbes() error {
	var group errgroup.Group
	group.SetLimit(4)
	for index := range a.countProbes() {
		keys, _ := a.listProbeKeys(index)
		for _, key := range keys {
			group.Go(func() error { return a.recordReplicaSet(key) })
		}
	}
	return group.Wait()
}

// runProbe writes two keys of its own, on known shards, until ctx ends. Every fourth probe only reads
// them, because a View cannot be pending and so must fail fast.
func (a *auditor) runProbe(ctx context.Context, index int) {
	keys, shards := a.listProbeKeys(index)
	client, isWrite := a.clients[index%len(a.clients)], index%4 != 3
	for sleepFor(ctx, rand.N(probeInterval)) {
		t := &Transaction{Workload: fmt.Sprint("probe ", index), Shards: shards}
		t.Method, t.Timeout = methodView, a.options.stallLimit
		if isWrite {
			t.Method = methodUpdate
		}
		a.callTransaction(client, t, func(r *workload.Run) error {
			if err := r.ReadItems(keys...); err != nil || !isWrite {
				return err
			}
			return errors.Join(r.WriteItem(keys[0]), r.WriteItem(keys[1]))
		})
	}
}

// createObjects creates the objects that Add, AddRef and SetGroup need, the ballast and the indexes.
func (a *auditor) createObjects() error {
	for index := range a.options.ballastMiB {
		keys := workload.ListKeys(1<<20/workload.BallastBytes, "%s%s%d/", workload.BallastPrefix, a.prefix, index)
		t := &Transaction{Workload: "ballast", Method: methodUpdate, Timeout: callTimeout}
		outcome := a.callTransaction(a.clients[len(a.clients)-1], t, func(r *workload.Run) error {
			err := r.ReadItems(keys...)
			for _, key := range keys {
				err = errors.Join(err, r.WriteItem(key))
			}
			return err
		})
		if outcome != outcomeCommitted {
			return fmt.Errorf("writing the ballast: %s", t.Error)
		}
	}
	for _, index := range workload.ListIndexes(a.prefix) {
		if err := a.createIndex(index); err != nil {
			return err
		}
	}
	return a.clients[0].Update(a.lifetime, func(tx *qgraph.Tx) (err error) {
		for group := range workload.GroupCount {
			for _, key := range workload.ListPermanentKeys(a.prefix, group) {
				err = errors.Join(err, tx.Put(key, nil))
			}
		}
		return err
	})
}

// readFinalState reads every item that any call tried to write, and every counter, with a new client.
func (a *auditor) readFinalState() error {
	client, err := qgraph.Connect(a.lifetime, a.options.getClientConfig())
	if err != nil {
		return err
	}
	defer client.Close()
	var functions []func(*workload.Run) error
	for group := range workload.GroupCount {
		functions = append(functions, workload.ListFinalReads(group)...)
		functions = append(functions, func(r *workload.Run) error { return r.ReadVehicles("plates", group) })
	}
	items, queues := map[string]bool{}, map[string]bool{}
	for _, t := range a.record.Transactions {
		for _, write := range t.Writes {
			if write.Location == "" {
				items[write.Item] = true
			} else if queue, _ := workload.ParseTicketKey(write.Item); write.Location == workload.QueueLocation && !queues[queue] {
				queues[queue], functions = true, append(functions, func(r *workload.Run) error { return r.ReadQueue(queue) })
			}
		}
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(items)), 100) {
		functions = append(functions, func(r *workload.Run) error { return r.ReadItems(keys...) })
	}
	for _, function := range functions {
		t := &Transaction{Workload: finalWorkload, Method: methodView, Timeout: callTimeout}
		if a.callTransaction(client, t, function) != outcomeCommitted {
			return fmt.Errorf("final read: %s", t.Error)
		}
	}
	return nil
}
