package main

import (
	"cmp"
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
		Short: "Create, list and drop indexes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	command.AddCommand(newIndexCreateCommand(connection), newIndexListCommand(connection), newIndexDropCommand(connection))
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
			"  qgraph index create tracking --prefix shipment/ --field carrier --field number --unique\n" +
			"  qgraph index create old-events --prefix event/ --field created:time --expire-after 720h\n" +
			"  qgraph index create referrers --field '*:ref'",
		Args: cobra.ExactArgs(1),
	}
	definition, flags := new(wire.IndexDefinition), command.Flags()
	flags.StringVar(&definition.Prefix, "prefix", "", "index only the objects whose keys start with this `PREFIX`")
	flags.StringArrayVar(&definition.Fields, "field", nil, "order by this `FIELD`: a path such as a.b, PATH:time, LABEL:ref or *:ref; repeat it for up to 4")
	flags.StringArrayVar(&definition.Conditions, "where", nil, "index only the objects that meet this `CONDITION`, such as 'status = open'; may be repeated")
	flags.BoolVar(&definition.IsUnique, "unique", false, "refuse a write that gives two objects the same values")
	flags.Uint32Var(&definition.PartitionCount, "partitions", 0,
		fmt.Sprintf("spread the index over up to this many shards, from %d to %d (default %d)", index.MinPartitionCount, index.MaxPartitionCount, index.DefaultPartitionCount))
	lifetime := flags.Duration("expire-after", 0, "delete each object this long after the time in its first field, such as 720h or 0s (default: never)")
	noWait := flags.Bool("no-wait", false, "return at once; the list command shows the progress")
	_ = command.MarkFlagRequired("field") // fails only for an unknown flag
	command.RunE = connection.withEngine(func(command *cobra.Command, engine *txn.Engine, arguments []string) (err error) {
		if flags.Changed("expire-after") {
			if definition.ExpireAfterSeconds, err = index.ConvertLifetime(*lifetime); err != nil {
				return err
			}
		}
		var status *wire.IndexStatus
		if definition.Name = arguments[0]; *noWait {
			status, err = engine.CreateIndex(command.Context(), definition, func(*wire.IndexStatus) bool { return false })
		} else {
			progress := newProgressPrinter(command.ErrOrStderr())
			status, err = backup.CreateIndex(command.Context(), engine, definition, progress)
			progress.finish()
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "index %s is %s\n", definition.Name, status.State.FormatName())
		}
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
				_, _ = fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%t\t%d\t%s\t%s\n", d.Name, d.Prefix, strings.Join(d.Fields, ", "),
					cmp.Or(strings.Join(d.Conditions, ", "), "-"), d.IsUnique, d.PartitionCount, describeExpiry(d), describeIndexState(status))
			}
			return table.Flush()
		}),
	}
}

func describeExpiry(definition *wire.IndexDefinition) string {
	if definition.ExpireAfterSeconds == nil {
		return "-"
	}
	return (time.Duration(*definition.ExpireAfterSeconds) * time.Second).String()
}

func describeIndexState(status *wire.IndexStatus) string {
	switch name := status.State.FormatName(); status.State {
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
