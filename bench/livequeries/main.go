// Command livequeries times live queries on a running cluster, beside writes to their objects. It overwrites the keys
// under "live/", and creates the index "live-due".
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
)

var (
	addresses     = flag.String("address", "127.0.0.1:7400", "the servers, separated by commas")
	shipmentCount = flag.Int("shipments", 100_000, "the objects in the index")
	nameFilter    = flag.String("only", "", "run only the scenarios whose names contain this")
	skipsLoad     = flag.Bool("skip-load", false, "use the objects of an earlier run")
	writeRate     = flag.Int("rate", 500, "other writes per second")
	sampleCount   = flag.Int("samples", 20, "measurements of each latency")
)

const (
	indexName     = "live-due"
	loadsPerTruck = 9
	probeKey      = "live/shipment/probe"
)

type shipment struct {
	Due  int64  `json:"due"`
	Note string `json:"note"`
}

func putShipment(tx *qgraph.Tx, key string, due int64) error {
	return qgraph.PutJSON(tx, key, shipment{due, strings.Repeat("x", 180)})
}

func formatShipmentKey(number int) string { return fmt.Sprint("live/shipment/", number) }

// scenario is one live query. join and leave change whether probeKey is a member.
type scenario struct {
	name        string
	options     qgraph.WatchOptions
	join, leave func(*qgraph.Tx) error
	writeOther  func(*qgraph.Tx) error
}

func newTraversalScenario(ctx context.Context, client *qgraph.Client, truckCount int) (scenario, error) {
	depot, probe := fmt.Sprint("live/depot/", truckCount), qgraph.Ref{Key: probeKey}
	err := client.Update(ctx, func(tx *qgraph.Tx) (err error) {
		var trucks []qgraph.Ref
		for truck := range truckCount {
			loads := make([]qgraph.Ref, loadsPerTruck)
			for load := range loads {
				loads[load].Key = formatShipmentKey(truck*loadsPerTruck + load)
			}
			trucks = append(trucks, qgraph.Ref{Key: fmt.Sprint("live/truck/", truck)})
			err = errors.Join(err, tx.Put(trucks[truck].Key, nil, loads...))
		}
		return errors.Join(err, tx.Put(depot, nil, trucks...))
	})
	return scenario{
		name:    fmt.Sprintf("traversal of %d, with a counter", 1+truckCount*(1+loadsPerTruck)),
		options: qgraph.WatchOptions{Traversal: &qgraph.Traversal{Roots: []string{depot}, Depth: 2}, Counters: []string{"kg"}},
		join:    func(tx *qgraph.Tx) error { return tx.AddRef(depot, probe) },
		leave:   func(tx *qgraph.Tx) error { return tx.RemoveRef(depot, probe) },
		writeOther: func(tx *qgraph.Tx) error {
			return tx.Add(formatShipmentKey(rand.IntN(truckCount*loadsPerTruck)), "kg", 1)
		},
	}, err
}

func newIndexScenario(limit int) scenario {
	return scenario{
		name:    fmt.Sprintf("first %d of the index", limit),
		options: qgraph.WatchOptions{Query: &qgraph.Query{Index: indexName, Limit: limit}},
		join:    func(tx *qgraph.Tx) error { return putShipment(tx, probeKey, -1<<62) },
		leave:   func(tx *qgraph.Tx) error { return putShipment(tx, probeKey, 1<<62) },
		writeOther: func(tx *qgraph.Tx) error {
			return putShipment(tx, formatShipmentKey(rand.IntN(*shipmentCount)), rand.Int64N(1<<50))
		},
	}
}

// newChurnScenario is the worst case for a live query: each write makes a new member, and edits the last few again.
func newChurnScenario(limit int) scenario {
	s, lastNumber := newIndexScenario(limit), new(atomic.Int64)
	s.name += ", replaced by every write"
	lastNumber.Store(time.Now().UnixMicro())
	s.writeOther = func(tx *qgraph.Tx) (err error) {
		newest := lastNumber.Add(1)
		for _, number := range []int64{newest, newest - 5, newest - 20} {
			err = errors.Join(err, putShipment(tx, formatShipmentKey(int(number)%*shipmentCount), -number))
		}
		return err
	}
	return s
}

