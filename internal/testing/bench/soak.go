package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// The soak workload uses each bucket of the churn workload as a queue of soakQueueLength orders. It never
// reuses a key, so deleted objects and idempotency records accumulate while the live data keeps its size.
const soakQueueLength = 8

// executeSoak scans a bucket, or adds one order to it and deletes its oldest.
func (d *driver) executeSoak(ctx context.Context, request generator.Request) generator.Outcome {
	client, bucket := d.chooseClient(request), request.Random.IntN(bucketCount)
	if request.Random.Float64() < scanFraction {
		return d.scanBucket(ctx, client, bucket)
	}
	value := newOrderValue(request.Random, maxWideOrderBytes)
	updateOnce := func(ctx context.Context, function func(*qgraph.Tx) error, options ...qgraph.TxOption) error {
		return client.Update(ctx, function, append(options, qgraph.WithIdempotencyKey(rand.Text()))...)
	}
	outcome := measureTransaction(ctx, updateOnce, func(tx *qgraph.Tx) error { return d.enqueueOrder(tx, bucket, value) })
	outcome.Subsets = subsetWrite
	return outcome
}

func (d *driver) enqueueOrder(tx *qgraph.Tx, bucket int, value []byte) error {
	summary, err := d.readSummary(tx, bucket)
	if err != nil {
		return err
	}
	formatKey := func(number int) string { return fmt.Sprintf("%s%012d", d.formatOrderPrefix(bucket), number) }
	if summary.CreatedCount >= soakQueueLength {
		oldest, err := tx.Get(formatKey(summary.CreatedCount - soakQueueLength))
		if err != nil {
			return err
		}
		if err := tx.Delete(oldest.Key); err != nil {
			return err
		}
		summary.addOrders(-1, -len(oldest.Value))
	}
	err = tx.Put(formatKey(summary.CreatedCount), value)
	summary.CreatedCount++
	summary.addOrders(1, len(value))
	return errors.Join(err, qgraph.PutJSON(tx, d.formatSummaryKey(bucket), summary))
}
