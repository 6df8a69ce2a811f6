package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// changePrinter prints transactions of the change feed.
type changePrinter struct {
	options  qgraph.ChangesOptions
	consumer string
	// handler is the shell command that gets each batch of the consumer, or "".
	handler string
	follows bool
	asJSON  bool
	// limit is the number of transactions after which to stop; 0 means none.
	limit, printedCount int
	output              *bufio.Writer
}

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes",
		Short: "Print the change feed: every committed transaction, in order",
		Long: "Print the retained transactions, each after all that it depends on. A transaction is a line with its time, principal and\n" +
			"cursor, and then a line for each put, delete and add. `qgraph changes enable` starts the feed.\n" +
			"\n" +
			"With --consumer, start at that consumer's cursor. A batch is acknowledged, and so moves the cursor, once the command of\n" +
			"--exec has exited with status 0 or, if the output is a regular file, once that is synced. A pipe or a terminal\n" +
			"cannot confirm anything, so printing to one acknowledges nothing.",
		Example: "  qgraph changes --prefix shipment/\n  qgraph changes --after latest --follow --json\n" +
			"  qgraph changes --consumer billing --follow --json --exec ./send-invoices\n  qgraph changes --consumer audit --json >> audit.jsonl",
		Args: cobra.NoArgs,
	}
	p, flags, connection := &changePrinter{}, command.Flags(), addConnectionFlags(command)
	flags.StringVar(&p.options.After, "after", qgraph.CursorEarliest, "start after this `CURSOR`, or at earliest or latest")
	flags.StringArrayVar(&p.options.Prefixes, "prefix", nil, "print only the changes of keys with this `PREFIX`; repeat it for several")
	flags.StringVar(&p.consumer, "consumer", "", "read the transactions of the consumer with this `NAME`")
	flags.StringVar(&p.handler, "exec", "", "with --consumer: run the shell `COMMAND` for each batch, which is its standard input")
	flags.BoolVarP(&p.follows, "follow", "f", false, "wait for new transactions until interrupted")
	flags.IntVar(&p.limit, "limit", 0, "exit after this many transactions; 0 means no limit")
	flags.BoolVar(&p.asJSON, "json", false, "print one JSON line per transaction")
	command.MarkFlagsMutuallyExclusive("consumer", "after")
	command.MarkFlagsMutuallyExclusive("consumer", "prefix")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("exec") && (!flags.Changed("consumer") || strings.TrimSpace(p.handler) == "") {
			return errors.New("--exec needs a command, and --consumer")
		}
		client, err := connection.connect(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		p.output = bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
		if flags.Changed("consumer") {
			err = p.readConsumer(command, client)
		} else {
			err = p.printFeed(command.Context(), client)
		}
		if p.follows && command.Context().Err() != nil { // a signal is the normal end
			return nil
		}
		return err
	}
	command.AddCommand(newEnableChangesCommand(), newDisableChangesCommand(), newCursorCommand(), newConsumerCommand())
	return command
}

func (p *changePrinter) countRemaining() int { return max(p.limit-p.printedCount, 0) }

func (p *changePrinter) printFeed(ctx context.Context, client *qgraph.Client) error {
	const outageDelay = 250 * time.Millisecond
	for options := p.options; ; {
		options.Limit = p.countRemaining()
		page, err := client.ReadChanges(ctx, options)
		if p.follows && (errors.Is(err, qgraph.ErrUnavailable) || errors.Is(err, qgraph.ErrOverloaded)) {
			time.Sleep(outageDelay)
			continue
		}
		if err == nil {
			err = p.printTransactions(page.Transactions)
		}
		if err != nil || p.limit > 0 && p.countRemaining() == 0 || !p.follows && !page.HasMore {
			return err
		}
		if options.After = page.Cursor; p.follows {
			options.Wait = wire.MaxFeedWait / 2
		}
	}
}

// printTransactions relies on the buffer, which keeps the first write error for Flush.
func (p *changePrinter) printTransactions(transactions []qgraph.CommittedTransaction) error {
	p.writeTransactions(p.output, transactions)
	return p.output.Flush()
}

// writeTransactions leaves write errors to output.
func (p *changePrinter) writeTransactions(output io.Writer, transactions []qgraph.CommittedTransaction) {
	p.printedCount += len(transactions)
	for _, transaction := range transactions {
		if p.asJSON {
			_ = writeJSONLine(output, listTransactionFields(transaction))
		} else {
			writeTransaction(output, transaction)
		}
	}
}

func writeTransaction(output io.Writer, transaction qgraph.CommittedTransaction) {
	_, _ = fmt.Fprintf(output, "%s\t%s\t%s\n", changefeed.FormatTime(transaction.Time), transaction.Principal, transaction.Cursor)
	for _, change := range transaction.Changes {
		key := formatKey(change.Key)
		if change.Deleted {
			_, _ = fmt.Fprintf(output, "\tdelete\t%s\n", key)
		}
		if change.Object != nil {
			_, _ = fmt.Fprintf(output, "\tput\t%s\t%s", key, strconv.Quote(string(change.Object.Value)))
			for _, ref := range change.Object.Refs {
				_, _ = fmt.Fprintf(output, "\t%s=%s", formatKey(ref.Label), formatKey(ref.Key))
			}
			_, _ = io.WriteString(output, "\n")
		}
		for _, counter := range slices.Sorted(maps.Keys(change.Adds)) {
			_, _ = fmt.Fprintf(output, "\tadd\t%s\t%s\t%+d\n", key, formatKey(counter), change.Adds[counter])
		}
	}
}

func listTransactionFields(transaction qgraph.CommittedTransaction) any {
	changes := make([]map[string]any, len(transaction.Changes))
	for i, change := range transaction.Changes {
		fields := map[string]any{"key": change.Key}
		if change.Object != nil {
			fields = listObjectFields(*change.Object)
			fields["version"] = change.Object.Version()
		}
		if change.Deleted {
			fields["deleted"] = true
		}
		if len(change.Adds) > 0 {
			fields["adds"] = change.Adds
		}
		changes[i] = fields
	}
	return struct {
		Cursor    string           `json:"cursor"`
		Time      string           `json:"time"`
		Principal string           `json:"principal"`
		Changes   []map[string]any `json:"changes"`
	}{transaction.Cursor, changefeed.FormatTime(transaction.Time), transaction.Principal, changes}
}
