// Package querybench measures queries on many shipments, alone and beside writers of their results.
package querybench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// Options configure a run.
type Options struct {
	Client        qgraph.Config
	ShipmentCount int
	// SkipsLoad uses the shipments of an earlier run with the same ShipmentCount.
	SkipsLoad           bool
	PageSize            int
	WriteRate, ListRate float64
	Duration            time.Duration // of each measurement
	Output              io.Writer
}

// Validate returns an error that names an unusable option.
func (o *Options) Validate() error {
	switch {
	case o.ShipmentCount < 10_000 || o.ShipmentCount > 40_000_000:
		return fmt.Errorf("--shipments (%d) must be between 10,000 and 40,000,000", o.ShipmentCount)
	case o.PageSize < 1:
		return fmt.Errorf("--page-size (%d) must be at least 1", o.PageSize)
	case !(o.WriteRate >= 1 && o.WriteRate <= 1e6 && o.ListRate >= 1 && o.ListRate <= 1e6):
		return fmt.Errorf("--write-rate (%g) and --list-rate (%g) must be between 1 and 1,000,000", o.WriteRate, o.ListRate)
	case o.Duration < time.Second:
		return fmt.Errorf("--duration (%v) must be at least 1s", o.Duration)
	}
	return nil
}

type benchmark struct {
	Options
	reader, writer *qgraph.Client
	violation      atomic.Pointer[error] // the first
}

func (b *benchmark) printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(b.Output, format, arguments...) // the results are checked even if the output is closed
}

// Run loads the shipments, prints the measurements, and returns an error if any result is wrong.
func Run(ctx context.Context, options Options) (err error) {
	b := &benchmark{Options: options}
	for _, client := range []**qgraph.Client{&b.reader, &b.writer} {
		if *client, err = qgraph.Connect(ctx, options.Client); err != nil {
			return err
		}
		defer func() { _ = (*client).Close() }()
	}
	start := time.Now()
	if err := cmp.Or(b.writer.CreateIndex(ctx, dueIndex), b.writer.CreateIndex(ctx, referrers)); err != nil {
		return err
	}
	if !b.SkipsLoad {
		if err := loadShipments(ctx, b.Client, b.ShipmentCount); err != nil {
			return err
		}
		b.printf("loaded in %.0f s\n", time.Since(start).Seconds())
	}
	listed := listDueShipments(b.ShipmentCount)
	b.printf("%d shipments, of which %d are unassigned and due in two hours; times in ms\n", b.ShipmentCount, len(listed))
	if err := b.measureIdleQueries(ctx); err != nil {
		return err
	}
	b.printf("\n%.0f first pages of %d a second, beside %.0f writes a second\n", b.ListRate, b.PageSize, b.WriteRate)
	b.printf(rowFormat, "writes go to", "page p50", "page p99", "runs", "writers' p50", "writers' p99", "misses")
	b.measureBesideWriters(ctx, "the whole list", listed)
	b.measureBesideWriters(ctx, "the first page", listed[:min(2*b.PageSize, len(listed))]) // half of them are assigned
	if violation := b.violation.Load(); violation != nil {
		return *violation
	}
	if err = b.reader.View(ctx, func(tx *qgraph.Tx) error { return checkList(tx, listed) }); err == nil {
		b.printf("invariants: hold\n")
	}
	return err
}

