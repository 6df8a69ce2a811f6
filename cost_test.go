//go:build !race

package qgraph_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// These tests count for the whole process, so they are not parallel. The race detector makes a sync.Pool drop items.

// depot is a group of a depot, two trucks and their shipments, with values of 200 bytes.
type depot struct {
	keys []string // of the depot and the trucks
}

func (f *fixture) createDepot() *depot {
	const shipmentCount = 16
	d := &depot{keys: []string{f.formatKey("depot"), f.formatKey("truck/0"), f.formatKey("truck/1")}}
	refs := [][]qgraph.Ref{{{Label: "truck", Key: d.keys[1]}, {Label: "truck", Key: d.keys[2]}}, nil, nil}
	f.update(func(tx *qgraph.Tx) (err error) {
		put := func(key string, refs ...qgraph.Ref) {
			err = errors.Join(err, tx.Put(key, make([]byte, 200), refs...), tx.SetGroup(key, d.keys[0]))
		}
		refs[1], refs[2] = nil, nil // for a rerun
		for i := range shipmentCount {
			key, truck := f.formatKey(fmt.Sprint("shipment/", i)), 1+i%2
			refs[truck] = append(refs[truck], qgraph.Ref{Label: "shipment", Key: key})
			put(key, qgraph.Ref{Label: "truck", Key: d.keys[truck]})
		}
		for i, key := range d.keys {
			put(key, refs[i]...)
		}
		return err
	})
	return d
}

// reassignShipment moves the oldest shipment of the fuller truck to the other one. It allocates nothing itself.
func (d *depot) reassignShipment(tx *qgraph.Tx) error {
	objects, err := tx.GetMany(d.keys...)
	if err != nil {
		return err
	}
	source, target := &objects[1], &objects[2]
	if len(source.Refs) < len(target.Refs) {
		source, target = target, source
	}
	shipment, err := tx.Get(source.Refs[0].Key)
	if err != nil {
		return err
	}
	shipment.Refs[0].Key, target.Refs, source.Refs = target.Key, append(target.Refs, source.Refs[0]), source.Refs[1:]
	for _, object := range []*qgraph.Object{&shipment, source, target, &objects[0]} {
		object.Value[0]++
		err = errors.Join(err, tx.Put(object.Key, object.Value, object.Refs...))
	}
	return err
}

// measureAllocations returns the least mean of several rounds, because timers and collections add to some.
func measureAllocations(runCount int, run func()) (allocationCount, byteCount float64) {
	const roundCount = 5
	allocationCount, byteCount = math.Inf(1), math.Inf(1)
	for range roundCount {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range runCount {
			run()
		}
		runtime.ReadMemStats(&after)
		allocationCount = min(allocationCount, float64(after.Mallocs-before.Mallocs)/float64(runCount))
		byteCount = min(byteCount, float64(after.TotalAlloc-before.TotalAlloc)/float64(runCount))
	}
	return allocationCount, byteCount
}

func TestAllocationsPerTransaction(t *testing.T) {
	rewriteAll := func(keys []string) func(*qgraph.Tx) error {
		value := make([]byte, 200)
		return func(tx *qgraph.Tx) error {
			_, err := tx.GetMany(keys...)
			for _, key := range keys {
				err = errors.Join(err, tx.Put(key, value))
			}
			return err
		}
	}
	for _, test := range []struct {
		name                     string
		cacheBytes, runCount     int
		prepare                  func(*fixture) func(*qgraph.Tx) error
		maxAllocations, maxBytes float64
	}{
		// The caller owns nine of the allocations: the result of GetMany, and the bytes and the Refs of each object.
		{"fetched", -1, 40, func(f *fixture) func(*qgraph.Tx) error { return f.createDepot().reassignShipment }, 12, 3200},
		{"cached", 0, 40, func(f *fixture) func(*qgraph.Tx) error { return f.createDepot().reassignShipment }, 12, 3200},
		{"wide", -1, 2, func(f *fixture) func(*qgraph.Tx) error { return rewriteAll(f.listKeys(1000)) }, 2200, 1_800_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := connectFixture(t, qgraph.Config{Addresses: addresses, CacheBytes: test.cacheBytes, DisableDiscovery: true})
			f.prefix = fmt.Sprint("cost", keyPrefixCount.Add(1), "/")
			function := test.prepare(f)
			f.update(function)
			allocationCount, byteCount := measureAllocations(test.runCount, func() { requireError(t, f.Update(f.ctx, function), nil) })
			if allocationCount > test.maxAllocations || byteCount > test.maxBytes {
				t.Errorf("a transaction allocates %.1f times and %.0f bytes, expected at most %.0f and %.0f", allocationCount, byteCount, test.maxAllocations, test.maxBytes)
			}
		})
	}
}

// requestCounts describes the requests of an Engine.
type requestCounts struct{ reads, commits, others, referents, misdirectedKeys int }

type countingRuntime struct {
	txn.Runtime
	counts *requestCounts
}

func (r countingRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, sent, err := r.Runtime.Call(ctx, request, options)
	switch read := request.GetRead(); {
	case read != nil:
		r.counts.reads++
		r.counts.referents += len(response.GetReferents())
		shard, isOnly := request.FindOnlyShard(testShardCount)
		for _, item := range response.GetItems() {
			if !isOnly || item.Location != wire.EncodeLocation(shard) {
				r.counts.misdirectedKeys++
			}
		}
	case len(request.GetCommit().GetParts()) == 1:
		r.counts.commits++
	default:
		r.counts.others++
	}
	return response, sent, err
}

func TestReassignmentTakesOneReadAndOneCommit(t *testing.T) {
	const runCount = 20
	f := newFixture(t)
	d, counts := f.createDepot(), new(requestCounts)
	connected, err := session.Connect(f.ctx, session.Config{
		Addresses: addresses, WrapRuntime: func(inner txn.Runtime) txn.Runtime { return countingRuntime{inner, counts} },
	})
	requireError(t, err, nil)
	defer connected.Close()
	for run := range 1 + runCount {
		if run == 1 { // the first run has found the group, and the reference that it follows
			*counts = requestCounts{}
		}
		requireError(t, connected.Engine.Run(f.ctx, txn.Options{}, func(tx *txn.Tx) error { return d.reassignShipment((*qgraph.Tx)(tx)) }), nil)
	}
	// A leader cannot know which truck is fuller, so it adds the first shipment of each.
	if expected := (requestCounts{reads: runCount, commits: runCount, referents: 2 * runCount}); *counts != expected {
		t.Errorf("%d transactions had %+v, expected %+v", runCount, *counts, expected)
	}
}
