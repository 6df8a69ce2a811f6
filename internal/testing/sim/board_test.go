package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

var (
	boardServers  = flag.Int("board-servers", 20, "the servers of TestBoardViewsTakeOneRequest")
	boardRate     = flag.Float64("board-rate", 1000, "its reassignments per second")
	boardViewRate = flag.Float64("board-view-rate", 400, "its views per second")
	boardWatchers = flag.Int("board-watchers", 20, "its watches")
	boardFleet    = flag.String("board-fleet", "small", "its data set")
	boardDuration = flag.Duration("board-duration", 500*time.Millisecond, "its measured time")
	boardMoves    = flag.Bool("board-moves", true, "whether it has automatic placement")
	boardHop      = flag.Duration("board-hop", 500*time.Microsecond, "its one-way latency")
)

// boardDepotCount depots are stored with their references, and viewed. The other objects start absent.
const boardDepotCount = 100

// boardRun is the board benchmark in simulated time, which counts its messages and frames exactly.
type boardRun struct{ contentionRun }

// listBoard returns the keys of a depot, its trucks and their shipments, and the references of each.
func (r *boardRun) listBoard(depot int64) map[string][]txn.Ref {
	root := fleet.Object{Kind: fleet.Depot, Index: depot}.String()
	board := map[string][]txn.Ref{}
	for truck := range r.fleet.ListTrucks(depot) {
		truckKey := fleet.Object{Kind: fleet.Truck, Index: truck}.String()
		board[root], board[truckKey] = append(board[root], txn.Ref{Key: truckKey}), nil
		for shipment := range r.fleet.ListInitialShipments(truck) {
			key := fleet.Object{Kind: fleet.Shipment, Index: shipment}.String()
			board[truckKey], board[key] = append(board[truckKey], txn.Ref{Key: key}), nil
		}
	}
	return board
}

// runOnClients runs step(0) to step(count-1), spread over the clients, and waits for them.
func (r *boardRun) runOnClients(count int, step func(*client, *task, int) error) {
	for number, c := range r.clients {
		r.inFlight++
		r.startTask(func(t *task) {
			for index := number; index < count; index += len(r.clients) {
				if err := step(c, t, index); err != nil {
					r.failf("step %d: %w", index, err)
				}
			}
			r.inFlight--
		})
	}
	for ; r.inFlight > 0; r.eventCount = 0 {
		r.runFor(pollInterval)
	}
}

func (r *boardRun) storeBoard(c *client, t *task, depot int) error {
	board := r.listBoard(int64(depot))
	return c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
		for _, key := range slices.Sorted(maps.Keys(board)) {
			if err := tx.Put(key, nil, board[key]...); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *boardRun) watchBoard(c *client, t *task, _ int) error {
	watch, err := c.engine.Watch(t, txn.WatchOptions{Keys: slices.Collect(maps.Keys(r.listBoard(r.random.Int64N(r.fleet.Depots))))})
	if err != nil {
		return err
	}
	_, err = watch.Next(t)
	r.startTask(func(t *task) {
		for err := error(nil); err == nil; {
			_, err = watch.Next(t)
		}
	})
	return err
}

// chooseRewrite has the reads and writes of a reassignment, but keeps the references.
func (r *boardRun) chooseRewrite() (func(*txn.Tx) error, bool) {
	choice := r.fleet.ChooseReassignment(r.random.Rand, fleet.Distribution{}, r.now)
	drawTruck := func() string { return fleet.Object{Kind: fleet.Truck, Index: r.random.Int64N(r.fleet.Trucks)}.String() }
	others := []string{drawTruck(), drawTruck(), fleet.Object{Kind: fleet.Depot, Index: choice.Depot}.String()}
	return func(tx *txn.Tx) error {
		for _, keys := range [][]string{{fleet.Object{Kind: fleet.Shipment, Index: choice.Shipment}.String()}, others} {
			objects, err := tx.GetMany(keys...)
			for i := 0; err == nil && i < len(objects); i++ {
				err = tx.Put(objects[i].Key, nil, objects[i].Refs...)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, false
}

func (r *boardRun) chooseTraversal() (func(*txn.Tx) error, bool) {
	root := fleet.Object{Kind: fleet.Depot, Index: r.random.Int64N(boardDepotCount)}.String()
	return func(tx *txn.Tx) error {
		_, err := tx.Traverse(txn.Traversal{Roots: []string{root}, Depth: 2})
		return err
	}, false
}

func (r *boardRun) takeCounters() map[string]uint64 {
	r.counters = map[string]uint64{}
	r.sumCounters()
	return maps.Clone(r.counters)
}

func TestBoardViewsTakeOneRequest(t *testing.T) {
	t.Parallel()
	const warmUp, clientCount = 200 * time.Millisecond, 200
	duration := *boardDuration
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: *boardServers, faultTolerance: 2, shardCount: 1024, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20,
		networkLatency: *boardHop, clientLatency: *boardHop, diskLatency: dataCenterSync, flushDelay: 50 * time.Microsecond,
		usesRealPlacement: true,
	}
	if !*boardMoves {
		s.config.limits.MovesPerSecond = 0
	}
	defer s.stopTasks()
	defer func() {
		if s.err != nil {
			t.Fatal(recover(), s.err)
		}
	}()
	s.startCluster()
	for range clientCount {
		s.addClient(0) // in the benchmark too, a client rarely views a depot twice
	}
	r := &boardRun{contentionRun{simulation: s}}
	r.fleet, _ = fleet.FindPreset(*boardFleet)
	r.runOnClients(boardDepotCount, r.storeBoard)
	r.runOnClients(*boardWatchers, r.watchBoard)
	r.recorder, r.end = generator.NewRecorder(generator.Schedule{Start: convertToTime(s.now), WarmUp: warmUp, Duration: duration}), s.now+warmUp+duration
	r.startStream("reassign", *boardRate, txn.Options{}, r.chooseRewrite)
	if *boardViewRate > 0 {
		r.startStream("view", *boardViewRate, txn.Options{ReadOnly: true}, r.chooseTraversal)
	}
	var counters [2]map[string]uint64
	for i, end := range []time.Duration{r.end - duration, r.end} {
		for ; s.now < end; s.eventCount = 0 {
			s.runFor(min(pollInterval, end-s.now))
		}
		counters[i] = r.takeCounters()
	}
	for ; r.inFlight > 0; s.eventCount = 0 {
		s.runFor(pollInterval)
	}
	r.reportResults(t)
	report := "per second:"
	getRate := func(name string) float64 { return float64(counters[1][name]-counters[0][name]) / duration.Seconds() }
	for _, name := range []string{"batches_sent", "messages_sent", "requests", "watch_frames"} {
		report += fmt.Sprintf(" %s=%.0f", name, getRate(name))
	}
	t.Log(report)
	if perView := float64(r.viewRequestCount) / float64(r.viewCount); perView < 1 || perView > 1.5 {
		t.Errorf("a view took %.2f requests, expected most to take one", perView)
	}
}
