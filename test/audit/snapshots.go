package main

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

// watchPlan is what a watch covers, and how its objects, by key, become a state.
type watchPlan struct {
	qgraph.WatchOptions
	describeState func(objects map[string]qgraph.Object) []Access
}

// createWideWatch covers the registers, the first token, and the first trucks and shipments.
func (a *auditor) createWideWatch() watchPlan {
	registers, token, shipments := listRegisters(a.prefix), getTokenPrefix(a.prefix, 0), listShipments(a.prefix, 0)
	options := qgraph.WatchOptions{Keys: slices.Concat(registers, shipments, listTrucks(a.prefix, 0)), Prefixes: []string{token}}
	return watchPlan{options, func(objects map[string]qgraph.Object) []Access {
		all := slices.Collect(maps.Values(objects))
		state := describeShipments(shipments, all)
		for _, key := range registers {
			state = append(state, Access{Item: key, Version: decodeVersion(key, objects[key].Value)})
		}
		return append(state, describeToken(token, slices.DeleteFunc(all, func(object qgraph.Object) bool {
			return !strings.HasPrefix(object.Key, token)
		})))
	}}
}

// createNarrowWatch covers the copies of one item. It waits for few leaders and gets every frame, so it
// is the first to see a transaction that only some shards have decided.
func (a *auditor) createNarrowWatch(group int) watchPlan {
	keys := listCopies(a.prefix, group)
	return watchPlan{qgraph.WatchOptions{Keys: keys, Interval: time.Millisecond}, func(objects map[string]qgraph.Object) (state []Access) {
		for _, key := range keys {
			state = append(state, describeCopy(qgraph.Object{Key: key, Value: objects[key].Value}))
		}
		return state
	}}
}

// recordWatch records one watch until ctx ends. It waits up to readDelay between frames.
func (a *auditor) recordWatch(ctx context.Context, plan watchPlan, readDelay time.Duration) *Snapshots {
	snapshots := &Snapshots{Source: "watch", Start: a.record.getTime()}
	defer a.record.addSnapshots(snapshots)
	watcher, err := chooseOne(a.clients).Watch(ctx, plan.WatchOptions)
	if err != nil {
		return snapshots // Watch, unlike Next, may fail while servers are unavailable
	}
	defer watcher.Close()
	objects := map[string]qgraph.Object{}
	for sleepFor(ctx, rand.N(readDelay)) {
		frame, err := watcher.Next(ctx)
		if err != nil {
			if ctx.Err() == nil {
				snapshots.Error = err.Error()
			}
			break
		}
		for _, object := range frame.Objects {
			objects[object.Key] = object
		}
		snapshots.States = append(snapshots.States, plan.describeState(objects))
	}
	return snapshots
}

// recordShortWatches opens one watch after another, for their first frames.
func (a *auditor) recordShortWatches(ctx context.Context) {
	for sleepFor(ctx, time.Second) {
		watchContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		a.recordWatch(watchContext, chooseOne([]watchPlan{a.createWideWatch(), a.createNarrowWatch(0)}), time.Millisecond)
		cancel()
	}
}

// recordExports records each `qgraph export` that succeeds until ctx ends.
func (a *auditor) recordExports(ctx context.Context) {
	for sleepFor(ctx, time.Second) {
		snapshots := &Snapshots{Source: "export", Start: a.record.getTime()}
		output, err := exec.CommandContext(ctx, a.options.binary, "export", "--prefix", a.prefix,
			"--address", strings.Join(a.options.addresses, ",")).Output()
		if err != nil {
			continue // an export needs every shard
		}
		objects := map[string]qgraph.Object{}
		for line := range bytes.Lines(output) {
			var row jsonRow
			if err := json.Unmarshal(line, &row); err != nil {
				snapshots.Error = err.Error()
			}
			objects[row.Key] = row.toObject()
		}
		state := a.createWideWatch().describeState(objects)
		for group := range groupCount {
			state = append(state, a.createNarrowWatch(group).describeState(objects)...)
		}
		snapshots.States = [][]Access{state}
		a.record.addSnapshots(snapshots)
	}
}
