package main

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

// watchPlan is what a watch covers, and how its copies become a state.
type watchPlan struct {
	qgraph.WatchOptions
	describeState func(watchState) []Access
}

// watchState is the result of applying frames.
type watchState struct {
	objects  map[string]qgraph.Object
	counters map[string]int64 // the one watched counter, by key
	members  []string
}

func (s watchState) listObjects() []qgraph.Object { return slices.Collect(maps.Values(s.objects)) }

func (s *watchState) applyFrame(frame qgraph.Frame) {
	for _, key := range frame.Removed {
		delete(s.objects, key)
	}
	for _, object := range frame.Objects {
		s.objects[object.Key] = object
	}
	for _, counter := range frame.Counters {
		s.counters[counter.Key] = counter.Value
	}
	s.members = frame.Members
}

// createWideWatch covers the registers, the first token, and the first trucks and shipments.
func (a *auditor) createWideWatch() watchPlan {
	registers, token, shipments := workload.ListRegisters(a.prefix), workload.GetTokenPrefix(a.prefix, 0), workload.ListShipments(a.prefix, 0)
	options := qgraph.WatchOptions{Keys: slices.Concat(registers, shipments, workload.ListTrucks(a.prefix, 0)), Prefixes: []string{token}}
	return watchPlan{options, func(copies watchState) []Access {
		objects, all := copies.objects, copies.listObjects()
		state := workload.DescribeShipments(shipments, all)
		for _, key := range registers {
			state = append(state, Access{Item: key, Version: workload.DecodeVersion(key, objects[key].Value)})
		}
		return append(state, workload.DescribeToken(token, slices.DeleteFunc(all, func(object qgraph.Object) bool {
			return !strings.HasPrefix(object.Key, token)
		})))
	}}
}

// createNarrowWatch covers the copies of one item. It waits for few leaders and gets every frame, so it
// is the first to see a transaction that only some shards have decided.
func (a *auditor) createNarrowWatch(group int) watchPlan {
	keys := workload.ListCopies(a.prefix, group)
	return watchPlan{qgraph.WatchOptions{Keys: keys, Interval: time.Millisecond}, func(copies watchState) (state []Access) {
		for _, key := range keys {
			state = append(state, workload.DescribeCopy(qgraph.Object{Key: key, Value: copies.objects[key].Value}))
		}
		return state
	}}
}

// recordWatch records one watch until ctx ends. It waits up to readDelay between frames.
func (a *auditor) recordWatch(ctx context.Context, plan watchPlan, readDelay time.Duration) *Snapshots {
	client := workload.ChooseOne(a.clients)
	snapshots := &Snapshots{Source: "watch", Client: a.getClientNumber(client), Start: a.record.getTime()}
	if plan.Query != nil || plan.Traversal != nil || plan.Counters != nil {
		snapshots.Source = liveQuerySource
	}
	defer a.record.addSnapshots(snapshots)
	watcher, err := client.Watch(ctx, plan.WatchOptions)
	if err != nil {
		return snapshots // Watch, unlike Next, may fail while servers are unavailable
	}
	defer watcher.Close()
	copies := watchState{objects: map[string]qgraph.Object{}, counters: map[string]int64{}}
	for sleepFor(ctx, rand.N(readDelay)) {
		frame, err := watcher.Next(ctx)
		if err != nil {
			if ctx.Err() == nil {
				snapshots.Error = err.Error()
			}
			break
		}
		copies.applyFrame(frame)
		snapshots.States = append(snapshots.States, plan.describeState(copies))
		snapshots.Times = append(snapshots.Times, a.record.getTime())
	}
	return snapshots
}

// recordShortWatches opens one watch after another, for their first frames.
func (a *auditor) recordShortWatches(ctx context.Context, plans []watchPlan) {
	for sleepFor(ctx, time.Second) {
		watchContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		a.recordWatch(watchContext, workload.ChooseOne(plans), time.Millisecond)
		cancel()
	}
}

func listSequenceKeys(prefix string) []string {
	return workload.ListKeys(8*busyClientCount, "%ssequence/", prefix)
}

// runSequence writes one key after the other, from the caches of the busy clients in turn, until ctx ends. Only real
// time orders these commits, so they show whether an export respects it.
func (a *auditor) runSequence(ctx context.Context) {
	keys := listSequenceKeys(a.prefix)
	for index := 0; sleepFor(ctx, time.Second/time.Duration(4*a.options.rate)); index++ {
		t := &Transaction{Workload: "sequence", Method: methodUpdate, Timeout: callTimeout}
		a.callTransaction(a.clients[index%busyClientCount], t, func(r *workload.Run) error {
			return r.AccessItems([]string{keys[index%len(keys)]}, true)
		})
	}
}

// recordExports records each `qgraph export` that succeeds until ctx ends. Most cover only the sequence.
func (a *auditor) recordExports(ctx context.Context) {
	for index := 0; sleepFor(ctx, 250*time.Millisecond); index++ {
		snapshots := &Snapshots{Source: exportSource, Start: a.record.getTime()}
		prefix, isWhole := a.prefix+"sequence/", index%8 == 0
		if isWhole {
			prefix = a.prefix
		}
		output, err := runQgraph(ctx, a.options, "export", "--prefix", prefix)
		if err != nil {
			continue // an export needs every shard
		}
		a.parseExport(snapshots, output, isWhole)
		a.record.addSnapshots(snapshots)
	}
}

// parseExport sets the one state of snapshots. Unless isWhole, output has only the sequence.
func (a *auditor) parseExport(snapshots *Snapshots, output []byte, isWhole bool) {
	copies, ticketCounts := watchState{objects: map[string]qgraph.Object{}}, map[string]int{}
	for line := range bytes.Lines(output) {
		var row jsonRow
		if err := json.Unmarshal(line, &row); err != nil {
			snapshots.Error = err.Error()
		}
		copies.objects[row.Key] = row.toObject()
		if queue, _ := workload.ParseTicketKey(row.Key); strings.HasPrefix(queue, a.prefix+"ticket/") {
			ticketCounts[queue]++
		}
	}
	var state []Access
	if isWhole {
		state = a.createWideWatch().describeState(copies)
		for group := range workload.GroupCount {
			state = slices.Concat(state, a.createNarrowWatch(group).describeState(copies),
				workload.DescribeVehicles(workload.ListVehicles(a.prefix, group), copies.listObjects()))
		}
	}
	for queue, count := range ticketCounts {
		state = append(state, workload.DescribeQueueItem(queue+"tail", count))
	}
	for _, key := range listSequenceKeys(a.prefix) {
		state = append(state, workload.DescribeObject(qgraph.Object{Key: key, Value: copies.objects[key].Value}))
	}
	snapshots.States = [][]Access{state}
}
