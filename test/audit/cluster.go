package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// localCluster is a `qgraph dev` cluster whose servers this program stops and restarts.
type localCluster struct {
	dev     *exec.Cmd
	Servers []*localServer
}

// localServer is an entry of cluster.json.
type localServer struct {
	serverAddresses
	PID     int
	DataDir string `json:"data_dir"`
	Command []string
	// process is a handle, so that no signal reaches another process that has reused PID.
	process *os.Process
}

// fault is applied to serverCount random servers, or to all if that is 0. Unless the signal is SIGSTOP,
// they are then restarted.
type fault struct {
	name        string
	serverCount int
	signal      syscall.Signal
	isDiskLost  bool
}

var faults = []fault{
	{"kill two", 2, syscall.SIGKILL, false}, {"kill three", 3, syscall.SIGKILL, false},
	{"kill all", 0, syscall.SIGKILL, false}, {"pause two", 2, syscall.SIGSTOP, false},
	{"empty the disks of two", 2, syscall.SIGKILL, true}, {"pause three", 3, syscall.SIGSTOP, false},
	{"terminate two", 2, syscall.SIGTERM, false}, {"pause all", 0, syscall.SIGSTOP, false},
}

func startLocalCluster(o options) (*localCluster, error) {
	directory := filepath.Join(o.outputDirectory, "cluster")
	cluster := &localCluster{dev: exec.Command(o.binary, "dev", "--data-dir", directory, "--shards", "64",
		"--servers", strconv.Itoa(o.serverCount), "--base-port", strconv.Itoa(o.basePort),
		"--server-cpus", "2", "--server-memory", "512MiB", "--server-flag=--checkpoint-interval=7s")}
	output, err := cluster.dev.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cluster.dev.Stderr = os.Stderr
	if err := cluster.dev.Start(); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "ready"); {
		fmt.Println(lines.Text())
	}
	data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err == nil {
		err = json.Unmarshal(data, cluster)
	}
	for _, server := range cluster.Servers {
		server.process, _ = os.FindProcess(server.PID) // always succeeds on Unix
	}
	if err != nil {
		cluster.stopServers()
		return nil, fmt.Errorf("%s dev: %w", o.binary, err)
	}
	return cluster, nil
}

// stopServers ends every process, and deletes the data but not the logs.
func (c *localCluster) stopServers() {
	for _, server := range c.Servers {
		server.killAndWait()
		os.RemoveAll(server.DataDir)
	}
	_ = c.dev.Process.Signal(syscall.SIGTERM) // fails only if it has exited
	_ = c.dev.Wait()                          // its status reports the servers that were killed
}

func (s *localServer) killAndWait() {
	for s.process.Kill() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *localServer) repairFault(f fault) error {
	if f.signal == syscall.SIGSTOP {
		return s.process.Signal(syscall.SIGCONT)
	}
	s.killAndWait()
	if f.isDiskLost {
		if err := os.RemoveAll(s.DataDir); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(s.DataDir+".log", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command(s.Command[0], s.Command[1:]...)
	process.Stdout, process.Stderr = log, log
	if err := process.Start(); err != nil {
		return err
	}
	s.process = process.Process
	go func() { _ = process.Wait() }() // an unexpected exit fails waitUntilHealthy
	return nil
}

// injectFaults applies the faults in turn until ctx ends, and waits for recovery after each.
func (c *localCluster) injectFaults(ctx context.Context, o options, record *Record) error {
	for index := 0; sleepFor(ctx, o.faultDuration/3); index++ {
		f := faults[index%len(faults)]
		rand.Shuffle(len(c.Servers), func(i, j int) { c.Servers[i], c.Servers[j] = c.Servers[j], c.Servers[i] })
		targets := c.Servers
		if f.serverCount > 0 {
			targets = targets[:f.serverCount]
		}
		var err error
		description := fmt.Sprintf("%.1fs %s:", record.getTime().Seconds(), f.name)
		for _, server := range targets {
			description += " " + server.ID
			err = errors.Join(err, server.process.Signal(f.signal))
		}
		record.Faults = append(record.Faults, description)
		sleepFor(ctx, o.faultDuration)
		for _, server := range targets {
			err = errors.Join(err, server.repairFault(f))
		}
		if err == nil {
			_, err = waitUntilHealthy(context.WithoutCancel(ctx), o)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
	return nil
}
