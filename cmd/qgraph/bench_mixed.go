package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedbench"
)

func newMixedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mixed",
		Short: "Search for performance cliffs with applications that are drawn from seeds",
		Long: `Run the application of each seed beside regional reassignments at half of the cluster's capacity. Report
each kind of transaction that is refused, starves, or has a p99 of over 20 times its idle latency.`,
		Args: cobra.NoArgs,
	}
	options, flags := mixedbench.NewOptions(), command.Flags()
	flags.Uint64Var(&options.FirstSeed, "seed", options.FirstSeed, "seed of the first application")
	flags.IntVar(&options.SeedCount, "seeds", options.SeedCount, "number of consecutive seeds, which run on one cluster")
	flags.Float64Var(&options.Capacity, "capacity", 0, "the cluster's highest rate of reassignments (default: measure it)")
	execute := addApplicationFlags(command, &options, (*mixedbench.Report).FormatSummary)
	command.RunE = func(*cobra.Command, []string) error { return execute() }
	return command
}

func newScenariosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenarios [NAME...]",
		Short: "Measure how wide views, slow clients, large updates and overload disturb other transactions",
		Long: `Run writers of busy objects without and with a disturbance, beside regional reassignments. Without NAME, run
every scenario: ` + strings.Join(mixedbench.ListScenarioNames(), ", ") + ".",
		ValidArgs: mixedbench.ListScenarioNames(),
	}
	options := mixedbench.NewOptions()
	rate := command.Flags().Float64("rate", 1000, "reassignments per second")
	execute := addApplicationFlags(command, &options, (*mixedbench.Report).FormatScenarios)
	command.RunE = func(_ *cobra.Command, names []string) (err error) {
		if !(*rate >= 1 && *rate <= 1e7) {
			return fmt.Errorf("--rate (%g) must be between 1 and 10,000,000 per second", *rate)
		}
		if options.Scenarios, err = mixedbench.FindScenarios(names); err != nil {
			return err
		}
		options.Capacity = 2 * *rate
		return execute()
	}
	return command
}

// addApplicationFlags adds the flags that seeds and scenarios share. The returned function runs the benchmark.
func addApplicationFlags(command *cobra.Command, options *mixedbench.Options, formatText func(*mixedbench.Report) string) func() error {
	flags, runOnCluster := command.Flags(), addBenchClusterFlags(command, &options.Options)
	setDefault(flags, "latency", "0.5ms")
	flags.BoolVar(&options.Settle, "settle", false, "first run reassignments until automatic placement has settled")
	flags.DurationVar(&options.WarmUp, "warm-up", options.WarmUp, "time under load before each measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "time of each measurement")
	flags.StringVar(&options.KeyPrefix, "key-prefix", options.KeyPrefix, "start of every key")
	asJSON := flags.Bool("json", false, "print the report as JSON")

	execute := func() error {
		var printErr error
		options.OnSeed = func(result *mixedbench.SeedResult) {
			if *asJSON {
				command.PrintErrln("finished seed", result.Application.Seed)
			} else if printErr == nil {
				_, printErr = fmt.Fprintln(command.OutOrStdout(), result.FormatText())
			}
		}
		report, err := mixedbench.Execute(command.Context(), *options)
		if err != nil {
			return err
		}
		return errors.Join(printErr, printJSONOrText(command, *asJSON, report, formatText), report.Verify())
	}
	return func() error {
		if err := cmp.Or(checkClusterChoice(flags), options.Validate()); err != nil {
			return err
		}
		return runOnCluster(execute)
	}
}

// addBenchClusterFlags adds the flags that select a benchmark's cluster. The returned function points options at
// the existing cluster or at a new local one, calls execute, and stops the local cluster.
func addBenchClusterFlags(command *cobra.Command, options *bench.Options) func(execute func() error) error {
	flags, connection := command.Flags(), addConnectionFlags(command)
	address := command.PersistentFlags().Lookup("address")
	address.Usage, address.DefValue = "`HOST:PORT` of a server of an existing cluster (default: start a local one)", "[]"
	getConfig := addSecurableClusterFlags(command)
	setDefault(flags, "base-port", "0")
	setDefault(flags, "servers", "5")
	cpuList := flags.String("pin-servers", "", "confine the local servers to the cores in `LIST`, such as 0-15")
	return func(execute func() error) (err error) {
		if address.Changed {
			if options.Client, err = connection.newClientConfig(); err != nil {
				return err
			}
			if options.Caller, err = connection.newCaller(); err != nil {
				return err
			}
			return execute()
		}
		config, err := getConfig()
		if err != nil {
			return err
		}
		config.CPUList, config.EnableFaults = *cpuList, config.EnableFaults || options.Fault.Kind == bench.FaultCut
		if err := startLocalCluster(command, config, options); err != nil {
			return err
		}
		return errors.Join(execute(), options.Local.Stop())
	}
}

func printJSONOrText[Report any](command *cobra.Command, asJSON bool, report Report, formatText func(Report) string) error {
	if asJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), formatText(report))
	return err
}
