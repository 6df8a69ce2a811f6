package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/verify"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newSchemaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schema",
		Short: "Set, check, list and drop the JSON Schemas of key prefixes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	command.AddCommand(newSchemaSetCommand(connection), newSchemaCheckCommand(connection), newSchemaListCommand(connection),
		newSchemaShowCommand(connection), newSchemaDropCommand(connection))
	return command
}

func addExpectedSchemaVersionFlag(command *cobra.Command) *string {
	return command.Flags().String("expected-version", "", "fail if another request about the prefix has followed this `VERSION` of the list")
}

// readSchemaDocument takes "-" for the standard input. It skips the byte order mark that some editors write.
func readSchemaDocument(command *cobra.Command, path string) (string, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		input = file
	}
	document, err := io.ReadAll(io.LimitReader(input, keyspace.MaxObjectBytes+1))
	if len(document) > keyspace.MaxObjectBytes {
		err = fmt.Errorf("%s has over %d bytes, so it is no schema", path, keyspace.MaxObjectBytes)
	}
	return strings.TrimPrefix(string(document), "\ufeff"), err
}

func newSchemaSetCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "set PREFIX FILE",
		Short: "Enforce a schema, and wait until the existing objects are checked",
		Long: "Enforce the JSON Schema in FILE (- is the standard input) on the objects whose keys start with PREFIX, and wait until\n" +
			"the servers have checked the existing ones. If some are invalid, the command lists them and fails, and the schema stays\n" +
			"in force. Setting it again repeats the check.",
		Example: "  qgraph schema set shipment/ shipment.schema.json",
		Args:    cobra.ExactArgs(2),
	}
	expectedVersion := addExpectedSchemaVersionFlag(command)
	noWait := command.Flags().Bool("no-wait", false, "return once the schema is in force; the list command shows the check")
	command.RunE = connection.withEngine(func(command *cobra.Command, engine *txn.Engine, arguments []string) error {
		document, err := readSchemaDocument(command, arguments[1])
		if err != nil {
			return err
		}
		prefix := arguments[0]
		listed, err := engine.ChangeSchema(command.Context(), &wire.SchemaRequest{Set: &wire.Schema{Prefix: prefix, Document: document}}, *expectedVersion)
		if err == nil && !*noWait {
			listed, err = awaitSchemaCheck(command, engine, listed, prefix)
		}
		status := listed.FindStatus(prefix)
		if err != nil {
			return err
		} else if status == nil {
			return fmt.Errorf("the schema of prefix %q has been dropped meanwhile", prefix)
		}
		for _, violation := range status.Findings.GetViolations() {
			err = errors.Join(err, printViolation(command.OutOrStdout(), violation))
		}
		if status.State == wire.SchemaState_SCHEMA_STATE_INVALID {
			return fmt.Errorf("the schema of prefix %q is in force, but %s; %s lists more than the first %d",
				prefix, describeSchemaState(status), cmdline.FormatInline("schema check", arguments...), index.MaxListedViolations)
		}
		_, printErr := fmt.Fprintf(command.OutOrStdout(), "the schema of prefix %q is in force; %s\n", prefix, describeSchemaState(status))
		return errors.Join(err, printErr)
	})
	return command
}

func awaitSchemaCheck(command *cobra.Command, engine *txn.Engine, listed *wire.SchemaResponse, prefix string) (*wire.SchemaResponse, error) {
	progress, shownPercent := newProgressPrinter(command.ErrOrStderr()), 0
	defer progress.finish()
	progress.Start("checking the existing objects (percent)", 100)
	return engine.PollSchemas(command.Context(), listed, func(listed *wire.SchemaResponse) bool {
		status := listed.FindStatus(prefix)
		percent := max(int(100*status.GetProgress()), shownPercent)
		progress.Advance(percent - shownPercent)
		shownPercent = percent
		return status.GetState() == wire.SchemaState_SCHEMA_STATE_PENDING || status.GetState() == wire.SchemaState_SCHEMA_STATE_CHECKING
	})
}

