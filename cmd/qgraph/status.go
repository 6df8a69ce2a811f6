package main

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show servers, shard health, pending attempts and rebalancing progress",
		Long:  "Show servers, shard health, pending attempts and rebalancing progress.\nThe command fails only if no server at --address answers.",
		Args:  cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	asJSON := command.Flags().Bool("json", false, "print the complete report as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		caller, err := connection.newCaller()
		if err != nil {
			return err
		}
		report, err := caller.Collect(command.Context(), connection.addresses...)
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(report)
		}
		_, err = io.WriteString(command.OutOrStdout(), cmdline.BindAddress(report.FormatText(), listConnectionArguments(command)))
		return err
	}
	return command
}
