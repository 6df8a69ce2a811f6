package workload

import (
	"os"
	"runtime/debug"

	"github.com/dalmoor-freight/qgraph/internal/hugepages"
)

// Both settings trade memory for CPU.
const (
	driverGCPercent     = 300
	driverHugePageBytes = 4 << 30
)

// ConfigureRuntime prepares a process that drives a benchmark. The variable GOGC takes precedence.
func ConfigureRuntime() {
	hugepages.Request(driverHugePageBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(driverGCPercent)
	}
}
