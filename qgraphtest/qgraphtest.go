// Package qgraphtest runs a qgraph cluster inside a test's process.
package qgraphtest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/client/linked"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

const (
	shardCount   = 16
	memoryBytes  = 256 << 20
	startTimeout = time.Minute
)

// NewClient starts an empty cluster and returns a client of it. Both end with the test.
//
// The cluster is one real server with 16 shards, on a free loopback port and in t.TempDir. So transactions,
// watches, limits and errors are those of production, and tests may run in parallel.
func NewClient(t testing.TB) *qgraph.Client {
	t.Helper()
	client, err := qgraph.Connect(t.Context(), StartCluster(t))
	if err != nil {
		t.Fatalf("qgraphtest: connecting: %v", err)
	}
	t.Cleanup(func() { _ = client.Close() }) // always nil
	return client
}

// StartCluster starts a cluster as NewClient does, and returns the configuration that connects to it.
// Use it for several clients, or for code that calls qgraph.Connect itself.
func StartCluster(t testing.TB) qgraph.Config {
	t.Helper()
	addresses := []string{startServer(t)}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	_, _, err := bootstrap.Init(ctx, bootstrap.InitConfig{Addresses: addresses, ShardCount: shardCount})
	if err == nil {
		_, err = status.Caller{}.WaitUntil(ctx, addresses, (*status.Report).CheckReady)
	}
	if err != nil {
		t.Fatalf("qgraphtest: creating the cluster: %v", err)
	}
	return qgraph.Config{Addresses: addresses}
}

// startServer returns the address of a server without a cluster.
func startServer(t testing.TB) string {
	t.Helper()
	addresses, stopped := make(chan string, 1), make(chan struct{})
	config := server.Config{
		Name: "s1", ListenAddress: "127.0.0.1:0", DataDirectory: t.TempDir(), MemoryBytes: memoryBytes,
		Logger:             slog.New(slog.DiscardHandler),
		FindLinkedFunction: linked.Find,
		HandleListening:    func(address string) { addresses <- address },
	}
	ctx, stop := context.WithCancel(context.Background()) // outlives t.Context, so that the test's cleanups can use the client
	go func() {
		defer close(stopped)
		if err := server.Run(ctx, config); err != nil {
			t.Errorf("qgraphtest: the server failed: %v", err)
		}
	}()
	t.Cleanup(func() {
		stop()
		<-stopped
	})
	select {
	case address := <-addresses:
		return address
	case <-stopped:
		t.FailNow()
		return ""
	}
}
