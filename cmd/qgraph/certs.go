package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

const defaultCertificateLifetime = 365 * 24 * time.Hour

func newCertsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certs",
		Short: "Create a cluster's certificate authority, and issue certificates and tokens",
		Example: `  qgraph certs init
  qgraph certs server s1 --host s1.example.com --host 10.0.0.1
  qgraph certs client operator --admin
  qgraph certs token board --write truck/ --write shipment/ --read depot/`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	issuer := new(auth.Issuer)
	command.PersistentFlags().StringVar(&issuer.Directory, "dir", "certs", "directory `DIR` of the authority and of the issued certificates")
	command.AddCommand(newCertsInitCommand(issuer), newCertsServerCommand(issuer), newCertsClientCommand(issuer),
		newCertsTokenCommand(issuer), newCertsRevokeCommand(issuer), newCertsUnrevokeCommand(issuer))
	return command
}

func newCertsInitCommand(issuer *auth.Issuer) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create the certificate authority and the token signing key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return reportFile(command, issuer.CreateAuthority(), issuer.GetTrustPath(), "give it to servers and clients as --tls-ca, and keep the *-key.pem files private")
		},
	}
}

func newCertsServerCommand(issuer *auth.Issuer) *cobra.Command {
	command := &cobra.Command{Use: "server NAME --host HOST...", Short: "Issue a server's certificate", Args: cobra.ExactArgs(1)}
	hosts := command.Flags().StringSlice("host", nil, "name or IP address by which the server is reached; repeat it for several")
	lifetime := addLifetimeFlag(command, defaultCertificateLifetime)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		return reportFile(command, issuer.IssueServer(name, *hosts, *lifetime), issuer.GetServerPath(name), "give it to that server as --tls-cert")
	}
	return command
}

func newCertsClientCommand(issuer *auth.Issuer) *cobra.Command {
	command := &cobra.Command{Use: "client NAME", Short: "Issue a client's certificate", Args: cobra.ExactArgs(1)}
	rights, _ := addRightsFlags(command, false)
	lifetime := addLifetimeFlag(command, defaultCertificateLifetime)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		return reportFile(command, issuer.IssueClient(name, *rights, *lifetime), issuer.GetClientPath(name), "pass it as --tls-cert")
	}
	return command
}

func newCertsTokenCommand(issuer *auth.Issuer) *cobra.Command {
	command := &cobra.Command{Use: "token NAME", Short: "Print a signed token", Args: cobra.ExactArgs(1)}
	rights, _ := addRightsFlags(command, false)
	lifetime := addLifetimeFlag(command, 24*time.Hour)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		token, err := issuer.IssueToken(arguments[0], *rights, *lifetime)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
		}
		return err
	}
	return command
}

func addLifetimeFlag(command *cobra.Command, defaultLifetime time.Duration) *time.Duration {
	return command.Flags().Duration("lifetime", defaultLifetime, "how long the credential is valid")
}

// addRightsFlags defines the flags of a credential's rights, at least one of which must be given.
// Only a role has the texts of its ranges, which may name claims.
func addRightsFlags(command *cobra.Command, isRole bool) (_ *auth.Rights, rangeTexts *[]string) {
	rights, flags := new(auth.Rights), command.Flags()
	flags.StringArrayVar(&rights.Read, "read", nil, "allow reading the keys that start with `PREFIX` (\"\": all); repeat it for several")
	rangeTexts = flags.StringArray("read-range", nil,
		"allow reading the objects in `RANGE`: a key prefix and values of fields, as in 'shipment/: depot = \"leeds\"'")
	flags.StringArrayVar(&rights.Write, "write", nil, "allow reading and writing the keys that start with `PREFIX`")
	flags.StringArrayVar(&rights.Call, "call", nil,
		"allow calling `FUNCTION`, whichever keys it uses; a final * matches any suffix")
	flags.BoolVar(&rights.Monitor, "monitor", false, "allow /metrics and the status page")
	flags.BoolVar(&rights.Admin, "admin", false, "allow everything that a client can do")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, pattern := range rights.Call {
			if err := auth.CheckCallPattern(pattern); err != nil {
				return fmt.Errorf("--call: %w", err)
			}
		}
		for _, text := range *rangeTexts {
			template, err := auth.ParseRange(text)
			if err != nil {
				return fmt.Errorf("--read-range: %w", err)
			} else if template.HasClaims() && !isRole {
				return fmt.Errorf("--read-range: %q names a claim, which only a role can", text)
			}
			rights.Ranges = append(rights.Ranges, template.Range)
		}
		if len(rights.Read)+len(rights.Ranges)+len(rights.Write)+len(rights.Call) == 0 && !rights.Monitor && !rights.Admin {
			return errors.New("there would be no rights: pass --read, --read-range, --write, --call, --monitor or --admin")
		}
		if rights.Admin {
			return refuseFlags(flags, "with --admin, which covers every key", "read", "read-range", "write")
		}
		return nil
	}
	return rights, rangeTexts
}

// reportFile returns err, or else prints which file was written and what to do with it.
func reportFile(command *cobra.Command, err error, path, advice string) error {
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %s; %s\n", path, advice)
	}
	return err
}
