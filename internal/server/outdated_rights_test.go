package server_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// A server refuses connections while it recovers its log, so it misses the changes of that time too.
func TestServerAppliesARevocationFromTheTimeOfItsRecovery(t *testing.T) {
	servers, addresses := startServers(t, 3, server.Config{})
	issuer := auth.Issuer{Directory: t.TempDir()}
	requireSuccess(t, issuer.CreateAuthority())
	restartWithTLS := func(restarted *testServer) {
		restarted.stop()
		name := restarted.config.Name
		err := issuer.IssueServer(name, []string{"127.0.0.1"}, time.Hour)
		requireSuccess(t, err)
		restarted.config.Authenticator, err = auth.NewAuthenticator(auth.Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetServerPath(name)})
		requireSuccess(t, err)
		restarted.start(t)
	}
	for _, next := range servers {
		restartWithTLS(next)
	}
	caller := status.Caller{Options: transport.Options{TLS: servers[0].config.Authenticator.GetDialerTLS()}}
	_, _, err := bootstrap.Init(newTestContext(t), bootstrap.InitConfig{Addresses: addresses, ShardCount: 1, FaultTolerance: 1, Caller: caller})
	requireSuccess(t, err)
	_, err = caller.WaitUntil(newTestContext(t), addresses, (*status.Report).CheckReady)
	requireSuccess(t, err)

	slow, isRecovering, mayRecover := servers[2], make(chan struct{}), make(chan struct{})
	resumeRecovery := sync.OnceFunc(func() { close(mayRecover) })
	defer resumeRecovery()
	reportRecovery := sync.OnceFunc(func() { close(isRecovering) })
	slow.stop()
	slow.fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".wal") {
			reportRecovery()
			<-mayRecover
		}
		return nil
	})))
	restartWithTLS(slow)
	<-isRecovering

	trustOnly, err := auth.LoadClientTLS(issuer.GetTrustPath(), "")
	requireSuccess(t, err)
	token, err := issuer.IssueToken("carol", auth.Rights{Monitor: true}, time.Hour)
	requireSuccess(t, err)
	getMetrics := func() (statusCode int, body string) {
		request, err := http.NewRequestWithContext(newTestContext(t), http.MethodGet, "https://"+slow.config.HTTPAddress+"/metrics", nil)
		requireSuccess(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := (&http.Transport{TLSClientConfig: trustOnly, DisableKeepAlives: true}).RoundTrip(request)
		requireSuccess(t, err)
		content, err := io.ReadAll(response.Body)
		requireSuccess(t, errors.Join(err, response.Body.Close()))
		return response.StatusCode, string(content)
	}
	getMetrics() // waits for the catch-up, if one can succeed now
	waitUntil(t, func() error {
		_, err := metadata.SendChange(newTestContext(t), func(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			return caller.Call(ctx, addresses[0], request)
		}, &wire.AdminRequest{ChangeRevocation: &wire.RevocationChange{Name: "carol", IsRevoked: true}})
		return err
	})
	waitUntil(t, func() error {
		statusCode, body := getMetrics()
		if resumeRecovery(); statusCode == http.StatusOK {
			t.Fatal("the server accepts the revoked token")
		} else if !strings.Contains(body, "is revoked") {
			return errors.New(body)
		}
		return nil
	})
}
