package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init [HOST:PORT...]",
		Short: "Create a cluster from running servers",
		Long: `Create a cluster from running servers, and wait until every shard serves.
List every server, as arguments or in --address, by an address at which the others and all clients reach it.
If the servers already form a cluster, nothing changes, so every machine may run the same command at the
same time. If the command is interrupted, run it again.`,
		Example: "  qgraph init db1:7400 db2:7400 db3:7400 db4:7400 db5:7400",
	}
	connection := addConnectionFlags(command)
	var config bootstrap.InitConfig
	addShapeFlags(command, &config.ShardCount, &config.FaultTolerance)
	timeout := command.Flags().Duration("timeout", 2*time.Minute, "how long to wait for the servers")
	command.RunE = func(command *cobra.Command, addresses []string) (err error) {
		if config.Addresses = addresses; len(addresses) == 0 {
			config.Addresses = connection.addresses
		}
		isUnlisted := func(address string) bool { return !slices.Contains(connection.addresses, address) }
		if !slices.ContainsFunc(config.Addresses, isUnlisted) {
			config.RelatedAddresses = connection.addresses
		} else if err := refuseFlags(command.Flags(), "unless it lists every server in the arguments", "address"); err != nil {
			return err
		}
		if config.Caller, err = connection.newCaller(); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout %s expired", *timeout))
		defer cancel()
		_, isNew, err := bootstrap.Init(ctx, config)
		if err != nil {
			return err
		}
		if !isNew {
			command.PrintErrln("the cluster already exists; nothing was changed")
		}
		report, err := config.Caller.WaitUntil(ctx, config.Addresses, (*status.Report).CheckReady)
		if err != nil {
			return err
		}
		if err := checkShapeFlags(command.Flags(), report); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "ready: cluster %s has %d servers and %d shards, and survives %d failed servers\n",
			report.ClusterID, len(report.Servers), report.Shards.Total, report.FaultTolerance)
		return err
	}
	return command
}

// checkShapeFlags fails if a flag of addShapeFlags asks for another value than the cluster of report has.
func checkShapeFlags(flags *pflag.FlagSet, report *status.Report) error {
	checkFlag := func(name string, actual int) error {
		if requested, _ := flags.GetInt(name); flags.Changed(name) && requested != actual {
			return fmt.Errorf("--%s is %d, but the existing cluster has %d, which cannot change", name, requested, actual)
		}
		return nil
	}
	return errors.Join(checkFlag("shards", report.Shards.Total), checkFlag("fault-tolerance", int(report.FaultTolerance)))
}

// addShapeFlags defines the settings that are fixed when a cluster is created.
func addShapeFlags(command *cobra.Command, shardCount, faultTolerance *int) {
	command.Flags().IntVar(shardCount, "shards", keyspace.DefaultShardCount, "number of shards of a new cluster")
	command.Flags().IntVar(faultTolerance, "fault-tolerance", bootstrap.DefaultFaultTolerance,
		"failed servers `F` that a new cluster survives; each object has 2F+1 replicas")
}
