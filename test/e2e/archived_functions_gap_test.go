package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestRestoreHasTheFunctionsOfATimeThatWasArchivedLate(t *testing.T) {
	// pollDelay exceeds the 5 s after which a running writer has seen a change of the functions.
	const pollDelay = 12 * time.Second
	source, directory := clustertest.Start(t, newOneServerConfig("")), t.TempDir()
	addressFlag, functionsPath := formatAddressFlag(source), filepath.Join(directory, "functions")
	expectSuccess(t, "function", "deploy", addressFlag, writeUserModule(t, "package fleet\n"+functionImports+
		`func init() { function.Register("first", echo); function.Register("second", echo); function.Register("third", echo) }`))
	startWriter := func() (stop func(os.Signal) error) {
		startedAt := time.Now().Format(time.RFC3339Nano)
		previous, _ := filepath.Glob(filepath.Join(functionsPath, "*_v1"))
		stop = startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", directory, addressFlag))
		waitUntil(t, func() error {
			if paths, _ := filepath.Glob(filepath.Join(functionsPath, "*_v1")); len(paths) == len(previous) {
				return errors.New("the archive has no file of functions since " + startedAt)
			}
			_, _, err := runCommand(t, "restore", "--check", directory, "--as-of=latest")
			return err
		})
		return stop
	}
	expectedLists := map[time.Time]string{}
	expectListAfterDelay := func(expected string) {
		time.Sleep(pollDelay)
		expectedLists[time.Now()] = expected
	}

	requireNoError(t, startWriter()(os.Interrupt))
	expectListAfterDelay(`first +1 .*\nsecond +1 .*\nthird +1 .*\n`)
	expectSuccess(t, "function", "remove", "first", addressFlag)
	expectListAfterDelay(`second +1 .*\nthird +1 .*\n`)

	stop := startWriter()
	requireNoError(t, os.Rename(functionsPath, functionsPath+".unreachable"))
	expectSuccess(t, "function", "remove", "second", addressFlag)
	expectListAfterDelay(`third +1 .*\n`)
	expectSuccess(t, "function", "remove", "third", addressFlag)
	requireNoError(t, os.Rename(functionsPath+".unreachable", functionsPath))
	requireNoError(t, stop(os.Interrupt))

	for asOf, expected := range expectedLists {
		targetFlag := formatAddressFlag(clustertest.Start(t, newOneServerConfig("")))
		expectSuccess(t, "restore", directory, "--as-of", asOf.Format(time.RFC3339Nano), targetFlag)
		expectFunctionList(t, expected, "function", "list", targetFlag)
	}
}
