package qgraph_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const (
	testShardCount = 32
	testTimeout    = time.Minute
)

var (
	binaryPath string
	// addresses are those of a cluster that the examples, and the tests without server faults, share.
	addresses []string
	// keyPrefixCount keeps the keys of repeated runs of a test apart.
	keyPrefixCount atomic.Int32
)

func TestMain(m *testing.M) {
	clustertest.MainInOneProcess(4, func() int {
		exitCode, err := runTests(m)
		if err != nil {
			log.Print(err)
			return 1
		}
		return exitCode
	})
}

func runTests(m *testing.M) (exitCode int, err error) {
	if binaryPath, err = clustertest.EnsureBinary(); err != nil {
		return 0, err
	}
	shared, err := startCluster(3, 1)
	if err != nil {
		return 0, err
	}
	addresses = shared.GetAddresses()
	return m.Run(), shared.Stop()
}

func startCluster(serverCount, faultTolerance int) (*devcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	return devcluster.Start(ctx, devcluster.Config{
		Binary: binaryPath, ServerCount: serverCount, FaultTolerance: faultTolerance, ShardCount: testShardCount,
		MemoryBytes: 1 << 30, CPUCount: 2, EnableFaults: true,
	})
}

// fixture is a client whose helper methods fail the test on an error.
type fixture struct {
	*qgraph.Client
	t      *testing.T
	ctx    context.Context
	prefix string
}

func newFixture(t *testing.T) *fixture { return connectFixture(t, qgraph.Config{Addresses: addresses}) }

func connectFixture(t *testing.T, config qgraph.Config) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return (&fixture{t: t, ctx: ctx, prefix: fmt.Sprint(t.Name(), keyPrefixCount.Add(1), "/")}).connect(config)
}

// newClusterFixture starts a cluster that the test may break, and connects to its first server.
func newClusterFixture(t *testing.T) (*fixture, *devcluster.Cluster) {
	servers, err := startCluster(3, 1)
	requireError(t, err, nil)
	t.Cleanup(func() { requireError(t, servers.Stop(), nil) })
	return connectFixture(t, qgraph.Config{Addresses: servers.GetAddresses()[:1]}), servers
}

// connect returns another client with the same keys.
func (f *fixture) connect(config qgraph.Config) *fixture {
	client, err := qgraph.Connect(f.ctx, config)
	requireError(f.t, err, nil)
	f.t.Cleanup(func() { _ = client.Close() })
	return &fixture{client, f.t, f.ctx, f.prefix}
}

func (f *fixture) connectPeer() *fixture { return f.connect(qgraph.Config{Addresses: addresses}) }

func (f *fixture) formatKey(name any) string { return fmt.Sprint(f.prefix, name) }

func (f *fixture) listKeys(count int) (keys []string) {
	for i := range count {
		keys = append(keys, f.formatKey(i))
	}
	return keys
}

func (f *fixture) update(function func(*qgraph.Tx) error, options ...qgraph.TxOption) (stats qgraph.Stats) {
	f.t.Helper()
	requireError(f.t, f.Update(f.ctx, function, append(options, qgraph.WithStats(&stats))...), nil)
	return stats
}

func (f *fixture) put(key, value string, refs ...qgraph.Ref) {
	f.t.Helper()
	f.update(func(tx *qgraph.Tx) error { return tx.Put(key, []byte(value), refs...) })
}

func (f *fixture) get(key string) (object qgraph.Object) {
	f.t.Helper()
	requireError(f.t, f.View(f.ctx, func(tx *qgraph.Tx) error {
		objects, err := tx.GetMany(key)
		if err == nil {
			object = objects[0]
		}
		return err
	}), nil)
	return object
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for !condition() {
		if f.ctx.Err() != nil {
			f.t.Fatalf("timeout waiting until %s", description)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("got error %v, expected %v", actual, expected)
	}
}

func requireEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

// incrementNumber adds 1 to the JSON number of key, which may be absent.
func incrementNumber(key string) func(*qgraph.Tx) error {
	return func(tx *qgraph.Tx) error {
		number, err := qgraph.GetJSON[int](tx, key)
		if err != nil && !errors.Is(err, qgraph.ErrNotFound) {
			return err
		}
		return qgraph.PutJSON(tx, key, number+1)
	}
}
