package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// savedSuffix names the old copy of a data directory.
const savedSuffix = ".saved"

// localCluster is a `qgraph dev` cluster whose servers this program stops and restarts.
type localCluster struct {
	options options
	record  *Record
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
	// stopFault ends a fault that runs in the background.
	stopFault func() error
}

func startLocalCluster(o options) (*localCluster, error) {
	directory := filepath.Join(o.outputDirectory, "cluster")
	cluster := &localCluster{options: o, dev: exec.Command(o.binary, append([]string{
		"dev", "--data-dir", directory, "--servers", strconv.Itoa(o.serverCount), "--base-port", strconv.Itoa(o.basePort),
		"--server-cpus", "2", "--server-memory", "512MiB", "--server-flag=--checkpoint-interval=7s", "--enable-fault-injection",
		"--tls=" + strconv.FormatBool(o.isEnabled("rights")),
	}, o.devArguments...)...)}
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

func (c *localCluster) listAddresses() (addresses []string) {
	for _, server := range c.Servers {
		addresses = append(addresses, server.Address)
	}
	return addresses
}

// stopServers ends every process, and deletes the data but not the logs.
func (c *localCluster) stopServers() {
	for _, server := range c.Servers {
		server.killAndWait()
		os.RemoveAll(server.DataDir)
		os.RemoveAll(server.DataDir + savedSuffix)
	}
	_ = c.dev.Process.Signal(syscall.SIGTERM) // fails only if it has exited
	_ = c.dev.Wait()                          // its status reports the servers that were killed
}

func (s *localServer) killAndWait() {
	for s.process.Kill() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *localServer) startProcess(extraArguments ...string) error {
	log, err := os.OpenFile(s.DataDir+".log", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command(s.Command[0], slices.Concat(s.Command[1:], extraArguments)...)
	process.Stdout, process.Stderr = log, log
	if err := process.Start(); err != nil {
		return err
	}
	s.process = process.Process
	go func() { _ = process.Wait() }() // an unexpected exit fails waitUntilHealthy
	return nil
}
