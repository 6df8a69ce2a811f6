package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "index",
		Short: "Create, list and drop indexes, and pause or resume their expiry",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	command.AddCommand(newIndexCreateCommand(connection), newIndexListCommand(connection), newIndexDropCommand(connection),
		newIndexExpiryCommand(connection, true), newIndexExpiryCommand(connection, false))
	return command
}

// withEngine returns a cobra.Command.RunE that calls run on a new connection.
func (c *connectionFlags) withEngine(run func(*cobra.Command, *txn.Engine, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		connected, err := c.connectSession(command.Context(), false)
		if err != nil {
			return err
		}
		defer connected.Close()
		return run(command, connected.Engine, arguments)
	}
}

func newIndexCreateCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Declare an index, and wait until it is built",
		Long: "Declare an index, and wait until the servers have built it. Writers go on meanwhile, and the build continues\n" +
			"if the command is interrupted. Nothing changes if an equal index exists.",
		Example: "  qgraph index create due --prefix shipment/ --field due:time --where 'truck:ref = null'\n" +
			"  qgraph index create board --prefix shipment/ --field depot --field due:time --partition-by depot\n" +
			"  qgraph index create tags --prefix shipment/ --field 'tags[]:nocase'\n" +
			"  qgraph index create tracking --prefix shipment/ --field carrier --field number --unique\n" +
			"  qgraph index create old-events --prefix event/ --field created:time --expire-after 720h\n" +
			"  qgraph index create referrers --field '*:ref'",
		Args: cobra.ExactArgs(1),
	}
	definition, flags := new(wire.IndexDefinition), command.Flags()
	flags.StringVar(&definition.Prefix, "prefix", "", "index only the objects whose keys start with this `PREFIX`")
	flags.StringArrayVar(&definition.Fields, "field", nil, "order by this `FIELD`: a path such as a.b or tags[], PATH:nocase, PATH:time, PATH:utctime, LABEL:ref or *:ref; repeat it for up to 4")
	flags.StringArrayVar(&definition.Conditions, "where", nil, "index only the objects that meet this `CONDITION`, such as 'status = open' or 'depot != \"New York\"'; repeat it for several")
	flags.BoolVar(&definition.IsUnique, "unique", false, "refuse a write that gives two objects the same values")
	flags.Uint32Var(&definition.PartitionCount, "partitions", 0,
		fmt.Sprintf("spread the index over up to this many shards, from %d to %d (default %d)", index.MinPartitionCount, index.MaxPartitionCount, index.DefaultPartitionCount))
	flags.StringVar(&definition.PartitionBy, "partition-by", "", "keep the entries with one value of this `FIELD`, which is the first, on one shard with their objects")
	command.MarkFlagsMutuallyExclusive("partitions", "partition-by")
	lifetime := flags.Duration("expire-after", 0, "delete each object this long after the time in its first field, such as 720h or 0s (default: never)")
	replaces := flags.Bool("replace", false, "build the index beside one with that name, which serves queries and is enforced until the new one is ready")
	noWait := flags.Bool("no-wait", false, "return at once; the list command shows the progress")
	_ = command.MarkFlagRequired("field") // fails only for an unknown flag
	command.RunE = connection.withEngine(func(command *cobra.Command, engine *txn.Engine, arguments []string) (err error) {
		if flags.Changed("expire-after") {
			if definition.ExpireAfterSeconds, err = index.ConvertLifetime(*lifetime); err != nil {
				return err
			}
		}
		definition.Name = arguments[0]
		response, err := engine.ChangeIndex(command.Context(), &wire.IndexRequest{Create: definition, Replaces: *replaces})
		if err != nil {
			return err
		}
		progress, keepWaiting := newProgressPrinter(command.ErrOrStderr()), func(*wire.IndexStatus) bool { return false }
		if !*noWait {
			keepWaiting = backup.StartBuildProgress(definition, progress)
		}
		status, err := engine.AwaitIndex(command.Context(), definition, response, keepWaiting)
		progress.finish()
		if err != nil {
			return err
		}
		printIndexWarnings(command, status)
		_, err = fmt.Fprintf(command.OutOrStdout(), "index %s is %s\n", definition.Name, status.State.FormatName())
		return err
	})
	return command
}

func newIndexListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the indexes, with the progress of their builds",
		Args:  cobra.NoArgs,
		RunE: connection.withEngine(func(command *cobra.Command, engine *txn.Engine, _ []string) error {
			statuses, err := engine.ListIndexes(command.Context())
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			_, _ = fmt.Fprintln(table, "NAME\tPREFIX\tFIELDS\tWHERE\tUNIQUE\tPARTITIONS\tEXPIRY\tSTATE") // Flush reports errors
			for _, status := range statuses {
				d := status.Definition
				_, _ = fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%t\t%s\t%s\t%s\n", d.Name, d.Prefix, strings.Join(d.Fields, ", "),
					cmp.Or(strings.Join(d.Conditions, ", "), "-"), d.IsUnique, describePartitions(d), describeExpiry(status), describeIndexState(status))
			}
			err = table.Flush()
			printIndexWarnings(command, statuses...)
			return err
		}),
	}
}

func printIndexWarnings(command *cobra.Command, statuses ...*wire.IndexStatus) {
	for _, status := range statuses {
		if status.Warning != "" {
			command.PrintErrf("warning: index %s: %s\n", status.Definition.Name, status.Warning)
		}
	}
}

func describePartitions(definition *wire.IndexDefinition) string {
	if definition.PartitionBy != "" {
		return "by " + definition.PartitionBy
	}
	return fmt.Sprint(definition.PartitionCount)
}

func describeExpiry(status *wire.IndexStatus) string {
	if status.Definition.ExpireAfterSeconds == nil {
		return "-"
	}
	lifetime := (time.Duration(*status.Definition.ExpireAfterSeconds) * time.Second).String()
	if status.IsExpiryPaused {
		return lifetime + " (paused)"
	}
	return lifetime
}

func describeIndexState(status *wire.IndexStatus) string {
	name := status.State.FormatName()
	if status.IsReplacement {
		name = "replacement " + name
	}
	switch status.State {
	case wire.IndexState_INDEX_STATE_BUILDING:
		return fmt.Sprintf("%s: %d%%, %d objects read", name, int(100*status.Progress), status.ObjectCount)
	case wire.IndexState_INDEX_STATE_FAILED:
		return name + ": " + status.Error
	default:
		return name
	}
}

func newIndexDropCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "drop NAME...",
		Short: "Remove indexes; the servers delete their entries afterwards",
		Args:  cobra.MinimumNArgs(1),
		RunE: connection.withEngine(func(command *cobra.Command, engine *txn.Engine, names []string) error {
			for _, name := range names {
				if err := engine.DropIndex(command.Context(), name); err != nil {
					return err
				}
				if _, err := fmt.Fprintln(command.OutOrStdout(), "dropped", name); err != nil {
					return err
				}
			}
			return nil
		}),
	}
}

func newIndexExpiryCommand(connection *connectionFlags, isPaused bool) *cobra.Command {
	command, result := &cobra.Command{
		Use:   "resume-expiry NAME...",
		Short: "Let indexes delete expired objects again, as after a restore",
		Long: "Let indexes delete expired objects again, as after a restore. Each deletes every object that has expired by now.\n" +
			"`qgraph scan --index NAME --end TIME` lists them first.",
		Args: cobra.MinimumNArgs(1),
	}, "resumed"
	if isPaused {
		command.Use, command.Short, command.Long, result = "pause-expiry NAME...", "Keep indexes from deleting expired objects", "", "paused"
	}
	command.RunE = connection.withEngine(func(command *cobra.Command, engine *txn.Engine, names []string) error {
		for _, name := range names {
			request := &wire.IndexRequest{ResumeExpiry: &name}
			if isPaused {
				request = &wire.IndexRequest{PauseExpiry: &name}
			}
			if response, err := engine.ChangeIndex(command.Context(), request); err != nil {
				return err
			} else if response.Id == 0 { // the server has taken the request for a list
				return errors.New("no expiry can be paused or resumed until every server has been upgraded")
			}
			if _, err := fmt.Fprintln(command.OutOrStdout(), result, "the expiry of", name); err != nil {
				return err
			}
		}
		return nil
	})
	return command
}
