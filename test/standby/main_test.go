// Package standby tests a primary, its standby and the follower as real processes.
package standby

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const (
	// stepTimeout bounds each wait. It is a limit for a broken system on a slow machine, not a target.
	stepTimeout = 90 * time.Second
	serverCount = 3
)

var usesTypeScript = flag.Bool("typescript", false, "include the TypeScript client, which must be built; `npm test` sets this")

func TestMain(m *testing.M) { clustertest.Main(m, "TestDrill", "TestPromotedStandby") }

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

// site is a cluster of serverCount servers.
type site struct {
	*devcluster.Cluster
	t *testing.T
}

// startSites returns two unrelated clusters with different shard counts.
func startSites(t *testing.T) (first, second site) {
	start := func(shardCount int) site {
		return site{clustertest.Start(t, devcluster.Config{ServerCount: serverCount, FaultTolerance: 1, ShardCount: shardCount}), t}
	}
	return start(8), start(5)
}

func (s site) joinAddresses() string { return strings.Join(s.GetAddresses(), ",") }

func (s site) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, clustertest.BuildBinary(s.t), append(arguments, "--address", s.joinAddresses())...)
}

// runCommand returns the standard output. The error has the command's messages.
func (s site) runCommand(arguments ...string) (string, error) {
	command := s.newCommand(newStepContext(s.t), arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("qgraph %q: %w: %s", arguments, err, &stderr)
	}
	return string(output), err
}

func (s site) expectSuccess(arguments ...string) string {
	s.t.Helper()
	output, err := s.runCommand(arguments...)
	requireNoError(s.t, err)
	return output
}

func (s site) expectFailure(expectedMessage string, arguments ...string) {
	s.t.Helper()
	if _, err := s.runCommand(arguments...); err == nil || !strings.Contains(err.Error(), expectedMessage) {
		s.t.Fatalf("qgraph %q: got %v, expected a failure with %q", arguments, err, expectedMessage)
	}
}

// backgroundCommand is killed when the test ends.
type backgroundCommand struct {
	*exec.Cmd
	// wait may be called repeatedly.
	wait func() error
}

func (s site) startCommand(arguments ...string) backgroundCommand {
	command := s.newCommand(s.t.Context(), arguments...)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	requireNoError(s.t, command.Start())
	started := backgroundCommand{command, sync.OnceValue(command.Wait)}
	s.t.Cleanup(func() {
		if started.kill(); s.t.Failed() {
			s.t.Logf("qgraph %q wrote:\n%s", arguments, &output)
		}
	})
	return started
}

func (c backgroundCommand) kill() {
	_ = c.Process.Signal(syscall.SIGKILL) // it may have ended
	_ = c.wait()
}

func (s site) forEachServer(action func(index int) error) {
	s.t.Helper()
	for index := range serverCount {
		requireNoError(s.t, action(index))
	}
}

func (s site) waitForRole(description string, isExpected func(status.ClusterRole) bool) (role status.ClusterRole) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		report, err := s.GetStatus(newStepContext(s.t))
		if err != nil {
			return err
		} else if role = report.Role; !isExpected(role) {
			return fmt.Errorf("expected %s, got the role %+v with the progress %+v", description, role, role.Standby)
		}
		return nil
	})
	return role
}

// waitUntilCurrent returns once the standby has every commit that was acknowledged before the call.
func (s site) waitUntilCurrent() {
	s.t.Helper()
	startedAt := time.Now()
	s.waitForRole("a current standby", func(role status.ClusterRole) bool {
		const statusDuration = time.Second // the lag is as of an earlier instant
		return role.Standby != nil && role.Standby.Cursor != "" && role.Standby.LagSeconds < (time.Since(startedAt)-statusDuration).Seconds()
	})
}

func connectClient(t *testing.T, sites ...site) *qgraph.Client {
	t.Helper()
	var config qgraph.Config
	for _, s := range sites {
		config.Addresses = append(config.Addresses, s.GetAddresses()...)
	}
	client, err := qgraph.Connect(newStepContext(t), config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// startWorkers runs each of workers until stop is called, or the test ends.
func startWorkers(t *testing.T, workers ...func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, worker := range workers {
		running.Go(func() { worker(ctx) })
	}
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}
