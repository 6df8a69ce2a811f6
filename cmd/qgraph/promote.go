package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newPromoteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "promote",
		Short: "Declare that a restored cluster replaces the source of its backup",
		Long: "Declare that a restored cluster replaces the source of its backup. Clients that have its address then move to it\n" +
			"when they cannot reach the source. This cannot be undone, and it does not stop the source: first make sure that\n" +
			"the source's servers stay down. Do not promote the cluster of a drill.",
		Args: cobra.NoArgs,
	}
}

func (o *clusterOperation) promoteCluster(ctx context.Context, _ []string) error {
	current, _, err := o.sendRequest(ctx, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
	if err != nil {
		return err
	}
	response, _, err := o.sendRequest(ctx, &wire.AdminRequest{Promote: &wire.Promotion{RestoreId: current.Layout.GetRestore().GetId()}})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(o.output, "cluster %016x now replaces cluster %016x\n", response.Layout.ClusterId, response.Layout.AncestorClusterIds[0])
	return err
}
