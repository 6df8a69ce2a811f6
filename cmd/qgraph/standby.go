package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/standby"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

func newStandbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "standby",
		Short: "Keep a second cluster ready to replace this one",
		Long: "Keep a second cluster ready to replace this one. `qgraph cluster promote` makes the standby the primary.\n" +
			"The credential needs the admin right in both clusters.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	addSubcommand := func(subcommand *cobra.Command, run func(*cobra.Command, *standby.Cluster) error) {
		if subcommand.Args == nil {
			subcommand.Args = cobra.NoArgs
		}
		subcommand.RunE = func(subcommand *cobra.Command, _ []string) error {
			target, err := connection.connectCluster(subcommand.Context(), connection.addresses)
			if err != nil {
				return err
			}
			defer target.Close()
			return run(subcommand, target)
		}
		command.AddCommand(subcommand)
	}
	addSubcommand(newStandbyInitCommand(connection))
	addSubcommand(&cobra.Command{
		Use:   "follow",
		Short: "Apply the primary's changes to the standby, until interrupted",
		Long: "Seed the standby at --address, and apply its primary's changes, until interrupted. Run it as a service. After a\n" +
			"planned switch it continues in the other direction. A second process waits, and takes over if the first fails.",
	}, func(command *cobra.Command, target *standby.Cluster) error {
		return standby.Follow(command.Context(), target, func(message string) {
			command.PrintErrln(time.Now().UTC().Format(time.RFC3339), message)
		})
	})
	addSubcommand(newStandbyLostCommand(connection))
	addSubcommand(newStandbyForgetCommand())
	return command
}

func newStandbyInitCommand(connection *connectionFlags) (*cobra.Command, func(*cobra.Command, *standby.Cluster) error) {
	command := &cobra.Command{
		Use:   "init --primary HOST:PORT",
		Short: "Make an empty cluster a standby",
		Long: "Make the empty cluster at --address a standby, and enable its primary's change feed. From then on it refuses\n" +
			"applications. `qgraph standby follow` replaces its indexes, functions, roles and consumers with the primary's.",
	}
	primaryAddresses := command.Flags().StringSlice("primary", nil, "`HOST:PORT` of a server of the primary; repeat it or separate by commas for several")
	discardsData := command.Flags().Bool("discard-data", false, "accept a fenced cluster or a standby, and delete all its objects")
	return command, func(command *cobra.Command, target *standby.Cluster) error {
		if len(*primaryAddresses) == 0 {
			return fmt.Errorf("--primary is missing; usage: %s", command.UseLine())
		}
		primary, err := connection.connectCluster(command.Context(), *primaryAddresses)
		if err != nil {
			return fmt.Errorf("connect to --primary: %w", err)
		}
		defer primary.Close()
		if err := standby.Initialize(command.Context(), target, primary, *discardsData); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "cluster %016x is a standby of cluster %016x; keep `%s` running\n", target.ID, primary.ID,
			cmdline.Format(connection.addresses, "standby", "follow"))
		return err
	}
}

func newStandbyLostCommand(connection *connectionFlags) (*cobra.Command, func(*cobra.Command, *standby.Cluster) error) {
	command := &cobra.Command{
		Use:   "lost",
		Short: "Print the transactions that an unplanned promotion has lost",
		Long: "Print the transactions that the promoted cluster at --address lacks, as `qgraph changes` does. They come from\n" +
			"its former primary, which must run again, so save them before you make that a standby.",
	}
	p := new(changePrinter)
	command.Flags().StringVar(&p.options.After, "after", "", "start after this `CURSOR` of the former primary instead, or at earliest")
	command.Flags().BoolVar(&p.asJSON, "json", false, "print one JSON line per transaction")
	return command, func(command *cobra.Command, target *standby.Cluster) error {
		succession, err := standby.FindFormerPrimary(command.Context(), target)
		if err != nil {
			return err
		}
		if p.options.After = cmp.Or(p.options.After, succession.LastCursor); p.options.After == "" {
			return fmt.Errorf("cluster %016x was no standby of cluster %016x, and so has no cursor of it; add --after earliest, or a cursor", target.ID, succession.Former.Id)
		}
		former := *connection
		former.addresses = succession.Former.Addresses
		client, err := former.connect(session.WithMaintenance(command.Context(), succession.Former.Id))
		if err != nil {
			return err
		}
		defer client.Close()
		p.output = command.OutOrStdout()
		return p.printFeed(command.Context(), client)
	}
}

func newStandbyForgetCommand() (*cobra.Command, func(*cobra.Command, *standby.Cluster) error) {
	return &cobra.Command{
			Use:   "forget [CLUSTER_ID]",
			Short: "Declare that a former primary never returns",
			Long: "Declare that a former primary of the cluster at --address never returns. That ends the attempts to fence it, and\n" +
				"their alert. If `qgraph status` warns of several, name one.",
			Args: cobra.MaximumNArgs(1),
		}, func(command *cobra.Command, target *standby.Cluster) error {
			argument := cmp.Or(command.Flags().Arg(0), "0")
			formerID, err := strconv.ParseUint(argument, 16, 64)
			if err != nil {
				return fmt.Errorf("CLUSTER_ID is %q, expected 16 hexadecimal digits", argument)
			}
			if formerID, err = standby.ForgetFormerPrimary(command.Context(), target, formerID); err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "forgot cluster %016x; never start its servers with their data again\n", formerID)
			}
			return err
		}
}

// connectCluster fails if addresses lead to several clusters. The caller closes the result.
func (c *connectionFlags) connectCluster(ctx context.Context, addresses []string) (*standby.Cluster, error) {
	caller, err := c.newCaller()
	if err != nil {
		return nil, err
	}
	layout, err := caller.FetchLayout(ctx, addresses...)
	if err != nil {
		return nil, err
	}
	return standby.Connect(ctx, session.Config{Addresses: addresses, TLS: caller.Options.TLS, ReloadTLS: c.reloadTLS, Token: c.token, ClusterID: layout.ClusterId})
}
