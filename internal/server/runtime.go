package server

import (
	"cmp"
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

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

// PaceGarbageCollector is a Service for a process that has called ConfigureRuntime. It grants no
// headroom for the log that is retained for a dead replica, which would otherwise raise the
// process's memory by four times its size.
func PaceGarbageCollector(ctx context.Context, server *Server) error {
	if os.Getenv("GOGC") != "" {
		<-ctx.Done()
		return nil
	}
	ticker := time.NewTicker(5 * time.Second)
	defer ticker.Stop()
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := gcPercent; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		runtimemetrics.Read(liveHeap)
		if next := computeGCPercent(liveHeap[0].Value.Uint64(), server.GetStatus(ctx).GetGauges()["retained_log_bytes"]); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// computeGCPercent rounds up to a coarse step, because each change stops the world.
func computeGCPercent(liveBytes, retainedLogBytes uint64) int {
	const step = 50
	retainedSteps := gcPercent / step * retainedLogBytes / max(liveBytes, 1)
	return max(step, gcPercent-step*int(retainedSteps))
}
