// Package gateway serves the public API (gRPC, HTTP/JSON and WebSocket) and the status page.
//
// It decides no rights on keys. Each call runs in a client session of the caller's principal, which
// the server checks as it checks any other client.
package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
)

// Backend is the server that a Gateway belongs to.
type Backend interface {
	// Authenticate is auth.Authenticator.Authenticate for the client at address, and logs a refusal.
	Authenticate(address string, connection *tls.ConnectionState, token string) (*auth.Principal, error)
	// GetAuditLog returns the server's audit log.
	GetAuditLog() *audit.Log
	// DialLocal opens a client connection for principal inside this process. A refusal is a
	// *transport.RefusedError.
	DialLocal(ctx context.Context, principal *auth.Principal) (*transport.Conn, *wire.Welcome, error)
	// CollectStatus asks every server of the cluster for its status.
	CollectStatus(ctx context.Context) (*status.Report, error)
	// GetLayout returns the latest layout, or nil while the server has no cluster.
	GetLayout() *wire.Layout
	// GetName returns the name of this server.
	GetName() string
}

// Gateway holds the handlers of one server.
type Gateway struct {
	backend       Backend
	authenticator *auth.Authenticator
	logger        *slog.Logger
	sessions      *sessionPool
	admission     *admission
	watchRequests *admission   // only the bytes of the requests that are being received
	watchBudget   *byteBudget  // separate from the calls, so that no watch makes one fail
	socketCount   atomic.Int64 // of the open WebSockets
	report        reportCache
	lifetime      context.Context // ends at Close
	cancel        context.CancelFunc
}

// New returns a Gateway, which the caller must close. authenticator is nil without TLS. limitBytes bounds each of: the calls'
// requests, their reads, the watches' requests, and their reads. With their copies and JSON, those take about five times as much.
func New(backend Backend, authenticator *auth.Authenticator, logger *slog.Logger, limitBytes int) *Gateway {
	gateway := &Gateway{
		backend: backend, authenticator: authenticator, logger: logger, sessions: newSessionPool(backend),
		admission: newAdmission(limitBytes), watchRequests: newAdmission(limitBytes),
		watchBudget: newByteBudget(limitBytes, "the HTTP watches that are loading or sending"),
	}
	gateway.lifetime, gateway.cancel = context.WithCancel(context.Background())
	return gateway
}

// Close ends all streams and sessions. It waits until the WebSockets, which an http.Server does not track, have sent
// their last messages, or until ctx ends.
func (g *Gateway) Close(ctx context.Context) {
	g.cancel()
	g.sessions.close()
	for g.socketCount.Load() > 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// register adds the routes that check credentials themselves, and the static files of the status page.
func (g *Gateway) register(mux *http.ServeMux) {
	options := []connect.HandlerOption{
		connect.WithReadMaxBytes(maxRequestBytes),
		// Responses are not compressed: most clients offer gzip unasked, and it multiplies the time of a
		// large read (journal/public-api.md). A reverse proxy can compress for slow links.
		connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(jsonCodec{"json"}), connect.WithCodec(jsonCodec{"json; charset=utf-8"}), connect.WithCodec(binaryCodec{}),
		g.admission.limitDecompression(), connect.WithRecover(g.logPanic),
	}
	path, graphHandler := qgraphv1.NewGraphServiceHandler(service{g}, options...)
	handler := g.requireCredential(g.admission.limitRequests(parseMaxQueueDelay(graphHandler)))
	mux.Handle(path, handler)
	mux.Handle(qgraphv1.GraphServiceWatchProcedure, g.requireCredential(g.limitWatchRequests(graphHandler)))
	for _, method := range []string{"Get", "Scan", "Query", "Count", "Sum", "Traverse", "Commit", "Call", "Resolve", "CreateIndex", "ListIndexes", "DropIndex"} {
		mux.Handle("POST /v1/"+strings.ToLower(method), rewriteToProcedure(path+method, handler))
	}
	g.registerChanges(mux, options)
	g.registerSchemas(mux, options)
	reflector := grpcreflect.NewStaticReflector(qgraphv1.GraphServiceName, qgraphv1.ChangeServiceName, qgraphv1.SchemaServiceName)
	for _, newHandler := range []func(*grpcreflect.Reflector, ...connect.HandlerOption) (string, http.Handler){grpcreflect.NewHandlerV1, grpcreflect.NewHandlerV1Alpha} {
		path, handler := newHandler(reflector, options...)
		mux.Handle(path, g.requireCredential(handler))
	}
	mux.HandleFunc("GET /v1/session", g.serveSession)
	mux.HandleFunc("GET /v1/watch", g.serveWatchGet)
	mux.Handle("POST /v1/watch", g.requireCredential(g.limitWatchRequests(http.HandlerFunc(g.serveWatchLines))))
	mux.Handle("GET /v1/status", g.requireCredential(http.HandlerFunc(g.serveStatus)))
	mux.HandleFunc("GET /restartz", g.serveRestartCheck)
	registerPage(mux)
}

// logPanic logs the panic of a handler, and aborts the request, whose outcome is unknown.
func (g *Gateway) logPanic(_ context.Context, spec connect.Spec, _ http.Header, cause any) error {
	g.logger.Error("a request handler panicked", "procedure", spec.Procedure, "panic", cause, "stack", string(debug.Stack()))
	panic(http.ErrAbortHandler)
}

// rewriteToProcedure serves a short path. It takes any body as JSON, because `curl -d` declares a form.
func rewriteToProcedure(procedure string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		request.URL.Path = procedure
		request.Header.Set("Content-Type", "application/json")
		next.ServeHTTP(writer, request)
	})
}
