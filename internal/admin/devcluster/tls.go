package devcluster

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// AdminName names the client certificate with the admin right that a cluster with Config.TLS has.
const AdminName = "admin"

const certificateLifetime = 365 * 24 * time.Hour

func (c *Config) getIssuer() auth.Issuer {
	return auth.Issuer{Directory: filepath.Join(c.Directory, "certs")}
}

// GetIssuer returns the certificate authority of a cluster with Config.TLS.
func (c *Cluster) GetIssuer() auth.Issuer { return c.config.getIssuer() }

// GetClientTLS returns the configuration of a client with the admin right, or nil without Config.TLS.
func (c *Cluster) GetClientTLS() *tls.Config { return c.clientTLS }

// GetCaller returns the credentials for admin requests.
func (c *Cluster) GetCaller() status.Caller {
	return status.Caller{Options: transport.Options{TLS: c.clientTLS}}
}

// GetURL returns the base URL of a server's HTTP port.
func (c *Cluster) GetURL(index int) string {
	if c.config.TLS {
		return "https://" + c.GetServers()[index].HTTPAddress
	}
	return "http://" + c.GetServers()[index].HTTPAddress
}

// createAuthority creates or reuses the authority, and issues the administrator's certificate.
func (c *Cluster) createAuthority() (err error) {
	if !c.config.TLS {
		return nil
	}
	issuer := c.GetIssuer()
	if err := issuer.CreateAuthority(); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if err := issuer.IssueClient(AdminName, auth.Rights{Admin: true}, certificateLifetime); err != nil {
		return err
	}
	c.clientTLS, err = auth.LoadClientTLS(issuer.GetTrustPath(), issuer.GetClientPath(AdminName))
	return err
}

func (c *Cluster) issueServerCertificate(name string) error {
	if !c.config.TLS {
		return nil
	}
	return c.GetIssuer().IssueServer(name, []string{"127.0.0.1", "localhost"}, certificateLifetime)
}
