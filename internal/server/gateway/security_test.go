package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const (
	secretKey   = "{secret}/1"
	secretValue = "classified"
)

// securedCluster holds secretKey, and "own/1", which refers to it.
type securedCluster struct {
	*devcluster.Cluster
	admin, anonymous caller
}

func (c securedCluster) issueToken(t *testing.T, name string, rights auth.Rights) caller {
	token, err := c.GetIssuer().IssueToken(name, rights, time.Hour)
	requireNoError(t, err)
	return caller{url: c.anonymous.url, tls: c.anonymous.tls, token: token}
}

func TestSecuredCluster(t *testing.T) {
	config := threeServers
	config.TLS, config.EnableFaults, config.ServerArguments = true, true, []string{"--enable-profiling"}
	local := clustertest.Start(t, config)
	trustOnly, err := auth.LoadClientTLS(local.GetIssuer().GetTrustPath(), "")
	requireNoError(t, err)
	c := securedCluster{local, caller{url: local.GetURL(0), tls: local.GetClientTLS()}, caller{url: local.GetURL(0), tls: trustOnly}}
	c.admin.expect(t, "/v1/commit", fmt.Sprintf(`{"operations": [{"put": {"key": %q, "value": %q}}, {"put": {"key": "own/1", "refs": [{"key": %[1]q}]}}]}`, secretKey, secretValue), 200, "")

	rights := auth.Rights{Write: []string{"own/"}}
	foreign := auth.Issuer{Directory: t.TempDir()}
	requireNoError(t, foreign.CreateAuthority())
	forged := c.anonymous
	forged.token, err = foreign.IssueToken("admin", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	requireNoError(t, local.GetIssuer().IssueClient("bob", rights, time.Hour))
	withCertificate := c.anonymous
	withCertificate.tls, err = auth.LoadClientTLS(local.GetIssuer().GetTrustPath(), local.GetIssuer().GetClientPath("bob"))
	requireNoError(t, err)
	withToken := c.issueToken(t, "alice", rights)

	t.Run("no credential", func(t *testing.T) { c.expectNothing(t, c.anonymous, 401) })
	t.Run("foreign token", func(t *testing.T) { c.expectNothing(t, forged, 401) })
	t.Run("token without the right", func(t *testing.T) { c.expectNothing(t, withToken, 403) })
	t.Run("certificate without the right", func(t *testing.T) { c.expectNothing(t, withCertificate, 403) })
	t.Run("unreadable key beyond the limit of a traversal", func(t *testing.T) {
		withToken.expect(t, "/v1/traverse", `{"keys": ["own/1"], "limit": 1}`, 200, `"truncated": true`)
	})
	t.Run("wire requests", func(t *testing.T) { c.testWireRequests(t, withToken) })
	t.Run("idempotency keys", func(t *testing.T) { c.testIdempotencyKeys(t, withToken, withCertificate) })
	t.Run("monitor", c.testMonitor)
	t.Run("revocation", c.testRevocation)
	t.Run("revocation during a request", c.testRevocationDuringRequest)
	t.Run("token overrides certificate", func(t *testing.T) { c.testTokenOverridesCertificate(t, withToken.token) })
	t.Run("commands", c.testCommands)
	t.Run("join", func(t *testing.T) {
		index, err := local.AddServer()
		requireNoError(t, err)
		requireNoError(t, local.WaitUntilReady(t.Context()))
		caller{url: local.GetURL(index), tls: trustOnly}.expect(t, "/v1/status", "", 401, "no credential")
	})
	t.Run("no TLS", func(t *testing.T) {
		if _, _, err := transport.Dial(t.Context(), local.GetAddresses()[0], "", transport.Options{}); err == nil {
			t.Error("a connection without TLS was accepted")
		}
		caller{url: "http://" + local.GetServers()[0].HTTPAddress}.expect(t, "/v1/status", "", 400, "HTTPS")
	})
	c.admin.expect(t, "/v1/get", fmt.Sprintf(`{"keys": [%q]}`, secretKey), 200, secretValue)
}

// expectNothing checks that user can neither read nor change secretKey, nor administer, through any interface.
func (c securedCluster) expectNothing(t *testing.T, user caller, expectedStatus int) {
	watch := fmt.Sprintf(`{"keys": [%q], "token": %q}`, secretKey, user.token)
	for _, request := range [][2]string{
		{"/v1/get", `{"keys": ["KEY"]}`},
		{"/v1/get", `{"counters": [{"key": "KEY", "counter": "n"}]}`},
		{"/v1/scan", `{"prefix": "{secret}"}`},
		{"/v1/traverse", `{"keys": ["own/1"]}`},
		{"/v1/commit", `{"conditions": [{"key": "KEY", "exists": false}], "operations": [{"put": {"key": "own/2"}}]}`},
		{"/v1/commit", `{"operations": [{"delete": {"key": "KEY"}}]}`},
		{"/v1/commit", `{"operations": [{"setGroup": {"key": "secret/movable", "group": "g"}}]}`},
		{"/v1/status", ""}, {"/metrics", ""}, {"/debug/pprof/", ""}, {transport.FaultsPath, ""},
	} {
		statusCode, text := user.send(t, request[0], strings.ReplaceAll(request[1], "KEY", secretKey))
		if statusCode != expectedStatus || strings.Contains(text, secretValue) {
			t.Errorf("%v: got %d %s, expected status %d", request, statusCode, text, expectedStatus)
		}
	}
	expectedCode := map[int]connect.Code{401: connect.CodeUnauthenticated, 403: connect.CodePermissionDenied}[expectedStatus]
	_, line := user.send(t, "/v1/watch", watch)
	_, message, err := user.openSocket(t, "/v1/watch", []byte(watch)).Read(t.Context())
	if !strings.Contains(line, expectedCode.String()) || !strings.Contains(string(message), expectedCode.String()) {
		t.Errorf("watches answered %s and %s (%v), expected %s", line, message, err, expectedCode)
	}

	client := user.newGRPCClient(t)
	_, getErr := client.Get(t.Context(), &qgraphv1.GetRequest{Keys: []string{secretKey}})
	stream, err := client.Watch(t.Context(), &qgraphv1.WatchRequest{Prefixes: []string{"{secret}"}})
	requireNoError(t, err)
	defer stream.Close()
	if stream.Receive() || connect.CodeOf(stream.Err()) != expectedCode || connect.CodeOf(getErr) != expectedCode {
		t.Errorf("gRPC errors are %v and %v, expected %s", getErr, stream.Err(), expectedCode)
	}
	if err := c.readSecretWithGoClient(t.Context(), user); !errors.Is(err, qgraph.ErrPermissionDenied) {
		t.Errorf("the Go client's error is %v, expected ErrPermissionDenied", err)
	}
	c.expectPeerHelloRefused(t, user)
}

func (c securedCluster) readSecretWithGoClient(ctx context.Context, user caller) error {
	client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: c.GetAddresses(), TLS: user.tls, Token: user.token})
	if err != nil {
		return err
	}
	defer client.Close()
	return client.View(ctx, func(tx *qgraph.Tx) error { _, err := tx.Get(secretKey); return err })
}

