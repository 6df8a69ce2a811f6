package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/admin/importer"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Write objects from JSON Lines or CSV",
		Long: "Write an object for each row of FILE, or of standard input. The fields are key, value or value_base64, refs or\n" +
			"ref:LABEL, and counters or counter:NAME. Without a value, the other fields form one, as a JSON object.\n\n" +
			"A bad row is reported with its line and skipped, and the command then fails. An import can be run again.",
		Example: "  qgraph import objects.jsonl\n  qgraph import trucks.csv --key-field id --key-prefix truck/ --ref-field depot=depot/ --counter-field trips",
		Args:    cobra.MaximumNArgs(1),
	}
	var options importer.Options
	flags := command.Flags()
	flags.StringVar(&options.Format, "format", "", "jsonl, csv, or postgres for the text format of COPY (default: jsonl if the input starts with {, or else csv)")
	flags.StringVar(&options.Encoding, "encoding", "", "character encoding, such as windows-1252 (default: UTF-8, or what a byte order mark says)")
	flags.StringVar(&options.KeyField, "key-field", "key", "the `FIELD` with the key; OUTER.INNER names a nested one")
	flags.StringVar(&options.KeyTemplate, "key-template", "", "`TEXT` in which each ${FIELD} is replaced to give the key, such as 'stop/${route}/${number}'")
	flags.StringVar(&options.KeyPrefix, "key-prefix", "", "text to put before each key")
	flags.StringArrayVar(&options.RefFields, "ref-field", nil, "a `FIELD[=KEY_PREFIX]` with a reference; repeat it for several")
	flags.StringArrayVar(&options.CounterFields, "counter-field", nil, "a `FIELD` with a counter; repeat it for several")
	flags.StringVar(&options.GroupField, "group-field", "", "the `FIELD[=PREFIX]` that names each object's group; other flags may name it too")
	flags.StringArrayVar(&options.IgnoredFields, "ignore-field", nil, "a `FIELD` to leave out; repeat it for several")
	flags.StringVar(&options.DeleteField, "delete-field", "", "delete the object of each row in which `FIELD[=TEXT]` is true, or is TEXT")
	flags.StringArrayVar(&options.Types, "type", nil, "`FIELD=TYPE` converts a field to string, integer, number, decimal-comma, boolean, objectid or json; repeat it for several")
	flags.StringArrayVar(&options.NullTexts, "null", nil, "the `TEXT` of an unquoted cell that is a missing value, such as NA; repeat it for several")
	flags.StringVar(&options.Duplicates, "duplicates", importer.DuplicatesRefuse, "for different rows with one key: refuse, last (the last row wins) or merge (join their references)")
	skipsPlacement := flags.Bool("no-placement", false, "write each row at once, without a temporary file; objects that references link then start on different shards")
	command.MarkFlagsMutuallyExclusive("key-field", "key-template")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range []string{"key-field", "key-template", "delete-field", "group-field"} {
			if flags.Changed(name) && flags.Lookup(name).Value.String() == "" {
				return fmt.Errorf("--%s is empty", name)
			}
		}
		return nil
	}
	setDataAction(command, func(ctx context.Context, connected *session.Session, arguments []string, progress *progressPrinter) (string, error) {
		input := command.InOrStdin()
		if path := getPathArgument(arguments); path != "" {
			file, err := os.Open(path)
			if err != nil {
				return "", err
			}
			defer file.Close()
			input = file
		}
		return importObjects(ctx, connected, newInterruptibleReader(ctx, input), options, *skipsPlacement, progress)
	})
	return command
}

func importObjects(ctx context.Context, connected *session.Session, input io.Reader, options importer.Options, skipsPlacement bool, progress *progressPrinter) (string, error) {
	progress.Start("importing objects", -1)
	losses, err := connected.NewLossDetector(ctx)
	if err != nil {
		return "", err
	}
	loader, err := bulk.NewLoader(ctx, connected, txn.Options{}, func(objectCount int) {
		progress.Advance(objectCount)
		_ = losses.Check(ctx) // the last check repeats a failure
	})
	if err != nil {
		return "", err
	}
	defer loader.Close()
	placer := bulk.NewPlacingLoader(loader)
	defer placer.Close()
	queueObject := placer.Add
	if skipsPlacement {
		queueObject = loader.Add
	}
	var badRowCount atomic.Int64
	reportBadRow := func(err error) {
		badRowCount.Add(1)
		progress.Report(err.Error())
	}
	loader.HandleRefusal = func(lineNumber int, err error) { reportBadRow(fmt.Errorf("line %d: %w", lineNumber, err)) }
	deletionCount := int64(0)
	addObject := func(object bulk.Object) error {
		if object.IsDeleted {
			deletionCount++
		}
		return queueObject(object)
	}
	err = importer.Read(input, options, importer.Handler{HandleObject: addObject, HandleNotice: progress.Report, HandleBadRow: reportBadRow})
	err = cmp.Or(err, placer.Finish()) // the rows before a fatal one are written too
	count := progress.finish()
	if err == nil {
		if err := losses.Check(ctx); err != nil {
			return "", fmt.Errorf("%w; run the import again", err)
		}
	}
	summary := fmt.Sprintf("imported %d objects", count-deletionCount)
	if options.Duplicates == importer.DuplicatesLast {
		summary = fmt.Sprintf("imported %d rows (the last of each key wins)", count-deletionCount)
	}
	if deletionCount > 0 {
		summary += fmt.Sprintf(" and %d deletions", deletionCount)
	}
	switch {
	case errors.Is(err, txn.ErrUniqueViolation):
		return "", fmt.Errorf("%w; %d rows were imported; correct the duplicate and run the import again", err, count)
	case err != nil && count > 0: // the failure has cancelled the batches in flight, whose outcome is unknown
		return "", fmt.Errorf("%w; at least %d rows were imported, and the import can be run again", err, count)
	case err != nil:
		return "", err
	case badRowCount.Load() > 0:
		return "", fmt.Errorf("%s and skipped %d bad rows; correct them and run the import again", summary, badRowCount.Load())
	default:
		return summary, nil
	}
}
