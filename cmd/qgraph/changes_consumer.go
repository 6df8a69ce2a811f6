package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
)

// A batch also ends at about 1 MiB.
const maxHandlerBatchLength, maxFileBatchLength = 1000, 100_000

// batchHandler returns nil only once batch has reached its destination, because the batch is then acknowledged.
type batchHandler func(batch []qgraph.CommittedTransaction) error

// readConsumer acknowledges only what a handler has confirmed. A write to a pipe is no confirmation: it succeeds whether or not
// the reader ever gets or processes the data.
func (p *changePrinter) readConsumer(command *cobra.Command, client *qgraph.Client) error {
	if p.handler != "" {
		return p.consumeBatches(command.Context(), client, maxHandlerBatchLength, p.runHandler)
	}
	output, err := os.Stdout.Stat()
	if err != nil {
		return err
	}
	if output.Mode().IsRegular() {
		file := newLineFile(os.Stdout)
		defer file.closeReader()
		return p.consumeBatches(command.Context(), client, maxFileBatchLength, func(batch []qgraph.CommittedTransaction) error {
			return file.saveLines(formatTransactions(batch, p.asJSON).Bytes())
		})
	}
	consumers, err := client.ListConsumers(command.Context())
	if err != nil {
		return err
	}
	index := slices.IndexFunc(consumers, func(consumer qgraph.Consumer) bool { return consumer.Name == p.consumer })
	if index < 0 {
		return fmt.Errorf("%w: the cluster has no consumer %q that this principal may use", qgraph.ErrNotFound, p.consumer)
	}
	command.PrintErrf("qgraph: consumer %s keeps its cursor; to acknowledge its transactions, use --exec or redirect the output to a file\n", p.consumer)
	p.options.After, p.options.Prefixes, p.options.ExcludedPrefixes = consumers[index].Cursor, consumers[index].Prefixes, consumers[index].ExcludedPrefixes
	if len(p.partitions) > 1 {
		return errors.New("without --exec or a file, pass at most one --partition")
	} else if len(p.partitions) == 1 {
		p.options.Partitions = consumers[index].Partitions
	}
	return p.printFeed(command.Context(), client)
}

// runHandler lets the process finish after an interrupt, so that a batch that it has processed does not come again.
func (p *changePrinter) runHandler(batch []qgraph.CommittedTransaction) error {
	process := exec.Command("sh", "-c", p.handler) //nolint:noctx // see above
	process.Stdin, process.Stdout, process.Stderr = formatTransactions(batch, p.asJSON), os.Stdout, os.Stderr
	process.Env = append(os.Environ(), fmt.Sprint("QGRAPH_PARTITION=", batch[0].Partition))
	if err := process.Run(); err != nil {
		return fmt.Errorf("the command of --exec has failed, so its %d transactions are delivered again: %w", len(batch), err)
	}
	return nil
}

// consumeBatches starts Consume again whenever its batches could exceed the limit.
func (p *changePrinter) consumeBatches(ctx context.Context, client *qgraph.Client, maxBatchLength int, handle batchHandler) error {
	for p.limit == 0 || p.countRemaining() > 0 {
		options := qgraph.ConsumeOptions{Limit: maxBatchLength, Partitions: p.partitions, StopWhenIdle: !p.follows}
		if p.limit > 0 {
			options.Limit = min(p.countRemaining(), maxBatchLength)
		}
		var failure atomic.Pointer[error]
		consumeCtx, stop := context.WithCancel(ctx)
		err := client.Consume(consumeCtx, p.consumer, options, func(batch []qgraph.CommittedTransaction) error {
			remainingCount := p.takeFromLimit(len(batch))
			if remainingCount < options.Limit {
				stop()
			}
			if remainingCount < 0 {
				return context.Canceled // other partitions have taken the rest
			}
			err := handle(batch)
			if err != nil {
				failure.Store(&err) // Consume may return the cancellation of another partition instead
			}
			return err
		})
		if stop(); failure.Load() != nil {
			return *failure.Load()
		}
		if ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return nil
}

// takeFromLimit counts transactions as printed, and returns how many more may follow. If that is negative, it counts none.
func (p *changePrinter) takeFromLimit(count int) (remainingCount int) {
	if p.limit == 0 {
		return math.MaxInt
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if remainingCount = p.countRemaining() - count; remainingCount >= 0 {
		p.printedCount += count
	}
	return remainingCount
}
