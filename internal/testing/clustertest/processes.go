package clustertest

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/corelease"
)

// Every test must also pass on a machine with only two cores.
const defaultCoreCount, largeCoreCount = 2, 4

// Main runs each test in a process of its own, on cores that no other test uses, and as many at once as the
// machine has room for. So tests need no t.Parallel, and may change their environment. Call it from TestMain.
//
// A test whose name starts with one of largeTestPrefixes loads many servers. It starts first, and gets more cores.
func Main(m *testing.M, largeTestPrefixes ...string) {
	getCoreCount := func(name string) int {
		if slices.ContainsFunc(largeTestPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return largeCoreCount
		}
		return defaultCoreCount
	}
	runMain(m.Run, func() error {
		// A pattern for subtests can have alternatives, each with its own top-level test.
		if needsWholeMachine() || strings.Contains(getFlag("test.run"), "/") {
			return runInOneProcess(largeCoreCount)
		}
		names, err := listTests()
		switch {
		case err != nil:
			return err
		case len(names) <= 1:
			return runInOneProcess(getCoreCount(strings.Join(names, "")))
		}
		slices.SortStableFunc(names, func(a, b string) int { return getCoreCount(b) - getCoreCount(a) })
		return runInSeparateProcesses(names, getCoreCount)
	})
}

// MainInOneProcess is Main for a package whose tests share a cluster. run calls m.Run, and returns the exit code.
func MainInOneProcess(coreCount int, run func() int) {
	runMain(run, func() error { return runInOneProcess(coreCount) })
}

// runMain calls runTests if this process has its cores, and otherwise runChildren, which starts processes that do.
func runMain(runTests func() int, runChildren func() error) {
	flag.Parse()
	removeDirectory, err := createSharedDirectory()
	if err != nil {
		log.Fatal(err)
	}
	exitCode := 0
	if corelease.IsHeld() || getFlag("test.list") != "" {
		exitCode = runTests()
	} else if err := runChildren(); err != nil {
		fmt.Println(err)
		exitCode = 1
	}
	removeDirectory()
	os.Exit(exitCode)
}

// getFlag returns "" for a flag that is undefined or has its default value.
func getFlag(name string) string {
	if found := flag.Lookup(name); found != nil && found.Value.String() != found.DefValue {
		return found.Value.String()
	}
	return ""
}

// needsWholeMachine reports whether the run measures something, or writes one result file for all its tests.
func needsWholeMachine() bool {
	return slices.ContainsFunc([]string{"long", "test.bench", "test.fuzz", "test.cpuprofile", "test.memprofile",
		"test.blockprofile", "test.mutexprofile", "test.trace", "test.gocoverdir", "test.coverprofile",
	}, func(name string) bool { return getFlag(name) != "" })
}

// newChild returns this process's command, with flags overriding its own. A child writes no test log, so the go command
// caches no result: it cannot see that a result depends on the sources of the qgraph binary.
func newChild(flags ...string) *exec.Cmd {
	return exec.Command(os.Args[0], slices.Concat(os.Args[1:], []string{"-test.testlogfile="}, flags)...)
}

// listTests returns the tests, examples and fuzz targets that -test.run selects.
func listTests() ([]string, error) {
	output, err := newChild("-test.list=(?:" + getFlag("test.run") + ")").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("list the tests: %w\n%s", err, output)
	}
	return regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\w*$`).FindAllString(string(output), -1), nil
}

func runInOneProcess(coreCount int) error {
	if needsWholeMachine() {
		coreCount = math.MaxInt
	}
	lease, err := corelease.Acquire(coreCount)
	if err != nil {
		return err
	}
	child := newChild()
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	return runChild(lease, child, "all")
}

// resultLines matches the end of a test process's output. -test.skip causes the warning, and `go test -json` the control character.
var resultLines = regexp.MustCompile(`(?m)^(testing: warning: no tests to run\n)?\x16?(PASS|FAIL)\n\z`)

// runInSeparateProcesses prints each test's output when the test ends.
func runInSeparateProcesses(names []string, getCoreCount func(name string) int) error {
	var (
		mutex       sync.Mutex
		failedNames []string
		children    sync.WaitGroup
	)
	timeout, start := flag.Lookup("test.timeout").Value.(flag.Getter).Get().(time.Duration), time.Now()
	for _, name := range names {
		lease, err := corelease.Acquire(getCoreCount(name))
		if err != nil {
			return err
		}
		child := newChild("-test.run=^" + name + "$")
		if timeout > 0 { // a test that hangs prints its stacks before the go command kills this process
			child.Args = append(child.Args, fmt.Sprint("-test.timeout=", max(timeout-time.Since(start), time.Millisecond)))
		}
		children.Go(func() {
			var output bytes.Buffer
			child.Stdout, child.Stderr = &output, &output
			child.WaitDelay = 10 * time.Second // a process that the test leaves behind may keep the pipe open
			err := runChild(lease, child, name)
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Printf("%s", resultLines.ReplaceAll(output.Bytes(), nil))
			if err != nil {
				failedNames = append(failedNames, fmt.Sprintf("%s (%v)", name, err))
			}
		})
	}
	children.Wait()
	if len(failedNames) > 0 {
		return fmt.Errorf("FAIL: %s", strings.Join(failedNames, ", "))
	}
	fmt.Println("PASS")
	return nil
}

// runChild releases lease, and appends the child's elapsed and CPU seconds to a file that .ci/run summarizes.
func runChild(lease *corelease.Lease, child *exec.Cmd, name string) error {
	defer lease.Release()
	durations, err := os.OpenFile(getSharedPath("durations"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer durations.Close()
	start := time.Now()
	err = lease.Run(child)
	if state := child.ProcessState; state != nil {
		fmt.Fprintf(durations, "%6.1f s %6.1f s of CPU  %s %s\n",
			time.Since(start).Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), filepath.Base(child.Path), name)
	}
	return err
}
