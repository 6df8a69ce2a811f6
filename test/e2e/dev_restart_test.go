package e2e

import (
	"bufio"
	"errors"
	"os/exec"
	"regexp"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestDevRestartsAfterItsFirstServerIsDrained(t *testing.T) {
	handleExit, exits := collectExits()
	directory := t.TempDir()
	local := clustertest.Start(t, devcluster.Config{
		Directory: directory, BasePort: reservePorts(t, 4), ServerCount: 4, ShardCount: 4, FaultTolerance: 1, HandleExit: handleExit,
	})
	putObject(t, connectTo(t, local, 1), "key", "value")
	expectSuccess(t, "cluster", "drain", formatAddressFlag(local), "s1")
	expectExit(t, exits, "the drain is complete")
	requireNoError(t, local.Stop())

	// The supplied unit does not restart a server after this status.
	_, stderr, err := runCommand(t, local.GetServers()[0].Command[1:]...)
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != 3 {
		t.Errorf("the drained server ended with %v, expected exit status 3:\n%s", err, stderr)
	}

	command := exec.Command(clustertest.BuildBinary(t), "dev", "--server-memory", "256MiB", "--data-dir", directory)
	stdout, err := command.StdoutPipe()
	requireNoError(t, err)
	startBackground(t, command)
	line, err := bufio.NewReader(stdout).ReadString('\n')
	match := regexp.MustCompile(`^ready.* address ([^,]+),`).FindStringSubmatch(line)
	if match == nil {
		t.Fatalf("got %q and %v, expected a line that starts with ready", line, err)
	}
	expectOutput(t, "value\n", "get", "--address", match[1], "key")
}
