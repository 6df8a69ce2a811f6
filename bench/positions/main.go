// Command positions overwrites trucks' positions in a closed loop, singly and in batches, and prints the objects per second.
// It uses only the public API, so that interfaces.sh can build it with any release.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

var (
	addresses   = flag.String("address", "127.0.0.1:7400", "the servers, separated by commas")
	truckCount  = flag.Int("trucks", 256_000, "the number of positions")
	batchSize   = flag.Int("batch", 1, "positions per transaction")
	workerCount = flag.Int("workers", 256, "transactions in flight; each worker has its own trucks")
	duration    = flag.Duration("duration", 2*time.Second, "of the measurement, which follows a warm-up of a third of that")
)

func writeBatch(tx *qgraph.Tx, firstTruck int) error {
	for truck := firstTruck; truck < firstTruck+*batchSize; truck++ {
		value := fmt.Appendf(nil, `{"lat":%d,"lon":%d,"at":%d}`, rand.Int32(), rand.Int32(), time.Now().UnixMilli())
		if err := tx.Put(fmt.Sprint("position/", truck), value); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	flag.Parse()
	ctx := context.Background()
	client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: strings.Split(*addresses, ",")})
	if err != nil {
		log.Fatal(err)
	}
	var writtenCount, failureCount atomic.Int64
	var workers sync.WaitGroup
	start, trucksPerWorker := time.Now().Add(*duration/3), *truckCount / *workerCount
	for worker := range *workerCount {
		workers.Go(func() {
			for offset := 0; time.Since(start) < *duration; offset = (offset + *batchSize) % trucksPerWorker {
				err := client.Update(ctx, func(tx *qgraph.Tx) error { return writeBatch(tx, worker*trucksPerWorker+offset) })
				if elapsed := time.Since(start); err != nil {
					failureCount.Add(1)
				} else if elapsed > 0 && elapsed < *duration {
					writtenCount.Add(int64(*batchSize))
				}
			}
		})
	}
	workers.Wait()
	fmt.Printf("positions/%dx%d %.0f objects/s, %d failures\n", *workerCount, *batchSize, float64(writtenCount.Load())/duration.Seconds(), failureCount.Load())
}
