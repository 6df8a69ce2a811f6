package devcluster

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// DefaultServerCount is the default of Config.ServerCount.
	DefaultServerCount = 7
	// NoFaultTolerance as Config.FaultTolerance gives each shard one replica.
	NoFaultTolerance = -1

	maxServerCount       = 1000
	minServerMemoryBytes = 128 << 20
	maxServerMemoryBytes = 4 << 30
)

// Config describes a local cluster. The zero value is 7 servers in a temporary directory on free ports.
type Config struct {
	// Binary is the qgraph executable. Empty means the running one.
	Binary string
	// Directory holds cluster.json, and each server's data directory and log. An existing cluster in
	// it is restarted. Empty means a temporary directory, which Stop deletes.
	Directory string
	// ServerCount of zero means the existing cluster's, or DefaultServerCount.
	ServerCount int
	// BasePort is the first port; each server takes two. Zero means the existing cluster's, or free ports.
	BasePort int
	// ShardCount and FaultTolerance apply to a new cluster. Zero means 1024 and 2.
	ShardCount     int
	FaultTolerance int
	// Conditions are injected into all traffic.
	Conditions transport.Conditions
	// TLS secures the cluster with an authority of its own, in Directory/certs.
	TLS bool
	// EnableFaults makes SetFaults work.
	EnableFaults bool
	// MemoryBytes and CPUCount are per server. Zero means a share of the machine.
	MemoryBytes int
	CPUCount    int
	// CPUList, such as "0-15", confines all servers to those cores with taskset. Empty means all cores.
	CPUList string
	// ServerArguments are appended to each server's command.
	ServerArguments []string
	// HandleExit, if set, is called when a server's process ends without Kill, Terminate or Stop.
	HandleExit func(server Server, err error)
}

// resolve applies the defaults that do not depend on an existing cluster, and validates the result.
func (c *Config) resolve() (err error) {
	c.ServerCount = cmp.Or(c.ServerCount, DefaultServerCount)
	if c.ServerCount < 1 || c.ServerCount > maxServerCount {
		return fmt.Errorf("the server count (%d) must be between 1 and %d", c.ServerCount, maxServerCount)
	}
	if c.BasePort < 0 || c.BasePort+portsPerServer*c.ServerCount > 1<<16 {
		return fmt.Errorf("the base port (%d) must leave room for %d ports up to 65535", c.BasePort, portsPerServer*c.ServerCount)
	}
	c.ShardCount = cmp.Or(c.ShardCount, keyspace.DefaultShardCount)
	if c.FaultTolerance = cmp.Or(c.FaultTolerance, bootstrap.DefaultFaultTolerance); c.FaultTolerance == NoFaultTolerance {
		c.FaultTolerance = 0
	}
	// Two threads let the event loop run beside the network and the disk. Beyond the machine's cores,
	// more threads only add wake-ups and spinning.
	coreCount := runtime.GOMAXPROCS(0)
	c.CPUCount = cmp.Or(c.CPUCount, min(coreCount, max(2, (coreCount+c.ServerCount-1)/c.ServerCount)))
	if c.MemoryBytes == 0 {
		machineBytes, err := GetMachineMemoryBytes()
		if err != nil {
			return err
		}
		c.MemoryBytes = min(max(machineBytes/2/c.ServerCount, minServerMemoryBytes), maxServerMemoryBytes)
	}
	if c.Binary == "" {
		c.Binary, err = os.Executable()
	} else if c.Binary, err = exec.LookPath(c.Binary); err == nil {
		c.Binary, err = filepath.Abs(c.Binary)
	}
	return cmp.Or(err, c.Conditions.Validate())
}

// GetMachineMemoryBytes returns the memory limit of this process's control group, or else the
// machine's memory.
func GetMachineMemoryBytes() (int, error) {
	byteCount, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory size: %w", err)
	}
	return int(byteCount), nil
}

func formatServerID(index int) string { return "s" + strconv.Itoa(index+1) }

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// describeServer returns the server at index, which is not running yet.
func (c *Config) describeServer(index int) Server {
	id, port := formatServerID(index), c.BasePort+portsPerServer*index
	server := Server{ID: id, Address: formatAddress(port), HTTPAddress: formatAddress(port + 1), DataDirectory: filepath.Join(c.Directory, id)}
	server.Command = []string{
		c.Binary, "server", "--name", id, "--data-dir", server.DataDirectory,
		"--listen", server.Address, "--http-listen", server.HTTPAddress,
		"--memory", fmt.Sprintf("%dMiB", c.MemoryBytes>>20), "--cpus", strconv.Itoa(c.CPUCount),
	}
	if c.CPUList != "" {
		server.Command = append([]string{"taskset", "--cpu-list", c.CPUList}, server.Command...)
	}
	if c.Conditions != (transport.Conditions{}) {
		server.Command = append(server.Command, "--inject-latency", c.Conditions.Latency.String(),
			"--inject-jitter", c.Conditions.Jitter.String(), "--inject-loss", fmt.Sprint(c.Conditions.Loss))
	}
	if c.TLS {
		server.Command = append(server.Command, "--tls-ca", c.getIssuer().GetTrustPath(), "--tls-cert", c.getIssuer().GetServerPath(id))
	}
	if c.EnableFaults {
		server.Command = append(server.Command, "--enable-fault-injection")
	}
	server.Command = append(server.Command, c.ServerArguments...)
	return server
}
