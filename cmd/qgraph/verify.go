package main

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/verify"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the replicas of every shard, check indexes, and list dangling references",
		Long: "Compare the replicas of every shard at one log index, check that each moved object is where its forwarding\n" +
			"record says, recompute each ready index from a snapshot, and list references to absent objects. The cluster\n" +
			"keeps serving. The command fails if a check fails or cannot be completed, but not for dangling references.",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	skipReferences := command.Flags().Bool("skip-references", false, "do not check references, which reads every value")
	skipIndexes := command.Flags().Bool("skip-indexes", false, "do not check indexes, which reads every value")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, output := command.Context(), bufio.NewWriter(command.OutOrStdout()) // the last Flush returns any write error
		caller, err := connection.newCaller()
		if err != nil {
			return err
		}
		connected, err := connection.connectSession(ctx, false)
		if err != nil {
			return err
		}
		defer connected.Close()
		pool := &transport.Pool{Token: caller.Token, GetOptions: func() transport.Options { return caller.Options }}
		defer pool.CloseIdle()
		summary, err := verify.Run(ctx, verify.Config{
			Session: connected, Pool: pool, SkipReferences: *skipReferences, SkipIndexes: *skipIndexes,
			Report: func(finding string) {
				_, _ = fmt.Fprintln(output, finding)
				_ = output.Flush()
			},
		})
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(output, "compared %d replicas of %d shards, with %d stored items: %d shards differ, %d are incomplete\n",
			summary.ReplicaCount, summary.ShardCount, summary.ItemCount, summary.DifferingShardCount, summary.IncompleteShardCount)
		if summary.HasCheckedLocations {
			_, _ = fmt.Fprintf(output, "checked %d moved objects: %d are misplaced\n", summary.MovedObjectCount, summary.MisplacedCount)
		}
		if indexes := summary.Indexes; indexes.IndexCount > 0 {
			_, _ = fmt.Fprintf(output, "checked %d indexes, with %d entries: %d differ\n", indexes.IndexCount, indexes.EntryCount, indexes.DifferingCount)
		}
		if !*skipReferences {
			_, _ = fmt.Fprintf(output, "checked %d references: %d are dangling\n", summary.ReferenceCount, summary.DanglingCount)
		}
		return errors.Join(output.Flush(), summary.Check())
	}
	return command
}
