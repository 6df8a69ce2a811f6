package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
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
		newWorkloadCommand(bench.Reassign, "Move shipments between trucks and update a depot; 5% use a hot depot"),
		newWorkloadCommand(bench.Regional, "Reassign between the trucks of one depot; one in ten shipments changes depot"),
		newWorkloadCommand(bench.Hot, "Reassign, with one depot in every transaction"),
		newWorkloadCommand(bench.Board, "Reassign, with traversals, watching clients and position writes"),
		newWorkloadCommand(bench.Churn, "Create, delete and scan objects of 64 B to 64 KiB, with some 1,000-object writes"),
		newWorkloadCommand(bench.Soak, "Create and delete objects with idempotency keys for an hour, and print a timeline"),
		newMixedCommand(),
		newScenariosCommand(),
		newOverloadCommand(),
		newJobsCommand(),
		newQueriesCommand(),
		newMergeCommand(),
	)
	return command
}

func newWorkloadCommand(name, description string) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	options, flags := bench.NewOptions(name), command.Flags()
	runOnCluster := addBenchClusterFlags(command, &options)
	addLoadFlags(flags, &options)
	addStepFlags(flags, &options)
	if bench.UsesFleet(name) {
		addFleetFlags(flags, &options)
		addFaultFlags(flags, &options.Fault)
	}
	if name == bench.Regional {
		addRegionalFlags(flags, &options)
	}
	if name == bench.Board || name == bench.Regional {
		addBoardFlags(flags, &options)
	}
	asJSON := flags.Bool("json", false, "print the report as JSON, with a timeline and histograms")
	profilePath := flags.String("cpu-profile", "", "write a CPU profile of the driver to `FILE`")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkWorkloadFlags(flags, options); err != nil {
			return err
		}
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
		defer func() { err = errors.Join(err, stopProfile()) }()
		return runOnCluster(func() error { return executeWorkload(command, options, *asJSON) })
	}
	return command
}

// checkWorkloadFlags refuses the flags that other flags leave without effect.
func checkWorkloadFlags(flags *pflag.FlagSet, options bench.Options) error {
	err := checkClusterChoice(flags)
	if flags.Changed("rate") && options.Rate > 0 {
		err = cmp.Or(err, refuseFlags(flags, "with a positive --rate", "concurrency"))
	}
	if options.Fault.Kind == "" {
		err = cmp.Or(err, refuseFlags(flags, "without --fault", "fault-at", "fault-duration", "fault-count", "fault-servers"))
	}
	if options.Workload == bench.Hot {
		err = cmp.Or(err, refuseFlags(flags, "on a workload with one depot", "hot-fraction", "hot-uniform", "hot-period"))
	}
	if flags.Changed("fault-servers") {
		err = cmp.Or(err, refuseFlags(flags, "with --fault-servers", "fault-count"))
	}
	return err
}

// setDefault changes the default of a flag that another command shares.
func setDefault(flags *pflag.FlagSet, name, value string) {
	flag := flags.Lookup(name)
	if err := flag.Value.Set(value); err != nil {
		panic(err)
	}
	flag.DefValue = value
}

func addLoadFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Float64Var(&options.Rate, "rate", options.Rate, "transactions per second, in an open loop with Poisson arrivals (0: a closed loop)")
	flags.IntVar(&options.Concurrency, "concurrency", options.Concurrency, "transactions in flight, in a closed loop")
	flags.IntVar(&options.ClientCount, "clients", options.ClientCount, "clients, each with its own connection and cache")
	flags.Var((*byteSize)(&options.CacheBytes), "client-cache", "cache per client (default: a share of 2GiB, at most 128MiB)")
	flags.DurationVar(&options.ClientRoundTrip, "client-round-trip", 0, "extra round trip between each client and its server, such as 30ms")
	flags.BoolVar(&options.Settle, "settle", false, "before the warm-up, run the load until automatic placement has settled")
	flags.DurationVar(&options.SettleTimeout, "settle-timeout", options.SettleTimeout, "longest time for --settle")
	flags.DurationVar(&options.WarmUp, "warm-up", options.WarmUp, "time under load before the measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "time of the measurement")
	flags.Float64Var(&options.WideRate, "wide-rate", options.WideRate, "transactions per second that read and write 1,000 objects")
	flags.IntVar(&options.MaxInFlight, "max-in-flight", options.MaxInFlight, "unfinished transactions beyond which an arrival is a miss")
	flags.BoolVar(&options.Live, "live", false, "print each second's figures to standard error")
}

func addStepFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.StringSliceVar(&options.Steps, "steps", options.Steps, "steps to perform")
	flags.Var(&options.Part, "part", "do share I of N of a step; combine the reports with \"qgraph bench merge\"")
	flags.Func("start-at", "start the warm-up at this Unix `TIME` in seconds, so that parts run together", func(text string) error {
		sinceEpoch, err := time.ParseDuration(text + "s")
		options.StartAt = time.Unix(0, sinceEpoch.Nanoseconds())
		return err
	})
	flags.StringVar(&options.StartSignal, "start-signal", "", "start the warm-up once all parts with this `NAME`, which must be new, are ready")
	flags.StringVar(&options.KeyPrefix, "key-prefix", options.KeyPrefix, "start of every key")
	flags.IntVar(&options.BulkConcurrency, "bulk-concurrency", options.BulkConcurrency, "transactions in flight in the load and check steps")
}

func addFleetFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Func("fleet", "`NAME` of the data set: tiny (2,500 trucks), small (25,000; the default), large (250,000) or full (250,000 and 400 million objects)",
		func(name string) (err error) {
			if flags.Changed("shipments") {
				return errors.New("--fleet must precede --shipments")
			}
			options.DataSet.Fleet, err = fleet.FindPreset(name)
			return err
		})
	flags.Func("shipments", "`COUNT` of shipments, instead of that of the preceding --fleet", func(text string) (err error) {
		options.DataSet.Shipments, err = strconv.ParseInt(text, 10, 64)
		return err
	})
	flags.BoolVar(&options.DataSet.HasReferences, "references", options.DataSet.HasReferences, "load references between depots, trucks and shipments, which board needs")
	flags.BoolVar(&options.Counters, "counters", false, "change trucks and depots with server-evaluated operations")
	flags.BoolVar(&options.Call, "call", false, "reassign with a deployed function; needs Go and qgraph's source")
	flags.BoolVar(&options.WarmCache, "warm-cache", false, "let each client read the whole fleet before the warm-up")
	flags.BoolVar(&options.JSONValues, "json-values", false, "decode and encode each changed value, instead of editing it")
	flags.Float64Var(&options.HotFraction, "hot-fraction", options.HotFraction, "fraction of reassignments that choose one of 50 hot depots")
	flags.BoolVar(&options.HotUniform, "hot-uniform", false, "choose among the hot depots uniformly, not by Zipf(1.0)")
	flags.DurationVar(&options.Timeout, "deadline", options.Timeout, "time after which a reassignment is a miss (0: none)")
	flags.DurationVar(&options.HotPeriod, "hot-period", options.HotPeriod, "time between moves of the hot set (0: never)")
}

func addRegionalFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Float64Var(&options.TransferFraction, "transfer-fraction", options.TransferFraction, "fraction of transactions that move a shipment to another depot")
	flags.Float64Var(&options.TruckTransferFraction, "truck-transfer-fraction", options.TruckTransferFraction, "fraction of transactions that move a truck to another depot")
	flags.BoolVar(&options.DataSet.HasGroups, "groups", false, "declare each depot's objects as a group, instead of relying on automatic placement")
	flags.BoolVar(&options.SingleDepot, "single-depot", false, "use one depot and its trucks in every transaction")
	flags.BoolVar(&options.Dispatchers, "dispatchers", false, "let the --watchers of a depot make its reassignments")
}

func addFaultFlags(flags *pflag.FlagSet, fault *bench.Fault) {
	flags.StringVar(&fault.Kind, "fault", "", "kill, pause or cut (off) local servers during the measurement; external: only report on --fault-servers")
	flags.DurationVar(&fault.At, "fault-at", fault.At, "time from the start of the measurement to the fault")
	flags.DurationVar(&fault.Duration, "fault-duration", 0, "time until the servers return (default: not during the measurement)")
	flags.IntVar(&fault.Count, "fault-count", fault.Count, "number of servers that fail; the leader of depot 0 is spared")
	flags.StringSliceVar(&fault.Servers, "fault-servers", nil, "names of the servers that fail, instead of --fault-count")
}

func addBoardFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Float64Var(&options.ViewRate, "view-rate", options.ViewRate, "read-only traversals per second")
	flags.IntVar(&options.MaxViewDepots, "view-depots", options.MaxViewDepots, "a traversal covers 1 to this many depots, of about 113 objects each")
	flags.Float64Var(&options.PositionRate, "position-rate", options.PositionRate, "one-object writes per second")
	flags.IntVar(&options.WatcherCount, "watchers", options.WatcherCount, "clients that each watch one depot, its trucks and their shipments")
	flags.BoolVar(&options.Audit, "audit", options.Audit, "with --fleet tiny, also watch all trucks from one client")
}

// startProfile does nothing if path is empty.
func startProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewWriter(file) // keeps the write error, which pprof drops
	return func() error {
		pprof.StopCPUProfile()
		return errors.Join(buffered.Flush(), file.Close())
	}, pprof.StartCPUProfile(buffered)
}

// startLocalCluster starts a cluster and points options at it. The caller stops options.Local.
func startLocalCluster(command *cobra.Command, config devcluster.Config, options *bench.Options) (err error) {
	if err := options.Validate(); err != nil {
		return err
	}
	command.PrintErrln("starting a local cluster")
	if options.Local, err = startCluster(command, config); err != nil {
		return err
	}
	options.Client.Addresses, options.Client.TLS, options.Caller = options.Local.GetAddresses(), options.Local.GetClientTLS(), options.Local.GetCaller()
	options.Latency, options.Jitter, options.Loss = config.Conditions.Latency, config.Conditions.Jitter, config.Conditions.Loss
	return nil
}

func executeWorkload(command *cobra.Command, options bench.Options, asJSON bool) error {
	options.Progress = command.ErrOrStderr()
	report, err := bench.Execute(command.Context(), options)
	if report == nil {
		return err
	}
	return errors.Join(err, printReport(command, report, asJSON))
}

// printReport returns an error if an invariant is violated.
func printReport(command *cobra.Command, report *bench.Report, asJSON bool) error {
	return errors.Join(printJSONOrText(command, asJSON, report, (*bench.Report).FormatText), report.Verify())
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON reports of the parts and steps of one benchmark, and check its invariants",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, paths []string) error {
		var merged bench.Report
		for _, path := range paths {
			report, err := bench.ReadReport(path)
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
