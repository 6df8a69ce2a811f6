package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
)

// batchHandler returns nil only once batch has reached its destination, because the batch is then acknowledged.
type batchHandler func(batch []qgraph.CommittedTransaction) error

// readConsumer acknowledges only what a handler has confirmed. A write to a pipe is no confirmation: it succeeds whether or not
// the reader ever gets or processes the data.
func (p *changePrinter) readConsumer(command *cobra.Command, client *qgraph.Client) error {
	if p.handler != "" {
		return p.consumeBatches(command.Context(), client, p.runHandler)
	}
	output, err := os.Stdout.Stat()
	if err != nil {
		return err
	}
	if output.Mode().IsRegular() {
		return p.consumeBatches(command.Context(), client, p.saveBatch)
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
	p.options.After, p.options.Prefixes = consumers[index].Cursor, consumers[index].Prefixes
	return p.printFeed(command.Context(), client)
}

// runHandler lets the process finish after an interrupt, so that a batch that it has processed does not come again.
func (p *changePrinter) runHandler(batch []qgraph.CommittedTransaction) error {
	var input bytes.Buffer
	p.writeTransactions(&input, batch)
	process := exec.Command("sh", "-c", p.handler) //nolint:noctx // see above
	process.Stdin, process.Stdout, process.Stderr = &input, os.Stdout, os.Stderr
	if err := process.Run(); err != nil {
		return fmt.Errorf("the command of --exec has failed, so its %d transactions are delivered again: %w", len(batch), err)
	}
	return nil
}

// saveBatch prints batch to a regular file.
func (p *changePrinter) saveBatch(batch []qgraph.CommittedTransaction) error {
	if err := p.printTransactions(batch); err != nil {
		return err
	}
	return os.Stdout.Sync()
}

// consumeBatches starts Consume again whenever its batches could exceed the limit.
func (p *changePrinter) consumeBatches(ctx context.Context, client *qgraph.Client, handle batchHandler) error {
	const maxBatchLength = 1000
	for p.limit == 0 || p.countRemaining() > 0 {
		options := qgraph.ConsumeOptions{Limit: maxBatchLength, StopWhenIdle: !p.follows}
		if p.limit > 0 {
			options.Limit = min(p.countRemaining(), maxBatchLength)
		}
		consumeCtx, stop := context.WithCancel(ctx)
		err := client.Consume(consumeCtx, p.consumer, options, func(batch []qgraph.CommittedTransaction) error {
			if p.limit > 0 && p.countRemaining()-len(batch) < options.Limit {
				stop()
			}
			return handle(batch)
		})
		stop()
		if ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return nil
}
