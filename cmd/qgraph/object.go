package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// setClientAction makes command connect and run action, both within --timeout.
func setClientAction(command *cobra.Command, action func(ctx context.Context, client *qgraph.Client, arguments []string) error) {
	connection := addConnectionFlags(command)
	timeout := command.Flags().Duration("timeout", 10*time.Second, "how long to wait for the cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		client, err := connection.connect(ctx)
		if err != nil {
			return err
		}
		return errors.Join(action(ctx, client, arguments), client.Close())
	}
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print an object's value",
		Long:  "Print an object's value and a newline. Fails if the object does not exist.",
		Args:  cobra.ExactArgs(1),
	}
	isRaw := command.Flags().Bool("raw", false, "print the exact bytes without a newline, even on a terminal")
	asJSON := command.Flags().Bool("json", false, "print the key, the value, the references and any counters as JSON")
	withVersion := command.Flags().Bool("with-version", false, "as --json, with the version for patch --if-version")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	command.MarkFlagsMutuallyExclusive("raw", "with-version")
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		var object qgraph.Object
		var fields map[string]any
		err := client.View(ctx, func(tx *qgraph.Tx) (err error) {
			object, err = tx.Get(arguments[0])
			if err != nil || !*asJSON && !*withVersion {
				return err
			}
			counters, err := txn.ListCounters((*txn.Tx)(tx), arguments)
			if err != nil {
				return err
			}
			fields = listFieldsAndCounters(object, counters[0])
			if *withVersion {
				fields["version"] = formatVersion(tx, object)
			}
			return nil
		})
		switch output := command.OutOrStdout(); {
		case err != nil:
		case fields != nil:
			err = writeJSONLine(output, fields)
		case *isRaw:
			output, _ = getRawOutput(output)
			_, err = output.Write(object.Value)
		default:
			_, err = fmt.Fprintf(output, "%s\n", object.Value)
		}
		return err
	})
	return command
}

// writeObjectJSON writes one line. A value that is not UTF-8 appears as value_base64.
func writeObjectJSON(output io.Writer, object qgraph.Object, counters map[string]int64) error {
	return writeJSONLine(output, listFieldsAndCounters(object, counters))
}

func listFieldsAndCounters(object qgraph.Object, counters map[string]int64) map[string]any {
	fields := listObjectFields(object)
	if len(counters) > 0 {
		fields["counters"] = counters
	}
	return fields
}

func listObjectFields(object qgraph.Object) map[string]any {
	refs := make([]map[string]string, len(object.Refs))
	for index, ref := range object.Refs {
		refs[index] = map[string]string{"label": ref.Label, "key": ref.Key}
	}
	fields := map[string]any{"key": object.Key, "refs": refs}
	switch {
	case !object.Exists:
		fields = map[string]any{"key": object.Key, "exists": false}
	case utf8.Valid(object.Value):
		fields["value"] = string(object.Value)
	default:
		fields["value_base64"] = object.Value
	}
	return fields
}

func writeJSONLine(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Create an object, or replace its value and references",
		Long:    "Create an object, or replace its value and all its references. To edit a value and keep the references, use patch.",
		Example: "  qgraph put shipment/9 'steel coils' --ref truck=truck/2\n  qgraph put photo/9 --stdin < photo.jpg",
	}
	refTexts := command.Flags().StringArray("ref", nil, "a reference `LABEL=KEY`; repeat it for several")
	group := command.Flags().String("group", "", "move the object to the shard of `GROUP`; see set-group")
	usesStdin := command.Flags().Bool("stdin", false, "read the value from standard input instead of VALUE")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *usesStdin {
			return cobra.ExactArgs(1)(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	var value []byte
	var refs []qgraph.Ref
	getAnnotation := addAnnotationFlag(command)
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		for _, text := range *refTexts {
			label, key, found := strings.Cut(text, "=")
			if !found {
				return fmt.Errorf("--ref %q: expected LABEL=KEY", text)
			}
			refs = append(refs, qgraph.Ref{Label: label, Key: key})
		}
		if !*usesStdin {
			value = []byte(arguments[1])
			return nil
		}
		// One byte past the limit is enough for Put to refuse the value.
		value, err = io.ReadAll(io.LimitReader(command.InOrStdin(), keyspace.MaxObjectBytes+1))
		return err
	}
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		return client.Update(ctx, func(tx *qgraph.Tx) error {
			if err := tx.Put(arguments[0], value, refs...); err != nil || !command.Flags().Changed("group") {
				return err
			}
			return tx.SetGroup(arguments[0], *group)
		}, getAnnotation())
	})
	return command
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete an object, if it exists",
		Args:  cobra.ExactArgs(1),
	}
	getAnnotation := addAnnotationFlag(command)
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		return client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Delete(arguments[0]) }, getAnnotation())
	})
	return command
}
