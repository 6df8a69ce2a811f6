package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"github.com/rs/cors"

	"github.com/dalmoor-freight/qgraph/internal/auth"
)

type principalKey struct{}

// getPrincipal returns the principal that requireCredential found.
func getPrincipal(ctx context.Context) *auth.Principal {
	return ctx.Value(principalKey{}).(*auth.Principal)
}

var errorWriter = connect.NewErrorWriter()

// writeError answers in the protocol of request: gRPC, or JSON with the matching HTTP status.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(writer, request, err) // fails only if the caller has gone
}

func (g *Gateway) requireCredential(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") {
			token = ""
		}
		principal, err := g.authenticator.Authenticate(request.TLS, strings.TrimSpace(token))
		if err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeError(writer, request, connect.NewError(connect.CodeUnauthenticated, err))
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), principalKey{}, principal)))
	})
}

func newDeniedError(principal *auth.Principal, path, right string) error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%q may not use %s: that needs the %s right", principal.Name, path, right))
}

// Protect returns the handler of a server's HTTP port. It applies the origin policy to all routes,
// and requires a right for every route of mux that does not check credentials itself, so that a
// route that is added later is closed by default.
func (g *Gateway) Protect(origins auth.OriginPolicy, mux *http.ServeMux) http.Handler {
	restricted := g.requireCredential(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch principal, path := getPrincipal(request.Context()), request.URL.Path; {
		case principal.Admin, path == "/metrics" && principal.Monitor:
			mux.ServeHTTP(writer, request)
		case path == "/metrics":
			writeError(writer, request, newDeniedError(principal, path, "monitor"))
		default:
			writeError(writer, request, newDeniedError(principal, path, "admin"))
		}
	}))
	router := http.NewServeMux()
	g.register(router)
	router.Handle("/healthz", mux)
	router.Handle("/", restricted)
	return origins.Protect(cors.New(cors.Options{
		AllowOriginFunc: func(string) bool { return true }, // origins.Protect has refused the others
		AllowedMethods:  []string{http.MethodGet, http.MethodPost},
		AllowedHeaders:  []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Timeout", "X-Grpc-Web", "X-User-Agent"},
		ExposedHeaders:  []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:          3600,
	}).Handler(router))
}
