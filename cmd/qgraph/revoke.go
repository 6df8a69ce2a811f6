package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/server/revocation"
)

// revocationTimeout bounds the request to one server.
const revocationTimeout = 10 * time.Second

// maxRevocationQueryCount bounds the attempts to reserve a generation through one server.
const maxRevocationQueryCount = 2

func newCertsRevokeCommand(issuer *auth.Issuer) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke every certificate and token with this name",
		Long: "Revoke every certificate and token with this name in DIR/ca.pem and, with --address, in the cluster.\n" +
			"Without --address, the revocation takes effect once a server has the new ca.pem.",
	}
	setRevocationAction(command, issuer, true, "copy it to a server, or repeat the command with --address")
	return command
}

func newCertsUnrevokeCommand(issuer *auth.Issuer) *cobra.Command {
	command := &cobra.Command{
		Use:   "unrevoke NAME",
		Short: "Make the certificates and tokens with this name valid again",
		Long: "Remove a revocation from DIR/ca.pem and, with --address, from the cluster.\n" +
			"The cluster refuses while the ca.pem of a server lists the name.",
	}
	setRevocationAction(command, issuer, false, "copy it to every server, and then repeat the command with --address")
	return command
}

// setRevocationAction makes command change the CA file, and the cluster's list if --address is set.
// Otherwise it prints offlineAdvice.
func setRevocationAction(command *cobra.Command, issuer *auth.Issuer, isRevoked bool, offlineAdvice string) {
	connection := addConnectionFlags(command)
	addressFlag := command.PersistentFlags().Lookup("address")
	connection.addresses, addressFlag.DefValue = nil, "[]"
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name, path := arguments[0], issuer.GetTrustPath()
		if err := refuseFlags(command.Flags(), "without --address", credentialFlagNames...); err != nil && len(connection.addresses) == 0 {
			return err
		}
		if err := issuer.SetRevoked(name, isRevoked); err != nil {
			return err
		}
		if len(connection.addresses) == 0 {
			return reportFile(command, nil, path, "the cluster is unchanged: "+offlineAdvice)
		}
		connection.caPath = cmp.Or(connection.caPath, path)
		err := sendRevocationChange(command, connection, &wire.RevocationChange{Name: name, IsRevoked: isRevoked})
		if err != nil {
			return fmt.Errorf("wrote %s, but the cluster has not confirmed the change: %w", path, err)
		}
		return reportFile(command, nil, path, "the cluster has applied the change")
	}
}

// sendRevocationChange tries each address until a server confirms change.
func sendRevocationChange(command *cobra.Command, connection *connectionFlags, change *wire.RevocationChange) error {
	caller, err := connection.newCaller()
	if err != nil {
		return err
	}
	var failures []error
	callServer := func(address string, change *wire.RevocationChange) (*wire.AdminResponse, error) {
		ctx, cancel := context.WithTimeout(command.Context(), revocationTimeout)
		defer cancel()
		return caller.Call(ctx, address, &wire.AdminRequest{ChangeRevocation: change})
	}
	sendToServer := func(address string) (*wire.AdminResponse, error) {
		for queryCount := 0; change.ExpectedGeneration == nil; queryCount++ {
			if queryCount == maxRevocationQueryCount {
				return nil, revocation.ErrNotReserved
			}
			response, err := callServer(address, &wire.RevocationChange{Name: change.Name, IsRevoked: change.IsRevoked, IsQuery: true})
			if err != nil {
				return nil, err
			}
			if response.IsGenerationReserved {
				change.ExpectedGeneration = &response.Generation // all copies have the same, so that none undoes a later change
				break
			}
			// A revoke takes effect on a minority too. If this succeeds, the server has regained a majority.
			provisional := &wire.RevocationChange{Name: change.Name, IsRevoked: change.IsRevoked, ExpectedGeneration: &response.Generation}
			if _, err := callServer(address, provisional); err != nil {
				return nil, err
			}
		}
		return callServer(address, change)
	}
	for _, address := range connection.addresses {
		response, err := sendToServer(address)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		for _, server := range response.UnconfirmedServers {
			command.PrintErrln("a server did not answer, and applies the change when it rejoins:", server)
		}
		return nil
	}
	return errors.Join(failures...)
}