func loadShipments(ctx context.Context, client *qgraph.Client) error {
	const batchSize, concurrency = 100, 16
	if err := client.CreateIndex(ctx, qgraph.Index{Name: indexName, Prefix: "live/shipment/", Fields: []string{"due"}}); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(concurrency)
	for start := 0; start < *shipmentCount && !*skipsLoad; start += batchSize {
		group.Go(func() error {
			return client.Update(ctx, func(tx *qgraph.Tx) (err error) {
				for number := start; number < min(start+batchSize, *shipmentCount); number++ {
					err = errors.Join(err, putShipment(tx, formatShipmentKey(number), rand.Int64N(1<<50)))
				}
				return err
			})
		})
	}
	return group.Wait()
}

// waitForFrame returns how long it took until a frame satisfied isExpected.
func waitForFrame(ctx context.Context, watcher *qgraph.Watcher, isExpected func(qgraph.Frame) bool) (time.Duration, error) {
	for start := time.Now(); ; {
		if frame, err := watcher.Next(ctx); err != nil || isExpected(frame) {
			return time.Since(start), err
		}
	}
}

// measureOnce opens the query, and returns the times to its first frame, and from a commit to the frame for a new
// member and for an edit.
func (s scenario) measureOnce(ctx context.Context, client *qgraph.Client) (durations [3]time.Duration, err error) {
	if err := client.Update(ctx, s.leave); err != nil {
		return durations, err
	}
	s.options.Interval = time.Millisecond
	start := time.Now()
	watcher, err := client.Watch(ctx, s.options)
	if err != nil {
		return durations, err
	}
	defer watcher.Close()
	_, err = watcher.Next(ctx)
	durations[0] = time.Since(start)
	hasProbe := func(frame qgraph.Frame) bool {
		return slices.ContainsFunc(frame.Objects, func(object qgraph.Object) bool { return object.Key == probeKey })
	}
	edit := func(tx *qgraph.Tx) error { return putShipment(tx, probeKey, -1<<62) }
	for step, write := range []func(*qgraph.Tx) error{s.join, edit} {
		time.Sleep(rand.N(50 * time.Millisecond)) // leaders push at this period
		if err = errors.Join(err, client.Update(ctx, write)); err == nil {
			durations[1+step], err = waitForFrame(ctx, watcher, hasProbe)
		}
	}
	return durations, err
}

func (s scenario) run(ctx context.Context, client, writer *qgraph.Client) error {
	if !strings.Contains(s.name, *nameFilter) {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for ticker := time.Tick(time.Second / time.Duration(*writeRate)); ctx.Err() == nil; <-ticker {
			go writer.Update(ctx, s.writeOther) //nolint:errcheck // only the watcher is measured
		}
	}()
	var samples [3][]time.Duration
	for range *sampleCount {
		durations, err := s.measureOnce(ctx, client)
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		for i, duration := range durations {
			samples[i] = append(samples[i], duration)
		}
	}
	fmt.Printf("| %s |", s.name)
	for _, durations := range samples {
		slices.Sort(durations)
		fmt.Printf(" %d (%d) |", durations[len(durations)/2].Milliseconds(), slices.Max(durations).Milliseconds())
	}
	fmt.Println()
	return nil
}

func runScenarios(ctx context.Context) error {
	config := qgraph.Config{Addresses: strings.Split(*addresses, ",")}
	client, clientErr := qgraph.Connect(ctx, config)
	writer, writerErr := qgraph.Connect(ctx, config)
	if err := errors.Join(clientErr, writerErr); err != nil {
		return err
	}
	err := loadShipments(ctx, client)
	fmt.Println("| live query; median (max) in ms | first frame | new member | edit |\n|---|---|---|---|")
	for _, truckCount := range []int{1, 10, 100, 999} {
		var s scenario
		if err == nil {
			s, err = newTraversalScenario(ctx, client, truckCount)
		}
		if err == nil {
			err = s.run(ctx, client, writer)
		}
	}
	for _, limit := range []int{20, 1000, 10_000} {
		if err == nil {
			err = newIndexScenario(limit).run(ctx, client, writer)
		}
	}
	for _, limit := range []int{20, 1000} {
		if err == nil {
			err = newChurnScenario(limit).run(ctx, client, writer)
		}
	}
	return err
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	err := runScenarios(ctx)
	if cancel(); err != nil {
		log.Fatal(err)
	}
}
