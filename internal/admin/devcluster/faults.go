package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const joinFlag = "--join"

func (c *Cluster) getProcess(index int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[index]
}

// IsRunning reports whether the server has a process, paused or not.
func (c *Cluster) IsRunning(index int) bool {
	process := c.getProcess(index)
	return process != nil && process.isRunning()
}

// Kill sends SIGKILL to the server, if it runs, and waits for it to end.
func (c *Cluster) Kill(index int) error { return c.getProcess(index).stop(syscall.SIGKILL) }

// Terminate sends SIGTERM to the server, if it runs, and waits for it to end.
func (c *Cluster) Terminate(index int) error { return c.getProcess(index).stop(syscall.SIGTERM) }

// Pause sends SIGSTOP to the server, and waits until it has taken effect.
func (c *Cluster) Pause(index int) error {
	handle := c.getProcess(index).handle
	if err := handle.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	waitUntilStopped(handle.Pid)
	return nil
}

// Resume sends SIGCONT to the server.
func (c *Cluster) Resume(index int) error { return c.getProcess(index).handle.Signal(syscall.SIGCONT) }

// Restart starts a server that is not running. It does not wait until the server is ready.
func (c *Cluster) Restart(index int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startServerLocked(index)
}

func (c *Cluster) startServerLocked(index int) error {
	if c.isStopped {
		return errors.New("the cluster has been stopped")
	}
	if process := c.processes[index]; process != nil && process.isRunning() {
		return fmt.Errorf("server %s is already running", c.servers[index].ID)
	}
	if err := c.issueServerCertificate(c.servers[index].ID); err != nil {
		return err
	}
	process, err := startProcess(c.servers[index], c.handleExit)
	if err != nil {
		return err
	}
	c.processes[index], c.servers[index].PID = process, process.handle.Pid
	return writeManifest(c.config.Directory, c.servers)
}

// Wipe kills the server and deletes its data directory.
func (c *Cluster) Wipe(index int) error {
	if err := c.Kill(index); err != nil {
		return err
	}
	return os.RemoveAll(c.GetServers()[index].DataDirectory)
}

// AddServer starts a new server that joins the cluster, and returns its index. It does not wait
// until the server is ready.
func (c *Cluster) AddServer() (int, error) {
	addresses := c.GetAddresses()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.servers)
	if err := CheckPorts(c.config.BasePort+portsPerServer*index, portsPerServer); err != nil {
		return 0, err
	}
	server := c.config.describeServer(index)
	server.Command = append(server.Command, joinFlag, strings.Join(addresses, ","))
	c.servers, c.processes = append(c.servers, server), append(c.processes, nil)
	err := c.startServerLocked(index)
	if c.processes[index] == nil {
		c.servers, c.processes = c.servers[:index], c.processes[:index]
	}
	return index, err
}

// SetFaults replaces the network faults of a server that is running and not paused. It needs
// Config.EnableFaults. A restarted server has no faults.
func (c *Cluster) SetFaults(ctx context.Context, index int, faults transport.Faults) error {
	server := c.GetServers()[index]
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.GetURL(index)+transport.FaultsPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true // the server may be killed before the next request
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: c.clientTLS}}).Do(request)
	if err != nil {
		return fmt.Errorf("set faults of %s: %w", server.ID, err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("set faults of %s: %s: %s", server.ID, response.Status, bytes.TrimSpace(message))
	}
	return nil
}
