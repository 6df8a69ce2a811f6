package clustertest

import (
	"os"
	"os/exec"
	"testing"
)

// RequireProgram skips the test on a machine without a program that .ci/run installs.
func RequireProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	err := exec.CommandContext(t.Context(), name, arguments...).Run()
	if err != nil && os.Getenv("CI") != "" {
		t.Fatalf("%s %v: %v", name, arguments, err)
	} else if err != nil {
		t.Skipf("%s %v: %v", name, arguments, err)
	}
}
