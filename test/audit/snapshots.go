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

// describeState returns the registers and the first token in objects, which is indexed by key.
func (a *auditor) describeState(objects map[string]qgraph.Object) []Access {
	var state []Access
	for _, key := range listRegisters(a.prefix) {
		state = append(state, Access{Item: key, Version: string(objects[key].Value)})
	}
	token := getTokenPrefix(a.prefix, 0)
	slots := slices.DeleteFunc(slices.Collect(maps.Values(objects)), func(object qgraph.Object) bool {
		return !strings.HasPrefix(object.Key, token)
	})
	return append(state, describeToken(token, slots))
}

// recordWatch records one watch until ctx ends. It waits up to readDelay between frames.
func (a *auditor) recordWatch(ctx context.Context, readDelay time.Duration) *Snapshots {
	snapshots := &Snapshots{Source: "watch", Start: a.record.getTime()}
	defer a.record.addSnapshots(snapshots)
	watcher, err := chooseOne(a.clients).Watch(ctx, qgraph.WatchOptions{
		Keys: listRegisters(a.prefix), Prefixes: []string{getTokenPrefix(a.prefix, 0)},
	})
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
		snapshots.States = append(snapshots.States, a.describeState(objects))
	}
	return snapshots
}

// recordShortWatches opens one watch after another, for their first frames.
func (a *auditor) recordShortWatches(ctx context.Context) {
	for sleepFor(ctx, time.Second) {
		watchContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		a.recordWatch(watchContext, time.Millisecond)
		cancel()
	}
}

// recordExports records each `qgraph export` that succeeds until ctx ends.
func (a *auditor) recordExports(ctx context.Context) {
	for sleepFor(ctx, 3*time.Second) {
		snapshots := &Snapshots{Source: "export", Start: a.record.getTime()}
		output, err := exec.CommandContext(ctx, a.options.binary, "export", "--prefix", a.prefix,
			"--address", strings.Join(a.options.addresses, ",")).Output()
		if err != nil {
			continue // an export needs every shard
		}
		objects := map[string]qgraph.Object{}
		for line := range bytes.Lines(output) {
			var row struct{ Key, Value string }
			if err := json.Unmarshal(line, &row); err != nil {
				snapshots.Error = err.Error()
			}
			objects[row.Key] = qgraph.Object{Key: row.Key, Exists: true, Value: []byte(row.Value)}
		}
		snapshots.States = [][]Access{a.describeState(objects)}
		a.record.addSnapshots(snapshots)
	}
}
