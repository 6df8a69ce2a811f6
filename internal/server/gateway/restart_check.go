package gateway

import (
	"fmt"
	"net/http"
	"time"
)

// serveRestartCheck succeeds if every shard would have a quorum without this server, as
// `qgraph cluster can-stop` does. It needs no credential, so it shares the cached report.
func (g *Gateway) serveRestartCheck(writer http.ResponseWriter, request *http.Request) {
	// A report from before the request might not show the server that a rolling restart has just stopped.
	select {
	case <-time.After(g.report.getRemainingLifetime()):
	case <-request.Context().Done():
		return
	}
	report, _, err := g.report.getReport(g.lifetime, g.backend)
	if err == nil {
		err = report.CheckCanStop(g.backend.GetName())
	}
	if err != nil {
		http.Error(writer, "not safe to restart: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "safe to restart") // fails only if the client has left
}

// getRemainingLifetime returns the time until the cached report expires, after any collection in progress.
func (c *reportCache) getRemainingLifetime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Until(c.collectedAt.Add(reportLifetime))
}
