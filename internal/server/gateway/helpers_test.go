package gateway_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// caller is one credential on one server's HTTP port.
type caller struct {
	url   string
	token string
	tls   *tls.Config
}

// newHTTPClient speaks HTTP/2 if isHTTP2, and otherwise HTTP/1.1.
func (c caller) newHTTPClient(t testing.TB, isHTTP2 bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: c.tls.Clone(), Protocols: new(http.Protocols), MaxIdleConnsPerHost: 256}
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetHTTP2(isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: tokenTransport{transport, c.token}}
}

type tokenTransport struct {
	http.RoundTripper
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.token != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return t.RoundTripper.RoundTrip(request)
}

func (c caller) newGRPCClient(t testing.TB) qgraphv1.GraphServiceClient {
	return qgraphv1.NewGraphServiceClient(c.newHTTPClient(t, true), c.url, connect.WithGRPC())
}

// send does what `curl URL -d BODY` does, or `curl URL` if body is empty.
func (c caller) send(t testing.TB, path, body string) (statusCode int, text string) {
	t.Helper()
	client := c.newHTTPClient(t, false)
	var response *http.Response
	var err error
	if body == "" {
		response, err = client.Get(c.url + path)
	} else {
		response, err = client.Post(c.url+path, "application/x-www-form-urlencoded", strings.NewReader(body))
	}
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

// expect sends a request, and checks the status and that the response contains part, ignoring spaces.
func (c caller) expect(t testing.TB, path, body string, expectedStatus int, part string) string {
	t.Helper()
	statusCode, text := c.send(t, path, body)
	if statusCode != expectedStatus || !strings.Contains(strings.ReplaceAll(text, " ", ""), strings.ReplaceAll(part, " ", "")) {
		t.Errorf("%s %.200s: got %d %.500s, expected %d with %s", path, body, statusCode, text, expectedStatus, part)
	}
	return text
}

func parseJSON[Message any, Pointer interface {
	*Message
	proto.Message
}](t testing.TB, text string) Pointer {
	t.Helper()
	message := Pointer(new(Message))
	requireNoError(t, protojson.Unmarshal([]byte(text), message))
	return message
}

// findFailure returns the Failure detail of err, or nil.
func findFailure(err error) *qgraphv1.Failure {
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range connectErr.Details() {
			if value, err := detail.Value(); err == nil {
				return value.(*qgraphv1.Failure)
			}
		}
	}
	return nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
