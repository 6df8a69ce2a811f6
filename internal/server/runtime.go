package server

import (
	"cmp"
	"os"
	"runtime/debug"

	"github.com/dalmoor-freight/qgraph/internal/hugepages"
)

// gcPercent trades memory for CPU while the heap is far below the limit. The caches make up most of
// the live heap, and each collection marks them again.
const gcPercent = 300

// ConfigureRuntime sets the garbage collector for a process that runs one server with
// Config.MemoryBytes set to memoryBytes. The variables GOGC and GOMEMLIMIT take precedence.
func ConfigureRuntime(memoryBytes int) {
	hugepages.Request(cmp.Or(memoryBytes, DefaultMemoryBytes))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		// The limit is soft, and does not cover the executable's pages.
		debug.SetMemoryLimit(int64(cmp.Or(memoryBytes, DefaultMemoryBytes)) * 9 / 10)
	}
}
