package dispatchboard

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/dalmoor-freight/qgraph/examples/dispatch-board/fleet"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

const tokenLifetime = time.Hour

// issueToken stands in for a company's identity provider, and asks for no password. It answers with the token of a
// depot's dispatcher or, without a depot, of the head office. Neither has the admin right. The token is empty for a
// cluster without TLS.
func (h *handler) issueToken(writer http.ResponseWriter, request *http.Request) {
	if h.cluster.GetClientTLS() == nil {
		return
	}
	name, rights := "head-office", auth.Rights{Write: []string{boardPrefix}, Call: []string{fleet.MoveShipmentName}}
	if depot := request.FormValue("depot"); depot != "" {
		value, _ := json.Marshal(depot) // a string can be encoded
		name, rights = fleet.DispatcherPrefix+depot, auth.Rights{
			Ranges: []auth.Range{{Prefix: boardPrefix, Where: map[string][]string{"depot": {string(value)}}}},
			Call:   []string{fleet.MoveShipmentName},
		}
	}
	token, err := h.cluster.GetIssuer().IssueToken(name, rights, tokenLifetime)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	_, _ = io.WriteString(writer, token) // fails only if the page has gone
}

// proxySession forwards a page's WebSocket to a server with TLS, whose authority no browser trusts. It presents no
// certificate, so the session has only the rights of the page's token.
func (h *handler) proxySession(writer http.ResponseWriter, request *http.Request) {
	index, tlsConfig := h.findServerIndex(request), h.cluster.GetClientTLS().Clone()
	if index < 0 || tlsConfig == nil {
		http.NotFound(writer, request)
		return
	}
	tlsConfig.Certificates, tlsConfig.GetClientCertificate = nil, nil
	target := &url.URL{Scheme: "https", Host: h.cluster.GetServers()[index].HTTPAddress, Path: "/v1/session", RawQuery: request.URL.RawQuery}
	proxy := httputil.ReverseProxy{
		Rewrite:   func(forwarded *httputil.ProxyRequest) { forwarded.Out.URL, forwarded.Out.Host = target, "" },
		Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			http.Error(writer, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(writer, request)
}
