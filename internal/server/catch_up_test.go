package server_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var isLong = flag.Bool("long", false, "run the tests that take minutes")

// writeRandomObjects writes count objects with incompressible values of valueBytes each.
func writeRandomObjects(t *testing.T, addresses []string, count, valueBytes int) {
	const writerCount = 16
	requireSuccess(t, runWithClient(t.Context(), addresses, func(client *qgraph.Client) error {
		var group errgroup.Group
		for writer := range writerCount {
			group.Go(func() (err error) {
				random, value := rand.NewChaCha8([32]byte{31: byte(1 + writer)}), make([]byte, valueBytes)
				for index := writer; index < count && err == nil; index += writerCount {
					_, _ = random.Read(value)
					for err = qgraph.ErrOverloaded; errors.Is(err, qgraph.ErrOverloaded); {
						err = client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Put(fmt.Sprint("bulk/", index), value) })
					}
				}
				return err
			})
		}
		return group.Wait()
	}))
}

// throttleServer lets a server run for a tenth of each 100 ms, as a CPU quota does.
func throttleServer(t *testing.T, servers *devcluster.Cluster, index int, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		requireSuccess(t, servers.Pause(index))
		time.Sleep(90 * time.Millisecond)
		requireSuccess(t, servers.Resume(index))
	}
}

// fetchStatus returns nil if the server does not answer within 5 s.
func fetchStatus(t *testing.T, server devcluster.Server) *wire.NodeStatus {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	response, _ := transport.CallAdmin(ctx, server.Address, "", transport.Options{}, &wire.AdminRequest{GetStatus: true})
	return response.GetStatus()
}

func measureDirectoryBytes(directory string) (totalBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil { // the server deletes files meanwhile
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}

func TestThrottledServerCatchesUpWithinItsMemory(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	const memoryBytes, dataBytes, valueBytes = 256 << 20, 300 << 20, 10 << 10
	servers := clustertest.Start(t, devcluster.Config{ServerCount: 5, MemoryBytes: memoryBytes, CPUCount: 1})
	target := servers.GetServers()[4]
	requireSuccess(t, servers.Kill(4))
	writeRandomObjects(t, servers.GetAddresses()[:4], dataBytes/valueBytes, valueBytes)
	requireSuccess(t, servers.Restart(4))
	restartedAt := time.Now()
	logProgress := func() *wire.NodeStatus {
		status := fetchStatus(t, target)
		t.Logf("%3.0f s: %d installs, %d MiB received, peak memory %d MiB, disk %d MiB", time.Since(restartedAt).Seconds(),
			status.GetCounters()["checkpoints_installed"], status.GetCounters()["bytes_received"]>>20,
			status.GetGauges()["peak_resident_bytes"]>>20, measureDirectoryBytes(target.DataDirectory)>>20)
		return status
	}
	var status *wire.NodeStatus
	for ; !status.GetReady() && time.Since(restartedAt) < 150*time.Second; status = logProgress() {
		throttleServer(t, servers, 4, 15*time.Second)
	}
	for deadline := time.Now().Add(time.Minute); !status.GetReady() && time.Now().Before(deadline); status = logProgress() {
		time.Sleep(5 * time.Second)
	}
	if !status.GetReady() {
		t.Error("the server is not ready a minute after the end of the throttling")
	}
	if peakBytes := status.GetGauges()["peak_resident_bytes"]; peakBytes > memoryBytes {
		t.Errorf("peak_resident_bytes is %d, expected at most %d", peakBytes, memoryBytes)
	}
	if receivedBytes := status.GetCounters()["bytes_received"]; receivedBytes > 2*dataBytes {
		t.Errorf("bytes_received is %d, expected at most %d", receivedBytes, 2*dataBytes)
	}
}
