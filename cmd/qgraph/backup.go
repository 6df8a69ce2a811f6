package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// dataAction returns the line that describes its success.
type dataAction func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error)

// setDataAction makes command connect and run action. Standard output is left to the data.
func setDataAction(command *cobra.Command, action dataAction) {
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		connected, err := connectDataSession(command, connection)
		if err != nil {
			return err
		}
		defer connected.Close()
		return runWithProgress(command, func(progress *progressPrinter) (string, error) {
			return action(command.Context(), connected, arguments, progress)
		})
	}
}

// connectDataSession lets a continuous backup wait while its cluster is a standby, or refuses applications for another reason.
// After the first refusal, which shows that the addresses are right, it also waits while no server answers.
func connectDataSession(command *cobra.Command, connection *connectionFlags) (*session.Session, error) {
	isContinuous, _ := command.Flags().GetBool("continuous") // false for a command without that flag
	for isFirst := true; ; isFirst = false {
		connected, err := connection.connectSession(command.Context(), command.Name() == "restore")
		if _, isRefused := errors.AsType[connpool.RefusalError](err); !isContinuous || !isRefused && (isFirst || !errors.Is(err, txn.ErrUnavailable)) {
			return connected, err
		} else if isFirst {
			command.PrintErrln("waiting:", err)
		}
		select {
		case <-time.After(time.Second):
		case <-command.Context().Done():
			return nil, err
		}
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

func getDestination(command *cobra.Command, arguments []string) backup.Destination {
	return backup.Destination{Path: getPathArgument(arguments), Stream: interruptibleWriter{command.Context(), command.OutOrStdout()}}
}

func describeBackup(summary *wire.BackupSummary) string {
	return fmt.Sprintf("%d objects as of %s", summary.GetObjectCount(), time.Unix(summary.GetStartedAt(), 0).UTC().Format(time.RFC3339))
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup {FILE | --continuous ARCHIVE}",
		Short: "Write a consistent backup of a running cluster",
		Long: "Write all objects, counters, idempotency keys, indexes, schemas, functions, consumers, roles, revocations and the change feed's retention\n" +
			"to FILE, or to standard output if FILE is -. The backup has every commit that was acknowledged before it began, and no part\n" +
			"of a transaction. Writes are not held back. FILE is replaced only once the backup is complete.\n\n" +
			"With --continuous, keep writing full backups and every commit to ARCHIVE until interrupted. `restore` and `export` can\n" +
			"then read its state as of any cursor or second.\n" + archiveHelp,
		Example: "  qgraph backup fleet.backup\n  qgraph backup --continuous s3://backups/fleet --encrypt-to age1...",
		Args:    cobra.ExactArgs(1),
	}
	continuous := addContinuousFlags(command)
	setDataAction(command, func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error) {
		if continuous.isEnabled {
			return continuous.runWriter(ctx, connected, arguments[0], progress)
		}
		destination := getDestination(command, arguments)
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
		Use:   "restore {FILE | ARCHIVE --as-of TIME}",
		Short: "Restore a backup into an empty cluster",
		Long: "Check the backup in FILE, and write it into an empty cluster of any size and shard count. The cluster\n" +
			"refuses applications until the restore has finished. To continue an interrupted restore, run it again.\n\n" +
			"With --as-of, restore the state of a continuous backup at its last time marker before TIME, or at a cursor. That needs\n" +
			"room for up to three backups in $TMPDIR.",
		Example: "  qgraph restore fleet.backup\n  qgraph restore s3://backups/fleet --as-of 2027-03-01T14:03:20Z --identity key.txt",
		Args:    cobra.ExactArgs(1),
	}
	source := addAsOfFlags(command)
	command.Flags().BoolVar(&source.checksOnly, "check", false, "only check that FILE is intact, which needs no cluster")
	validNames := command.Flags().StringArray("keep-valid", nil, "omit the backup's revocation of the credential `NAME`; repeat it for several")
	var file *os.File
	setDataAction(command, func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (_ string, err error) {
		if file == nil {
			if file, err = source.openLatestBackup(command, connected, arguments[0]); err != nil {
				return "", err
			}
			defer file.Close()
		}
		summary, err := backup.Restore(ctx, connected, file, progress, *validNames...)
		if err == nil {
			progress.Report("if this cluster replaces the source of the backup, run " + cmdline.FormatInline("cluster promote"))
		}
		return "restored " + describeBackup(summary), err
	})
	restore := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if source.selectorText == "latest" && !source.checksOnly { // its meaning depends on the cluster
			return restore(command, arguments)
		}
		if file, err = source.openBackup(command, arguments[0]); err != nil {
			return err
		}
		defer file.Close()
		if !source.checksOnly {
			return restore(command, arguments)
		}
		if err := refuseFlags(command.Flags(), "with --check, which uses no cluster", append(credentialFlagNames, "address", "keep-valid")...); err != nil {
			return err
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
		Short: "Write objects as JSON Lines or CSV",
		Long: "Write the objects of a consistent snapshot to FILE, or to standard output, in the form that `qgraph import` reads.\n" +
			"With --archive and --as-of, read them from a continuous backup instead of the cluster.",
		Args: cobra.MaximumNArgs(1),
	}
	var options backup.ExportOptions
	command.Flags().BoolVar(&options.SkipsUnavailableShards, "skip-unavailable", false,
		"to salvage data when shards are lost: omit the shards without a leader, and read each other one at an instant of its own")
	command.Flags().StringVar(&options.Prefix, "prefix", "", "export only the keys that start with this text")
	command.Flags().StringVar(&options.CursorPath, "cursor-file", "", "write the cursor at which the change feed continues the export to `FILE`")
	command.MarkFlagsMutuallyExclusive("cursor-file", "skip-unavailable")
	formatName := command.Flags().String("format", "",
		"jsonl, csv (for spreadsheets) or raw-csv (default: csv if FILE ends in .csv, or else jsonl)")
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if options.CursorPath != "" && filepath.Clean(options.CursorPath) == filepath.Clean(getPathArgument(arguments)) {
			return fmt.Errorf("--cursor-file is %q, which would replace the export; name another file", options.CursorPath)
		}
		if *formatName == "" && strings.EqualFold(filepath.Ext(getPathArgument(arguments)), ".csv") {
			*formatName = "csv"
		}
		formats := map[string]backup.ExportFormat{"": backup.JSONLines, "jsonl": backup.JSONLines, "csv": backup.CSV, "raw-csv": backup.RawCSV}
		format, found := formats[*formatName]
		if options.Format = format; !found {
			return fmt.Errorf("--format is %q, expected jsonl, csv or raw-csv", *formatName)
		}
		return nil
	}
	setDataAction(command, func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error) {
		count, err := backup.Export(ctx, connected, options, getDestination(command, arguments), progress)
		return fmt.Sprintf("exported %d objects", count), err
	})
	source, location := addAsOfFlags(command), command.Flags().String("archive", "", "with --as-of, the continuous backup to read: a directory or an s3:// `URL`")
	command.MarkFlagsRequiredTogether("as-of", "archive")
	exportCluster := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("as-of") {
			if err := refuseFlags(command.Flags(), "without --as-of", "identity"); err != nil {
				return err
			}
			return exportCluster(command, arguments)
		}
		if err := refuseFlags(command.Flags(), "with --as-of, which uses no cluster", "skip-unavailable"); err != nil {
			return err
		}
		return runWithProgress(command, func(progress *progressPrinter) (string, error) {
			replay, err := source.openReplay(command.Context(), *location, progress)
			if err != nil {
				return "", err
			}
			count, err := replay.Export(command.Context(), options, getDestination(command, arguments))
			return fmt.Sprintf("exported %d objects", count), err
		})
	}
	return command
}
