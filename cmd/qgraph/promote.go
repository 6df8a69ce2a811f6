package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/standby"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

func newPromoteCommand() (*cobra.Command, func(*clusterOperation, context.Context, []string) error) {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby or a restored cluster the primary",
		Long: "Make the cluster at --address the primary. Clients that have its address move to it.\n" +
			"For a standby this is a planned switch, which loses nothing, and makes the primary its standby. With\n" +
			"--accept-loss it does not need the primary, and fences that as soon as it answers. If the command is\n" +
			"interrupted, run it again, or cancel the switch by running it on the paused primary.\n" +
			"On a former primary, --accept-loss overrides every earlier promotion, and expires the consumers.\n" +
			"A restored cluster fences the source of its backup as soon as that answers, so do not promote the cluster\n" +
			"of a drill. If the source serves now, the command fails unless it has --accept-loss.",
		Args: cobra.NoArgs,
	}
	var options standby.PromotionOptions
	command.Flags().BoolVar(&options.AcceptsLoss, "accept-loss", false, "give up the commits that only the other cluster has")
	command.Flags().BoolVar(&options.ExpiresConsumers, "expire-consumers", false, "in a planned switch, expire the consumers that do not catch up within 3 s, instead of failing")
	return command, func(o *clusterOperation, ctx context.Context, _ []string) error {
		current, _, err := o.sendRequest(ctx, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
		if err != nil {
			return err
		} else if options.AppliesTo(current.Layout) {
			return o.promoteStandby(ctx, options)
		}
		return o.promoteRestoredCluster(ctx, current.Layout, options.AcceptsLoss)
	}
}

func (o *clusterOperation) promoteRestoredCluster(ctx context.Context, layout *wire.Layout, acceptsLoss bool) error {
	response, _, err := o.sendRequest(ctx, &wire.AdminRequest{Promote: &wire.Promotion{RestoreId: layout.GetRestore().GetId(), AcceptsLoss: acceptsLoss}})
	if err != nil {
		return err
	}
	layout = response.Layout
	if len(layout.ClusterRole.GetSuccession().GetFormer().GetAddresses()) == 0 {
		_, _ = fmt.Fprintf(o.progress, "warning: the backup or a server is of an earlier release, so nothing fences cluster %016x; keep its servers down, and then run `%s`\n",
			layout.AncestorClusterIds[0], cmdline.Format(o.addresses, "standby", "forget"))
	}
	_, err = fmt.Fprintf(o.output, "cluster %016x now replaces cluster %016x\n", layout.ClusterId, layout.AncestorClusterIds[0])
	return err
}

func (o *clusterOperation) promoteStandby(ctx context.Context, options standby.PromotionOptions) error {
	target, err := standby.Connect(ctx, session.Config{Addresses: o.addresses, TLS: o.caller.Options.TLS, Token: o.caller.Token, ClusterID: o.layout.ClusterId})
	if err != nil {
		return err
	}
	defer target.Close()
	options.StartedAt = time.Now()
	options.Report = func(message string) { _, _ = fmt.Fprintln(o.progress, message) }
	layout, err := standby.Promote(ctx, target, options)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(o.output, "cluster %016x is the primary\n%s", layout.ClusterId, describeSuccession(layout.ClusterRole.Succession))
	return err
}

func describeSuccession(last *wire.Succession) string {
	switch {
	case last.GetFormer() == nil:
		return ""
	case last.FirstCursor != "":
		return fmt.Sprintf("it has every transaction of cluster %016x; that cluster's feed ends at cursor %s, and this one's starts at %s\n",
			last.Former.Id, last.LastCursor, last.FirstCursor)
	}
	return "it lacks " + status.SummarizeSuccession(last).DescribeLoss() + "\n"
}
