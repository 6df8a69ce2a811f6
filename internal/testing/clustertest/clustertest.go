// Package clustertest starts local clusters for tests.
package clustertest

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
)

const startTimeout = 2 * time.Minute

// Start returns a ready cluster that is stopped when the test ends. Unless config.HandleExit is set,
// the test fails if a server ends by itself. A failed test prints the end of each server's log.
func Start(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	config.Binary = BuildBinary(t)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 256<<20)
	config.CPUCount = cmp.Or(config.CPUCount, 3) // the fewest with which a server has executors
	exits := make(chan error, 1)
	if config.HandleExit == nil {
		config.HandleExit = func(_ devcluster.Server, err error) {
			select {
			case exits <- err:
			default:
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	started, err := devcluster.Start(ctx, config)
	if err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	t.Cleanup(func() {
		if len(exits) > 0 {
			t.Error(<-exits)
		}
		if t.Failed() {
			for _, server := range started.GetServers() {
				t.Logf("log of %s:\n%s", server.ID, server.ReadLogTail())
			}
		}
		if err := started.Stop(); err != nil {
			t.Errorf("stop cluster: %v", err)
		}
	})
	return started
}
