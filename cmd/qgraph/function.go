package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// functionProbeTimeout bounds the check that a server answers, before a request that may take long.
	functionProbeTimeout   = 5 * time.Second
	functionRequestTimeout = 4 * time.Minute
)

func newFunctionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "function",
		Short: "Deploy, list and remove the functions that run on the servers",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	command.AddCommand(
		newFunctionDeployCommand(connection), newFunctionListCommand(connection), newFunctionRemoveCommand(connection))
	return command
}

func newFunctionDeployCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "deploy DIR",
		Short: "Build a Go package, and install the functions that it registers",
		Long: "Build the Go package in DIR with the go command, and install the functions that it registers. They replace\n" +
			"those with the same names. Every call that starts after this command has succeeded runs the new version,\n" +
			"except on a server that the command names as not answering.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			module, err := functionbuild.Build(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			request, err := module.NewDeployRequest()
			if err != nil {
				return err
			}
			response, err := sendFunctionChange(command, connection, request)
			if err != nil {
				return err
			}
			return printDeployment(command, module.ImportPath, response)
		},
	}
}

func printDeployment(command *cobra.Command, importPath string, response *wire.FunctionResponse) error {
	var names []string
	for _, entry := range response.GetCatalog().GetEntries() {
		switch {
		case entry.ImportPath != importPath:
		case entry.Version >= response.Version:
			names = append(names, entry.Name)
		default:
			command.PrintErrf("the package no longer registers %s; version %d stays until %s\n",
				entry.Name, entry.Version, cmdline.FormatInline("function remove", entry.Name))
		}
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "deployed version %d of %s\n", response.Version, strings.Join(names, ", "))
	return err
}

func newFunctionListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the deployed functions",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}}
			response, err := sendFunctionRequest(command.Context(), connection, &wire.AdminRequest{Functions: request}, new(uint64))
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			_, _ = fmt.Fprintln(table, "NAME\tVERSION\tDEPLOYED\tMODULE\tPACKAGE") // Flush reports errors
			for _, entry := range response.GetFunctions().GetCatalog().GetEntries() {
				if entry.ModuleDigest != "" {
					_, _ = fmt.Fprintf(table, "%s\t%d\t%s\t%.12s\t%s\n", entry.Name, entry.Version,
						time.Unix(entry.DeployedAt, 0).UTC().Format(time.RFC3339), entry.ModuleDigest, entry.ImportPath)
				}
			}
			return table.Flush()
		},
	}
}

func newFunctionRemoveCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME...",
		Short: "Remove deployed functions",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			for _, name := range names {
				request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Remove{Remove: name}}
				if _, err := sendFunctionChange(command, connection, request); err != nil {
					return err
				}
				if _, err := fmt.Fprintln(command.OutOrStdout(), "removed", name); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

// sendFunctionChange returns once the cluster has stored request's change, and every server that answers has applied it.
func sendFunctionChange(
	command *cobra.Command, connection *connectionFlags, request *wire.FunctionRequest,
) (*wire.FunctionResponse, error) {
	var primaryID uint64
	callAnyServer := func(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		return sendFunctionRequest(ctx, connection, request, &primaryID)
	}
	response, err := metadata.SendChange(command.Context(), callAnyServer, &wire.AdminRequest{Functions: request})
	if err == nil {
		printUnconfirmedServers(command, response)
	}
	return response.GetFunctions(), err
}

// sendFunctionRequest tries each address until a server completes request, or refuses it for a lasting cause.
// It sets primaryID to the cluster that gets a change, and skips the others from then on: they cannot tell whether that has been applied.
func sendFunctionRequest(ctx context.Context, connection *connectionFlags, request *wire.AdminRequest, primaryID *uint64) (*wire.AdminResponse, error) {
	caller, err := connection.newCaller()
	if err != nil {
		return nil, err
	}
	callServer := func(address string, timeout time.Duration, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return caller.Call(ctx, address, request)
	}
	var failures []error
	for _, address := range connection.addresses {
		response, err := callServer(address, functionProbeTimeout, &wire.AdminRequest{GetLayout: true})
		if layout := response.GetLayout(); err == nil && *primaryID != 0 && layout.GetClusterId() != *primaryID {
			err = txn.NewClusterChangedError(*primaryID, layout.GetClusterId())
		} else if err == nil {
			if request.MetadataCondition != nil && !layout.RefusesApplications() {
				*primaryID = layout.GetClusterId()
			}
			response, err = callServer(address, functionRequestTimeout, request)
		}
		if err == nil {
			return response, nil
		}
		refusal, isRefused := errors.AsType[*transport.RefusedError](err)
		_, isOutdated := errors.AsType[*transport.Version1Error](err) // it may have been drained before the upgrade
		if isRefused && !isOutdated && refusal.Failure.Code != wire.Code_CODE_UNAVAILABLE {
			return nil, err
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}
