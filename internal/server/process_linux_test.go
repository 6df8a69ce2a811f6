package server_test

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
)

// A file size limit makes the kernel refuse writes, as a full disk does.
func TestRefusedWriteEndsProcess(t *testing.T) {
	exits := make(chan error, 3)
	servers := startProcesses(t, func(server devcluster.Server, err error) { exits <- errors.Join(err, errors.New(server.ReadLogTail())) })
	requireSuccess(t, unix.Prlimit(servers.GetServers()[1].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
	data := dataset{valueBytes: 64 << 10}
	data.waitForWrite(t, servers.GetAddresses())
	requireErrorContaining(t, waitForExit(t, exits), "file too large")
	requireSuccess(t, servers.Restart(1))
	requireRepair(t, servers, data)
}
