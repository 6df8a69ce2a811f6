// Command qgraph runs and operates a qgraph cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func main() {
	root := newRootCommand(os.Args[1:]...)
	selected, _, _ := root.Find(os.Args[1:]) // ExecuteContext reports the error
	ctx, cancel := context.WithCancelCause(captureInterrupts(selected.CommandPath() == "qgraph server"))
	root.SetOut(escapeIfTerminal(os.Stdout, pipeWriter{os.Stdout, cancel}))
	root.SetErr(addressBinder{escapeIfTerminal(os.Stderr, os.Stderr), selected})
	err := root.ExecuteContext(ctx)
	if errors.Is(context.Cause(ctx), syscall.EPIPE) {
		os.Exit(closedPipeStatus)
	} else if err != nil {
		root.PrintErrln("qgraph:", strings.TrimPrefix(err.Error(), "qgraph: ")) // the client's errors have the prefix
		if errors.Is(err, server.ErrRemoved) {
			os.Exit(devcluster.RemovedExitStatus)
		}
		os.Exit(1)
	}
}

func newRootCommand(arguments ...string) *cobra.Command {
	root := &cobra.Command{
		Use:           "qgraph",
		Short:         "A replicated object-graph store with strictly serializable transactions",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := checkCommandLine(command.Flags(), arguments); err != nil {
				return command.FlagErrorFunc()(command, err)
			}
			for _, variable := range findUnknownVariables(command.Root(), os.Environ()) {
				command.PrintErrf("qgraph: the environment variable %s is not a setting, and has no effect\n", variable)
			}
			return applySettings(command.Flags())
		},
	}
	root.SetArgs(arguments)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(),
		newDevCommand(),
		newServerCommand(),
		newInitCommand(),
		newCertsCommand(),
		newRoleCommand(),
		newStatusCommand(),
		newClusterCommand(),
		newStandbyCommand(),
		newVerifyCommand(),
		newGetCommand(),
		newScanCommand(),
		newPutCommand(),
		newPatchCommand(),
		newDeleteCommand(),
		newSetGroupCommand(),
		newLocateCommand(),
		newCallCommand(),
		newWatchCommand(),
		newChangesCommand(),
		newFunctionCommand(),
		newIndexCommand(),
		newSchemaCommand(),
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