func (c securedCluster) expectPeerHelloRefused(t *testing.T, user caller) {
	hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: user.token, Peer: &wire.PeerHello{Server: 2, TargetServer: 1}}
	stream, err := (&tls.Dialer{Config: user.tls}).DialContext(t.Context(), "tcp", c.GetAddresses()[0])
	requireNoError(t, err)
	conn := transport.NewConn(stream, transport.Options{})
	defer conn.Close()
	var overTCP, overSocket wire.Welcome
	requireNoError(t, errors.Join(conn.Send(hello), conn.Receive(&overTCP)))
	encoded, err := hello.MarshalVT()
	requireNoError(t, err)
	_, encoded, err = user.openSocket(t, "/v1/session", encoded).Read(t.Context())
	requireNoError(t, errors.Join(err, wire.Decode(encoded, &overSocket)))
	for _, welcome := range []*wire.Welcome{&overTCP, &overSocket} {
		if welcome.Failure.GetCode() != wire.Code_CODE_PERMISSION_DENIED || welcome.ClusterId != 0 {
			t.Errorf("answer to PeerHello is %v, expected a bare refusal", welcome)
		}
	}
}

// testWireRequests sends what no client library would. A stale read in particular is refused with
// the current object, unless rights are checked first.
func (c securedCluster) testWireRequests(t *testing.T, user caller) {
	address := c.GetAddresses()[0]
	conn, welcome, err := transport.Dial(t.Context(), address, user.token, transport.Options{TLS: user.tls})
	requireNoError(t, err)
	defer conn.Close()
	shard := keyspace.FindShard(secretKey, welcome.ShardCount)
	staleRead := []*wire.Part{{Shard: shard, Reads: []*wire.Read{{Key: secretKey, Absent: true}}}}
	commit := &wire.Commit{Transaction: 1, Parts: staleRead}
	commit.SetAttemptID(welcome.Time, 1)
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_Commit{Commit: commit}},
		{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: staleRead}}},
		{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: []*wire.Part{{Shard: shard, Ranges: []*wire.RangeRead{{Start: "own/"}}}}}}},
		{Operation: &wire.Request_Scan{Scan: &wire.ScanRequest{Shard: shard, Start: "own/"}}},
		{Operation: &wire.Request_Traverse{Traverse: &wire.TraverseRequest{Keys: []string{secretKey}, Depth: 2, Limit: 10}}},
		{Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{keyspace.SystemPrefix + "idempotency/bob/k"}}}},
		{Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{GetLayout: true}}},
		{Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{Forget: "s2"}}},
	} {
		response, err := conn.Call(t.Context(), address, request)
		if refused, _ := errors.AsType[*transport.RefusedError](err); refused == nil || refused.Failure.Code != wire.Code_CODE_PERMISSION_DENIED || len(refused.Failure.Items) > 0 {
			t.Errorf("%v: got %v and %v, expected a bare denial", request, response, err)
		}
	}
	traverse := &wire.Request_Traverse{Traverse: &wire.TraverseRequest{Keys: []string{"own/1"}, Depth: 2, Limit: 10}}
	response, err := conn.Call(t.Context(), address, &wire.Request{Operation: traverse})
	if err != nil || !response.Truncated || response.IsAtomic || len(response.Items) != 1 || response.Items[0].Key != "own/1" {
		t.Errorf("a traversal towards %q gave %v and %v, expected only its root, truncated", secretKey, response, err)
	}
}

