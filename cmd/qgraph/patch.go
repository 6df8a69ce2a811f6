package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newPatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "patch KEY PATCH",
		Short: "Edit an object's JSON value, and keep its references",
		Long: "Apply a JSON Patch (RFC 6902) to an object's value, in one transaction. The references, the counters and the rest of the value stay. " +
			"If PATCH is -, it is read from standard input.",
		Example: "  qgraph get --json --with-version shipment/9\n" +
			`  qgraph patch shipment/9 '[{"op": "replace", "path": "/status", "value": "open"}]' --if-version vtwz5z-30`,
		Args: cobra.ExactArgs(2),
	}
	expectedVersion := command.Flags().String("if-version", "", "fail unless the object still has `VERSION`, as get --with-version, the status page and the HTTP API show it")
	getAnnotation := addAnnotationFlag(command)
	var text []byte
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		text = []byte(arguments[1])
		if arguments[1] == "-" {
			if text, err = io.ReadAll(io.LimitReader(command.InOrStdin(), keyspace.MaxWrittenBytes+1)); err != nil {
				return err
			} else if len(text) > keyspace.MaxWrittenBytes {
				return fmt.Errorf("the patch has over %d bytes", keyspace.MaxWrittenBytes)
			}
		}
		_, err = jsonedit.ParsePatch(text)
		return err
	}
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		return client.Update(ctx, func(tx *qgraph.Tx) error {
			object, err := tx.Get(arguments[0])
			if err != nil {
				return err
			}
			if version := formatVersion(tx, object); command.Flags().Changed("if-version") && version != *expectedVersion {
				return fmt.Errorf("%q has version %s, expected %q; nothing was changed", object.Key, version, *expectedVersion)
			}
			return qgraph.PatchJSON(tx, object.Key, text)
		}, getAnnotation())
	})
	return command
}

func formatVersion(tx *qgraph.Tx, object qgraph.Object) string {
	return txn.GetVersionEpoch((*txn.Tx)(tx)).FormatVersion(txn.Reinterpret[txn.Object](object))
}
