package e2e

import (
	"bufio"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// A periodic reload of usable files logs nothing, so each record shows a reload that the signal has caused.
func TestSIGHUPReloadsTLSFiles(t *testing.T) {
	authority, server := newFleetAuthority(t), newServerProcesses(t, reserveAddresses(t, 1))[0]
	command := exec.CommandContext(newStepContext(t), server.binary, server.listArguments(authority.issueServerFlags(t, server)...)...)
	log, err := command.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }() // Wait reports the signal
	records := bufio.NewScanner(log)
	waitForRecord := func(text string) {
		for records.Scan() {
			if strings.Contains(records.Text(), text) {
				return
			}
		}
		t.Fatalf("the server has ended without the record %q", text)
	}
	waitForRecord("msg=listening")
	for range 5 {
		requireNoError(t, command.Process.Signal(syscall.SIGHUP))
		waitForRecord("reloaded the TLS files")
	}
}
