package qgraph_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// proxy forwards connections to a server, and can discard what the server sends.
type proxy struct {
	net.Listener
	dropsResponses atomic.Bool
}

type proxyWriter struct {
	*proxy
	client net.Conn
}

func (w proxyWriter) Write(data []byte) (int, error) {
	if w.dropsResponses.Load() {
		return len(data), nil
	}
	return w.client.Write(data)
}

func startProxy(t *testing.T, serverAddress string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireError(t, err, nil)
	t.Cleanup(func() { _ = listener.Close() })
	p := &proxy{Listener: listener}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", serverAddress); err == nil {
				go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
				go func() { _, _ = io.Copy(proxyWriter{p, client}, server); _ = client.Close() }()
			}
		}
	}()
	return p
}

// incrementAndLoseResponse increments key, and makes p discard the response to the commit.
func incrementAndLoseResponse(p *proxy, key string) func(*qgraph.Tx) error {
	return func(tx *qgraph.Tx) error {
		defer p.dropsResponses.Store(true)
		return incrementNumber(key)(tx)
	}
}

func TestLostCommitResponseIsResolvedThroughAnotherServer(t *testing.T) {
	p := startProxy(t, addresses[0])
	f := connectFixture(t, qgraph.Config{Addresses: []string{p.Addr().String()}})
	key := f.formatKey("a")
	requireEqual(t, f.update(incrementAndLoseResponse(p, key)).Attempts, 1)
	requireEqual(t, string(f.get(key).Value), 1)
}

func TestPendingAttemptIsResolvedByAnotherClient(t *testing.T) {
	p := startProxy(t, addresses[0])
	f := connectFixture(t, qgraph.Config{Addresses: []string{p.Addr().String()}, DisableDiscovery: true})
	key, other := f.formatKey("a"), f.connectPeer()
	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error)
	go func() { result <- f.Update(ctx, incrementAndLoseResponse(p, key)) }()
	f.waitUntil("the commit is visible", func() bool { return other.get(key).Exists })
	cancel()
	err := <-result
	pending, isPending := errors.AsType[*qgraph.PendingError](err)
	if !isPending {
		t.Fatalf("got %v, expected a PendingError", err)
	}
	text, err := pending.Attempt.MarshalText()
	var attempt qgraph.Attempt
	requireError(t, errors.Join(err, attempt.UnmarshalText(text)), nil)
	committed, err := other.Resolve(f.ctx, attempt)
	requireEqual(t, []any{committed, err}, []any{true, nil})
	_, err = other.Resolve(f.ctx, qgraph.Attempt{})
	requireError(t, err, qgraph.ErrInvalid)
}

func TestConnectErrors(t *testing.T) {
	p := startProxy(t, addresses[0])
	requireError(t, p.Close(), nil)
	closedAddress := p.Addr().String()
	for expected, config := range map[error]qgraph.Config{
		qgraph.ErrInvalid:     {Addresses: []string{"no port"}},
		qgraph.ErrUnavailable: {Addresses: []string{closedAddress}},
	} {
		_, err := qgraph.Connect(t.Context(), config)
		requireError(t, err, expected)
	}
	silent := startProxy(t, addresses[0])
	silent.dropsResponses.Store(true)
	for range 5 {
		requireEqual(t, connectFixture(t, qgraph.Config{Addresses: []string{closedAddress, silent.Addr().String(), addresses[1]}}).Address(), addresses[1])
	}
}

// firstServerFaults are the ways to make the first server of a cluster useless.
var firstServerFaults = map[string]func(context.Context, *devcluster.Cluster) error{
	"kill":      func(_ context.Context, servers *devcluster.Cluster) error { return servers.Kill(0) },
	"pause":     func(_ context.Context, servers *devcluster.Cluster) error { return servers.Pause(0) },
	"terminate": func(_ context.Context, servers *devcluster.Cluster) error { return servers.Terminate(0) },
	"isolate": func(ctx context.Context, servers *devcluster.Cluster) error {
		return servers.SetFaults(ctx, 0, transport.Faults{DropFrom: []uint32{2, 3}, DropTo: []uint32{2, 3}})
	},
}

// startLoad calls step on several goroutines until stop is called. stop waits for stepCount more steps.
func (f *fixture) startLoad(step func(worker int) error) (stop func(stepCount int64) int64) {
	var group sync.WaitGroup
	var count atomic.Int64
	var isStopped atomic.Bool
	for worker := range 8 {
		group.Go(func() {
			for ; !isStopped.Load(); count.Add(1) {
				if err := step(worker); err != nil {
					f.t.Errorf("an error reached the application: %v", err)
					return
				}
			}
		})
	}
	f.t.Cleanup(func() { isStopped.Store(true); group.Wait() })
	f.waitUntil("the load runs", func() bool { return count.Load() > 20 || f.t.Failed() })
	return func(stepCount int64) int64 {
		goal := count.Load() + stepCount
		f.waitUntil("the load continues", func() bool { return count.Load() >= goal || f.t.Failed() })
		isStopped.Store(true)
		group.Wait()
		return count.Load()
	}
}

