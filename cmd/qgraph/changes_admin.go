package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newEnableChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Start the change feed, or change its retention",
		Long: "Retain every transaction that commits from now on. Each server keeps the changes of its replicas, and drops the oldest\n" +
			"at the first limit that it reaches, whether or not a consumer has read them. Each run replaces all settings.",
		Args: cobra.NoArgs,
	}
	maxAge, maxBytes := command.Flags().Duration("max-age", wire.DefaultRetentionAge, "how long changes are retained"), byteSize(wire.DefaultRetentionBytes)
	command.Flags().Var(&maxBytes, "max-size", "the size of one server's changes, before compression, beyond which the oldest expire")
	previousPrefixes := command.Flags().StringArray("previous-values", nil, "keep what each change of a key with this `PREFIX` deletes or replaces; repeat it for several")
	excludedPrefixes := command.Flags().StringArray("exclude-prefix", nil,
		"omit the transactions that change only keys with this `PREFIX`; a continuous backup and a standby then fail; repeat it for several")
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, _ []string) error {
		if *maxAge == 0 || maxBytes == 0 { // the client would use its defaults
			return errors.New("--max-age and --max-size must be positive; " + cmdline.FormatInline("changes disable") + " ends the feed")
		}
		err := client.EnableChanges(ctx, qgraph.ChangeRetention{
			MaxAge: *maxAge, MaxBytes: int64(maxBytes), PreviousPrefixes: *previousPrefixes, ExcludedPrefixes: *excludedPrefixes,
		})
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "changes are retained for %v, up to %s per server\n", *maxAge, &maxBytes)
		}
		return err
	})
	return command
}

func newDisableChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "disable",
		Short: "End the change feed, and drop the retained changes",
		Long:  "End the change feed, and drop the retained changes. Every cursor expires, so this is refused while consumers exist.",
		Args:  cobra.NoArgs,
	}
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, _ []string) error {
		consumers, err := client.ListConsumers(ctx)
		if err != nil {
			return err
		} else if len(consumers) > 0 {
			return fmt.Errorf("consumer %q would lose its changes; remove it first with %s", consumers[0].Name,
				cmdline.FormatInline("changes consumer delete", consumers[0].Name))
		}
		return client.DisableChanges(ctx)
	})
	return command
}

func newCursorCommand() *cobra.Command {
	command := &cobra.Command{Use: "cursor", Short: "Print a cursor that follows every transaction committed so far", Args: cobra.NoArgs}
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, _ []string) error {
		cursor, err := client.GetLatestCursor(ctx)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), cursor)
		}
		return err
	})
	return command
}

func newConsumerCommand() *cobra.Command {
	command := &cobra.Command{Use: "consumer", Short: "Manage the consumers, whose cursors the cluster stores", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	deletion := &cobra.Command{Use: "delete NAME", Short: "Remove a consumer", Args: cobra.ExactArgs(1)}
	setClientAction(deletion, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		return client.DeleteConsumer(ctx, arguments[0])
	})
	command.AddCommand(
		newPutConsumerCommand("create NAME", "Create a consumer; an existing one keeps its cursor", (*qgraph.Client).CreateConsumer),
		newPutConsumerCommand("reset NAME", "Replace a consumer's cursor, prefixes, sharing and partitions", (*qgraph.Client).ResetConsumer),
		newListConsumersCommand(), deletion,
	)
	return command
}

func newPutConsumerCommand(use, short string, put func(*qgraph.Client, context.Context, string, qgraph.ConsumerOptions) (qgraph.Consumer, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	var options qgraph.ConsumerOptions
	command.Flags().StringVar(&options.After, "after", qgraph.CursorLatest, "start after this `CURSOR`, or at earliest or latest")
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "deliver only the changes of keys with this `PREFIX`; repeat it for several")
	command.Flags().StringArrayVar(&options.ExcludedPrefixes, "exclude-prefix", nil, "omit the changes of keys with this `PREFIX`; repeat it for several")
	command.Flags().IntVar(&options.Partitions, "partitions", 1, "divide the keys among `COUNT` partitions, which are consumed concurrently; at most 256")
	command.Flags().BoolVar(&options.Shared, "shared", false, "let several workers hold batches at once, with order kept per key")
	command.Flags().StringVar(&options.Owner, "owner", "", "the `PRINCIPAL` that may use the consumer (default: the caller)")
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		consumer, err := put(client, ctx, arguments[0], options)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "consumer %s is at cursor %s\n", consumer.Name, consumer.Cursor)
		}
		return err
	})
	return command
}

func newListConsumersCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the consumers, and how far behind they are", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print one JSON line per consumer")
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, _ []string) error {
		consumers, err := client.ListConsumers(ctx)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0) // Flush returns the write errors
		if !*asJSON {
			_, _ = fmt.Fprintln(table, "NAME\tOWNER\tSHARED\tLAG\tCURSOR\tPARTITIONS\tPREFIXES")
		}
		for _, c := range consumers {
			lag := c.Lag.Round(time.Millisecond).String()
			if c.Expired {
				lag = "expired"
			}
			if *asJSON {
				_ = writeJSONLine(table, map[string]any{
					"name": c.Name, "owner": c.Owner, "shared": c.Shared, "prefixes": append([]string{}, c.Prefixes...),
					"cursor": c.Cursor, "lag_seconds": c.Lag.Seconds(), "expired": c.Expired,
					"partitions": c.Partitions, "excluded_prefixes": append([]string{}, c.ExcludedPrefixes...),
				})
			} else {
				_, _ = fmt.Fprintf(table, "%s\t%s\t%t\t%s\t%s\t%d\t%s\n", c.Name, formatKey(c.Owner), c.Shared, lag, c.Cursor, c.Partitions, formatConsumerPrefixes(c))
			}
		}
		return table.Flush()
	})
	return command
}

func formatConsumerPrefixes(c qgraph.Consumer) string {
	formatList := func(prefixes []string) string { return strings.Trim(fmt.Sprintf("%q", prefixes), "[]") }
	if len(c.ExcludedPrefixes) == 0 {
		return formatList(c.Prefixes)
	}
	return strings.TrimSpace(formatList(c.Prefixes) + " except " + formatList(c.ExcludedPrefixes))
}
