package server

import (
	"cmp"
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/hugepages"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

const (
	// gcPercent trades memory for CPU while the heap is far below the limit. The caches make up most of
	// the live heap, and each collection marks them again.
	gcPercent = 300
	// executableBytes covers the program's resident code, its threads' stacks and the buffers of compactions.
	executableBytes = 48 << 20
)

// computeDataBytes returns the part of Config.MemoryBytes that the heap and the store's block cache share.
// With less than minMemoryBytes, the garbage collector would run continuously.
func computeDataBytes(memoryBytes int) int { return max(memoryBytes-executableBytes, minMemoryBytes) }

// computeHeapLimit leaves room for the block cache, which a build with cgo keeps outside the heap, and for
// functionBytes of deployed functions. The runtime's limit is soft, so a tenth is kept in reserve.
func computeHeapLimit(memoryBytes, functionBytes int) int {
	dataBytes := computeDataBytes(memoryBytes)
	limitBytes := max(dataBytes-pebblestore.ComputeCacheBytes(dataBytes), minMemoryBytes) * 9 / 10
	return limitBytes - min(functionBytes, limitBytes/2)
}

// ConfigureRuntime sets the garbage collector for a process that runs one server with
// Config.MemoryBytes set to memoryBytes. The variables GOGC and GOMEMLIMIT take precedence.
func ConfigureRuntime(memoryBytes int) {
	memoryBytes = cmp.Or(memoryBytes, DefaultMemoryBytes)
	// The kernel refills the parts of a huge page that the runtime has released. So all huge pages together must
	// stay below the heap's limit, also once functions have lowered it.
	hugepages.Request(computeHeapLimit(memoryBytes, 0) * 2 / 3)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	limitHeap(memoryBytes, 0)
}

func limitHeap(memoryBytes, functionBytes int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(computeHeapLimit(memoryBytes, functionBytes)))
	}
}

// PaceGarbageCollector is a Service for a process that has called ConfigureRuntime. It grants no
// headroom for the log that is retained for a dead replica, which would otherwise raise the
// process's memory by four times its size. It also takes the memory of deployed functions from the heap's limit.
func PaceGarbageCollector(ctx context.Context, server *Server) error {
	var functionBytes int64
	ticker := time.NewTicker(5 * time.Second)
	defer ticker.Stop()
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := gcPercent; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if next := server.estimateFunctionBytes(); next != functionBytes {
			functionBytes = next
			limitHeap(server.config.MemoryBytes, int(functionBytes))
		}
		if os.Getenv("GOGC") != "" {
			continue
		}
		runtimemetrics.Read(liveHeap)
		if next := computeGCPercent(liveHeap[0].Value.Uint64(), server.fetchRetainedLogBytes(ctx)); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// fetchRetainedLogBytes returns 0 if the server has no running node.
func (s *Server) fetchRetainedLogBytes(ctx context.Context) uint64 {
	var byteCount int
	current := s.instance.Load()
	if current == nil || !current.call(ctx, func() { byteCount = current.node.GetRetainedLogBytes() }) {
		return 0
	}
	return uint64(byteCount)
}

// computeGCPercent rounds up to a coarse step, because each change stops the world.
func computeGCPercent(liveBytes, retainedLogBytes uint64) int {
	const step = 50
	retainedSteps := gcPercent / step * retainedLogBytes / max(liveBytes, 1)
	return max(step, gcPercent-step*int(retainedSteps))
}
