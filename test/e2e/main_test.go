// Package e2e tests the qgraph binary and the Go client with real processes, sockets and disks.
package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// stepTimeout bounds each wait. It is a limit for a broken system on a slow machine, not a target.
const stepTimeout = time.Minute

func TestMain(m *testing.M) {
	clustertest.Main(m, "TestAcknowledgedCommitsSurvive", "TestCommitsContinue", "TestClusterReplaces", "TestGrowingShrinking",
		"TestRollingUpgrade", "TestCommitInvolvesOnly")
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStepContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil calls check until it returns nil.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", stepTimeout, err)
		}
	}
}

func connect(t testing.TB, config qgraph.Config) *qgraph.Client {
	t.Helper()
	client, err := qgraph.Connect(newStepContext(t), config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// connectTo returns a client whose first session server is the one at index.
func connectTo(t testing.TB, local *devcluster.Cluster, index int) *qgraph.Client {
	t.Helper()
	return connect(t, qgraph.Config{Addresses: local.GetAddresses()[index : index+1]})
}

func putObject(t testing.TB, client *qgraph.Client, key, value string) {
	t.Helper()
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(key, []byte(value)) }))
}

func getObjects(t testing.TB, client *qgraph.Client, keys ...string) (objects []qgraph.Object) {
	t.Helper()
	requireNoError(t, client.View(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		objects, err = tx.GetMany(keys...)
		return err
	}))
	return objects
}
