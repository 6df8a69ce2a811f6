// Feedbench measures how fast the change feed of a running cluster is read, from its earliest cursor.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
)

var (
	address        = flag.String("address", "127.0.0.1:7400", "the address of a server")
	partitionCount = flag.Int("partitions", 1, "the count of partitions")
	usesConsumer   = flag.Bool("consumer", false, "create a consumer and acknowledge its batches, instead of reading with cursors")
)

func main() {
	flag.Parse()
	if err := measureFeed(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// measureFeed counts changes, because a transaction comes in each of its partitions.
func measureFeed(ctx context.Context) error {
	client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: []string{*address}})
	if err != nil {
		return err
	}
	defer client.Close()
	var pieceCount, changeCount atomic.Int64
	countBatch := func(batch []qgraph.CommittedTransaction) error {
		count := 0
		for _, transaction := range batch {
			count += len(transaction.Changes)
		}
		pieceCount.Add(int64(len(batch)))
		changeCount.Add(int64(count))
		return nil
	}
	startedAt := time.Now()
	if *usesConsumer {
		err = consumeFeed(ctx, client, countBatch)
	} else {
		err = readPartitions(ctx, client, countBatch)
	}
	seconds := time.Since(startedAt).Seconds()
	fmt.Printf("partitions=%d consumer=%t: %d transactions or pieces, %d changes in %.2f s: %.0f changes/s\n",
		*partitionCount, *usesConsumer, pieceCount.Load(), changeCount.Load(), seconds, float64(changeCount.Load())/seconds)
	return err
}

func consumeFeed(ctx context.Context, client *qgraph.Client, handle func([]qgraph.CommittedTransaction) error) error {
	const name = "feedbench"
	if _, err := client.ResetConsumer(ctx, name, qgraph.ConsumerOptions{After: qgraph.CursorEarliest, Partitions: *partitionCount}); err != nil {
		return err
	}
	if err := client.Consume(ctx, name, qgraph.ConsumeOptions{Limit: 100_000, StopWhenIdle: true}, handle); err != nil {
		return err
	}
	return client.DeleteConsumer(ctx, name)
}

func readPartitions(ctx context.Context, client *qgraph.Client, handle func([]qgraph.CommittedTransaction) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for partition := range *partitionCount {
		group.Go(func() error {
			for options := (qgraph.ChangesOptions{After: qgraph.CursorEarliest, Partition: partition, Partitions: *partitionCount}); ; {
				page, err := client.ReadChanges(ctx, options)
				if err == nil {
					err = handle(page.Transactions)
				}
				if options.After = page.Cursor; err != nil || !page.HasMore {
					return err
				}
			}
		})
	}
	return group.Wait()
}
