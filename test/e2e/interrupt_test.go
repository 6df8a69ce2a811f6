package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startPipedCommand starts qgraph with pipes as its standard input and output, and with temporary files in directory.
func startPipedCommand(t *testing.T, directory string, arguments ...string) (command *exec.Cmd, input io.WriteCloser, output io.ReadCloser) {
	command = exec.CommandContext(newStepContext(t), clustertest.BuildBinary(t), arguments...)
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+directory), new(strings.Builder)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	return command, input, output
}

func expectCleanExit(t *testing.T, command *exec.Cmd, expectedStatus int, directory string) {
	t.Helper()
	_ = command.Wait() // ExitCode has the result, and is -1 after a signal
	entries, err := os.ReadDir(directory)
	if status := command.ProcessState.ExitCode(); status != expectedStatus || err != nil || len(entries) > 0 {
		t.Errorf("%q ended with status %d, expected %d, and left %v (error %v):\n%s", command.Args[1:], status, expectedStatus, entries, err, command.Stderr)
	}
}

func TestInterruptedCommandsLeaveNothingBehind(t *testing.T) {
	const closedPipeStatus = 141
	local, directory := clustertest.Start(t, singleServer), t.TempDir()
	address := formatAddressFlag(local)
	var lines []string
	for index := range 2000 {
		lines = append(lines, fmt.Sprintf(`{"key":"truck/%d","value":"%s"}`+"\n", index, strings.Repeat("v", 2000)))
	}
	importLines(t, address, lines)

	for _, isPipeClosed := range []bool{true, false} {
		command, _, output := startPipedCommand(t, directory, "export", address)
		_, err := output.Read(make([]byte, 1))
		requireNoError(t, err)
		if isPipeClosed {
			requireNoError(t, output.Close())
			expectCleanExit(t, command, closedPipeStatus, directory)
		} else { // the reader has stalled, as a pager does
			requireNoError(t, command.Process.Signal(os.Interrupt))
			expectCleanExit(t, command, 1, directory)
		}
		if count := getStatusReport(t, local.GetAddresses()[0]).Servers[0].Gauges["snapshots"]; count != 0 {
			t.Errorf("the server holds %d snapshots after the export (closed pipe: %t)", count, isPipeClosed)
		}
	}

	command, input, _ := startPipedCommand(t, directory, "import", address)
	_, err := io.WriteString(input, strings.Join(lines, "")) // more than a pipe holds, so the command is reading
	requireNoError(t, errors.Join(err, command.Process.Signal(os.Interrupt)))
	expectCleanExit(t, command, 1, directory)

	devArguments := []string{"dev", "--servers=1", "--fault-tolerance=0", "--shards=4", "--base-port=0", "--server-memory=128MiB"}
	command, _, output := startPipedCommand(t, directory, devArguments...)
	requireNoError(t, output.Close())
	expectCleanExit(t, command, closedPipeStatus, directory)

	// Under nohup, the command would inherit an ignored SIGHUP. It gets the default action if this process has a handler.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	command, _, output = startPipedCommand(t, directory, devArguments...)
	_, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(t, errors.Join(err, command.Process.Signal(syscall.SIGHUP)))
	expectCleanExit(t, command, 0, directory)
}
