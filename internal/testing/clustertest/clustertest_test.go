package clustertest

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestMain(m *testing.M) { Main(m) }

func TestBinaryRuns(t *testing.T) {
	if output, err := exec.CommandContext(t.Context(), BuildBinary(t), "version").CombinedOutput(); err != nil || !strings.HasPrefix(string(output), "qgraph ") {
		t.Errorf("qgraph version printed %q with the error %v, expected its name", output, err)
	}
}

// The linker ignores -X for an unknown variable. For a known one it adds a symbol with the value.
func TestBinaryPoisonsReleasedBuffers(t *testing.T) {
	symbols, err := exec.CommandContext(t.Context(), "go", "tool", "nm", BuildBinary(t)).Output()
	if expected := poisoningVariable + ".str"; err != nil || !strings.Contains(string(symbols), expected) {
		t.Errorf("the binary lacks the symbol %s; the error of go tool nm is %v", expected, err)
	}
}

const faultVariable = "CLUSTERTEST_SAMPLE_FAULT"

func TestSampleWithAFault(t *testing.T) {
	switch os.Getenv(faultVariable) {
	case "":
		t.Skip("TestFailureOfOneProcessFailsThePackage runs it")
	case "error":
		t.Error("sample error")
	case "panic":
		panic("sample panic")
	case "exit":
		os.Exit(0)
	}
}

func TestSampleWithoutAFault(t *testing.T) { t.Skip("TestFailureOfOneProcessFailsThePackage runs it") }

func TestFailureOfOneProcessFailsThePackage(t *testing.T) {
	for fault, expected := range map[string]string{
		"none":  `--- PASS: TestSampleWithAFault(?s:.*)\nPASS\n$`,
		"error": `sample error(?s:.*)\nFAIL: TestSampleWithAFault \(exit status 1\)\n$`,
		"panic": `sample panic(?s:.*)\nFAIL: TestSampleWithAFault \(exit status 2\)\n$`,
		"exit":  `\nFAIL: TestSampleWithAFault \(exit status 2\)\n$`,
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=TestSample", "-test.v", "-test.paniconexit0")
		// The command leases this test's cores again, with lock files of its own.
		command.Env = append(command.Environ(), faultVariable+"="+fault, "CORELEASE_HELD=", "CORELEASE_POOL=", "TMPDIR="+t.TempDir())
		output, err := command.CombinedOutput()
		if (err == nil) != (fault == "none") || !regexp.MustCompile(expected).Match(output) || strings.Count(string(output), "=== RUN") != 2 {
			t.Errorf("with the fault %q, got the error %v and this output, expected two tests and %q:\n%s", fault, err, expected, output)
		}
	}
}