func TestSessionServerFailureReachesNoCaller(t *testing.T) {
	for name, injectFault := range firstServerFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, servers := newClusterFixture(t)
			keys := f.listKeys(8)
			stop := f.startLoad(func(worker int) error {
				return f.Update(f.ctx, func(tx *qgraph.Tx) error {
					return errors.Join(incrementNumber(keys[worker])(tx), incrementNumber(keys[(worker+1)%len(keys)])(tx))
				})
			})
			requireError(t, injectFault(f.ctx, servers), nil)
			commitCount, sum := stop(200), 0
			for _, key := range keys {
				number, err := qgraph.DecodeJSON[int](f.get(key))
				requireError(t, err, nil)
				sum += number
			}
			requireEqual(t, sum, 2*commitCount)
		})
	}
}

func TestLostMajorityFailsAndClientRecovers(t *testing.T) {
	t.Parallel()
	f, servers := newClusterFixture(t)
	key := f.formatKey("a")
	f.put(key, "1")
	readKey := func(tx *qgraph.Tx) error { _, err := tx.Get(key); return err }
	for _, indexes := range [][]int{{1, 2}, {0}} {
		for _, index := range indexes {
			requireError(t, servers.Kill(index), nil)
		}
		requireError(t, f.View(f.ctx, readKey), qgraph.ErrUnavailable)
	}
	requireError(t, errors.Join(servers.Restart(0), servers.Restart(1), servers.Restart(2), servers.WaitUntilReady(f.ctx)), nil)
	f.waitUntil("the client has reconnected", func() bool { return f.View(f.ctx, readKey) == nil })
	requireEqual(t, string(f.get(key).Value), 1)
}

func TestUnavailableShardCausesFewSessionServerChanges(t *testing.T) {
	connected, err := session.Connect(t.Context(), session.Config{Addresses: addresses})
	requireError(t, err, nil)
	defer connected.Close()
	var changes []bool
	for range 4 {
		previous := connected.GetAddress()
		hasChanged := connected.ChangeSessionServer(t.Context(), connected.GetMonotonicTime())
		requireEqual(t, connected.GetAddress() != previous, hasChanged)
		changes = append(changes, hasChanged)
	}
	requireEqual(t, changes, []bool{true, true, false, false})
}

func TestCloseEndsCallsAndGoroutines(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	f := newFixture(t)
	key, results := f.formatKey("a"), make(chan error)
	r := f.watch(qgraph.WatchOptions{Keys: []string{key}})
	_, err := r.Next(f.ctx)
	requireError(t, err, nil)
	go func() { _, err := r.Next(f.ctx); results <- err }()
	go func() {
		results <- f.View(f.ctx, func(tx *qgraph.Tx) error { _, _ = tx.Get(key); return tx.Wait() })
	}()
	time.Sleep(50 * time.Millisecond)
	requireError(t, f.Close(), nil)
	requireError(t, <-results, qgraph.ErrClosed)
	requireError(t, <-results, qgraph.ErrClosed)
}

func TestCopiesOfOneClusterAreNotUsedInItsSuccessor(t *testing.T) {
	t.Parallel()
	basePort, reservation, err := devcluster.ReservePorts(1)
	requireError(t, err, nil)
	defer func() { _ = reservation.Close() }()
	config := devcluster.Config{Binary: binaryPath, BasePort: basePort, ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 1}
	var reader *fixture
	backupPath := filepath.Join(t.TempDir(), "backup")
	for _, value := range []string{"first", "second"} {
		servers, err := devcluster.Start(t.Context(), config)
		requireError(t, err, nil)
		t.Cleanup(func() { _ = servers.Stop() })
		// A client follows only a promoted cluster that was restored from its own.
		addressFlag := "--address=" + servers.GetAddresses()[0]
		if reader == nil {
			requireError(t, exec.Command(binaryPath, "backup", backupPath, addressFlag).Run(), nil)
		}
		requireError(t, exec.Command(binaryPath, "restore", backupPath, addressFlag).Run(), nil)
		if reader != nil { // the first cluster has restored its own backup, and so is no copy
			requireError(t, exec.Command(binaryPath, "cluster", "promote", addressFlag).Run(), nil)
		}
		writer := connectFixture(t, qgraph.Config{Addresses: servers.GetAddresses()})
		writer.put("a", value)
		reader = cmp.Or(reader, writer)
		reader.waitUntil("the client has a server", func() bool { return reader.View(reader.ctx, func(*qgraph.Tx) error { return nil }) == nil })
		// The two versions differ, so validation would hide a kept copy. No run may see one.
		reader.put("b", value)
		requireError(t, reader.View(reader.ctx, func(tx *qgraph.Tx) error {
			object, err := tx.Get("a")
			if err == nil && string(object.Value) != value {
				t.Errorf("a run read %q, expected %q", object.Value, value)
			}
			return err
		}), nil)
		requireError(t, servers.Stop(), nil)
	}
}
