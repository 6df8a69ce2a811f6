package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// changePrinter prints transactions of the change feed.
type changePrinter struct {
	options    qgraph.ChangesOptions
	consumer   string
	partitions []int
	// handler is the shell command that gets each batch of the consumer, or "".
	handler string
	follows bool
	asJSON  bool
	// limit is the number of transactions after which to stop; 0 means none.
	limit int

	mutex        sync.Mutex // a consumer's partitions are handled concurrently
	printedCount int
	output       io.Writer
}

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes",
		Short: "Print the change feed: every committed transaction, in order",
		Long: "Print the retained transactions, each after all that it depends on. A transaction is a line with its time, principal,\n" +
			"cursor and any annotation, and then a line for each put, delete and add. `qgraph changes enable` starts the feed.\n" +
			"\n" +
			"With --consumer, start at that consumer's cursor. A batch is acknowledged, and so moves the cursor, once the command of\n" +
			"--exec has exited with status 0 or, if the output is a regular file, once that is synced. A pipe or a terminal\n" +
			"cannot confirm anything, so printing to one acknowledges nothing.",
		Example: "  qgraph changes --prefix shipment/\n  qgraph changes --key shipment/9 --since 24h\n  qgraph changes --after latest --follow --json\n" +
			"  qgraph changes --consumer billing --follow --json --exec ./send-invoices\n  qgraph changes --consumer audit --json >> audit.jsonl",
		Args: cobra.NoArgs,
	}
	p, flags, connection := &changePrinter{}, command.Flags(), addConnectionFlags(command)
	flags.StringVar(&p.options.After, "after", qgraph.CursorEarliest, "start after this `CURSOR`, or at earliest or latest")
	flags.StringArrayVar(&p.options.Prefixes, "prefix", nil, "print only the changes of keys with this `PREFIX`; repeat it for several")
	flags.StringVar(&p.options.Through, "through", "", "stop at this `CURSOR`")
	since := flags.String("since", "", "print only the transactions since this `TIME`: RFC 3339, or a duration before now such as 24h")
	flags.StringVar(&p.options.Key, "key", "", "print only the changes of this `KEY`, which servers find by an index")
	flags.StringArrayVar(&p.options.ExcludedPrefixes, "exclude-prefix", nil, "omit the changes of keys with this `PREFIX`; repeat it for several")
	flags.IntSliceVar(&p.partitions, "partition", nil, "read only the partition with this `INDEX`, from 0; with --consumer, repeat it for several")
	flags.IntVar(&p.options.Partitions, "partitions", 1, "without --consumer: the `COUNT` of partitions among which the keys are divided")
	flags.StringVar(&p.consumer, "consumer", "", "read the transactions of the consumer with this `NAME`")
	flags.StringVar(&p.handler, "exec", "", "with --consumer: run the shell `COMMAND` for each batch, which is its standard input")
	flags.BoolVarP(&p.follows, "follow", "f", false, "wait for new transactions until interrupted")
	flags.IntVar(&p.limit, "limit", 0, "exit after this many transactions; 0 means no limit")
	flags.BoolVar(&p.asJSON, "json", false, "print one JSON line per transaction")
	for _, name := range []string{"after", "through", "since", "key", "prefix", "exclude-prefix", "partitions"} {
		command.MarkFlagsMutuallyExclusive("consumer", name)
	}
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		switch {
		case flags.Changed("key") && p.options.Key == "", flags.Changed("through") && p.options.Through == "":
			return errors.New("--key and --through cannot be empty")
		case !flags.Changed("consumer") && (len(p.partitions) > 1 || flags.Changed("partition") != flags.Changed("partitions")):
			return errors.New("without --consumer, pass one --partition together with --partitions")
		case len(p.partitions) == 1:
			p.options.Partition = p.partitions[0]
		}
		if flags.Changed("since") {
			if p.options.Since, err = parseSince(*since); !flags.Changed("after") {
				p.options.After = ""
			}
		}
		return err
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("exec") && (!flags.Changed("consumer") || strings.TrimSpace(p.handler) == "") {
			return errors.New("--exec needs a command, and --consumer")
		}
		client, err := connection.connect(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		p.output = command.OutOrStdout()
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

// addAnnotationFlag returns the option of a command that commits.
func addAnnotationFlag(command *cobra.Command) (getOption func() qgraph.TxOption) {
	annotation := command.Flags().String("annotation", "", "a `TEXT` that the change feed shows with the transaction, such as who has asked for it")
	return func() qgraph.TxOption { return qgraph.WithAnnotation(*annotation) }
}

func parseSince(text string) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return time.Now().Add(-age), nil
	}
	since, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1))
	if err != nil {
		return since, fmt.Errorf("--since is %q, expected a time such as 2027-01-08T14:05:00Z, or a duration such as 24h", text)
	}
	return since, nil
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
			p.printedCount += len(page.Transactions)
			err = p.printTransactions(page.Transactions)
		}
		if err != nil || p.limit > 0 && p.countRemaining() == 0 || (!p.follows || options.Through != "") && !page.HasMore {
			return err
		}
		if options.After = page.Cursor; p.follows {
			options.Wait = wire.MaxFeedWait / 2
		}
	}
}

func (p *changePrinter) printTransactions(transactions []qgraph.CommittedTransaction) error {
	text := formatTransactions(transactions, p.asJSON)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, err := text.WriteTo(p.output)
	return err
}
