// Package dispatchboard serves the dispatch board of `qgraph demo`. The page talks to the cluster's
// servers; this package lists them, kills and starts them, and with TLS issues tokens and forwards the sessions.
package dispatchboard

import (
	"embed"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// bundle is built from src by `npm run build`. It is committed, so that building qgraph needs no Node.js.
//
//go:embed bundle
var bundle embed.FS

const processCheckInterval = 50 * time.Millisecond

type handler struct {
	faultTolerance uint32
	cluster        *devcluster.Cluster
	mutex          sync.Mutex // serializes kills and starts
}

// NewHandler returns the board's routes. The servers of local must allow the origin at which they are served.
func NewHandler(local *devcluster.Cluster, faultTolerance uint32) http.Handler {
	h, mux := &handler{cluster: local, faultTolerance: faultTolerance}, http.NewServeMux()
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, bundle, path.Join("bundle", request.URL.Path))
	})
	mux.HandleFunc("GET /demo/servers", h.streamServers)
	mux.Handle("POST /demo/servers/{id}/kill", h.newServerAction(local.Kill))
	mux.Handle("POST /demo/servers/{id}/start", h.newServerAction(local.Restart))
	mux.HandleFunc("POST /demo/token", h.issueToken)
	mux.HandleFunc("GET /demo/servers/{id}/v1/session", h.proxySession)
	return auth.OriginPolicy{}.Protect(mux)
}

type serverState struct {
	ID      string `json:"id"`
	URL     string `json:"url"`
	Running bool   `json:"running"`
}

func (h *handler) listServers() (servers []serverState) {
	for index, server := range h.cluster.GetServers() {
		servers = append(servers, serverState{server.ID, h.cluster.GetURL(index), h.cluster.IsRunning(index)})
	}
	return servers
}

// streamServers sends the state of the servers on a WebSocket, at once and after each change.
func (h *handler) streamServers(writer http.ResponseWriter, request *http.Request) {
	socket, err := websocket.Accept(writer, request, nil)
	if err != nil {
		return // Accept has answered
	}
	defer socket.CloseNow() //nolint:errcheck // fails only if it is closed already
	ctx := socket.CloseRead(request.Context())
	var sent []serverState
	for ; err == nil && ctx.Err() == nil; time.Sleep(processCheckInterval) {
		if servers := h.listServers(); !slices.Equal(servers, sent) {
			sent, err = servers, wsjson.Write(ctx, socket, map[string]any{"servers": servers, "faultTolerance": h.faultTolerance})
		}
	}
}

// findServerIndex returns the index of the server that the request's path names, or -1.
func (h *handler) findServerIndex(request *http.Request) int {
	return slices.IndexFunc(h.cluster.GetServers(), func(server devcluster.Server) bool { return server.ID == request.PathValue("id") })
}

func (h *handler) newServerAction(action func(index int) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if index := h.findServerIndex(request); index < 0 {
			http.NotFound(writer, request)
		} else if err := action(index); err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	}
}
