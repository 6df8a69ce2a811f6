package indexbuilder

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A batch is halved after maxBatchRuns conflicts, which isolates its contended objects.
const maxBatchRuns = 2

// A batch is also halved if its objects have over maxBatchBytes, which a listing does not tell.
const maxBatchBytes = 4 << 20

var errSplitBatch = errors.New("the batch is contended, or has too many entries")

// batch has keys whose objects are expected on one shard.
type batch struct {
	shard uint32
	keys  []string
}

func groupByShard(items []*wire.Item, maxKeyCount int) (batches []batch) {
	slices.SortStableFunc(items, func(a, b *wire.Item) int { return cmp.Compare(a.Location, b.Location) })
	for i, item := range items {
		if i == 0 || item.Location != items[i-1].Location || len(batches[len(batches)-1].keys) == maxKeyCount {
			batches = append(batches, batch{shard: wire.DecodeLocation(item.Location, 0)})
		}
		last := &batches[len(batches)-1]
		last.keys = append(last.keys, item.Key)
	}
	return batches
}

// runBatch calls run with objects, and with its halves while it is too contended or too large.
func runBatch(objects batch, run func(batch) error) error {
	if len(objects.keys) == 0 {
		return nil
	}
	err := run(objects)
	if len(objects.keys) == 1 || !errors.Is(err, errSplitBatch) && !errors.Is(err, txn.ErrTooLarge) && !errors.Is(err, txn.ErrFetchLimit) {
		return err
	}
	middle := len(objects.keys) / 2
	if err := runBatch(batch{objects.shard, objects.keys[:middle]}, run); err != nil {
		return err
	}
	return runBatch(batch{objects.shard, objects.keys[middle:]}, run)
}

func (b Builder) runBatchTransaction(ctx context.Context, objects batch, function func(*txn.Tx) error) error {
	runCount, options := 0, backgroundOptions
	options.MaxFetchedBytes = maxBatchBytes
	return b.runTransaction(ctx, options, func(tx *txn.Tx) error {
		if runCount++; runCount > maxBatchRuns && len(objects.keys) > 1 {
			return errSplitBatch
		}
		txn.ExpectShard(tx, objects.shard)
		return function(tx)
	})
}
