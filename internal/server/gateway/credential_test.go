package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// startRequest returns once the server has authenticated the header and asked for the body. finish sends that.
func (c caller) startRequest(t *testing.T, path, contentType string) (finish func(body string) string) {
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	bodyRequested, responseText := make(chan struct{}), make(chan string, 1)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(bodyRequested) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, reader)
	requireNoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Expect", "100-continue")
	client := c.newHTTPClient(t, false)
	go func() {
		response, err := client.Do(request)
		if err != nil {
			responseText <- err.Error()
			return
		}
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body) // the caller checks what has arrived
		responseText <- string(content)
	}()
	select {
	case <-bodyRequested:
	case text := <-responseText:
		t.Fatalf("%s answered %s before its body", path, text)
	}
	return func(body string) string {
		_, err := io.WriteString(writer, body)
		requireNoError(t, errors.Join(err, writer.Close()))
		return <-responseText
	}
}

func (c securedCluster) testRevocationDuringRequest(t *testing.T) {
	user := c.issueToken(t, "erin", auth.Rights{Write: []string{""}})
	keys := fmt.Sprintf(`{"keys": [%q]}`, secretKey)
	requests := []struct{ path, contentType, body string }{
		{"/v1/get", "application/json", keys},
		{"/v1/commit", "application/json", `{"operations": [{"put": {"key": "late"}}]}`},
		{"/v1/watch", "application/json", keys},
		{qgraphv1.GraphServiceWatchProcedure, "application/connect+json", string([]byte{0, 0, 0, 0, byte(len(keys))}) + keys},
	}
	var finishers []func(string) string
	for _, request := range requests {
		finishers = append(finishers, user.startRequest(t, request.path, request.contentType))
	}
	requireNoError(t, c.GetIssuer().Revoke("erin"))
	for statusCode := 0; statusCode != http.StatusUnauthorized; time.Sleep(50 * time.Millisecond) {
		statusCode, _ = user.send(t, "/v1/get", keys)
	}
	for index, request := range requests {
		if text := finishers[index](request.body); !strings.Contains(text, "unauthenticated") || strings.Contains(text, secretValue) {
			t.Errorf("%s answered %q, expected only the code unauthenticated", request.path, text)
		}
	}
	c.admin.expect(t, "/v1/get", `{"keys": ["late"]}`, 200, `"exists": false`)
}

// testTokenOverridesCertificate sends token, which may not read secretKey, together with the administrator's certificate.
func (c securedCluster) testTokenOverridesCertificate(t *testing.T, token string) {
	proxied := c.admin
	proxied.token = token
	keys := fmt.Sprintf(`{"keys": [%q]}`, secretKey)
	if _, message, err := proxied.openSocket(t, "/v1/watch", []byte(keys)).Read(t.Context()); !strings.Contains(string(message), "permission_denied") {
		t.Errorf("the WebSocket watch answered %s (%v), expected permission_denied", message, err)
	}

	_, encoded, err := proxied.openSocket(t, "/v1/session", wire.Encode(&wire.Hello{ProtocolVersion: wire.ProtocolVersion})).Read(t.Context())
	var welcome wire.Welcome
	requireNoError(t, errors.Join(err, wire.Decode(encoded, &welcome)))
	if !strings.Contains(welcome.IdempotencyPrefix, "/alice/") {
		t.Errorf("the session has the idempotency prefix %q, expected that of the token's name", welcome.IdempotencyPrefix)
	}

	stream, err := c.admin.newGRPCClient(t).Watch(t.Context(), &qgraphv1.WatchRequest{Keys: []string{secretKey}, Token: token})
	requireNoError(t, err)
	defer stream.Close()
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodePermissionDenied {
		t.Errorf("the gRPC watch answered %v (%v), expected permission_denied", stream.Msg(), stream.Err())
	}

	proxied.token = " "
	proxied.expect(t, "/v1/get", keys, 401, "no token")
}
