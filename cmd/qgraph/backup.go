package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/dalmoor-freight/qgraph/internal/backup"
	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// dataAction returns the line that describes its success.
type dataAction func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error)

// setDataAction makes command connect and run action. Standard output is left to the data.
func setDataAction(command *cobra.Command, action dataAction) {
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := connection.newClientConfig()
		if err != nil {
			return err
		}
		connected, err := session.Connect(command.Context(), session.Config{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
		if err != nil {
			return err
		}
		defer connected.Close()
		return runWithProgress(command, func(progress *progressPrinter) (string, error) {
			return action(command.Context(), connected, arguments, progress)
		})
	}
}

func runWithProgress(command *cobra.Command, action func(*progressPrinter) (string, error)) error {
	progress, startedAt := newProgressPrinter(command.ErrOrStderr()), time.Now()
	result, err := action(progress)
	if progress.finish(); err == nil {
		progress.Report(fmt.Sprintf("%s in %v", result, time.Since(startedAt).Round(time.Millisecond)))
	}
	return err
}

// getPathArgument returns "" for standard input or output.
func getPathArgument(arguments []string) string {
	if len(arguments) == 0 || arguments[0] == "-" {
		return ""
	}
	return arguments[0]
}

func describeBackup(summary *wire.BackupSummary) string {
	return fmt.Sprintf("%d objects as of %s", summary.GetObjectCount(), time.Unix(summary.GetStartedAt(), 0).UTC().Format(time.RFC3339))
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a consistent backup of a running cluster",
		Long: "Write all objects, counters and idempotency keys to FILE, or to standard output if FILE is -. The backup has\n" +
			"every commit that was acknowledged before it began, and no part of a transaction. Writes are not held back.\n" +
			"FILE is replaced only once the backup is complete.",
		Args: cobra.ExactArgs(1),
	}
	setDataAction(command, func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error) {
		destination := backup.Destination{Path: getPathArgument(arguments), Stream: command.OutOrStdout()}
		if destination.Path == "" && term.IsTerminal(int(os.Stdout.Fd())) {
			return "", errors.New("a backup is binary, and standard output is a terminal")
		}
		summary, err := backup.Backup(ctx, connected, destination, progress)
		return "backed up " + describeBackup(summary), err
	})
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a backup into an empty cluster",
		Long: "Check the backup in FILE, and write it into an empty cluster of any size and shard count. Keep applications\n" +
			"away until it has finished. To continue an interrupted restore, run it again.",
		Args: cobra.ExactArgs(1),
	}
	checksOnly := command.Flags().Bool("check", false, "only check that FILE is intact, which needs no cluster")
	var file *os.File
	setDataAction(command, func(ctx context.Context, connected *session.Session, _ []string, progress *progressPrinter) (string, error) {
		summary, err := backup.Restore(ctx, connected, file, progress)
		return "restored " + describeBackup(summary), err
	})
	restore := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if file, err = os.Open(arguments[0]); err != nil {
			return err
		}
		defer file.Close()
		if !*checksOnly {
			return restore(command, arguments)
		}
		return runWithProgress(command, func(progress *progressPrinter) (string, error) {
			summary, err := backup.Check(file, progress)
			return "the backup is intact: checked " + describeBackup(summary), err
		})
	}
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write objects as JSON Lines",
		Long:  "Write the objects of a consistent snapshot to FILE, or to standard output, in the form that `qgraph import` reads.",
		Args:  cobra.MaximumNArgs(1),
	}
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this text")
	setDataAction(command, func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error) {
		count, err := backup.Export(ctx, connected, *prefix, backup.Destination{Path: getPathArgument(arguments), Stream: command.OutOrStdout()}, progress)
		return fmt.Sprintf("exported %d objects", count), err
	})
	return command
}
