package qgraph_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

// replica has the values that a watcher's frames have produced.
type replica struct {
	*qgraph.Watcher
	values map[string]string
}

func (f *fixture) watch(options qgraph.WatchOptions) *replica {
	watcher, err := f.Watch(f.ctx, options)
	requireError(f.t, err, nil)
	return &replica{watcher, map[string]string{}}
}

func (r *replica) applyNextFrame(ctx context.Context) (qgraph.Frame, error) {
	frame, err := r.Next(ctx)
	for _, object := range frame.Objects {
		if delete(r.values, object.Key); object.Exists {
			r.values[object.Key] = string(object.Value)
		}
	}
	return frame, err
}

func TestWatchDeliversLoadAndWholeTransactions(t *testing.T) {
	f := newFixture(t)
	a, b, prefix := f.formatKey("a"), f.formatKey("b"), f.formatKey("{d}/")
	f.put(a, "1")
	f.put(prefix+"x", "2")
	r := f.connectPeer().watch(qgraph.WatchOptions{Keys: []string{a, b, a, prefix + "y"}, Prefixes: []string{prefix}, Interval: time.Millisecond})
	requireFrame := func(isInitial bool, keys string, values map[string]string) {
		t.Helper()
		frame, err := r.applyNextFrame(f.ctx)
		requireEqual(t, []any{err, frame.Initial, joinKeys(frame.Objects, f.prefix), r.values}, []any{nil, isInitial, keys, values})
	}
	requireEqual(t, r.IsCurrent(), false)
	requireFrame(true, "a b {d}/x {d}/y", map[string]string{a: "1", prefix + "x": "2"})
	requireEqual(t, r.IsCurrent(), true)
	f.put(f.formatKey("{d}unwatched"), "")
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	_, err := r.Next(ctx)
	requireError(t, err, context.DeadlineExceeded)
	f.update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.AddRef(a, qgraph.Ref{Key: b}), tx.Put(b, []byte("3")), tx.Delete(prefix+"x"), tx.Put(prefix+"y", []byte("4")))
	})
	requireFrame(false, "a b {d}/x {d}/y", map[string]string{a: "1", b: "3", prefix + "y": "4"})
	time.AfterFunc(10*time.Millisecond, func() { _ = r.Close() })
	_, err = r.Next(f.ctx)
	requireError(t, err, qgraph.ErrClosed)
}

func TestWatchRefusesBadOptions(t *testing.T) {
	f := newFixture(t)
	for _, options := range []qgraph.WatchOptions{
		{}, {Keys: []string{""}}, {Prefixes: []string{"untagged"}}, {Keys: []string{"a"}, Interval: -1},
		{Counters: []string{"n"}}, {Keys: []string{"a"}, Counters: []string{""}}, {Traversal: &qgraph.Traversal{}},
		{Query: &qgraph.Query{Prefix: "untagged"}}, {Query: &qgraph.Query{Index: "missing"}}, {Query: &qgraph.Query{Prefix: "{t}", KeysOnly: true}},
		{Keys: []string{"a"}, Traversal: &qgraph.Traversal{Roots: []string{"a"}}},
	} {
		_, err := f.Watch(f.ctx, options)
		requireError(t, err, qgraph.ErrInvalid)
	}
	_, err := f.Watch(f.ctx, qgraph.WatchOptions{Keys: f.listKeys(10_001)})
	requireError(t, err, qgraph.ErrTooLarge)
}

// moveShipment moves the shipment of the given number to a random truck. A truck's value is a JSON set.
func (f *fixture) moveShipment(trucks []string, number int) error {
	return f.Update(f.ctx, func(tx *qgraph.Tx) error {
		shipment, target := f.formatKey(fmt.Sprint("shipment", number)), trucks[rand.IntN(len(trucks))]
		source, err := qgraph.GetJSON[string](tx, shipment)
		if err == nil {
			err = qgraph.ModifyJSON(tx, source, func(loads *map[int]bool) error { delete(*loads, number); return nil })
		} else if errors.Is(err, qgraph.ErrNotFound) {
			err = nil
		}
		return errors.Join(err, qgraph.PutJSON(tx, shipment, target),
			qgraph.ModifyJSON(tx, target, func(loads *map[int]bool) error { (*loads)[number] = true; return nil }))
	})
}

// checkShipments applies frames until ctx ends or isDone returns true. Each frame must show every
// shipment on at most one truck, and on exactly one if all trucks are watched.
func (r *replica) checkShipments(ctx context.Context, shipmentCount int, hasAllTrucks bool, isDone func() bool) error {
	for !isDone() {
		if _, err := r.applyNextFrame(ctx); err != nil {
			return err
		}
		for number := range shipmentCount {
			count := 0
			for _, value := range r.values {
				count += strings.Count(value, fmt.Sprintf(`"%d"`, number))
			}
			if count > 1 || (hasAllTrucks && count == 0) {
				return fmt.Errorf("shipment %d is on %d trucks: %v", number, count, r.values)
			}
		}
	}
	return nil
}

