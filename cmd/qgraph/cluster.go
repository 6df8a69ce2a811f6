package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	membershipRequestTimeout = 20 * time.Second
	rebalancingPrintInterval = 2 * time.Second
	// missingServerTimeout is how long `cluster wait` allows a server that is starting to join.
	missingServerTimeout = 5 * time.Second
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Remove servers, follow rebalancing, and promote a standby or a restored cluster",
		Long:  "Remove servers, follow rebalancing, and promote a standby or a restored cluster.\nTo add a server, start it with `qgraph server --join ADDRESS`.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	addSubcommand := func(subcommand *cobra.Command, run func(*clusterOperation, context.Context, []string) error) {
		subcommand.RunE = func(subcommand *cobra.Command, names []string) error {
			operation, err := newClusterOperation(subcommand, connection)
			if err != nil {
				return err
			}
			return run(operation, subcommand.Context(), names)
		}
		command.AddCommand(subcommand)
	}
	addSubcommand(&cobra.Command{
		Use:   "drain ID...",
		Short: "Move the replicas of servers away, and remove the servers",
		Long: "Move the replicas of servers away, and remove the servers, which then stop. The command returns when\n" +
			"that is done; interrupting it does not stop the drain. Draining several servers at once moves less data.",
		Args: cobra.MinimumNArgs(1),
	}, (*clusterOperation).drainServers)
	addSubcommand(&cobra.Command{Use: "undrain ID...", Short: "Cancel a drain that has not finished", Args: cobra.MinimumNArgs(1)}, (*clusterOperation).undrainServers)
	addSubcommand(newPreferZonesCommand(), (*clusterOperation).preferZones)
	addSubcommand(&cobra.Command{
		Use:   "forget ID...",
		Short: "Declare servers lost for good",
		Long: "Declare servers lost for good. Their replicas are rebuilt at once, and shards stop waiting for them.\n" +
			"This cannot be undone: a forgotten server never runs again with its data directory.\n" +
			"It takes effect once most of the cluster's servers run, and a majority of each shard's replicas\n" +
			"run with their data.",
		Args: cobra.MinimumNArgs(1),
	}, (*clusterOperation).forgetServers)
	addSubcommand(&cobra.Command{
		Use:   "wait",
		Short: "Return when rebalancing has finished",
		Long: "Return when rebalancing has finished and every shard has all its replicas with their change logs, and say\n" +
			"which failures the cluster would survive. The command fails if too few servers remain for that.",
		Args: cobra.NoArgs,
	}, (*clusterOperation).waitUntilBalanced)
	addSubcommand(&cobra.Command{
		Use:   "can-stop ID...",
		Short: "Succeed only if every shard would keep its quorum without these servers",
		Long: "Succeed only if every shard would keep its quorum and a complete change log with all these servers stopped.\n" +
			"The answer describes the present and reserves nothing, so stop servers from one script at a time.",
		Args: cobra.MinimumNArgs(1),
	}, (*clusterOperation).checkCanStop)
	addSubcommand(newPromoteCommand())
	return command
}

// clusterOperation is one run of a command that changes the layout.
type clusterOperation struct {
	caller           status.Caller
	addresses        []string
	layout           *wire.Layout // at the start
	output, progress io.Writer
}

func newClusterOperation(command *cobra.Command, connection *connectionFlags) (*clusterOperation, error) {
	caller, err := connection.newCaller()
	if err != nil {
		return nil, err
	}
	layout, err := caller.FetchLayout(command.Context(), connection.addresses...)
	if err != nil {
		return nil, err
	}
	caller.Options.ClusterID = layout.ClusterId
	return &clusterOperation{caller: caller, addresses: connection.addresses, layout: layout, output: command.OutOrStdout(), progress: command.ErrOrStderr()}, nil
}

// sendRequest sends request, which may be repeated, to the first server that answers. isRepeated is set if an unanswered
// copy may have been applied. A refusal as invalid fences those copies. The next request starts at the server that has answered.
func (o *clusterOperation) sendRequest(ctx context.Context, request *wire.AdminRequest) (_ *wire.AdminResponse, isRepeated bool, _ error) {
	var failures []error
	for index, address := range o.addresses {
		requestCtx, cancel := context.WithTimeout(ctx, membershipRequestTimeout)
		response, err := o.caller.Call(requestCtx, address, request)
		cancel()
		if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused && refused.Failure.Code != wire.Code_CODE_UNAVAILABLE {
			return nil, len(failures) > 0 && refused.Failure.Code != wire.Code_CODE_INVALID, bareRefusalError{refused}
		} else if err == nil {
			o.addresses = slices.Concat(o.addresses[index:], o.addresses[:index])
			return response, len(failures) > 0, nil
		}
		failures = append(failures, err)
	}
	return nil, true, errors.Join(failures...)
}

// bareRefusalError is a refusal that any server would give, so its message omits the address.
type bareRefusalError struct{ *transport.RefusedError }

func (e bareRefusalError) Error() string { return e.Failure.Message }
func (e bareRefusalError) Unwrap() error { return e.RefusedError }

