package gateway

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// authenticatingBackend only authenticates.
type authenticatingBackend struct{ Backend }

func (authenticatingBackend) Authenticate(string, *tls.ConnectionState, string) (*auth.Principal, error) {
	return &auth.Principal{}, nil
}

func TestPanicOfAHandlerIsLoggedAsAnError(t *testing.T) {
	var output strings.Builder
	gateway, mux := New(authenticatingBackend{}, nil, slog.New(slog.NewTextHandler(&output, nil)), testLimitBytes), http.NewServeMux()
	gateway.register(mux)
	gateway.sessions = nil // makes each handler panic
	defer func() {
		cause, _ := recover().(error)
		if logged := output.String(); cause != http.ErrAbortHandler || //nolint:errorlint // net/http compares with ==
			!strings.Contains(logged, "level=ERROR") || !strings.Contains(logged, "nil pointer") {
			t.Errorf("the handler panicked with %v and logged %q, expected ErrAbortHandler and an error with the cause", cause, logged)
		}
	}()
	mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/get", strings.NewReader(`{"keys": ["a"]}`)))
}
