package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/testing/chaos"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

func newChaosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Check the promises under load and injected faults",
		Long: `Start a local cluster, run workloads while faults are injected, and check what the clients saw.
Prints one row per promise, and exits non-zero if one was broken. With --address, use that cluster
and inject nothing; the workloads leave their objects under chaos/.

Faults: ` + strings.Join(chaos.ListFaults(), ", ") + ".\nWorkloads: " + strings.Join(invariants.ListWorkloads(), ", ") + ".",
		Args: cobra.NoArgs,
	}
	connection, getClusterConfig := addConnectionFlags(command), addLocalClusterFlags(command)
	config, flags := addChaosFlags(command), command.Flags()
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkClusterChoice(flags); err != nil {
			return err
		}
		if flags.Changed("address") {
			if config.Client, err = connection.newClientConfig(); err == nil {
				config.Caller, err = connection.newCaller()
			}
		} else if config.Cluster, err = getClusterConfig(); !flags.Changed("base-port") {
			config.Cluster.BasePort = 0
		}
		if err == nil && config.OutputDirectory == "" {
			config.OutputDirectory, err = os.MkdirTemp(".", "chaos-")
		}
		if err != nil {
			return err
		}
		if !flags.Changed("seed") {
			config.Seed = uint64(rand.Uint32())
		}
		config.Progress = command.ErrOrStderr()
		report, err := chaos.Run(command.Context(), *config)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%sseed %d; the history, report and timeline are in %s\n", report.Format(), config.Seed, config.OutputDirectory)
		return errors.Join(report.Err(), err)
	}
	command.AddCommand(newChaosCheckCommand())
	return command
}

func addChaosFlags(command *cobra.Command) *chaos.Config {
	config, flags := new(chaos.Config), command.Flags()
	flags.DurationVar(&config.Duration, "duration", chaos.DefaultDuration, "time for which the load runs and new faults start")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the fault schedule (default: random)")
	flags.StringSliceVar(&config.Faults, "faults", nil, "kinds of fault to inject (default: all)")
	flags.StringSliceVar(&config.Load.Workloads, "workloads", nil, "workloads to run (default: all)")
	flags.Float64Var(&config.Rate, "rate", chaos.DefaultRate, "requests per second")
	flags.IntVar(&config.ClientCount, "clients", chaos.DefaultClientCount, "number of clients, each with its own cache and connection")
	flags.IntVar(&config.Load.GroupCount, "groups", chaos.DefaultGroupCount, "independent groups of keys per workload; fewer cause more conflicts")
	flags.BoolVar(&config.UsesCalls, "calls", false,
		"also use function calls, and redeploy their function under load; needs Go and qgraph's source")
	flags.BoolVar(&config.UsesIndexes, "indexes", false, "also keep indexes on the objects, rebuild some under load, and compare each with its recomputation")
	flags.BoolVar(&config.DisableWatches, "no-watches", false, "run no watchers")
	flags.BoolVar(&config.DisableFeed, "no-changes", false, "neither enable nor read the change feed")
	flags.BoolVar(&config.BacksUp, "backup", false, "also run a continuous backup, and check its state at 20 random times")
	flags.DurationVar(&config.StallLimit, "stall-limit", chaos.DefaultStallLimit, "longest time for which healthy shards may fail to commit")
	flags.StringVar(&config.OutputDirectory, "output", "", "directory `DIR` for the history, report and timeline (default: a new one in the current directory)")
	flags.StringVar(&config.Load.Prefix, "shared-prefix", "", "unused key prefix that several runs share; check their histories together with \"chaos check\"")
	flags.Uint32Var(&config.RecorderNumber, "recorder", 0, "number of this run among those with one --shared-prefix")
	return config
}

func newChaosCheckCommand() *cobra.Command {
	var options history.Options
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Merge history files and check that they are strictly serializable",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.MaxClockSkew < 0 {
				return fmt.Errorf("--max-clock-skew is %v, expected 0 or more", options.MaxClockSkew)
			}
			merged, err := history.ReadFiles(paths...)
			if err != nil {
				return err
			}
			result := history.Check(merged, options)
			return errors.Join(result.Err(), json.NewEncoder(command.OutOrStdout()).Encode(result))
		},
	}
	command.Flags().DurationVar(&options.MaxClockSkew, "max-clock-skew", 0, "bound on the difference between the clocks of the machines that wrote the files")
	return command
}