func (c securedCluster) testIdempotencyKeys(t *testing.T, alice, bob caller) {
	const commit = `{"idempotencyKey": "k", "operations": [{"put": {"key": "own/3"}}]}`
	bob.expect(t, "/v1/resolve", `{"idempotencyKey": "k"}`, 200, `"committed": false`)
	alice.expect(t, "/v1/commit", commit, 200, `"duplicate": false`)
	alice.expect(t, "/v1/commit", commit, 200, `"duplicate": true`)
	bob.expect(t, "/v1/resolve", `{"idempotencyKey": "k"}`, 200, `"committed": false`)

	client, err := qgraph.Connect(t.Context(), qgraph.Config{Addresses: c.GetAddresses(), TLS: alice.tls, Token: alice.token})
	requireNoError(t, err)
	defer client.Close()
	requireNoError(t, client.Update(t.Context(), func(*qgraph.Tx) error { return errors.New("the function ran again") }, qgraph.WithIdempotencyKey("k")))
}

// waitForPage waits until path has the status 200 and contains part. On a busy machine, an election can make
// a cluster unready at any time. Any status other than 200 and 503 fails the test at once.
func (c caller) waitForPage(t *testing.T, path, part string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		statusCode, text := c.send(t, path, "")
		if statusCode == http.StatusOK && strings.Contains(text, part) {
			return
		} else if statusCode != http.StatusOK && statusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			t.Fatalf("%s: got %d %.500s, expected 200 with %q", path, statusCode, text, part)
		}
	}
}

