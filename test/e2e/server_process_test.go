package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// serverProcess is a server whose binary, address and data directory a test changes between starts.
type serverProcess struct {
	binary, name, address, dataDirectory string

	command *exec.Cmd
	stop    func(os.Signal) error
}

type serverProcesses []*serverProcess

func reserveAddresses(t *testing.T, count int) (addresses []string) {
	basePort := reservePorts(t, count)
	for index := range count {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", basePort+index))
	}
	return addresses
}

// newServerProcesses returns servers s1, s2... at addresses, without starting them.
func newServerProcesses(t *testing.T, addresses []string) (servers serverProcesses) {
	for index, address := range addresses {
		servers = append(servers, &serverProcess{
			binary: clustertest.BuildBinary(t), name: fmt.Sprint("s", index+1), address: address, dataDirectory: t.TempDir(),
		})
	}
	return servers
}

func (s *serverProcess) listArguments(flags ...string) []string {
	return append([]string{
		"server", "--name", s.name, "--listen", s.address, "--http-listen=", "--data-dir", s.dataDirectory,
		"--memory=128MiB", "--cpus=2",
	}, flags...)
}

// start returns once the server listens.
func (s *serverProcess) start(t *testing.T, flags ...string) {
	s.command = exec.Command(s.binary, s.listArguments(flags...)...)
	s.stop = startBackground(t, s.command)
	waitUntil(t, func() error {
		socket, err := net.Dial("tcp", s.address)
		if err != nil {
			return err
		}
		return socket.Close()
	})
}

func (servers serverProcesses) start(t *testing.T, flags ...string) {
	for _, server := range servers {
		server.start(t, flags...)
	}
}

func (servers serverProcesses) kill() {
	for _, server := range servers {
		_ = server.stop(syscall.SIGKILL) // the error is the signal
	}
}

func (servers serverProcesses) listAddresses() (addresses []string) {
	for _, server := range servers {
		addresses = append(addresses, server.address)
	}
	return addresses
}

func (servers serverProcesses) formatAddressFlag() string {
	return "--address=" + strings.Join(servers.listAddresses(), ",")
}

// listInitArguments uses the highest fault tolerance that the number of servers allows.
func (servers serverProcesses) listInitArguments() []string {
	arguments := []string{"init", "--shards=8", fmt.Sprint("--fault-tolerance=", (len(servers)-1)/2), "--timeout=30s"}
	return append(arguments, servers.listAddresses()...)
}

func (servers serverProcesses) waitUntilReady(t *testing.T) *status.Report {
	t.Helper()
	report, err := status.Caller{}.WaitUntil(newStepContext(t), servers.listAddresses(), (*status.Report).CheckReady)
	requireNoError(t, err)
	return report
}

// startClusterAt returns a new, ready cluster with a server at each of addresses.
func startClusterAt(t *testing.T, addresses []string) serverProcesses {
	servers := newServerProcesses(t, addresses)
	servers.start(t)
	expectSuccess(t, servers.listInitArguments()...)
	return servers
}
