package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// The churn workload keeps orders in buckets. A bucket is one {tag}, and its summary object, on
// another shard, holds the number and total size of its orders.
const (
	bucketCount     = 2000
	ordersPerBucket = 32
	minOrderBytes   = 64
	maxOrderBytes   = 64 << 10
	// maxWideOrderBytes keeps a wide transaction under 1 MiB.
	maxWideOrderBytes = 1 << 10
	scanFraction      = 0.1
)

var churnSubsetNames = []string{"write", "scan"}

const (
	subsetWrite = 1 << iota
	subsetScan
)

// bucketSummary is the value of a bucket's summary object.
type bucketSummary struct {
	OrderCount int `json:"orders"`
	ByteCount  int `json:"bytes"`
	// CreatedCount is the number of orders that the soak workload has ever added.
	CreatedCount int `json:"created,omitempty"`
}

func (s *bucketSummary) addOrders(orderCount, byteCount int) {
	s.OrderCount += orderCount
	s.ByteCount += byteCount
}

// orderChoice is the input for one order: it is deleted if it exists, and else created with value.
type orderChoice struct {
	bucket, slot int
	value        []byte
}

func (d *driver) formatOrderPrefix(bucket int) string {
	return fmt.Sprintf("%sorder/{%d}/", d.KeyPrefix, bucket)
}

func (d *driver) formatSummaryKey(bucket int) string {
	return fmt.Sprintf("%sbucket/%d", d.KeyPrefix, bucket)
}

// newOrderValue returns random bytes, whose count is log-uniform in [minOrderBytes, maxBytes].
func newOrderValue(random *rand.Rand, maxBytes float64) []byte {
	size := int(minOrderBytes * math.Pow(maxBytes/minOrderBytes, random.Float64()))
	value := make([]byte, 0, size+8)
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

// executeChurn scans a bucket, or creates or deletes one order.
func (d *driver) executeChurn(ctx context.Context, request generator.Request) (outcome generator.Outcome) {
	client, bucket := d.chooseClient(request), request.Random.IntN(bucketCount)
	if request.Random.Float64() < scanFraction {
		return d.scanBucket(ctx, client, bucket)
	}
	choice := orderChoice{bucket, request.Random.IntN(ordersPerBucket), newOrderValue(request.Random, maxOrderBytes)}
	outcome = measureTransaction(ctx, client.Update, func(tx *qgraph.Tx) error { return d.toggleOrders(tx, choice) })
	outcome.Subsets = subsetWrite
	return outcome
}

func (d *driver) scanBucket(ctx context.Context, client *qgraph.Client, bucket int) generator.Outcome {
	outcome := measureTransaction(ctx, client.View, func(tx *qgraph.Tx) error { return d.checkBucket(tx, bucket) })
	outcome.Subsets = subsetScan
	d.violations.addIfViolation(outcome.Err)
	return outcome
}

// toggleManyOrders writes wideObjectCount objects: nine orders and the summary of 100 buckets.
func (d *driver) toggleManyOrders(ctx context.Context, request generator.Request) generator.Outcome {
	const objectsPerBucket = 10
	var choices []orderChoice
	for _, bucket := range request.Random.Perm(bucketCount)[:wideObjectCount/objectsPerBucket] {
		for _, slot := range request.Random.Perm(ordersPerBucket)[:objectsPerBucket-1] {
			choices = append(choices, orderChoice{bucket, slot, newOrderValue(request.Random, maxWideOrderBytes)})
		}
	}
	return measureTransaction(ctx, d.clients.get(request.Random.IntN(d.ClientCount)).Update, func(tx *qgraph.Tx) error { return d.toggleOrders(tx, choices...) })
}

func (d *driver) toggleOrders(tx *qgraph.Tx, choices ...orderChoice) error {
	var keys []string
	for _, choice := range choices {
		keys = append(keys, fmt.Sprint(d.formatOrderPrefix(choice.bucket), choice.slot), d.formatSummaryKey(choice.bucket))
	}
	objects, err := tx.GetMany(keys...)
	if err != nil {
		return err
	}
	for index, choice := range choices {
		order := objects[2*index]
		summary, err := d.readSummary(tx, choice.bucket)
		if err != nil {
			return err
		}
		if order.Exists {
			summary.addOrders(-1, -len(order.Value))
			err = tx.Delete(order.Key)
		} else {
			summary.addOrders(1, len(choice.value))
			err = tx.Put(order.Key, choice.value)
		}
		if err != nil {
			return err
		}
		if err := qgraph.PutJSON(tx, d.formatSummaryKey(choice.bucket), summary); err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) readSummary(tx *qgraph.Tx, bucket int) (bucketSummary, error) {
	objects, err := tx.GetMany(d.formatSummaryKey(bucket))
	if err != nil || !objects[0].Exists {
		return bucketSummary{}, err
	}
	return qgraph.DecodeJSON[bucketSummary](objects[0])
}

// checkBucket compares a scan of a bucket with its summary.
func (d *driver) checkBucket(tx *qgraph.Tx, bucket int) error {
	orders, err := tx.Scan(d.formatOrderPrefix(bucket), qgraph.ScanOptions{})
	if err != nil {
		return err
	}
	scanned := bucketSummary{OrderCount: len(orders)}
	for _, order := range orders {
		scanned.ByteCount += len(order.Value)
	}
	summary, err := d.readSummary(tx, bucket)
	scanned.CreatedCount = summary.CreatedCount
	if err == nil && summary != scanned {
		return fmt.Errorf("%w: bucket %d holds %+v, but its summary is %+v", errViolation, bucket, scanned, summary)
	}
	return err
}

func (d *driver) checkBuckets(ctx context.Context) error {
	start, end := d.Part.getRange(bucketCount)
	buckets := func(yield func(int) bool) {
		for bucket := int(start); bucket < int(end) && yield(bucket); bucket++ {
		}
	}
	return processInBulk(ctx, d, buckets, func(ctx context.Context, client *qgraph.Client, bucket int) error {
		return client.View(ctx, func(tx *qgraph.Tx) error { return d.checkBucket(tx, bucket) })
	})
}
