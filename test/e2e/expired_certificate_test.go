package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestWatchEndsOnceItsCertificateHasExpired(t *testing.T) {
	c := startSecuredCluster(t)
	requireNoError(t, c.issuer.IssueClient("reader", auth.Rights{Read: []string{""}}, 10*time.Second))
	config, err := auth.LoadClientTLS(c.issuer.GetTrustPath(), c.issuer.GetClientPath("reader"))
	requireNoError(t, err)
	client := connect(t, qgraph.Config{Addresses: []string{c.servers[0].address}, TLS: config})
	ctx := newStepContext(t)
	watcher, err := client.Watch(ctx, qgraph.WatchOptions{Keys: []string{"key"}})
	requireNoError(t, err)
	defer watcher.Close()
	for err == nil {
		_, err = watcher.Next(ctx)
	}
	if !errors.Is(err, qgraph.ErrPermissionDenied) {
		t.Errorf("the watch ended with %v, expected ErrPermissionDenied", err)
	}
}
