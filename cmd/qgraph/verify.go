package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/verify"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the replicas of every shard, and list dangling references",
		Long: "Compare the replicas of every shard at one log index, and list references to absent objects. The cluster\n" +
			"keeps serving. The command fails if replicas differ or cannot be compared, but not for dangling references.",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	skipReferences := command.Flags().Bool("skip-references", false, "only compare replicas, which sends no objects over the network")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, output := command.Context(), command.OutOrStdout()
		caller, err := connection.newCaller()
		if err != nil {
			return err
		}
		client, err := connection.connect(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		pool := &transport.Pool{Token: caller.Token, GetOptions: func() transport.Options { return caller.Options }}
		defer pool.CloseIdle()
		summary, err := verify.Run(ctx, verify.Config{
			Client: client, Pool: pool, SkipReferences: *skipReferences,
			Report: func(finding string) { _, _ = fmt.Fprintln(output, finding) },
		})
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(output, "compared %d replicas of %d shards, with %d stored items: %d shards differ, %d are incomplete\n",
			summary.ReplicaCount, summary.ShardCount, summary.ItemCount, summary.DifferingShardCount, summary.IncompleteShardCount)
		if !*skipReferences {
			_, _ = fmt.Fprintf(output, "checked %d references: %d are dangling\n", summary.ReferenceCount, summary.DanglingCount)
		}
		return summary.Check()
	}
	return command
}
