// Package dispatchboard serves the dispatch board of `qgraph demo`. The page talks to the cluster's
// servers directly; this package only lists them, and kills and starts them.
package dispatchboard

import (
	"embed"
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/auth"
	"github.com/dalmoor-freight/qgraph/internal/cluster"
)

// bundle is built from src by `npm run build`. It is committed, so that building qgraph needs no Node.js.
//
//go:embed bundle
var bundle embed.FS

type handler struct {
	cluster *cluster.Cluster
	mutex   sync.Mutex // serializes kills and starts
}

// NewHandler returns the board's routes. The servers of local must allow the origin at which they are served.
func NewHandler(local *cluster.Cluster) http.Handler {
	h, mux := &handler{cluster: local}, http.NewServeMux()
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, bundle, path.Join("bundle", request.URL.Path))
	})
	mux.HandleFunc("GET /demo/servers", h.listServers)
	mux.Handle("POST /demo/servers/{id}/kill", h.newServerAction(local.Kill))
	mux.Handle("POST /demo/servers/{id}/start", h.newServerAction(local.Restart))
	return auth.OriginPolicy{}.Protect(mux)
}

func (h *handler) listServers(writer http.ResponseWriter, _ *http.Request) {
	type row struct {
		ID      string `json:"id"`
		URL     string `json:"url"`
		Running bool   `json:"running"`
	}
	var rows []row
	for index, server := range h.cluster.GetServers() {
		rows = append(rows, row{server.ID, "http://" + server.HTTPAddress, h.cluster.IsRunning(index)})
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(rows) // fails only if the browser has gone
}

func (h *handler) newServerAction(action func(index int) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		index := slices.IndexFunc(h.cluster.GetServers(), func(server cluster.Server) bool { return server.ID == request.PathValue("id") })
		if index < 0 {
			http.NotFound(writer, request)
		} else if err := action(index); err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	}
}
