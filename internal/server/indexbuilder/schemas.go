package indexbuilder

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/schema"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// handleSchemaRequest records that a schema is to be changed, and lists the schemas. A Builder does the rest.
func handleSchemaRequest(
	ctx context.Context, engine *txn.Engine, shardCount uint32, clusterVersion wire.ClusterVersion, request *wire.SchemaRequest,
) (*wire.SchemaResponse, error) {
	if request.IsChange() && clusterVersion < wire.Version3 {
		return nil, fmt.Errorf("%w: schemas need every server to be upgraded", txn.ErrInvalid)
	}
	if request = request.CloneVT(); request.Set != nil {
		request.Set.Document = schema.Compact(request.Set.Document)
		if _, err := schema.Compile(request.Set.Document); err != nil {
			return nil, fmt.Errorf("%w: %w", txn.ErrInvalid, err)
		}
	}
	var isOutdated bool
	var failure *wire.Failure
	registry, err := updateRegistry(ctx, engine, func(_ *txn.Tx, registry index.Registry) error {
		if request.IsChange() {
			isOutdated, failure = registry.ApplySchemaRequest(request)
			if clusterVersion >= wire.Version4 {
				registry.MigrateSchemas(shardCount)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if failure != nil {
		return nil, txn.ConvertFailure(failure)
	}
	response := registry.DescribeSchemas(shardCount)
	response.IsOutdated = isOutdated
	return response, nil
}

// runSchemaRound checks a part of the objects of an enforced schema. One that is valid when it is read stays so (H12).
func (b Builder) runSchemaRound(ctx context.Context, started *wire.SchemaRecord) error {
	r := &round{Builder: b, record: &wire.IndexRecord{ChangedVersion: started.CatalogVersion}, endsAt: b.Runtime.GetMonotonicTime() + roundDuration}
	cursors := started.CloneVT().Cursors
	checker := newValueChecker(schema.CompileSet(started.Schema), b.CheckedBytes)
	findings := make([]wire.SchemaFindings, len(cursors))
	locateDirectory := func(shard uint32) (uint32, string) { return shard, started.Schema.Prefix }
	err := b.runTasks(ctx, len(cursors), func(ctx context.Context, number int) error {
		return r.advanceCursor(ctx, cursors[number], b.PageSize, locateDirectory, func(shard uint32, items []*wire.Item) (bool, error) {
			objects := batch{shard: shard}
			for _, item := range items {
				objects.keys = append(objects.keys, item.Key)
			}
			var found wire.SchemaFindings
			err := runBatch(objects, func(objects batch) error { return b.checkBatch(ctx, checker, objects, &found) })
			if err == nil { // otherwise the cursor stays before the page
				addFindings(&findings[number], &found)
			}
			return false, err
		})
	})
	var total wire.SchemaFindings
	for i := range findings {
		addFindings(&total, &findings[i])
	}
	cursors = slices.DeleteFunc(cursors, func(cursor *wire.IndexCursor) bool { return cursor.Range == cursor.EndRange })
	if _, storeErr := b.editRegistry(ctx, func(registry index.Registry) { registry.AddSchemaFindings(started, cursors, &total) }); storeErr != nil {
		return storeErr
	}
	return err
}

func addFindings(total, added *wire.SchemaFindings) {
	total.ObjectCount, total.ViolationCount = total.ObjectCount+added.ObjectCount, total.ViolationCount+added.ViolationCount
	total.Violations = append(total.Violations, added.Violations[:min(len(added.Violations), index.MaxListedViolations-len(total.Violations))]...)
}

// valueChecker bounds the concurrent checks. One takes up to 100 times its value's size, for the library's tree of errors.
type valueChecker struct {
	set        *schema.Set
	limitBytes int64
	running    *semaphore.Weighted
}

func newValueChecker(set *schema.Set, limitBytes int) valueChecker {
	limit := int64(max(limitBytes, 1))
	return valueChecker{set, limit, semaphore.NewWeighted(limit)}
}

// summarizeViolation waits only for other goroutines that compute, and so never in the simulator.
func (c valueChecker) summarizeViolation(object txn.Object) *wire.SchemaViolation {
	weight := min(int64(len(object.Value)), c.limitBytes)
	_ = c.running.Acquire(context.Background(), weight) // fails only if its context ends
	defer c.running.Release(weight)
	return c.set.SummarizeViolation(object.Key, string(object.Value))
}

// checkBatch validates its reads first (S8), so that it reports no value of a deposed leader.
func (b Builder) checkBatch(ctx context.Context, checker valueChecker, objects batch, found *wire.SchemaFindings) error {
	var read []txn.Object
	err := b.runBatchTransaction(ctx, objects, func(tx *txn.Tx) (err error) {
		read, err = tx.GetMany(objects.keys...)
		return err
	})
	if err != nil {
		return err
	}
	for _, object := range slices.DeleteFunc(read, func(object txn.Object) bool { return !object.Exists }) {
		violation := checker.summarizeViolation(object)
		if found.ObjectCount++; violation != nil {
			found.ViolationCount, found.Violations = found.ViolationCount+1, append(found.Violations, violation)
		}
	}
	return nil
}
