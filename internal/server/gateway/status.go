package gateway

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// reportLifetime is how long one report serves all viewers, since each costs a request to every server.
const reportLifetime = 500 * time.Millisecond

//go:embed page
var pageFiles embed.FS

// registerPage serves the status page's static files. They hold no data, so they need no credential.
func registerPage(mux *http.ServeMux) {
	serveFile := func(writer http.ResponseWriter, request *http.Request, name string) {
		// The page connects to other servers to find those that run, once its own has failed.
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; connect-src 'self' http: https:")
		http.ServeFileFS(writer, request, pageFiles, name)
	}
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "page/index.html") })
	mux.HandleFunc("GET /page/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, "page/"+request.PathValue("name"))
	})
}

type reportCache struct {
	mutex       sync.Mutex
	report      *status.Report
	err         error
	collectedAt time.Time
}

// getReport returns a copy of a recent report, whose slices are shared.
func (c *reportCache) getReport(ctx context.Context, backend Backend) (report status.Report, collectedAt time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.collectedAt) > reportLifetime {
		c.report, c.err = backend.CollectStatus(ctx)
		c.collectedAt = time.Now()
	}
	if c.err != nil {
		return report, collectedAt, c.err
	}
	return *c.report, c.collectedAt, nil
}

// serveStatus answers with the report of `qgraph status --json`, without the keys that the caller may not read.
func (g *Gateway) serveStatus(writer http.ResponseWriter, request *http.Request) {
	principal := getPrincipal(request.Context())
	if !principal.Admin && !principal.Monitor {
		g.denyRequest(writer, request, "monitor")
		return
	}
	report, collectedAt, err := g.report.getReport(g.lifetime, g.backend)
	if err != nil {
		writeError(writer, request, connect.NewError(connect.CodeUnavailable, err))
		return
	}
	report.HotKeys = slices.DeleteFunc(slices.Clone(report.HotKeys), func(key string) bool { return !principal.CanRead(key) })
	report.Conflicts = slices.DeleteFunc(slices.Clone(report.Conflicts), func(conflict status.Conflict) bool { return !principal.CanRead(conflict.Key) })
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(struct { // fails only if the caller has gone
		status.Report
		CollectedAt time.Time `json:"collected_at"`
		ServedBy    string    `json:"served_by"`
	}{report, collectedAt, g.backend.GetName()})
}
