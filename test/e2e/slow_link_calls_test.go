package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// throttlingProxy forwards a server's output at about 1 MB/s while isThrottled is set.
type throttlingProxy struct {
	net.Listener
	isThrottled atomic.Bool
}

func startThrottlingProxy(t *testing.T, serverAddress string) *throttlingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &throttlingProxy{Listener: listener}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", serverAddress); err == nil {
				go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
				go p.forwardOutput(client, server)
			}
		}
	}()
	return p
}

func (p *throttlingProxy) forwardOutput(client, server net.Conn) {
	for _, err := io.CopyN(client, server, 4<<10); err == nil; _, err = io.CopyN(client, server, 4<<10) {
		if p.isThrottled.Load() {
			time.Sleep(4 * time.Millisecond)
		}
	}
	_ = client.Close()
}

func TestResultsOfCallsDoNotOverflowASlowLink(t *testing.T) {
	const readingCount, writingCount = 1000, 200 // 64 MB and 6 MB
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4, MemoryBytes: 1 << 30})
	address := local.GetServers()[0].Address
	expectSuccess(t, "function", "deploy", "testdata/calls", "--address", address)
	p := startThrottlingProxy(t, address)
	client, ctx := connect(t, qgraph.Config{Addresses: []string{p.Addr().String()}, DisableDiscovery: true}), newStepContext(t)
	expectResult(t, client, strings.Repeat("\xff", function.MaxResultBytes), "get-largest-result", "key")
	p.isThrottled.Store(true)
	time.AfterFunc(5*time.Second, func() { p.isThrottled.Store(false) })
	var calls errgroup.Group
	startCall := func(name, key, expected string) {
		calls.Go(func() error {
			result, err := client.Call(ctx, name, key, []byte(key))
			if err != nil || string(result) != expected {
				return fmt.Errorf("%s(%s) returned %.20q and %v, expected %.20q", name, key, strings.TrimSpace(string(result)), err, strings.TrimSpace(expected))
			}
			return nil
		})
		time.Sleep(2 * time.Millisecond)
	}
	for index := range readingCount {
		startCall("get-largest-result", fmt.Sprint("read/", index), strings.Repeat("\xff", function.MaxResultBytes))
	}
	for index := range writingCount { // a second run would return 2
		startCall("count-with-padding", fmt.Sprint("written/", index), fmt.Sprintf("%*d", function.MaxResultBytes/2, 1))
	}
	requireNoError(t, calls.Wait())
	log, err := os.ReadFile(local.GetServers()[0].GetLogPath())
	if requireNoError(t, err); strings.Contains(string(log), "does not read its responses") {
		t.Errorf("the server has closed the client's connection:\n%s", log)
	}
}
