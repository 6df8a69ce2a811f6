package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

func newCallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "call NAME KEY [ARGUMENT]",
		Short: "Run a deployed function, and print its result",
		Long: "Run the deployed function NAME as one transaction, on the server that leads the object KEY.\n" +
			"Print its result and a newline, or fail with its error and that error's code.",
		Example: `  qgraph call reassign shipment/9 '{"shipment": "shipment/9", "truck": "truck/2"}'`,
		Args:    cobra.RangeArgs(2, 3),
	}
	flags := command.Flags()
	usesStdin := flags.Bool("stdin", false, "read the argument from standard input")
	isRaw := flags.Bool("raw", false, "print the exact bytes without a newline, even on a terminal")
	idempotencyKey := flags.String("idempotency-key", "", "commit at most once for `KEY`; a repeat prints the same result")
	getAnnotation := addAnnotationFlag(command)
	var argument []byte
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		switch {
		case *usesStdin && len(arguments) == 3:
			err = fmt.Errorf("pass ARGUMENT or --stdin, not both; usage: %s", command.UseLine())
		case *usesStdin: // one byte past the limit is enough for Call to refuse the argument
			argument, err = io.ReadAll(io.LimitReader(command.InOrStdin(), function.MaxArgumentBytes+1))
		case len(arguments) == 3:
			argument = []byte(arguments[2])
		}
		return err
	}
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		options := []qgraph.TxOption{getAnnotation()}
		if flags.Changed("idempotency-key") {
			options = append(options, qgraph.WithIdempotencyKey(*idempotencyKey))
		}
		result, err := client.Call(ctx, arguments[0], arguments[1], argument, options...)
		switch output, code := command.OutOrStdout(), function.GetCode(err); {
		case code != "":
			err = fmt.Errorf("%s: %s", code, strings.TrimPrefix(err.Error(), "qgraph: "))
		case err != nil:
		case *isRaw:
			output, _ = getRawOutput(output)
			_, err = output.Write(result)
		case len(result) > 0:
			_, err = fmt.Fprintf(output, "%s\n", result)
		}
		return err
	})
	return command
}