func printViolation(output io.Writer, violation *wire.SchemaViolation) error {
	_, err := fmt.Fprintf(output, "%q at %q: %s\n", violation.Key, violation.Path, strings.ReplaceAll(violation.Message, "\n", " "))
	return err
}

func describeSchemaState(status *wire.SchemaStatus) string {
	objectCount, violationCount := status.Findings.GetObjectCount(), status.Findings.GetViolationCount()
	switch status.State {
	case wire.SchemaState_SCHEMA_STATE_CHECKING:
		return fmt.Sprintf("checking: %.0f%%, %d of %d objects are invalid", 100*status.Progress, violationCount, objectCount)
	case wire.SchemaState_SCHEMA_STATE_VALID:
		return "every object is valid"
	case wire.SchemaState_SCHEMA_STATE_INVALID:
		return fmt.Sprintf("%d of %d objects were invalid", violationCount, objectCount)
	default:
		return status.State.FormatName()
	}
}

func newSchemaCheckCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "check PREFIX FILE",
		Short: "List every object that violates a schema, without enforcing that",
		Long: "Read a snapshot of the objects whose keys start with PREFIX, and list those that violate the JSON Schema in FILE\n" +
			"(- is the standard input). It fails if there is one. It changes nothing, and needs only the read right.",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			document, err := readSchemaDocument(command, arguments[1])
			if err != nil {
				return err
			}
			connected, err := connection.connectSession(command.Context(), false)
			if err != nil {
				return err
			}
			defer connected.Close()
			findings, err := verify.CheckSchema(command.Context(), connected, &wire.Schema{Prefix: arguments[0], Document: document},
				func(violation *wire.SchemaViolation) error { return printViolation(command.OutOrStdout(), violation) })
			if err != nil {
				return err
			} else if findings.ViolationCount > 0 {
				return fmt.Errorf("%d of %d objects were invalid", findings.ViolationCount, findings.ObjectCount)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "all %d objects are valid\n", findings.ObjectCount)
			return err
		},
	}
}

func newSchemaListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the schemas, the violations that their checks have found, and the version",
		Args:  cobra.NoArgs,
		RunE: connection.withEngine(func(command *cobra.Command, engine *txn.Engine, _ []string) error {
			listed, err := engine.FetchSchemas(command.Context())
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
			_, _ = fmt.Fprintln(table, "PREFIX\tSTATE") // Flush reports errors
			for _, status := range listed.Schemas {
				_, _ = fmt.Fprintf(table, "%q\t%s\n", status.Schema.Prefix, describeSchemaState(status))
			}
			err = table.Flush()
			for _, status := range listed.Schemas {
				for _, violation := range status.Findings.GetViolations() {
					err = errors.Join(err, printViolation(output, violation))
				}
			}
			_, printErr := fmt.Fprintf(output, "version %s\n", txn.FormatSchemaVersion(listed))
			return errors.Join(err, printErr)
		}),
	}
}

func newSchemaShowCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "show PREFIX",
		Short: "Print a schema",
		Args:  cobra.ExactArgs(1),
		RunE: connection.withEngine(func(command *cobra.Command, engine *txn.Engine, arguments []string) error {
			listed, err := engine.FetchSchemas(command.Context())
			status := listed.FindStatus(arguments[0])
			if err != nil {
				return err
			} else if status == nil {
				return fmt.Errorf("%w: prefix %q has no schema", txn.ErrNotFound, arguments[0])
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), status.Schema.Document)
			return err
		}),
	}
}

func newSchemaDropCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "drop PREFIX", Short: "Remove a schema", Args: cobra.ExactArgs(1)}
	expectedVersion := addExpectedSchemaVersionFlag(command)
	command.RunE = connection.withEngine(func(command *cobra.Command, engine *txn.Engine, arguments []string) error {
		_, err := engine.ChangeSchema(command.Context(), &wire.SchemaRequest{Drop: &arguments[0]}, *expectedVersion)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "dropped the schema of prefix %q\n", arguments[0])
		}
		return err
	})
	return command
}
