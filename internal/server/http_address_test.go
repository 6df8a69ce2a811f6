package server

import (
	"net"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestHTTPAddressHasAHostOfTheCertificate(t *testing.T) {
	issuer := auth.Issuer{Directory: t.TempDir()}
	if err := issuer.CreateAuthority(); err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, expectedHost := range []string{"127.0.0.1", "localhost", "s1.test"} {
		if err := issuer.IssueServer("s1", []string{"s1.test", expectedHost}, time.Hour); err != nil {
			t.Fatal(err)
		}
		s := &Server{listener: listener, httpListener: listener, config: Config{HTTPAddress: "localhost:0", AdvertisedAddress: "s1.test:7400"}}
		if s.config.Authenticator, err = auth.NewAuthenticator(auth.Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetServerPath("s1")}); err != nil {
			t.Fatal(err)
		}
		if host, _, _ := net.SplitHostPort(s.GetHTTPAddress()); host != expectedHost {
			t.Errorf("the HTTP address is %q, expected the host %q", s.GetHTTPAddress(), expectedHost)
		}
	}
}
