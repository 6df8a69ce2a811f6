// Command qgraph runs and operates a qgraph cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// Each command's context ends at the first signal. A second signal ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "qgraph:", strings.TrimPrefix(err.Error(), "qgraph: ")) // the client's errors have the prefix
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
		newDemoCommand(),
		newDevCommand(),
		newServerCommand(),
		newInitCommand(),
		newCertsCommand(),
		newStatusCommand(),
		newClusterCommand(),
		newVerifyCommand(),
		newGetCommand(),
		newPutCommand(),
		newDeleteCommand(),
		newWatchCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newBenchCommand(),
		newChaosCommand(),
		newVersionCommand(),
	)
	for _, command := range root.Commands() {
		addUsageToArgumentErrors(command)
	}
	return root
}

// addUsageToArgumentErrors applies to command and its subcommands.
func addUsageToArgumentErrors(command *cobra.Command) {
	if checkArguments := command.Args; checkArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := checkArguments(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}
