package clustertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// directoryVariable names a directory for the files that test processes share. .ci/run sets one for all packages.
const directoryVariable = "CLUSTERTEST_DIRECTORY"

// createSharedDirectory does nothing if an ancestor of this process has created the directory.
func createSharedDirectory() (remove func(), err error) {
	if GetSharedDirectory() != "" {
		return func() {}, nil
	}
	directory, err := os.MkdirTemp("", "qgraph-clustertest-")
	if err != nil {
		return nil, err
	}
	return func() { _ = os.RemoveAll(directory) }, os.Setenv(directoryVariable, directory)
}

// GetSharedDirectory returns the directory of the binary and of machine code. It exists while Main runs the tests.
func GetSharedDirectory() string { return os.Getenv(directoryVariable) }

func getSharedPath(name string) string { return filepath.Join(GetSharedDirectory(), name) }

const (
	module = "github.com/dalmoor-freight/qgraph"
	// poisoningVariable enables buffer.Poison, as in a test binary.
	poisoningVariable = module + "/internal/base/buffer.poisoning"
)

// EnsureBinary returns the path of the qgraph executable. The first test process that needs it builds it.
var EnsureBinary = sync.OnceValues(func() (string, error) {
	directory, err := os.Open(GetSharedDirectory())
	if err != nil {
		return "", fmt.Errorf("open $%s, which clustertest.Main sets: %w", directoryVariable, err)
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	path := getSharedPath("qgraph")
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	linkerFlags := fmt.Sprintf("-ldflags=-w -X %s=on -X '%s/internal/server/sandbox.sharedCodeDirectory=%s'", poisoningVariable, module, directory.Name())
	if output, err := exec.Command("go", "build", linkerFlags, "-o", path, module+"/cmd/qgraph").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary is EnsureBinary for a test, which it fails on an error.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := EnsureBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
