package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"github.com/rs/cors"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
)

type principalKey struct{}

// requestKey is the context key of a gRPC Watch's *http.Request.
type requestKey struct{}

var errEmptyBearerToken = errors.New("invalid credential: the Authorization header has the scheme Bearer and no token")

// getPrincipal returns the principal that requireCredential found.
func getPrincipal(ctx context.Context) *auth.Principal {
	return ctx.Value(principalKey{}).(*auth.Principal)
}

var errorWriter = connect.NewErrorWriter()

// writeError answers in the protocol of request: gRPC, or JSON with the matching HTTP status.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(writer, request, err) // fails only if the caller has gone
}

// findPrincipal returns the principal of token or, if that is empty, of request's header or certificate.
func (g *Gateway) findPrincipal(request *http.Request, token string) (*auth.Principal, error) {
	if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); token == "" && strings.EqualFold(scheme, "Bearer") {
		if token = strings.TrimSpace(value); token == "" && g.authenticator != nil {
			return nil, errEmptyBearerToken // the certificate may have wider rights than the missing token
		}
	}
	return g.backend.Authenticate(request.RemoteAddr, request.TLS, token)
}

// authenticate is findPrincipal with a *connect.Error.
func (g *Gateway) authenticate(request *http.Request, token string) (*auth.Principal, error) {
	switch principal, err := g.findPrincipal(request, token); {
	case err == nil:
		return principal, nil
	case errors.Is(err, auth.ErrProviderUnavailable):
		return nil, connect.NewError(connect.CodeUnavailable, err)
	default:
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
}

// authenticateStream is authenticate for a request that stays open. Its connection is not evicted until release.
func (g *Gateway) authenticateStream(request *http.Request, token string) (principal *auth.Principal, release func(), err error) {
	if principal, err = g.authenticate(request, token); err != nil {
		return nil, nil, err
	}
	slot := connlimit.GetSlot(request.Context())
	if err := slot.Pin(); err != nil {
		return nil, nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	return principal, slot.Unpin, nil
}

// runWhileValid calls run unless the credential of principal has become invalid since the request's header arrived. If
// it becomes invalid later, the context of run ends. That replaces the error of run by one that wraps invalidSentinel.
func (g *Gateway) runWhileValid(ctx context.Context, principal *auth.Principal, invalidSentinel error, run func(context.Context) error) error {
	if g.authenticator == nil {
		return run(ctx)
	}
	if err := g.authenticator.CheckValidity(principal); err != nil {
		return convertInvalidity(err, errUnauthenticated)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer g.authenticator.WatchValidity(principal, func(err error) { cancel(convertInvalidity(err, invalidSentinel)) })()
	err := run(ctx)
	if _, isPending := errors.AsType[*txn.PendingError](err); err == nil || isPending || errors.Is(err, txn.ErrIndexOutcomeUnknown) {
		return err
	}
	if invalidity := g.authenticator.CheckValidity(principal); invalidity != nil { // it may have closed the session first
		return convertInvalidity(invalidity, invalidSentinel)
	}
	return err
}

// convertInvalidity wraps an error of CheckValidity in sentinel, unless the same request may succeed if it is repeated.
func convertInvalidity(err, sentinel error) error {
	if errors.Is(err, auth.ErrRolesChanged) {
		sentinel = txn.ErrUnavailable
	}
	return fmt.Errorf("%w: %w", sentinel, err)
}

func (g *Gateway) requireCredential(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		principal, err := g.authenticate(request, "")
		if err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeError(writer, request, err)
			return
		}
		slot := connlimit.GetSlot(request.Context())
		if err := slot.Pin(); err == nil {
			defer slot.Unpin()
		} else if request.URL.Path != "/metrics" { // a server at its limit can still be monitored
			writeError(writer, request, connect.NewError(connect.CodeResourceExhausted, err))
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), principalKey{}, principal)))
	})
}

// denyRequest answers and logs a request whose principal lacks right.
func (g *Gateway) denyRequest(writer http.ResponseWriter, request *http.Request, right string) {
	name := getPrincipal(request.Context()).Name
	err := fmt.Errorf("%q may not use %s: that needs the %s right", name, request.URL.Path, right)
	g.backend.GetAuditLog().RecordDenial(audit.Actor{Principal: name, Address: request.RemoteAddr}, err.Error())
	writeError(writer, request, connect.NewError(connect.CodePermissionDenied, err))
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
			g.denyRequest(writer, request, "monitor")
		default:
			g.denyRequest(writer, request, "admin")
		}
	}))
	router := http.NewServeMux()
	g.register(router)
	for _, path := range []string{"/healthz", "/livez", "/readyz"} {
		router.Handle(path, mux)
	}
	router.Handle("/", restricted)
	return origins.Protect(cors.New(cors.Options{
		AllowOriginFunc: func(string) bool { return true }, // origins.Protect has refused the others
		AllowedMethods:  []string{http.MethodGet, http.MethodPost},
		AllowedHeaders: []string{
			"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Timeout", "X-Grpc-Web", "X-User-Agent",
			maxQueueDelayHeader,
			"Cache-Control", "Last-Event-ID", "Traceparent", "Tracestate", "Baggage",
		},
		ExposedHeaders: []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:         3600,
	}).Handler(router))
}
