package interfaces

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var proxyPrograms = []string{"nginx", "haproxy"}

// secureCluster has TLS, which the configurations in deploy/ need.
type secureCluster struct {
	*devcluster.Cluster
	token, certificateDirectory string
}

func startSecureCluster(t *testing.T) secureCluster {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8, TLS: true})
	token, err := local.GetIssuer().IssueToken("application", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	return secureCluster{local, token, filepath.Dir(local.GetIssuer().GetTrustPath())}
}

type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}

// newHTTPClient speaks HTTP/2 if isHTTP2, and otherwise HTTP/1.1.
func (c secureCluster) newHTTPClient(t *testing.T, isHTTP2 bool) *http.Client {
	authority, err := os.ReadFile(c.GetIssuer().GetTrustPath())
	requireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, Protocols: new(http.Protocols)}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetHTTP2(isHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: tokenTransport{transport, c.token}, Timeout: time.Minute}
}

// interceptor runs for a POST in the place of a server. forward passes the request to the real one.
type interceptor func(writer http.ResponseWriter, request *http.Request, forward http.Handler)

// relay stands in for a server, so that a test can act between a client's requests.
type relay struct {
	*httptest.Server
	interceptor atomic.Pointer[interceptor]
}

type connectionKey struct{}

// closeConnection does to the connection of a relayed request what the death of its server would.
func closeConnection(request *http.Request) {
	_ = request.Context().Value(connectionKey{}).(*tls.Conn).NetConn().Close() // it may be closed already
}

func (r *relay) setInterceptor(intercept interceptor) { r.interceptor.Store(&intercept) }

func (c secureCluster) startRelay(t *testing.T) *relay {
	target, err := url.Parse(c.GetURL(0))
	requireNoError(t, err)
	forward, started := httputil.NewSingleHostReverseProxy(target), new(relay)
	forward.Transport, forward.ErrorLog = c.newHTTPClient(t, true).Transport, log.New(io.Discard, "", 0)
	started.setInterceptor(nil)
	started.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := *started.interceptor.Load(); intercept != nil && request.Method == http.MethodPost {
			intercept(writer, request, forward)
		} else {
			forward.ServeHTTP(writer, request)
		}
	}))
	path := filepath.Join(c.certificateDirectory, "server-s1.pem")
	certificate, err := tls.LoadX509KeyPair(path, path)
	requireNoError(t, err)
	started.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	started.EnableHTTP2, started.Config.ErrorLog = true, forward.ErrorLog
	started.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	started.StartTLS()
	t.Cleanup(started.Close)
	return started
}

// startProxy runs program with its configuration in deploy/, whose three servers are all at serverURL. It returns its URL.
// replacements are further pairs of old and new text.
func (c secureCluster) startProxy(t *testing.T, program, serverURL string, replacements ...string) string {
	proxyURL, _ := c.startProxyProcess(t, program, serverURL, replacements...)
	return proxyURL
}

// startProxyProcess is startProxy, and also returns the running command.
func (c secureCluster) startProxyProcess(t *testing.T, program, serverURL string, replacements ...string) (string, *exec.Cmd) {
	clustertest.RequireProgram(t, program, "-v")
	port, reservation, err := devcluster.ReservePorts(2)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reservation.Close()) })
	directory, err := os.MkdirTemp("", "proxy-") // shorter than t.TempDir, because HAProxy names a socket after the path
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	name := map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg"}[program]
	supplied, err := os.ReadFile(filepath.Join("../../deploy", name))
	requireNoError(t, err)
	address, server := fmt.Sprint("127.0.0.1:", port), strings.TrimPrefix(serverURL, "https://")
	content := strings.NewReplacer(
		"s1.example.com:7401", server, "s2.example.com:7401", server, "s3.example.com:7401", server,
		"qgraph.example.com", "localhost", " :443 ", " "+address+" ", " 443 ", " "+address+" ", "/var/log/nginx", directory,
		"127.0.0.1:7399", fmt.Sprint("127.0.0.1:", port+1),
		"/etc/qgraph/proxy.pem", filepath.Join(c.certificateDirectory, "server-s1.pem"), "/etc/qgraph", c.certificateDirectory,
	).Replace(strings.NewReplacer(replacements...).Replace(string(supplied)))
	path := filepath.Join(directory, name)
	command := exec.CommandContext(t.Context(), program, "-db", "-f", path)
	if program == "nginx" {
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			content += fmt.Sprintf("%s_temp_path %s/%[1]s;\n", kind, directory)
		}
		content = fmt.Sprintf("daemon off; master_process off; pid %s/nginx.pid; events {}\nhttp { access_log off;\n%s}", directory, content)
		command = exec.CommandContext(t.Context(), program, "-e", "stderr", "-c", path)
	}
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() { // the end of t.Context has killed it
			t.Logf("%s: %s", program, errorOutput.String())
		}
	})
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			requireNoError(t, connection.Close())
			return "https://" + address, command
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
