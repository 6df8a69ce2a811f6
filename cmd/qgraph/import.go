package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/bulk"
	"github.com/dalmoor-freight/qgraph/internal/importer"
	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/txn"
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
	flags.StringVar(&options.Format, "format", "", "jsonl or csv (default: jsonl if the input starts with {)")
	flags.StringVar(&options.Encoding, "encoding", "", "character encoding, such as windows-1252 (default: UTF-8, or what a byte order mark says)")
	flags.StringVar(&options.KeyField, "key-field", "key", "the `FIELD` with the key")
	flags.StringVar(&options.KeyPrefix, "key-prefix", "", "text to put before each key")
	flags.StringArrayVar(&options.RefFields, "ref-field", nil, "a `FIELD[=KEY_PREFIX]` with a reference; repeat it for several")
	flags.StringArrayVar(&options.CounterFields, "counter-field", nil, "a `FIELD` with a counter; repeat it for several")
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
		return importObjects(ctx, connected, input, options, progress)
	})
	return command
}

func importObjects(ctx context.Context, connected *session.Session, input io.Reader, options importer.Options, progress *progressPrinter) (string, error) {
	progress.Start("importing objects", -1)
	loader, err := bulk.NewLoader(ctx, connected, txn.Options{}, progress.Advance)
	if err != nil {
		return "", err
	}
	defer loader.Close()
	badRowCount := 0
	err = importer.Read(input, options, importer.Handler{HandleObject: loader.Add, HandleNotice: progress.Report, HandleBadRow: func(err error) {
		badRowCount++
		progress.Report(err.Error())
	}})
	err = cmp.Or(err, loader.Flush()) // the rows before a fatal one are written too
	switch count := progress.finish(); {
	case err != nil && count > 0:
		return "", fmt.Errorf("%w; %d objects were imported, and the import can be run again", err, count)
	case err != nil:
		return "", err
	case badRowCount > 0:
		return "", fmt.Errorf("imported %d objects and skipped %d bad rows; correct them and run the import again", count, badRowCount)
	default:
		return fmt.Sprintf("imported %d objects", count), nil
	}
}
