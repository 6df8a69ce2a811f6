package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph/internal/cluster"
	"github.com/dalmoor-freight/qgraph/internal/workload"
	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a benchmark and check its invariants",
		Long: `Run a benchmark on a new local cluster or, with --address, on an existing one, where it overwrites
keys that start with --key-prefix. The exit status is non-zero if an invariant is violated.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newWorkloadCommand(workload.Reassign, "Move shipments between trucks and update a depot; 5% use a hot depot"),
		newWorkloadCommand(workload.Hot, "Reassign, with one depot in every transaction"),
		newWorkloadCommand(workload.Board, "Reassign, with traversals, watching clients and position writes"),
		newWorkloadCommand(workload.Churn, "Create, delete and scan objects of 64 B to 64 KiB, with some 1,000-object writes"),
		newMergeCommand(),
	)
	return command
}

func newWorkloadCommand(name, description string) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	options, flags := workload.NewOptions(name), command.Flags()
	connection := addConnectionFlags(command)
	address := command.PersistentFlags().Lookup("address")
	address.Usage, address.DefValue = "`HOST:PORT` of a server of an existing cluster (default: start a local one)", "[]"
	getConfig := addSecurableClusterFlags(command)
	setDefault(flags, "base-port", "0")
	setDefault(flags, "servers", "5")
	cpuList := flags.String("pin-servers", "", "confine the local servers to the cores in `LIST`, such as 0-15")
	addLoadFlags(flags, &options)
	addStepFlags(flags, &options)
	if name != workload.Churn {
		addFleetFlags(flags, &options)
		addFaultFlags(flags, &options.Fault)
	}
	if name == workload.Board {
		addBoardFlags(flags, &options)
	}
	asJSON := flags.Bool("json", false, "print the report as JSON, with a timeline and histograms")
	profilePath := flags.String("cpu-profile", "", "write a CPU profile of the driver to `FILE`")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if flags.Changed("concurrency") && !flags.Changed("rate") {
			options.Rate = 0
		}
		if options.Rate == 0 && !flags.Changed("clients") {
			options.ClientCount = max(1, min(options.ClientCount, options.Concurrency))
		}
		stopProfile, err := startProfile(*profilePath)
		if err != nil {
			return err
		}
		defer stopProfile()
		if address.Changed {
			if options.Client, err = connection.newClientConfig(); err != nil {
				return err
			}
			if options.Caller, err = connection.newCaller(); err != nil {
				return err
			}
			return executeWorkload(command, options, *asJSON)
		}
		config, err := getConfig()
		if err != nil {
			return err
		}
		config.CPUList, config.EnableFaults = *cpuList, config.EnableFaults || options.Fault.Kind == workload.FaultCut
		if err := startLocalCluster(command, config, &options); err != nil {
			return err
		}
		return errors.Join(executeWorkload(command, options, *asJSON), options.Local.Stop())
	}
	return command
}

// setDefault changes the default of a flag that another command shares.
func setDefault(flags *pflag.FlagSet, name, value string) {
	flag := flags.Lookup(name)
	if err := flag.Value.Set(value); err != nil {
		panic(err)
	}
	flag.DefValue = value
}

func addLoadFlags(flags *pflag.FlagSet, options *workload.Options) {
	flags.Float64Var(&options.Rate, "rate", options.Rate, "transactions per second, in an open loop with Poisson arrivals (0: a closed loop)")
	flags.IntVar(&options.Concurrency, "concurrency", options.Concurrency, "transactions in flight, in a closed loop")
	flags.IntVar(&options.ClientCount, "clients", options.ClientCount, "clients, each with its own connection and cache")
	flags.Var((*byteSize)(&options.CacheBytes), "client-cache", "cache per client (default: a share of 2GiB, at most 128MiB)")
	flags.DurationVar(&options.ClientRoundTrip, "client-round-trip", 0, "extra round trip between each client and its server, such as 30ms")
	flags.DurationVar(&options.WarmUp, "warm-up", options.WarmUp, "time under load before the measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "time of the measurement")
	flags.Float64Var(&options.WideRate, "wide-rate", options.WideRate, "transactions per second that read and write 1,000 objects")
	flags.IntVar(&options.MaxInFlight, "max-in-flight", options.MaxInFlight, "unfinished transactions beyond which an arrival is a miss")
	flags.BoolVar(&options.Live, "live", false, "print each second's figures to standard error")
}

func addStepFlags(flags *pflag.FlagSet, options *workload.Options) {
	flags.StringSliceVar(&options.Steps, "steps", options.Steps, "steps to perform")
	flags.Var(&options.Part, "part", "do share I of N of a step; combine the reports with \"qgraph bench merge\"")
	flags.Func("start-at", "start the warm-up at this Unix `TIME` in seconds, so that parts run together", func(text string) error {
		sinceEpoch, err := time.ParseDuration(text + "s")
		options.StartAt = time.Unix(0, sinceEpoch.Nanoseconds())
		return err
	})
	flags.StringVar(&options.KeyPrefix, "key-prefix", options.KeyPrefix, "start of every key")
	flags.IntVar(&options.BulkConcurrency, "bulk-concurrency", options.BulkConcurrency, "transactions in flight in the load and check steps")
}

func addFleetFlags(flags *pflag.FlagSet, options *workload.Options) {
	flags.Func("fleet", "`NAME` of the data set: tiny (2,500 trucks), small (25,000; the default), large (250,000) or full (250,000 and 400 million objects)",
		func(name string) (err error) {
			options.DataSet.Fleet, err = fleet.FindPreset(name)
			return err
		})
	flags.Func("shipments", "`COUNT` of shipments, instead of that of the preceding --fleet", func(text string) (err error) {
		options.DataSet.Shipments, err = strconv.ParseInt(text, 10, 64)
		return err
	})
	flags.BoolVar(&options.DataSet.HasReferences, "references", options.DataSet.HasReferences, "load references between depots, trucks and shipments, which board needs")
	flags.BoolVar(&options.Counters, "counters", false, "change trucks and depots with server-evaluated operations")
	flags.Float64Var(&options.HotFraction, "hot-fraction", options.HotFraction, "fraction of reassignments that choose one of 50 hot depots")
	flags.BoolVar(&options.HotUniform, "hot-uniform", false, "choose among the hot depots uniformly, not by Zipf(1.0)")
	flags.DurationVar(&options.HotPeriod, "hot-period", options.HotPeriod, "time between moves of the hot set (0: never)")
}

func addFaultFlags(flags *pflag.FlagSet, fault *workload.Fault) {
	flags.StringVar(&fault.Kind, "fault", "", "kill, pause or cut (off) local servers during the measurement; external: only report on --fault-servers")
	flags.DurationVar(&fault.At, "fault-at", fault.At, "time from the start of the measurement to the fault")
	flags.DurationVar(&fault.Duration, "fault-duration", 0, "time until the servers return (default: not during the measurement)")
	flags.IntVar(&fault.Count, "fault-count", fault.Count, "number of servers that fail; the leader of depot 0 is spared")
	flags.StringSliceVar(&fault.Servers, "fault-servers", nil, "names of the servers that fail, instead of --fault-count")
}

func addBoardFlags(flags *pflag.FlagSet, options *workload.Options) {
	flags.Float64Var(&options.ViewRate, "view-rate", options.ViewRate, "read-only traversals per second")
	flags.IntVar(&options.MaxViewDepots, "view-depots", options.MaxViewDepots, "a traversal covers 1 to this many depots, of about 113 objects each")
	flags.Float64Var(&options.PositionRate, "position-rate", options.PositionRate, "one-object writes per second")
	flags.IntVar(&options.WatcherCount, "watchers", options.WatcherCount, "clients that each watch one depot, its trucks and their shipments")
	flags.BoolVar(&options.Audit, "audit", options.Audit, "with --fleet tiny, also watch all trucks from one client")
}

// startProfile does nothing if path is empty.
func startProfile(path string) (stop func(), err error) {
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() { pprof.StopCPUProfile(); _ = file.Close() }, pprof.StartCPUProfile(file)
}

// startLocalCluster starts a cluster and points options at it. The caller stops options.Local.
func startLocalCluster(command *cobra.Command, config cluster.Config, options *workload.Options) (err error) {
	if err := options.Validate(); err != nil {
		return err
	}
	command.PrintErrln("starting a local cluster")
	if options.Local, err = cluster.Start(command.Context(), config); err != nil {
		return err
	}
	options.Client.Addresses, options.Client.TLS, options.Caller = options.Local.GetAddresses(), options.Local.GetClientTLS(), options.Local.GetCaller()
	options.Latency, options.Jitter, options.Loss = config.Conditions.Latency, config.Conditions.Jitter, config.Conditions.Loss
	return nil
}

func executeWorkload(command *cobra.Command, options workload.Options, asJSON bool) error {
	workload.ConfigureRuntime()
	options.Progress = command.ErrOrStderr()
	report, err := workload.Execute(command.Context(), options)
	if report == nil {
		return err
	}
	return errors.Join(err, printReport(command, report, asJSON))
}

// printReport returns an error if an invariant is violated.
func printReport(command *cobra.Command, report *workload.Report, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), report.FormatText())
	}
	return errors.Join(err, report.Verify())
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON reports of the parts and steps of one benchmark, and check its invariants",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, paths []string) error {
		var merged workload.Report
		for _, path := range paths {
			report, err := workload.ReadReport(path)
			if err != nil {
				return err
			}
			if err := merged.Merge(report); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return printReport(command, &merged, *asJSON)
	}
	return command
}