// measureIdleQueries runs each kind of query for a tenth of b.Duration, and at least three times.
func (b *benchmark) measureIdleQueries(ctx context.Context) error {
	drawTime := func() time.Time { return firstDueTime.Add(rand.N(duePeriod)) }
	kinds := []struct {
		name   string
		counts bool
		draw   func() qgraph.Query
	}{
		{"first page of the list", false, func() qgraph.Query { return qgraph.Query{Index: dueList.Index, End: dueList.End, Limit: b.PageSize} }},
		{"random page, in reverse", false, func() qgraph.Query {
			return qgraph.Query{Index: dueList.Index, End: drawTime(), Reverse: true, Limit: b.PageSize}
		}},
		{"referrers of a truck", false, func() qgraph.Query {
			return qgraph.Query{RefersTo: formatTruckKey(rand.N(b.ShipmentCount)), Prefix: keyPrefix}
		}},
		{"page of a key prefix", false, func() qgraph.Query {
			return qgraph.Query{Prefix: keyPrefix, Start: formatKey(rand.N(b.ShipmentCount)), Limit: b.PageSize}
		}},
		{"count of the list", true, func() qgraph.Query { return dueList }},
		{"count of the index", true, func() qgraph.Query { return qgraph.Query{Index: dueList.Index} }},
		{"count of the key prefix", true, func() qgraph.Query { return qgraph.Query{Prefix: keyPrefix} }},
	}
	b.printf("%-24s %9s %9s %9s\n", "idle", "results", "p50", "max")
	for _, kind := range kinds {
		var latencies []float64
		var resultCount int
		for end := time.Now().Add(b.Duration / 10); len(latencies) < 3 || time.Now().Before(end); {
			query, start := kind.draw(), time.Now()
			err := b.reader.View(ctx, func(tx *qgraph.Tx) (err error) {
				if kind.counts {
					resultCount, err = tx.Count(query)
					return err
				}
				page, err := tx.Query(query)
				resultCount = len(page.Objects)
				return err
			})
			if err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
			latencies = append(latencies, 1000*time.Since(start).Seconds())
		}
		slices.Sort(latencies)
		b.printf("%-24s %9d %9.1f %9.1f\n", kind.name, resultCount, latencies[len(latencies)/2], slices.Max(latencies))
	}
	return nil
}

const rowFormat = "%-16v %9v %9v %5.4v %13v %13v %7v\n"

// measureBesideWriters alternates between writers alone and writers beside lists, so that both meet the same compactions.
func (b *benchmark) measureBesideWriters(ctx context.Context, name string, numbers []int) {
	const roundCount, timeout = 4, 3 * time.Second
	writes := generator.Stream{Name: "writes", Rate: b.WriteRate, MaxInFlight: 10_000}
	writes.Execute = func(ctx context.Context, request generator.Request) generator.Outcome {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		number, togglesTruck := numbers[request.Random.IntN(len(numbers))], request.Random.IntN(2) == 0
		return generator.Outcome{Err: b.writer.Update(ctx, func(tx *qgraph.Tx) error { return writeShipment(tx, number, togglesTruck) })}
	}
	lists := generator.Stream{Name: "lists", Rate: b.ListRate, MaxInFlight: 10_000}
	lists.Execute = func(ctx context.Context, _ generator.Request) generator.Outcome {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return b.readFirstPage(ctx)
	}
	var alone, beside, pages generator.Series
	runStreams := func(streams ...generator.Stream) map[string]*generator.Series {
		recorder := generator.NewRecorder(generator.Schedule{
			Start: time.Now(), WarmUp: b.Duration / 20, Duration: b.Duration / roundCount, DrainTimeout: timeout,
		})
		generator.Run(ctx, recorder, streams...)
		return recorder.Finish()
	}
	for range roundCount {
		alone.Merge(runStreams(writes)[writes.Name])
		together := runStreams(writes, lists)
		beside.Merge(together[writes.Name])
		pages.Merge(together[lists.Name])
	}
	b.printf(rowFormat, name, pages.P50, pages.P99, pages.AttemptsPerCommit, fmt.Sprint(alone.P50, " -> ", beside.P50),
		fmt.Sprint(alone.P99, " -> ", beside.P99), alone.Misses+beside.Misses+pages.Misses)
}

func (b *benchmark) readFirstPage(ctx context.Context) (outcome generator.Outcome) {
	var page qgraph.Page
	query := dueList
	query.Limit = b.PageSize
	outcome.Err = b.reader.View(ctx, func(tx *qgraph.Tx) (err error) {
		outcome.Attempts++
		page, err = tx.Query(query)
		return err
	})
	if err := checkPage(page); outcome.Err == nil && err != nil {
		b.violation.CompareAndSwap(nil, &err)
	}
	return outcome
}
