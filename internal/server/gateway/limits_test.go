package gateway_test

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

var oneServer = devcluster.Config{ServerCount: 1, ShardCount: 4, FaultTolerance: devcluster.NoFaultTolerance}

func TestRequestOfMillionsOfEmptyElementsIsRefused(t *testing.T) {
	user := caller{url: clustertest.Start(t, oneServer).GetURL(0)}
	user.expect(t, "/v1/commit", `{"operations": [`+strings.Repeat("{},", 2<<20)+"{}]}", 400, "JSON values, above the limit")

	// Punctuation in a string is not an element.
	value, err := json.Marshal(strings.Repeat(`\",{[`, 200_000))
	requireNoError(t, err)
	put := `{"put": {"key": "a", "value": ` + string(value) + `}}`
	user.expect(t, "/v1/commit", `{"operations": [`+strings.Repeat(put+",", 3)+put+`]}`, 200, "")

	request := new(qgraphv1.CommitRequest)
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x12, 0}, 2<<20)) // field 2, length 0
	client := qgraphv1.NewGraphServiceClient(user.newHTTPClient(t, true), user.url, connect.WithGRPC(), connect.WithSendGzip())
	if _, err := client.Commit(t.Context(), request); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "above the limit") {
		t.Errorf("got %v, expected the limit on elements", err)
	}

	// These inflate to more than the budget of the calls in progress, which each must therefore release.
	for range 20 {
		_, err := client.Get(t.Context(), &qgraphv1.GetRequest{Keys: []string{strings.Repeat("k", 16<<20)}})
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Fatalf("got %.200v, expected the limit on a key", err)
		}
	}
}

func TestHTTPPortPresentsItsOwnCertificate(t *testing.T) {
	public := auth.Issuer{Directory: t.TempDir()}
	requireNoError(t, public.CreateAuthority())
	requireNoError(t, public.IssueServer("web", []string{"127.0.0.1"}, time.Hour))
	config := oneServer
	config.TLS, config.ServerArguments = true, []string{"--http-tls-cert", public.GetServerPath("web")}
	local := clustertest.Start(t, config)
	publicTrust, err := auth.LoadClientTLS(public.GetTrustPath(), "")
	requireNoError(t, err)
	token, err := local.GetIssuer().IssueToken("alice", auth.Rights{Read: []string{""}}, time.Hour)
	requireNoError(t, err)

	const request = `{"keys": ["a"]}`
	url := local.GetURL(0)
	caller{url: url, tls: publicTrust, token: token}.expect(t, "/v1/get", request, 200, `"exists": false`)
	caller{url: url, tls: publicTrust}.expect(t, "/v1/get", request, 401, "no credential")
	withCertificate := local.GetClientTLS().Clone()
	withCertificate.RootCAs = publicTrust.RootCAs
	caller{url: url, tls: withCertificate}.expect(t, "/v1/get", request, 200, `"exists": false`)

	// The other authority is trusted for nothing, and the wire port keeps the cluster's certificate.
	foreignToken, err := public.IssueToken("alice", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	caller{url: url, tls: publicTrust, token: foreignToken}.expect(t, "/v1/get", request, 401, "")
	_, _, err = transport.Dial(t.Context(), local.GetAddresses()[0], token, transport.Options{TLS: publicTrust})
	expectUnknownAuthority(t, err)
	var response *http.Response
	if response, err = (caller{tls: local.GetClientTLS()}).newHTTPClient(t, false).Get(url + "/healthz"); err == nil {
		requireNoError(t, response.Body.Close())
	}
	expectUnknownAuthority(t, err)
}

func expectUnknownAuthority(t *testing.T, err error) {
	t.Helper()
	if _, found := errors.AsType[x509.UnknownAuthorityError](err); !found {
		t.Errorf("got %v, expected an unknown certificate authority", err)
	}
}

// The scan could end its page early, and return a cursor.
func TestScanFitsTheDefaultMessageLimitOfAGRPCClient(t *testing.T) {
	const defaultLimitBytes = 4 << 20
	user := caller{url: clustertest.Start(t, oneServer).GetURL(0)}
	client := qgraphv1.NewGraphServiceClient(user.newHTTPClient(t, true), user.url, connect.WithGRPC(), connect.WithReadMaxBytes(defaultLimitBytes))
	scanObjects := func(prefix string, objectCount int) error {
		for index := range objectCount {
			put := fmt.Sprintf(`{"put": {"key": "%s%d", "value": %q}}`, prefix, index, strings.Repeat("x", 1_000_000))
			user.expect(t, "/v1/commit", `{"operations": [`+put+`]}`, 200, "")
		}
		_, err := client.Scan(t.Context(), &qgraphv1.ScanRequest{Prefix: prefix})
		if err != nil && !strings.Contains(err.Error(), "larger than configured max") {
			t.Fatal(err)
		}
		return err
	}
	requireNoError(t, scanObjects("{few}", 3))
	knownbug.ExpectFailure(t, scanObjects("{many}", 5))
}
