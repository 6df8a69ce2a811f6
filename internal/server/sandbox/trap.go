package sandbox

import (
	"errors"
	"strings"

	"github.com/tetratelabs/wazero/sys"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

// outputTail keeps the end of a guest's standard error, where the Go runtime explains a crash.
type outputTail struct{ data []byte }

func (t *outputTail) appendData(data []byte) {
	const keptBytes = 32 << 10
	if t.data = append(t.data, data[max(len(data)-keptBytes, 0):]...); len(t.data) > 2*keptBytes {
		t.data = append(t.data[:0], t.data[len(t.data)-keptBytes:]...)
	}
}

// findLastLine returns the rest of the last line that starts with prefix, or "".
func (t *outputTail) findLastLine(prefix string) (text string) {
	for line := range strings.Lines(string(t.data)) {
		if rest, found := strings.CutPrefix(line, prefix); found {
			text = rest
		}
	}
	return truncateMessage(strings.TrimSpace(text))
}

func truncateMessage(message string) string {
	return strings.Clone(strings.ToValidUTF8(message[:min(len(message), funcabi.MaxMessageBytes)], "?"))
}

// stopOnError ends the run with err, unless that is nil. Only a function that the guest has called may use it.
func (r *run) stopOnError(err error) {
	if err != nil {
		r.stopCause = err
		panic(err) // wazero unwinds the guest, and returns an error
	}
}

// explainTrap returns the error of a run whose guest did not return. trap is the error from wazero.
func (r *run) explainTrap(trap error) error {
	if r.stopCause != nil {
		return r.stopCause
	}
	fatalError, panicValue := r.errorOutput.findLastLine("fatal error: "), r.errorOutput.findLastLine("panic: ")
	exit, hasExited := errors.AsType[*sys.ExitError](trap)
	summary, _, _ := strings.Cut(trap.Error(), "\n")
	switch {
	case strings.Contains(fatalError+summary, "stack overflow"):
		return funcabi.Errorf(funcabi.CodeStackOverflow, "the function exceeded its stack limit: stack overflow")
	case strings.Contains(fatalError, "out of memory"):
		return funcabi.Errorf(funcabi.CodeMemoryLimit, "the function exceeded its memory limit with one allocation")
	case strings.Contains(fatalError, "deadlock"):
		return funcabi.Errorf(funcabi.CodeDeadlock, "the function is blocked forever: %s", fatalError)
	case fatalError != "" || panicValue != "":
		return funcabi.Errorf(funcabi.CodePanic, "the function panicked: %s%s", panicValue, fatalError)
	case hasExited:
		lastLine := strings.TrimSuffix(": "+r.errorOutput.findLastLine(""), ": ")
		return funcabi.Errorf(funcabi.CodeExit, "the function called os.Exit(%d)%s", exit.ExitCode(), lastLine)
	}
	return funcabi.Errorf(funcabi.CodePanic, "the function crashed: %s", summary)
}
