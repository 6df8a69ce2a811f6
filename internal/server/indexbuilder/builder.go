// Package indexbuilder publishes the catalog of indexes (H9), builds new indexes, checks objects against new schemas, and deletes the entries of dropped
// ones (H10) and expired objects. All its state is in the index.Registry, and all its steps are ordinary transactions, so any
// number of builders may run at once and stop at any point. One is enough.
package indexbuilder

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// A round advances all cursors of one index, and then stores them. It starts no page after roundDuration.
	roundDuration = time.Second
	// Each of the first maxActiveIndexes indexes with work gets a round in turn.
	maxActiveIndexes   = 8
	transactionTimeout = time.Minute

	// DefaultPageSize is the Builder.PageSize of a server.
	DefaultPageSize = 512
)

var backgroundOptions = txn.Options{AllowSystemKeys: true, IsBackground: true}

// Builder is the configuration of one builder. Its Engine needs the admin right.
type Builder struct {
	Engine     *txn.Engine
	Runtime    txn.Runtime
	ShardCount uint32
	// PageSize is the most objects of one listing or transaction.
	PageSize int
	// CheckedBytes bounds the values that are checked against a schema at once. A larger one is checked alone.
	CheckedBytes int
	// RunTasks calls run for each number below count, up to index.CursorCount at once, and returns the first error.
	// If it is nil, the builder uses goroutines.
	RunTasks func(ctx context.Context, count int, run func(ctx context.Context, number int) error) error
}

// WaitForWork returns nil once Step has something to do.
func (b Builder) WaitForWork(ctx context.Context) error {
	_, err := updateRegistry(ctx, b.Engine, func(tx *txn.Tx, registry index.Registry) error {
		if !registry.IsInstalled() || len(listActiveRecords(registry))+len(registry.ListCheckedSchemas()) > 0 || registry.PublishCatalog(b.ShardCount) {
			return nil
		}
		return tx.Wait()
	})
	return err
}

func listActiveRecords(registry index.Registry) []*wire.IndexRecord {
	records := slices.DeleteFunc(slices.Clone(registry.Records), func(record *wire.IndexRecord) bool { return len(record.Cursors) == 0 })
	return records[:min(len(records), maxActiveIndexes)]
}

// Step installs the next catalog if there is one, and otherwise runs a round for each index that has work left.
func (b Builder) Step(ctx context.Context) (hadWork bool, err error) {
	registry, err := b.editRegistry(ctx, func(registry index.Registry) { registry.PublishCatalog(b.ShardCount) })
	if err != nil {
		return false, err
	}
	if !registry.IsInstalled() {
		return true, b.installCatalog(ctx, registry.Catalog)
	}
	records, catalog := listActiveRecords(registry), index.MustCompileCatalog(registry.Catalog)
	for _, record := range records {
		if roundErr := b.runRound(ctx, record, catalog, registry.FindListed(record.Id) != nil); roundErr != nil {
			err = fmt.Errorf("index %q: %w", record.Definition.Name, roundErr)
		}
	}
	checked := registry.ListCheckedSchemas()
	if len(checked) > 0 { // one at a time, so that a step stays short
		if roundErr := b.runSchemaRound(ctx, checked[0]); roundErr != nil {
			err = fmt.Errorf("schema of prefix %q: %w", checked[0].Schema.Prefix, roundErr)
		}
	}
	return len(records)+len(checked) > 0, err
}

func (b Builder) editRegistry(ctx context.Context, edit func(index.Registry)) (index.Registry, error) {
	ctx, cancel := b.Runtime.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	return updateRegistry(ctx, b.Engine, func(_ *txn.Tx, registry index.Registry) error {
		edit(registry)
		return nil
	})
}

func (b Builder) runTransaction(ctx context.Context, options txn.Options, function func(*txn.Tx) error) error {
	ctx, cancel := b.Runtime.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	return b.Engine.Run(ctx, options, function)
}

func (b Builder) sendRequest(ctx context.Context, isBackground bool, request *wire.Request) (response *wire.Response, err error) {
	err = b.runTransaction(ctx, txn.Options{ReadOnly: true, IsBackground: isBackground}, func(tx *txn.Tx) (err error) {
		response, err = txn.SendRequest(tx, request)
		return err
	})
	return response, err
}

func (b Builder) installCatalog(ctx context.Context, catalog *wire.IndexCatalog) error {
	if _, err := b.sendRequest(ctx, false, &wire.Request{Operation: &wire.Request_InstallCatalog{InstallCatalog: catalog}}); err != nil {
		return fmt.Errorf("install version %d of the catalog on every shard: %w", catalog.Version, err)
	}
	_, err := b.editRegistry(ctx, func(registry index.Registry) {
		registry.InstalledVersion = max(registry.InstalledVersion, catalog.Version)
	})
	return err
}

// runRound builds a part of an index, or deletes a part of one that has left the catalog.
func (b Builder) runRound(ctx context.Context, record *wire.IndexRecord, catalog *index.Catalog, isListed bool) error {
	x, err := index.Compile(&wire.CatalogIndex{Id: record.Id, Definition: record.Definition})
	if err != nil {
		return err
	}
	r := &round{Builder: b, index: x, catalog: catalog, record: record.CloneVT(), endsAt: b.Runtime.GetMonotonicTime() + roundDuration}
	if isListed {
		err = r.backfill(ctx)
	} else {
		err = r.deleteEntries(ctx)
	}
	r.record.Cursors = slices.DeleteFunc(r.record.Cursors, func(cursor *wire.IndexCursor) bool { return cursor.Range == cursor.EndRange })
	isOutdated := false // the index has been dropped, or another builder has been faster
	_, storeErr := b.editRegistry(ctx, func(registry index.Registry) {
		stored := registry.FindRecord(record.Id)
		if isOutdated = stored == nil || !bytes.Equal(wire.Encode(stored), wire.Encode(record)); !isOutdated {
			stored.Cursors, stored.ObjectCount = r.record.Cursors, r.record.ObjectCount
			stored.Error, stored.Violation, stored.HasUnfitValue = r.record.Error, r.record.Violation, r.record.HasUnfitValue
		}
	})
	if isOutdated || storeErr != nil {
		return storeErr
	}
	return err
}

func (b Builder) runTasks(ctx context.Context, count int, run func(ctx context.Context, number int) error) error {
	if b.RunTasks != nil {
		return b.RunTasks(ctx, count, run)
	}
	tasks, failed := errgroup.WithContext(context.Background())
	tasks.SetLimit(index.CursorCount)
	for number := 0; number < count && failed.Err() == nil; number++ {
		tasks.Go(func() error { return run(ctx, number) })
	}
	return tasks.Wait()
}
