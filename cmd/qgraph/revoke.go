package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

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
		change := &wire.RevocationChange{Name: name, IsRevoked: isRevoked}
		err := sendMetadataChange(command, connection, &wire.AdminRequest{ChangeRevocation: change})
		if err != nil {
			return fmt.Errorf("wrote %s, but the cluster has not confirmed the change: %w", path, err)
		}
		return reportFile(command, nil, path, "the cluster has applied the change")
	}
}
