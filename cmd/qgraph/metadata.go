package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
)

// sendMetadataChange returns once the cluster has stored request's change, and every server that answers has applied it.
func sendMetadataChange(command *cobra.Command, connection *connectionFlags, request *wire.AdminRequest) error {
	operation, err := newClusterOperation(command, connection)
	if err != nil {
		return err
	}
	callAnyServer := func(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		response, _, err := operation.sendRequest(ctx, request)
		return response, err
	}
	response, err := metadata.SendChange(command.Context(), callAnyServer, request)
	if err == nil {
		printUnconfirmedServers(command, response)
	}
	return err
}

func printUnconfirmedServers(command *cobra.Command, response *wire.AdminResponse) {
	for _, server := range response.UnconfirmedServers {
		command.PrintErrln("a server did not answer, and applies the change when it rejoins:", server)
	}
}
