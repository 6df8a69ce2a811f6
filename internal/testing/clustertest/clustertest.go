// Package clustertest starts local clusters for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
)

const startTimeout = 2 * time.Minute

// binaryDirectory is set by buildBinary.
var binaryDirectory string

var buildBinary = sync.OnceValues(func() (_ string, err error) {
	if binaryDirectory, err = os.MkdirTemp("", "qgraph-binary-"); err != nil {
		return "", err
	}
	path := filepath.Join(binaryDirectory, "qgraph")
	if output, err := exec.Command("go", "build", "-o", path, "github.com/dalmoor-freight/qgraph/cmd/qgraph").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// Main calls LockMachine, runs the tests, and then deletes the binary. Call it from TestMain.
func Main(m *testing.M) {
	LockMachine()
	exitCode := m.Run()
	_ = os.RemoveAll(binaryDirectory) // does nothing for ""
	os.Exit(exitCode)
}

// BuildBinary returns the path of the qgraph executable, which it builds once per test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start returns a ready cluster that is stopped when the test ends. Unless config.HandleExit is set,
// the test fails if a server ends by itself. A failed test prints the end of each server's log.
func Start(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	config.Binary = BuildBinary(t)
	if config.MemoryBytes == 0 {
		config.MemoryBytes = 256 << 20
	}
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
