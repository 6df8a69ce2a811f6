package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// securedCluster is servers with TLS, by default three. Each has a CA file of its own, as on separate machines.
type securedCluster struct {
	issuer    auth.Issuer
	clientTLS *tls.Config // has no certificate, and knows no revocation
	servers   []*securedServer
}

type securedServer struct {
	address, httpAddress                       string
	dataDirectory, caPath, httpCertificatePath string
	binary                                     string
	arguments                                  []string
	process                                    *exec.Cmd
}

// securedDescriptorLimit is the RLIMIT_NOFILE of each server of a securedCluster.
const securedDescriptorLimit = 256

func startSecuredCluster(t *testing.T) *securedCluster {
	c := startSecuredServers(t, clustertest.BuildBinary(t), 3)
	expectSuccess(t, c.listInitArguments(4)...)
	c.waitUntilHealthy(t)
	return c
}

// startSecuredServers returns servers that have no cluster yet.
func startSecuredServers(t *testing.T, binary string, serverCount int) *securedCluster {
	c := &securedCluster{issuer: auth.Issuer{Directory: t.TempDir()}}
	requireNoError(t, c.issuer.CreateAuthority())
	requireNoError(t, c.issuer.IssueClient("operator", auth.Rights{Admin: true}, time.Hour))
	var err error
	c.clientTLS, err = auth.LoadClientTLS(c.issuer.GetTrustPath(), "")
	requireNoError(t, err)
	basePort := reservePorts(t, serverCount)
	for index := range serverCount {
		name, directory := fmt.Sprint("s", index+1), t.TempDir()
		server := &securedServer{
			address: fmt.Sprint("127.0.0.1:", basePort+2*index), httpAddress: fmt.Sprint("127.0.0.1:", basePort+2*index+1),
			dataDirectory: filepath.Join(directory, "data"), caPath: filepath.Join(directory, "ca.pem"),
			httpCertificatePath: filepath.Join(directory, "http.pem"), binary: binary,
		}
		requireNoError(t, c.issuer.IssueServer(name, []string{"127.0.0.1"}, time.Hour))
		copyPEMFile(t, server.caPath, c.issuer.GetTrustPath())
		copyPEMFile(t, server.httpCertificatePath, c.issuer.GetServerPath(name))
		server.arguments = []string{
			"server", "--name", name, "--data-dir", server.dataDirectory,
			"--listen", server.address, "--http-listen", server.httpAddress, "--tls-ca", server.caPath,
			"--tls-cert", c.issuer.GetServerPath(name), "--http-tls-cert", server.httpCertificatePath,
			"--memory", "128MiB", "--cpus", "2", "--checkpoint-interval", "500ms",
		}
		server.start(t)
		c.servers = append(c.servers, server)
		c.waitForResponse(t, index, "/healthz", "", "no cluster yet")
	}
	return c
}

func (c *securedCluster) listInitArguments(shardCount int) []string {
	arguments := []string{"init", fmt.Sprint("--shards=", shardCount), "--fault-tolerance=1"}
	for _, server := range c.servers {
		arguments = append(arguments, "--address", server.address)
	}
	return c.addCredentials(arguments...)
}

func (c *securedCluster) waitUntilHealthy(t *testing.T) {
	t.Helper()
	for index := range c.servers {
		c.waitForResponse(t, index, "/healthz", "", "200 OK")
	}
}

func copyPEMFile(t *testing.T, targetPath, sourcePath string) {
	content, err := os.ReadFile(sourcePath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(targetPath, content, 0o600))
}

func (s *securedServer) start(t *testing.T) {
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, securedDescriptorLimit)
	s.process = exec.CommandContext(t.Context(), "sh", append([]string{"-c", script, "sh", s.binary}, s.arguments...)...)
	s.process.Stderr = t.Output()
	requireNoError(t, s.process.Start())
	t.Cleanup(s.kill)
}

func (s *securedServer) kill() {
	_ = s.process.Process.Kill() // fails only if the process has ended
	_ = s.process.Wait()         // reports the signal
}

// addCredentials appends the operator's credentials to the arguments of a command.
func (c *securedCluster) addCredentials(arguments ...string) []string {
	return append(arguments, "--tls-ca", c.issuer.GetTrustPath(), "--tls-cert", c.issuer.GetClientPath("operator"))
}

func (c *securedCluster) issueToken(t *testing.T, name string) string {
	token, err := c.issuer.IssueToken(name, auth.Rights{Write: []string{""}, Monitor: true}, time.Hour)
	requireNoError(t, err)
	return token
}

// dial opens a client connection to the server at index, which is closed when the test ends.
func (c *securedCluster) dial(t *testing.T, index int, token string) (*transport.Conn, error) {
	conn, welcome, err := transport.Dial(t.Context(), c.servers[index].address, token, transport.Options{TLS: c.clientTLS})
	if err != nil {
		return nil, err
	}
	t.Cleanup(conn.Close)
	if welcome.ClusterId == 0 {
		return nil, fmt.Errorf("server %d has no cluster", index)
	}
	return conn, nil
}

// checkResponse gets path on a new connection, and fails unless the status or the body contains expected.
func (c *securedCluster) checkResponse(t *testing.T, index int, path, token, expected string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.servers[index].httpAddress+path, nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: c.clientTLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if text := response.Status + " " + string(body); !strings.Contains(text, expected) {
		return fmt.Errorf("%s of server %d is %.200q, expected %q", path, index, text, expected)
	}
	return err
}

func (c *securedCluster) waitForResponse(t *testing.T, index int, path, token, expected string) {
	t.Helper()
	waitUntil(t, func() error { return c.checkResponse(t, index, path, token, expected) })
}
