package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const defaultAddress = "127.0.0.1:7400"

var credentialFlagNames = []string{"token", "tls-ca", "tls-cert"}

// connectionFlags are the flags of every command that connects to a cluster.
type connectionFlags struct {
	addresses       []string
	token           string
	caPath          string
	certificatePath string
	// loadedTLS is the first result of loadTLS, because a named pipe can be read only once.
	loadedTLS *tls.Config
}

// addConnectionFlags defines the flags on command and its subcommands.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection, flags := new(connectionFlags), pflag.NewFlagSet("connection", pflag.ContinueOnError)
	flags.StringSliceVar(&connection.addresses, "address", []string{defaultAddress}, "`HOST:PORT` of a server; repeat it or separate by commas for several")
	flags.StringVar(&connection.token, "token", "", "access token; prefer the environment variable QGRAPH_TOKEN")
	flags.StringVar(&connection.caPath, "tls-ca", "", "`FILE` with the cluster's certificate authority; enables TLS")
	flags.StringVar(&connection.certificatePath, "tls-cert", "", "`FILE` with a client certificate and its key")
	markSettings(flags)
	command.PersistentFlags().AddFlagSet(flags)
	return connection
}

// reloadTLS reads the files again, but only regular ones, because opening a named pipe again would block.
func (c *connectionFlags) reloadTLS() (*tls.Config, error) {
	for _, path := range []string{c.caPath, c.certificatePath} {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is not a regular file", path)
		}
	}
	if c.caPath == "" {
		return nil, nil
	}
	return auth.LoadClientTLS(c.caPath, c.certificatePath)
}

// loadTLS checks the flags, and returns nil for plain TCP.
func (c *connectionFlags) loadTLS() (_ *tls.Config, err error) {
	if len(c.addresses) == 0 {
		return nil, errors.New("--address is empty, expected HOST:PORT")
	}
	for _, address := range c.addresses {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return nil, fmt.Errorf("--address is %q, expected HOST:PORT, such as %s", address, defaultAddress)
		}
	}
	if c.caPath != "" {
		if c.loadedTLS == nil {
			c.loadedTLS, err = auth.LoadClientTLS(c.caPath, c.certificatePath)
		}
		return c.loadedTLS, err
	}
	if c.certificatePath != "" || c.token != "" {
		return nil, errors.New("--tls-cert and --token need --tls-ca")
	}
	return nil, nil
}

// newCaller returns the credentials for admin requests.
func (c *connectionFlags) newCaller() (status.Caller, error) {
	config, err := c.loadTLS()
	return status.Caller{Token: c.token, Options: transport.Options{TLS: config}}, err
}

// newClientConfig returns the configuration for qgraph.Connect.
func (c *connectionFlags) newClientConfig() (qgraph.Config, error) {
	config, err := c.loadTLS()
	return qgraph.Config{Addresses: c.addresses, TLS: config, Token: c.token}, err
}

// connect returns a client, which the caller closes.
func (c *connectionFlags) connect(ctx context.Context) (*qgraph.Client, error) {
	config, err := c.newClientConfig()
	if err != nil {
		return nil, err
	}
	return qgraph.Connect(ctx, config)
}

// connectSession is connect for a command that sends its own requests. See session.Config for isMaintenance.
func (c *connectionFlags) connectSession(ctx context.Context, isMaintenance bool) (*session.Session, error) {
	config, err := c.loadTLS()
	if err != nil {
		return nil, err
	}
	return session.Connect(ctx, session.Config{Addresses: c.addresses, TLS: config, ReloadTLS: c.reloadTLS, Token: c.token, IsMaintenance: isMaintenance})
}
