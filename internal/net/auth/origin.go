package auth

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// OriginPolicy keeps web pages of other origins from using an HTTP endpoint through a visitor's browser.
type OriginPolicy struct {
	// AllowedOrigins lists origins besides the endpoint's own, as scheme://host[:port]. "*" allows
	// all, and is valid only with TLS.
	AllowedOrigins []string
	// HostNames lists the DNS names by which an endpoint without TLS is reached, besides localhost.
	HostNames []string
}

// Validate checks the form of AllowedOrigins.
func (p OriginPolicy) Validate(hasTLS bool) error {
	for _, origin := range p.AllowedOrigins {
		if origin == "*" {
			if !hasTLS {
				return fmt.Errorf("allowed origin %q needs TLS: without it, every web page would have all rights", origin)
			}
			continue
		}
		parsed, err := url.Parse(origin)
		if err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host || strings.Contains(origin, "*") {
			return fmt.Errorf("allowed origin %q is invalid: expected scheme://host[:port], such as https://board.example.com", origin)
		}
	}
	return nil
}

// CheckRequest returns an error if a page of another origin may have caused request.
func (p OriginPolicy) CheckRequest(request *http.Request) error {
	// In DNS rebinding, a page's own host name resolves to this endpoint, so only Host reveals it.
	// With TLS, the browser has already matched that name against the certificate.
	if request.TLS == nil && !p.isKnownHost((&url.URL{Host: request.Host}).Hostname()) {
		return fmt.Errorf("host %q is not a name of this server: use its IP address, localhost or its advertised name", request.Host)
	}
	if p.isListedOrigin(request) {
		return nil
	}
	// A browser attaches a client certificate by itself, so "*" covers only requests without one.
	if slices.Contains(p.AllowedOrigins, "*") && request.TLS != nil && len(request.TLS.PeerCertificates) == 0 {
		return nil
	}
	return fmt.Errorf("origin %q may not use this server; --allow-origin permits an origin", request.Header.Get("Origin"))
}

// isListedOrigin is true for requests without Origin: browsers omit it only from GET and HEAD
// requests whose response another origin cannot read, and those methods change nothing here.
func (p OriginPolicy) isListedOrigin(request *http.Request) bool {
	scheme := "http://"
	if request.TLS != nil {
		scheme = "https://"
	}
	origin := request.Header.Get("Origin")
	return origin == "" || strings.EqualFold(origin, scheme+request.Host) || containsFold(p.AllowedOrigins, origin)
}

func (p OriginPolicy) isKnownHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || strings.EqualFold(host, "localhost") || containsFold(p.HostNames, host)
}

func containsFold(list []string, value string) bool {
	return slices.ContainsFunc(list, func(element string) bool { return strings.EqualFold(element, value) })
}

// Protect answers requests that fail CheckRequest with status 403 and passes the others to next.
func (p OriginPolicy) Protect(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := p.CheckRequest(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		header := writer.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("X-Frame-Options", "DENY")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		next.ServeHTTP(writer, request)
	})
}