func TestWatchStaysConsistentThroughServerFailure(t *testing.T) {
	const shipmentCount = 8
	for name, injectFault := range firstServerFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, servers := newClusterFixture(t)
			trucks := f.listKeys(24)
			for _, truck := range trucks {
				f.put(truck, "{}")
			}
			for number := range shipmentCount {
				requireError(t, f.moveShipment(trucks, number), nil)
			}
			writer := f.connect(qgraph.Config{Addresses: servers.GetAddresses()[1:]})
			stop := writer.startLoad(func(worker int) error { return writer.moveShipment(trucks, worker) })
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			var replicas []*replica
			results := make(chan error)
			// With half of the trucks, the order of two moves depends on a truck that is not watched.
			for i, client := range []*fixture{f, f, writer, writer, f, writer} {
				options := qgraph.WatchOptions{Keys: trucks[:len(trucks)>>(i%2)], Interval: time.Millisecond}
				if i >= 4 {
					options.Keys, options.Traversal = nil, &qgraph.Traversal{Roots: options.Keys}
				}
				r := client.watch(options)
				replicas = append(replicas, r)
				go func() { results <- r.checkShipments(ctx, shipmentCount, i%2 == 0, func() bool { return false }) }()
				f.waitUntil("the watch is loaded", r.IsCurrent)
			}
			requireError(t, injectFault(f.ctx, servers), nil)
			stop(2000)
			cancel()
			for range replicas {
				requireError(t, <-results, context.Canceled)
			}
			for i, r := range replicas {
				expected := map[string]string{}
				for _, truck := range trucks[:len(trucks)>>(i%2)] {
					expected[truck] = string(writer.get(truck).Value)
				}
				requireError(t, r.checkShipments(f.ctx, shipmentCount, i%2 == 0, func() bool { return maps.Equal(r.values, expected) }), nil)
			}
		})
	}
}

func TestSlowWatcherSkipsToCurrentState(t *testing.T) {
	f := newFixture(t)
	prefix := f.formatKey("{d}/")
	a, b, deleted := f.formatKey("a"), f.formatKey("b"), prefix+"deleted"
	f.put(deleted, "")
	r := f.connectPeer().watch(qgraph.WatchOptions{Keys: []string{a, b}, Prefixes: []string{prefix}, Interval: time.Millisecond})
	_, err := r.applyNextFrame(f.ctx)
	requireError(t, err, nil)
	var value string
	for i := range 40 { // far more than the window and the backlog of a blocked watcher
		value = strings.Repeat(fmt.Sprintf("%4d", i), 128<<10)
		f.update(func(tx *qgraph.Tx) error { return errors.Join(tx.Put(a, []byte(value)), tx.Put(b, []byte(value))) })
		time.Sleep(10 * time.Millisecond)
	}
	f.update(func(tx *qgraph.Tx) error { return tx.Delete(deleted) })
	frameCount := 0
	for ; !maps.Equal(r.values, map[string]string{a: value, b: value}); frameCount++ {
		_, err := r.applyNextFrame(f.ctx)
		requireEqual(t, []any{err, r.values[a] == r.values[b]}, []any{nil, true})
	}
	if frameCount > 4 {
		t.Fatalf("the watcher replayed %d frames", frameCount)
	}
}

func TestWatchCommandPrintsFrames(t *testing.T) {
	f := newFixture(t)
	a, b := f.formatKey("a"), f.formatKey("b")
	f.put(a, "two\nlines")
	output, err := exec.CommandContext(f.ctx, binaryPath, "watch", "--address", addresses[0], "--frames", "1", a, b).CombinedOutput()
	requireEqual(t, []any{string(output), err}, []any{a + "\t\"two\\nlines\"\n" + b + "\tabsent\n\n", nil})
}

func TestWatchMakesProgressWithContextsThatAreShorterThanARequest(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("a")
	f.put(key, "first")
	watcher, err := f.Watch(f.ctx, qgraph.WatchOptions{Keys: []string{key}})
	requireError(t, err, nil)
	ended, cancel := context.WithCancel(f.ctx)
	cancel()
	for _, expected := range []string{"first", "second"} {
		f.waitUntil("a frame has the value "+expected, func() bool {
			frame, err := watcher.Next(ended)
			if err != nil {
				requireError(t, err, context.Canceled)
			}
			return err == nil && string(frame.Objects[0].Value) == expected
		})
		f.put(key, "second")
	}
	requireError(t, watcher.Close(), nil)
	_, err = watcher.Next(f.ctx)
	requireError(t, err, qgraph.ErrClosed)
}
