// Package devcluster creates clusters (Init), and runs one on this machine with a process per server (Start).
//
// Methods name a server by its index, from 0. The server at index i has the name "s<i+1>" and, if it
// is one of the initial servers, the numeric ID i+1 in the layout and in transport.Faults.
package devcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

const pollInterval = 50 * time.Millisecond

// RemovedExitStatus is the exit status of `qgraph server` if the server was drained or forgotten.
const RemovedExitStatus = 3

var errExitedDuringStart = errors.New("the cluster did not start")

// Cluster is a running local cluster. It is safe for concurrent use, except for concurrent calls
// that name the same server.
type Cluster struct {
	config      Config
	isTemporary bool
	clientTLS   *tls.Config // nil without Config.TLS
	reservation io.Closer   // nil with an explicit base port

	mutex       sync.Mutex
	servers     []Server
	processes   []*process              // parallel to servers; nil before the first start
	cancelStart context.CancelCauseFunc // set while Start runs
	isStopped   bool
}

// Start starts the servers, creates the cluster unless config.Directory holds one, and waits until
// it is ready. ctx bounds only the start; the caller must call Stop.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	exists, err := config.AdoptExisting()
	if err != nil {
		return nil, err
	}
	if err := config.resolve(); err != nil {
		return nil, err
	}
	if !exists {
		if err := bootstrap.CheckShape(config.ServerCount, config.ShardCount, config.FaultTolerance); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &Cluster{config: config, cancelStart: cancel}
	if err := c.start(ctx); err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, errExitedDuringStart) {
			err = cause
		}
		return nil, errors.Join(err, c.Stop())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelStart = nil
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.acquireResources(); err != nil {
		return err
	}
	if err := c.createAuthority(); err != nil {
		return err
	}
	for index := range c.config.ServerCount {
		c.servers, c.processes = append(c.servers, c.config.describeServer(index)), append(c.processes, nil)
	}
	for index := range c.config.ServerCount {
		if err := c.Restart(index); err != nil {
			return err
		}
	}
	if hasLayout, err := c.waitForLayout(ctx); err != nil {
		return err
	} else if !hasLayout { // a new directory, or one whose first start was interrupted
		config := bootstrap.InitConfig{Addresses: c.GetAddresses(), ShardCount: c.config.ShardCount, FaultTolerance: c.config.FaultTolerance, Caller: c.GetCaller()}
		if _, _, err := bootstrap.Init(ctx, config); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// waitForLayout returns true once a server has a layout, or false once all have answered without one.
func (c *Cluster) waitForLayout(ctx context.Context) (bool, error) {
	for addresses := c.GetAddresses(); len(addresses) > 0; {
		switch _, err := c.GetCaller().FetchLayout(ctx, addresses[0]); {
		case err == nil:
			return true, nil
		case errors.Is(err, status.ErrNoCluster):
			addresses = addresses[1:]
		case ctx.Err() != nil:
			return false, fmt.Errorf("%w (%w)", context.Cause(ctx), err)
		default:
			addresses = append(addresses[1:], addresses[0])
			time.Sleep(pollInterval)
		}
	}
	return false, nil
}

// isRemovalExit reports whether a server has ended by itself because it was drained or forgotten.
func isRemovalExit(err error) bool {
	exit, isExit := errors.AsType[*exec.ExitError](err)
	return isExit && (exit.Success() || exit.ExitCode() == RemovedExitStatus)
}

// FindMember returns the index of the first server that runs, and is neither removed nor draining.
func (c *Cluster) FindMember(ctx context.Context) (int, error) {
	report, err := c.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	for index, server := range c.GetServers() {
		if c.IsRunning(index) && slices.ContainsFunc(report.Servers, func(row status.Server) bool {
			return row.ID == server.ID && row.State != status.ServerForgotten && !row.Draining
		}) {
			return index, nil
		}
	}
	return 0, fmt.Errorf("every server in %s has been removed from its cluster", c.config.Directory)
}

// acquireResources chooses the ports and creates the directory.
func (c *Cluster) acquireResources() (err error) {
	config := &c.config
	if config.BasePort == 0 {
		config.BasePort, c.reservation, err = ReservePorts(config.ServerCount)
	} else {
		err = CheckPorts(config.BasePort, portsPerServer*config.ServerCount)
	}
	if err != nil {
		return err
	}
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "qgraph-"); err != nil {
			return err
		}
		c.isTemporary = true
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return err
	}
	return os.MkdirAll(config.Directory, 0o755)
}

func (c *Cluster) handleExit(server Server, err error) {
	c.mutex.Lock()
	cancelStart := c.cancelStart
	c.mutex.Unlock()
	if cancelStart != nil && !isRemovalExit(err) {
		cancelStart(fmt.Errorf("%w: %w; its log ends with:\n%s", errExitedDuringStart, err, server.ReadLogTail()))
	} else if c.config.HandleExit != nil {
		c.config.HandleExit(server, err)
	}
}

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.config.Directory }

// GetServers returns all servers, running or not.
func (c *Cluster) GetServers() []Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.servers)
}

// GetAddresses returns the client address of every server, running or not.
func (c *Cluster) GetAddresses() []string {
	var addresses []string
	for _, server := range c.GetServers() {
		addresses = append(addresses, server.Address)
	}
	return addresses
}

// GetStatus returns a report on the cluster. A paused server delays it by a few seconds.
func (c *Cluster) GetStatus(ctx context.Context) (*status.Report, error) {
	return c.GetCaller().Collect(ctx, c.GetAddresses()...)
}

// WaitUntilReady waits until every shard has a leader, and every running server that is not
// forgotten votes in all its shards.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	_, err := c.GetCaller().WaitUntil(ctx, c.GetAddresses(), func(report *status.Report) error {
		for index, server := range c.GetServers() {
			row := slices.IndexFunc(report.Servers, func(row status.Server) bool { return row.Address == server.Address })
			if isRunning := c.IsRunning(index); row >= 0 && !isRunning {
				report.Servers = slices.Delete(report.Servers, row, row+1)
			} else if row < 0 && isRunning && slices.Contains(server.Command, joinFlag) {
				return fmt.Errorf("%s has not joined the cluster", server.ID)
			}
		}
		return report.CheckReady()
	})
	return err
}

// Stop ends all servers that this Cluster started, and deletes a temporary directory. It may be
// called repeatedly.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	c.isStopped = true
	processes, reservation := slices.Clone(c.processes), c.reservation
	c.reservation = nil
	c.mutex.Unlock()
	signal := syscall.SIGTERM
	if c.isTemporary {
		signal = syscall.SIGKILL // nothing is kept
	}
	failures := make([]error, len(processes))
	var waitGroup sync.WaitGroup
	for index, process := range processes {
		if process != nil {
			waitGroup.Go(func() { failures[index] = process.stop(signal) })
		}
	}
	waitGroup.Wait()
	if reservation != nil {
		failures = append(failures, reservation.Close())
	}
	if c.isTemporary {
		failures = append(failures, os.RemoveAll(c.config.Directory))
	}
	return errors.Join(failures...)
}
