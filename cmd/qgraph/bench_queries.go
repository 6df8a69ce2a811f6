package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/querybench"
)

func newQueriesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "queries",
		Short: "Measure pages and counts of many shipments, and a list beside the writers of its objects",
		Long: `Load shipments under the key prefix querybench/ into two indexes, and time each kind of query. Then read the first
page of "unassigned, due in two hours, soonest first" while others edit, assign and unassign its shipments.`,
		Args: cobra.NoArgs,
	}
	cluster, flags := bench.NewOptions(bench.Regional), command.Flags()
	runOnCluster := addBenchClusterFlags(command, &cluster)
	var options querybench.Options
	flags.IntVar(&options.ShipmentCount, "shipments", 2_000_000, "the number of shipments")
	flags.BoolVar(&options.SkipsLoad, "skip-load", false, "use the shipments of an earlier run")
	flags.IntVar(&options.PageSize, "page-size", 50, "the limit of each page")
	flags.Float64Var(&options.WriteRate, "write-rate", 500, "writes per second")
	flags.Float64Var(&options.ListRate, "list-rate", 20, "first pages per second")
	flags.DurationVar(&options.Duration, "duration", 12*time.Second, "time of each measurement")
	command.RunE = func(*cobra.Command, []string) error {
		if err := cmp.Or(checkClusterChoice(flags), options.Validate()); err != nil {
			return err
		}
		return runOnCluster(func() error {
			options.Client, options.Output = cluster.Client, command.OutOrStdout()
			return querybench.Run(command.Context(), options)
		})
	}
	return command
}
