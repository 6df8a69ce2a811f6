package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/dispatch"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// batchByShard yields the objects with IDs in [start, end), in batches that each touch few shards.
func (d *driver) batchByShard(start, end int64) iter.Seq[[]fleet.Object] {
	return func(yield func([]fleet.Object) bool) {
		batcher := bulk.NewBatcher(uint32(len(d.layout.Shards)), func(_ int, batches [][]fleet.Object) bool {
			return !slices.ContainsFunc(batches, func(batch []fleet.Object) bool { return !yield(batch) })
		})
		for id := start; id < end; id++ {
			object, group := d.DataSet.GetObject(id), ""
			if d.DataSet.HasGroups {
				group = d.formatInitialDepotKey(object)
			}
			if !batcher.Add(d.formatKey(object), keyspace.HashGroup(group), object, 0) {
				return
			}
		}
		batcher.Flush()
	}
}

// processInBulk calls process for each item, on BulkConcurrency goroutines. process must be
// idempotent, because it is repeated while the cluster is overloaded or unavailable.
func processInBulk[Item any](ctx context.Context, d *driver, items iter.Seq[Item], process func(context.Context, *qgraph.Client, Item) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(d.BulkConcurrency)
	itemCount := 0
	for item := range items {
		if groupCtx.Err() != nil {
			break
		}
		client := d.bulkClients.get(itemCount)
		itemCount++
		group.Go(func() error {
			return bulk.Retry(func() error {
				err := process(groupCtx, client, item)
				if errors.Is(err, qgraph.ErrUnavailable) && d.interruption.Err() != nil {
					return fmt.Errorf("not repeated after an interruption: %s", err.Error()) // Retry would repeat a wrapped error
				}
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// newProgressBar returns a bar that is drawn only for a step that takes a while.
func (d *driver) newProgressBar(description string, total int64) *progressbar.ProgressBar {
	const minObjectsForBar = 1_000_000
	d.printProgress("%s %d objects", description, total)
	return progressbar.NewOptions64(total, progressbar.OptionSetWriter(d.Progress), progressbar.OptionSetVisibility(total >= minObjectsForBar),
		progressbar.OptionThrottle(2*time.Second), progressbar.OptionShowIts(), progressbar.OptionClearOnFinish())
}

// prepareData loads this part of the data set or, without a load step, reads its description.
func (d *driver) prepareData(ctx context.Context) (*LoadResult, error) {
	if !UsesFleet(d.Workload) {
		return nil, nil // it starts from any consistent state, the empty one included
	}
	descriptionKey := d.KeyPrefix + "fleet"
	var existing DataSet
	err := d.bulkClients.get(0).View(ctx, func(tx *qgraph.Tx) (err error) {
		existing, err = qgraph.GetJSON[DataSet](tx, descriptionKey)
		return err
	})
	isEmpty := errors.Is(err, qgraph.ErrNotFound)
	switch {
	case err != nil && !isEmpty:
		return nil, err
	case d.hasStep(StepLoad):
	case isEmpty:
		return nil, fmt.Errorf("the cluster has no object %q: run the load step first", descriptionKey)
	default:
		d.DataSet = existing
		return nil, existing.Validate()
	}
	result, err := d.loadFleet(ctx, !isEmpty)
	if err != nil || d.Part.Number != 1 {
		return result, err
	}
	return result, d.bulkClients.get(0).Update(ctx, func(tx *qgraph.Tx) error { return qgraph.PutJSON(tx, descriptionKey, d.DataSet) })
}

// loadFleet writes this part of the data set as "qgraph import" does.
func (d *driver) loadFleet(ctx context.Context, clearCounters bool) (*LoadResult, error) {
	start, end := d.Part.getRange(d.DataSet.CountObjects())
	bar, startTime := d.newProgressBar("loading", end-start), time.Now()
	connected, err := session.Connect(ctx, session.Config{Addresses: d.Client.Addresses, TLS: d.Client.TLS, Token: d.Client.Token, TokenSource: d.Client.TokenSource})
	if err != nil {
		return nil, err
	}
	defer connected.Close()
	loader, err := bulk.NewLoader(ctx, connected, txn.Options{}, func(count int) { _ = bar.Add(count) }) // progress is optional
	if err != nil {
		return nil, err
	}
	defer loader.Close()
	placer := bulk.NewPlacingLoader(loader)
	defer placer.Close()
	for id := int64(0); id < d.DataSet.CountObjects() && err == nil; id++ {
		object := d.DataSet.GetObject(id)
		if id >= start && id < end {
			err = placer.Add(d.buildInitialObject(object, clearCounters))
		} else if refs := d.listInitialRefs(object); len(refs) > 0 && !d.DataSet.HasGroups {
			err = placer.AddLinks(d.formatKey(object), refs)
		}
	}
	if err == nil {
		err = placer.Finish()
	}
	seconds := time.Since(startTime).Seconds()
	return &LoadResult{ObjectCount: end - start, Seconds: seconds, PerSecond: generator.Divide(float64(end-start), seconds)}, err
}

func (d *driver) buildInitialObject(object fleet.Object, clearCounters bool) bulk.Object {
	built := bulk.Object{
		Key: d.formatKey(object), Value: fleet.NewValue(object.Kind, d.DataSet.GetInitialField(object)), Refs: d.listInitialRefs(object),
		ReplacesCounters: clearCounters && object.Kind != fleet.Shipment,
	}
	if d.DataSet.HasGroups {
		built.Group = d.formatInitialDepotKey(object)
	}
	return built
}

// checkData tallies this part of the data set. Nothing may write to it meanwhile.
func (d *driver) checkData(ctx context.Context) (result *CheckResult, err error) {
	result = &CheckResult{Parts: []Part{d.Part}}
	if !UsesFleet(d.Workload) {
		return result, d.checkBuckets(ctx)
	}
	start, end := d.Part.getRange(d.DataSet.CountObjects())
	bar := d.newProgressBar("checking", end-start)
	result.Tally, err = d.tallyRange(ctx, start, end, func(count int) { _ = bar.Add(count) })
	return result, err
}

// warmCaches lets each client read every object, if d.WarmCache is set.
func (d *driver) warmCaches(ctx context.Context) error {
	if !d.WarmCache {
		return nil
	}
	d.printProgress("reading %d objects into each client's cache", d.DataSet.CountObjects())
	batches := d.batchByShard(0, d.DataSet.CountObjects())
	return processInBulk(ctx, d, batches, func(ctx context.Context, _ *qgraph.Client, batch []fleet.Object) error {
		keys := d.formatKeys(batch)
		for _, client := range d.clients.clients {
			err := client.View(ctx, func(tx *qgraph.Tx) error {
				_, err := tx.GetMany(keys...)
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *driver) formatKeys(objects []fleet.Object) []string {
	keys := make([]string, len(objects))
	for index, object := range objects {
		keys[index] = d.formatKey(object)
	}
	return keys
}

// countDepotCommits returns the commits that this part of the depots holds.
func (d *driver) countDepotCommits(ctx context.Context) (int64, error) {
	if !UsesFleet(d.Workload) {
		return 0, nil
	}
	start, end := d.Part.getRange(d.DataSet.Depots)
	tally, err := d.tallyRange(ctx, start, end, func(int) {})
	return tally.DepotCommits, err
}

func (d *driver) tallyRange(ctx context.Context, start, end int64, reportProgress func(objectCount int)) (total fleet.Tally, err error) {
	var mutex sync.Mutex
	err = processInBulk(ctx, d, d.batchByShard(start, end), func(ctx context.Context, client *qgraph.Client, batch []fleet.Object) error {
		var tally fleet.Tally
		err := client.View(ctx, func(tx *qgraph.Tx) (err error) {
			tally, err = d.tallyBatch(tx, batch)
			return err
		})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			total.Merge(tally)
			reportProgress(len(batch))
		}
		return err
	})
	return total, err
}

func (d *driver) tallyBatch(tx *qgraph.Tx, batch []fleet.Object) (tally fleet.Tally, err error) {
	keys := d.formatKeys(batch)
	copies, err := tx.GetMany(keys...)
	if err != nil {
		return tally, err
	}
	for index, object := range batch {
		field, err := fleet.ParseField(copies[index].Value)
		if err != nil {
			return tally, fmt.Errorf("%w: %s is absent or damaged: %w", errViolation, keys[index], err)
		}
		var counter int64
		if object.Kind != fleet.Shipment {
			if counter, err = tx.GetCounter(keys[index], dispatch.CounterName); err != nil {
				return tally, err
			}
		}
		tally.AddObject(object, field+counter)
		if err := d.tallyReferences(&tally, copies[index]); err != nil {
			return tally, err
		}
	}
	return tally, nil
}
