package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// runOnTerminal returns what a command writes to a new pseudoterminal.
func runOnTerminal(t *testing.T, arguments ...string) string {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	defer controller.Close()
	requireNoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	requireNoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	requireNoError(t, err)
	command := exec.CommandContext(newStepContext(t), clustertest.BuildBinary(t), arguments...)
	command.Stdout, command.Stderr = terminal, terminal
	requireNoError(t, command.Start())
	requireNoError(t, terminal.Close())
	output, _ := io.ReadAll(controller) // ends with EIO when the command exits
	requireNoError(t, command.Wait())
	return string(output)
}

func TestCommandsEscapeStoredText(t *testing.T) {
	local := clustertest.Start(t, newOneServerConfig(t.TempDir()))
	const controls = "\x1b\x07\x7f\u009b\u202e"
	const key, value = "marker\tabsent\n" + controls, "marker" + controls
	putObject(t, connectTo(t, local, 0), key, value)
	address := formatAddressFlag(local)
	for _, arguments := range [][]string{
		{"get", key}, {"get", key, "--json"}, {"watch", key, "--frames=1"}, {"watch", key, "--frames=1", "--json"}, {"export"},
	} {
		output := runOnTerminal(t, append(arguments, address)...)
		_, text, found := strings.Cut(output, "marker") // a progress bar may precede the data
		if line, _, _ := strings.Cut(text, "}"); !found || strings.ContainsAny(line, controls) {
			t.Errorf("%q printed %q, expected the object without control characters", arguments, output)
		}
	}
	expectOutput(t, fmt.Sprintf("%q\t%q\n\n", key, value), "watch", key, "--frames=1", address)
	expectOutput(t, value+"\n", "get", key, address)
}
