package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
)

var (
	listCount   = flag.Int("lists", 30_000, "the live lists to open")
	clientCount = flag.Int("clients", 60, "the clients that share the lists, each with range rights on their depots")
	writeRate   = flag.Int("rate", 5000, "reassignments per second")
	duration    = flag.Duration("duration", 10*time.Second, "of the reassignments")
)

type shipment struct {
	Depot     string    `json:"depot"`
	Due       int32     `json:"due"`
	Weight    float64   `json:"weight"`
	Words     []string  `json:"words"`
	WrittenAt time.Time `json:"writtenAt"`
}

// reassign gives a shipment another truck and another position in its depot's list.
func reassign(tx *qgraph.Tx, depot, number, truck int) error {
	objects, err := tx.GetMany(formatShipmentKey(depot, number), formatTruckKey(depot, truck), formatTruckKey(depot, (truck+1)%truckCount), fmt.Sprint("depot/", depot))
	if err != nil {
		return err
	}
	for _, object := range objects[1:] {
		err = errors.Join(err, tx.Put(object.Key, object.Value))
	}
	value, readErr := qgraph.GetJSON[shipment](tx, objects[0].Key)
	value.Due, value.WrittenAt = rand.Int32(), time.Now()
	return errors.Join(err, readErr, qgraph.PutJSON(tx, objects[0].Key, value, qgraph.Ref{Label: "truck", Key: objects[1].Key}))
}

// samples collects the durations of concurrent operations.
type samples struct {
	mutex     sync.Mutex
	durations []time.Duration
}

func (s *samples) addSince(start time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durations = append(s.durations, time.Since(start))
}

func (s *samples) format() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return fmt.Sprintf("%d at %s ms", len(s.durations), formatPercentiles(s.durations))
}

// liveList is the first or the last page of a depot.
type liveList struct {
	query   qgraph.Query
	members atomic.Pointer[[]string]
}

// open returns after the first frame. It adds to delays the age of each shipment that has been written since, except for
// a page's last, which may have entered because another has left.
func (l *liveList) open(ctx context.Context, client *qgraph.Client, delays *samples) error {
	watcher, err := client.Watch(ctx, qgraph.WatchOptions{Query: &l.query})
	if err != nil {
		return err
	}
	frame, err := watcher.Next(ctx)
	l.members.Store(&frame.Members)
	go func() {
		for openedAt := time.Now(); ; {
			frame, err := watcher.Next(ctx)
			if err != nil {
				return // the comparison of the lists reports it
			}
			l.members.Store(&frame.Members)
			for _, object := range frame.Objects {
				var value shipment
				if json.Unmarshal(object.Value, &value) == nil && value.WrittenAt.After(openedAt) && object.Key != frame.Members[len(frame.Members)-1] {
					delays.addSince(value.WrittenAt)
				}
			}
		}
	}()
	return err
}

func runConcurrently(count int, run func(number int) error) error {
	var group errgroup.Group
	group.SetLimit(1024)
	for number := range count {
		group.Go(func() error { return run(number) })
	}
	return group.Wait()
}

// runReassignments starts transactions at a fixed rate, and measures each from the time at which it was due.
func runReassignments(ctx context.Context, writers []*qgraph.Client) {
	var latencies samples
	var failureCount atomic.Int64
	var running sync.WaitGroup
	for start, number := time.Now(), 0; time.Since(start) < *duration; number++ {
		dueAt := start.Add(time.Duration(number) * time.Second / time.Duration(*writeRate))
		time.Sleep(time.Until(dueAt))
		depot, shipment, truck := rand.IntN(*depotCount), rand.IntN(*shipmentCount), rand.IntN(truckCount)
		running.Go(func() {
			if writers[number%len(writers)].Update(ctx, func(tx *qgraph.Tx) error { return reassign(tx, depot, shipment, truck) }) == nil {
				latencies.addSince(dueAt)
			} else {
				failureCount.Add(1)
			}
		})
	}
	running.Wait()
	fmt.Printf("commits: %s, %d failed\n", latencies.format(), failureCount.Load())
}

func timeLists(ctx context.Context) error {
	const writerCount = 8
	clients := make([]*qgraph.Client, writerCount+*clientCount)
	err := runConcurrently(len(clients), func(number int) (err error) {
		rights := adminRights
		if number >= writerCount {
			var depots []string
			for list := number - writerCount; list < max(*listCount, *clientCount); list += *clientCount {
				depots = append(depots, formatDepot(list%*depotCount))
			}
			rights = buildRangeRights(depots)
		}
		clients[number], _, err = connect(ctx, rights)
		return err
	})
	if err != nil {
		return err
	}
	var delays samples
	lists, start := make([]liveList, *listCount), time.Now()
	err = runConcurrently(len(lists), func(number int) error {
		lists[number].query = qgraph.Query{Index: *indexName, Equal: []any{formatDepot(number % *depotCount)}, Reverse: number >= *depotCount, Limit: pageSize}
		return lists[number].open(ctx, clients[writerCount+number%*clientCount], &delays)
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d lists opened in %.1f s; ", len(lists), time.Since(start).Seconds())
	if runReassignments(ctx, clients[:writerCount]); len(lists) == 0 {
		return nil
	}
	time.Sleep(time.Second) // for the last frames
	var differingCount atomic.Int64
	err = runConcurrently(len(lists), func(number int) error {
		query := lists[number].query
		query.KeysOnly = true
		var page qgraph.Page
		err := clients[number%writerCount].View(ctx, func(tx *qgraph.Tx) (err error) {
			page, err = tx.Query(query)
			return err
		})
		if !slices.Equal(page.Keys, *lists[number].members.Load()) {
			differingCount.Add(1)
		}
		return err
	})
	fmt.Printf("shipments in frames: %s; %d lists differ from a view\n", delays.format(), differingCount.Load())
	return err
}