func (c securedCluster) testMonitor(t *testing.T) {
	monitor := c.issueToken(t, "prometheus", auth.Rights{Monitor: true})
	monitor.waitForPage(t, "/metrics", "\nqgraph_ready 1\n")
	monitor.waitForPage(t, "/v1/status", `"ready":true`)
	monitor.expect(t, "/v1/get", `{"keys": ["own/1"]}`, 403, "")
	monitor.expect(t, "/debug/pprof/", "", 403, "")
	c.anonymous.waitForPage(t, "/healthz", "ready")
	c.anonymous.expect(t, "/", "", 200, "<title>")
}

func (c securedCluster) testRevocation(t *testing.T) {
	user := c.issueToken(t, "carol", auth.Rights{Read: []string{""}})
	user.expect(t, "/v1/get", `{"keys": ["own/1"]}`, 200, "")
	stream, err := user.newGRPCClient(t).Watch(t.Context(), &qgraphv1.WatchRequest{Keys: []string{secretKey}})
	requireNoError(t, err)
	defer stream.Close()
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	requireNoError(t, c.GetIssuer().Revoke("carol"))
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodePermissionDenied {
		t.Errorf("the watch ended with %v, expected a denial", stream.Err())
	}
	user.expect(t, "/v1/get", `{"keys": ["own/1"]}`, 401, "revoked")
}

func (c securedCluster) testCommands(t *testing.T) {
	run := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...).CombinedOutput()
		return strings.TrimSpace(string(output)), err
	}
	token, err := run("certs", "--dir", c.GetIssuer().Directory, "token", "dave", "--read", "own/")
	requireNoError(t, err)
	connection := []string{"--address", c.GetAddresses()[0], "--tls-ca", c.GetIssuer().GetTrustPath()}
	for _, command := range [][]string{{"get", secretKey}, {"put", secretKey, "x"}, {"delete", secretKey}, {"watch", secretKey}, {"status"}, {"verify"}, {"cluster", "forget", "s2"}} {
		for expected, credential := range map[string][]string{"no credential": nil, "may not": {"--token", token}} {
			if output, err := run(slices.Concat(command, connection, credential)...); err == nil || !strings.Contains(output, expected) {
				t.Errorf("%v: got %q and %v, expected a failure with %q", command, output, err, expected)
			}
		}
	}
	if output, _ := run(slices.Concat([]string{"get", secretKey, "--tls-cert", c.GetIssuer().GetClientPath(devcluster.AdminName)}, connection)...); output != secretValue {
		t.Errorf("get with the administrator's certificate printed %q", output)
	}
}

// The address is checked before it is bound, so this test opens no port.
func TestServerRefusesPlaintextBeyondLoopback(t *testing.T) {
	binaryPath := clustertest.BuildBinary(t) // the build may exceed the server's timeout
	for _, addresses := range [][2]string{{"0.0.0.0:0", ""}, {"127.0.0.1:0", ":0"}} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		output, err := exec.CommandContext(ctx, binaryPath, "server", "--data-dir", t.TempDir(), "--listen", addresses[0], "--http-listen", addresses[1]).CombinedOutput()
		if cancel(); err == nil || !strings.Contains(string(output), "--insecure") {
			t.Errorf("%v: got %q and %v, expected a refusal that names --insecure", addresses, output, err)
		}
	}
}
