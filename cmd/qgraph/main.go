// Command qgraph runs and operates a qgraph cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// Each command's context ends at the first signal. A second signal ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "qgraph:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "qgraph",
		Short:             "A replicated object-graph store with strictly serializable transactions",
		Version:           getVersion(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applySettings(command.Flags()) },
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newChaosCommand(),
		newBenchCommand(),
		newDemoCommand(),
		newDevCommand(),
		newServerCommand(),
		newInitCommand(),
		newCertsCommand(),
		newStatusCommand(),
		newClusterCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newVerifyCommand(),
		newGetCommand(),
		newPutCommand(),
		newDeleteCommand(),
		newWatchCommand(),
		newVersionCommand(),
	)
	return root
}
