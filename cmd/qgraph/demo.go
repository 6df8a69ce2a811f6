package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/workload"
	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a local cluster with a fleet and live reassignments",
		Long: `Start a local cluster, load a fleet of 2,500 trucks, and move shipments between them until --duration
has passed or SIGINT arrives. Then check that every shipment is on exactly one truck.
Kill any two of the listed servers meanwhile: the reassignments continue.`,
		Args: cobra.NoArgs,
	}
	options, flags := workload.NewOptions(workload.Reassign), command.Flags()
	options.DataSet.Fleet, _ = fleet.FindPreset("tiny")
	options.DataSet.HasReferences, options.KeyPrefix, options.WarmUp, options.Live = true, "", 0, true
	getConfig := addLocalClusterFlags(command)
	flags.Float64Var(&options.Rate, "rate", 200, "reassignments per second")
	flags.DurationVar(&options.Duration, "duration", time.Hour, "time to run")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := getConfig()
		if err != nil {
			return err
		}
		if err := startLocalCluster(command, config, &options); err != nil {
			return err
		}
		servers := options.Local.GetServers()
		for _, server := range servers {
			command.PrintErrf("  %s  address %s  pid %d\n", server.ID, server.Address, server.PID)
		}
		command.PrintErrf("ready: status page http://%s/\n", servers[0].HTTPAddress)
		return errors.Join(executeWorkload(command, options, false), options.Local.Stop())
	}
	return command
}
