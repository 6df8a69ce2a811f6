package main

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/testing/loadbench"
)

func newOverloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "overload",
		Short: "Offer several times the capacity, and measure goodput, refusals, memory and recovery",
		Args:  cobra.NoArgs,
	}
	factor := command.Flags().Float64("factor", 4, "offered load, as a multiple of the capacity")
	maxQueueDelay := command.Flags().Duration("max-queue-delay", 100*time.Millisecond, "the clients' MaxQueueDelay (0: the default)")
	addCapacityFlags(command, func(options loadbench.Options, _ []string) error {
		return loadbench.MeasureOverload(command.Context(), options, *factor, *maxQueueDelay)
	})
	return command
}

func newJobsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "jobs [NAME...]",
		Short: "Measure how bulk jobs, imports, backups, verify and drains disturb reassignments",
		Long: "Run regional reassignments without and with each job, and the job alone. The jobs are\n" +
			strings.Join(loadbench.ListJobNames(), ", ") + ".\n" +
			"Without NAME, run all but drain, which needs --servers 6 or more.",
		ValidArgs: loadbench.ListJobNames(),
		Args:      cobra.OnlyValidArgs,
	}
	addCapacityFlags(command, func(options loadbench.Options, names []string) error {
		return loadbench.MeasureJobs(command.Context(), options, names)
	})
	return command
}

// addCapacityFlags adds the flags that the benchmarks of package loadbench share, and makes command call measure.
func addCapacityFlags(command *cobra.Command, measure func(options loadbench.Options, arguments []string) error) {
	options, flags := loadbench.NewOptions(), command.Flags()
	runOnCluster := addBenchClusterFlags(command, &options.Options)
	setDefault(flags, "latency", "0.5ms")
	flags.Float64Var(&options.Capacity, "capacity", 0, "the cluster's highest rate of reassignments (default: measure it)")
	flags.Float64Var(&options.Load, "load", options.Load, "the dispatchers' rate, as a fraction of the capacity")
	flags.IntVar(&options.ClientCount, "clients", options.ClientCount, "clients, each with its own connection and cache")
	flags.BoolVar(&options.Settle, "settle", false, "first run reassignments until automatic placement has settled")
	flags.BoolVar(&options.DataSet.HasGroups, "groups", false, "declare each depot's objects as a group")
	flags.BoolVar(&options.Call, "call", false, "reassign with a deployed function; needs Go and qgraph's source")
	flags.DurationVar(&options.WarmUp, "warm-up", options.WarmUp, "time under load before each measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "time of each measurement")
	profilePath := flags.String("cpu-profile", "", "write a CPU profile of the driver to `FILE`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := cmp.Or(checkClusterChoice(flags), options.Validate()); err != nil {
			return err
		}
		options.Output = command.OutOrStdout()
		stopProfile, err := startProfile(*profilePath)
		if err != nil {
			return err
		}
		return errors.Join(runOnCluster(func() error { return measure(options, arguments) }), stopProfile())
	}
}
