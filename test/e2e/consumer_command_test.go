package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// runToFile runs binary with a regular file as its standard output, and returns the file's content.
func runToFile(t *testing.T, binary string, arguments ...string) string {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	command := exec.CommandContext(newStepContext(t), binary, arguments...)
	command.Stdout, command.Stderr = output, t.Output()
	requireNoError(t, command.Run())
	content, err := os.ReadFile(output.Name())
	requireNoError(t, err)
	return string(content)
}

func TestChangesCommandAcknowledgesOnlyWhatAHandlerConfirms(t *testing.T) {
	address := startClusterAt(t, reserveAddresses(t, 1)).formatAddressFlag()
	expectSuccess(t, "changes", "enable", address)
	expectSuccess(t, "changes", "consumer", "create", "kafka", "--prefix=invoice/", address)
	for index := range 5 {
		expectSuccess(t, "put", fmt.Sprint("invoice/", index), "unpaid", address)
	}
	expectSuccess(t, "put", "truck/1", "idle", address)
	listArguments := func(flags ...string) []string {
		return append([]string{"changes", "--consumer=kafka", "--json", address}, flags...)
	}
	expectLineCount := func(step, output string, expected int) {
		t.Helper()
		if strings.Count(output, "\n") != expected || strings.Count(output, `"invoice/`) != expected {
			t.Errorf("%s: got %q, expected %d invoices", step, output, expected)
		}
	}

	stdout, stderr, err := runCommand(t, listArguments()...)
	if expectLineCount("a pipe", stdout, 5); err != nil || !strings.Contains(stderr, "--exec") {
		t.Errorf("printing to a pipe gave %v and the message %q, expected the advice to use --exec", err, stderr)
	}
	expectFailure(t, "exit status 3", listArguments("--exec=exit 3")...)
	expectFailure(t, "exit status 4", listArguments("--exec=cat >/dev/null; exit 4")...)
	expectLineCount("a pipe after failed handlers", expectSuccess(t, listArguments()...), 5)
	expectLineCount("a handler", expectSuccess(t, listArguments("--exec=cat", "--limit=2")...), 2)
	expectLineCount("a file", runToFile(t, clustertest.BuildBinary(t), listArguments()...), 3)
	expectLineCount("a pipe at the end", expectSuccess(t, listArguments()...), 0)

	expectFailure(t, "--exec needs", "changes", "--exec=cat", address)
	expectFailure(t, `no consumer "absent"`, "changes", "--consumer=absent", address)
}

func TestChangesCommandAppendsOnlyWholeLines(t *testing.T) {
	address := startClusterAt(t, reserveAddresses(t, 1)).formatAddressFlag()
	expectSuccess(t, "changes", "enable", address)
	expectSuccess(t, "changes", "consumer", "create", "billing", address)
	path := filepath.Join(t.TempDir(), "changes.jsonl")
	appendChanges := func(shellPrefix string) (content string, err error) {
		script := shellPrefix + `exec "$0" changes --consumer=billing --json "$1" >> "$2"`
		err = exec.CommandContext(newStepContext(t), "sh", "-c", script, clustertest.BuildBinary(t), address, path).Run()
		data, readErr := os.ReadFile(path)
		requireNoError(t, readErr)
		return string(data), err
	}
	const tornLine = `{"cursor":"left by a crash`
	requireNoError(t, os.WriteFile(path, []byte(tornLine), 0o600))
	expectSuccess(t, "put", "invoice/1", strings.Repeat("x", 4096), address)
	if content, err := appendChanges("ulimit -f 1; "); err == nil || content != tornLine {
		t.Errorf("with room for one block, the error is %v and the file has %.80q, expected an error and no change", err, content)
	}
	_, err := appendChanges("")
	requireNoError(t, err)
	expectSuccess(t, "put", "invoice/2", "unpaid", address)
	content, err := appendChanges("")
	requireNoError(t, err)
	lines := strings.Split(content, "\n")
	if len(lines) != 4 || lines[0] != tornLine || !json.Valid([]byte(lines[1])) || !json.Valid([]byte(lines[2])) {
		t.Errorf("the file has the lines %.80q, expected the torn one and two transactions", lines)
	}
}
