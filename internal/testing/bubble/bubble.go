// Package bubble runs tests in virtual time.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test on one thread. t must not be parallel.
//
// The timers of a bubble share one context of the race detector. If two threads fire timers at once, the
// detector itself crashes (https://go.dev/issue/78156). It finds races on one thread too.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Setenv("GOMAXPROCS", "1") // panics in a parallel test
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test) //nolint:forbidigo // the only caller
}