// sendChange is sendRequest for a request that a later one can undo.
func (o *clusterOperation) sendChange(ctx context.Context, request *wire.AdminRequest) (*wire.Layout, error) {
	// o.layout may be stale. The read also skips the servers that are down or cut off, so that they get no copy of request.
	current, _, err := o.sendRequest(ctx, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
	if err != nil {
		return nil, err
	}
	return session.SendLayoutChange(current.Layout, request, func(request *wire.AdminRequest) (*wire.AdminResponse, bool, error) {
		response, isRepeated, err := o.sendRequest(ctx, request)
		if err != nil && isRepeated {
			err = errors.Join(err, session.ErrChangeOutcomeUnknown)
		}
		return response, isRepeated, err
	})
}

// followProgress prints the progress of rebalancing until isDone accepts a report. It asks the
// servers of layout that stay, since those at --address may be leaving.
func (o *clusterOperation) followProgress(ctx context.Context, layout *wire.Layout, isDone func(*status.Report) bool) error {
	var addresses []string
	for _, server := range layout.Servers {
		if !server.Draining && !layout.IsForgotten(server.Id) {
			addresses = append(addresses, server.Address)
		}
	}
	printedAt := time.Now()
	_, err := o.caller.WaitUntil(ctx, append(addresses, o.addresses...), func(report *status.Report) error {
		if isDone(report) {
			return nil
		}
		if time.Since(printedAt) >= rebalancingPrintInterval {
			printedAt = time.Now()
			_, _ = fmt.Fprintln(o.progress, report.Rebalancing.FormatProgress())
		}
		return errors.New("rebalancing continues in the background")
	})
	return err
}

func (o *clusterOperation) drainServers(ctx context.Context, names []string) error {
	layout, err := o.sendChange(ctx, &wire.AdminRequest{Drain: names})
	if err != nil {
		return err
	}
	var remaining []status.Server
	err = o.followProgress(ctx, layout, func(report *status.Report) bool {
		remaining = slices.DeleteFunc(slices.Clone(report.Servers), func(server status.Server) bool {
			return !slices.Contains(names, layout.FindServer(server.Number).GetName())
		})
		return report.LayoutVersion >= layout.Version && !slices.ContainsFunc(remaining, func(server status.Server) bool { return server.Draining })
	})
	if err != nil {
		return err
	}
	if len(remaining) > 0 {
		return fmt.Errorf("the drain of %s was cancelled", remaining[0].ID)
	}
	_, err = fmt.Fprintf(o.output, "drained and removed %s\n", strings.Join(names, ", "))
	return err
}

func (o *clusterOperation) undrainServers(ctx context.Context, names []string) error {
	if _, err := o.sendChange(ctx, &wire.AdminRequest{Undrain: names}); err != nil {
		return err
	}
	_, err := fmt.Fprintf(o.output, "cancelled the drain of %s\n", strings.Join(names, ", "))
	return err
}

func (o *clusterOperation) forgetServers(ctx context.Context, names []string) error {
	for _, name := range names {
		response, _, err := o.sendRequest(ctx, &wire.AdminRequest{Forget: name, ExpectedServerId: o.layout.FindServerByName(name).GetId()})
		if err != nil {
			return err
		}
		layout := response.Layout
		message := fmt.Sprintf("forgot %s; `%s` follows the rebuild of its replicas", name, cmdline.Format(o.addresses, "cluster", "wait"))
		if server := layout.FindServerByName(name); server != nil && !layout.IsForgotten(server.Id) {
			message = name + " is not forgotten yet, so keep its data directory. It will be once most servers and most " +
				"replicas of each shard run, unless it runs by then, a shard needs it or a running server restarts. " +
				"If too many machines are gone for that, " +
				"start each lost server on any machine, with its name, an empty data directory and --join"
		}
		if _, err := fmt.Fprintln(o.output, message); err != nil {
			return err
		}
	}
	return nil
}

func (o *clusterOperation) waitUntilBalanced(ctx context.Context, _ []string) error {
	layout, err := o.caller.FetchLayout(ctx, o.addresses...)
	if err != nil {
		return err
	}
	var last *status.Report
	blockedSince := time.Now()
	err = o.followProgress(ctx, layout, func(report *status.Report) bool {
		last = report
		if report.Rebalancing.MissingServerCount == 0 || report.Rebalancing.HasWork() {
			blockedSince = time.Now()
		}
		return report.HasFinishedRebalancing() || time.Since(blockedSince) >= missingServerTimeout
	})
	if err != nil {
		return err
	}
	_, _ = io.WriteString(o.progress, last.FormatTolerance())
	if !last.Rebalancing.IsBalanced {
		return fmt.Errorf("rebalancing cannot finish: %s", cmp.Or(last.Rebalancing.Obstacle, "add a server"))
	}
	_, err = fmt.Fprintln(o.output, "the cluster is balanced")
	return err
}

func (o *clusterOperation) checkCanStop(ctx context.Context, names []string) error {
	report, err := o.caller.Collect(ctx, o.addresses...)
	if err != nil {
		return err
	}
	if err := report.CheckCanStop(names...); err != nil {
		return err
	}
	_, err = fmt.Fprintf(o.output, "every shard would keep its quorum without %s\n", strings.Join(names, ", "))
	return err
}
