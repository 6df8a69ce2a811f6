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
	// gcPercent trades memory for CPU while the heap is far below the limit.
	gcPercent = 300
	// executableBytes covers the program's resident code, its threads' stacks and the buffers of compactions.
	executableBytes = 48 << 20
	// burstBytes of the heap stay free of cached objects, for what requests allocate before the cache can shrink.
	burstBytes = 384 << 20
)

// computeDataBytes returns the part of Config.MemoryBytes that the heap and the store's block cache share.
// With less than minMemoryBytes, the garbage collector would run continuously.
func computeDataBytes(memoryBytes int) int { return max(memoryBytes-executableBytes, minMemoryBytes) }

// computeHeapLimit leaves room for the block cache, which a build with cgo keeps outside the heap, and for
// functionBytes of deployed functions. The runtime's limit is soft, so a tenth is kept in reserve.
func computeHeapLimit(memoryBytes, functionBytes int) int {
	dataBytes := computeDataBytes(memoryBytes)
	if pebblestore.IsCacheOutsideHeap {
		dataBytes -= pebblestore.ComputeCacheBytes(dataBytes)
	}
	limitBytes := max(dataBytes, minMemoryBytes) * 9 / 10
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

// computeCacheLimit returns what the heap's limit leaves for cached objects, if otherBytes are live beside them. The
// collector needs headroom in proportion to the heap and to what it marks.
func computeCacheLimit(memoryBytes, functionBytes, otherBytes int) int {
	heapLimit := computeHeapLimit(memoryBytes, functionBytes)
	reservedBytes := max(otherBytes+max(heapLimit/6, otherBytes/2), min(burstBytes, heapLimit*2/3))
	return max(heapLimit-reservedBytes, heapLimit/8)
}

// PaceGarbageCollector is a Service for a process that has called ConfigureRuntime. It gives the object cache
// the part of the heap that nothing else uses, and takes the memory of deployed functions from the heap's limit. It grants no
// headroom for the log that is retained for a dead replica, which would otherwise raise the process's memory by four times its size.
func PaceGarbageCollector(ctx context.Context, server *Server) error {
	pacer := heapPacer{server: server, percent: gcPercent}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		pacer.adjustLimits(ctx)
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

type heapPacer struct {
	server                 *Server
	percent, functionBytes int
	// cacheBytes and collectionCount are of the last adjustment. otherBytes were live beside the cache at that collection.
	cacheBytes, otherBytes int
	collectionCount        uint64
}

func (p *heapPacer) adjustLimits(ctx context.Context) {
	memoryBytes := p.server.config.MemoryBytes
	if next := int(p.server.estimateFunctionBytes()); next != p.functionBytes {
		p.functionBytes = next
		limitHeap(memoryBytes, next)
	}
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	runtimemetrics.Read(samples)
	liveBytes, collectionCount := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	var cacheBytes, retainedLogBytes int
	current := p.server.instance.Load()
	if current == nil || !current.call(ctx, func() {
		cacheBytes, retainedLogBytes = current.node.GetCacheBytes(), current.node.GetRetainedLogBytes()
	}) {
		return
	}
	p.recordSample(int(liveBytes), cacheBytes, collectionCount)
	limitBytes := computeCacheLimit(memoryBytes, p.functionBytes, p.otherBytes)
	current.call(ctx, func() { current.node.ResizeCache(limitBytes) })
	if next := computeGCPercent(liveBytes, uint64(retainedLogBytes)); next != p.percent && os.Getenv("GOGC") == "" {
		p.percent = next
		debug.SetGCPercent(next)
	}
}

// recordSample takes the bytes that were live at the last collection. The cache's size at that time is unknown, so
// it assumes the lower of the sizes before and after. The first sample has no earlier size, and follows a replay.
func (p *heapPacer) recordSample(liveBytes, cacheBytes int, collectionCount uint64) {
	if collectionCount != p.collectionCount {
		p.otherBytes = max(liveBytes-min(cacheBytes, cmp.Or(p.cacheBytes, cacheBytes)), 0)
	}
	p.cacheBytes, p.collectionCount = cacheBytes, collectionCount
}

// computeGCPercent rounds up to a coarse step, because each change stops the world.
func computeGCPercent(liveBytes, retainedLogBytes uint64) int {
	const step = 50
	retainedSteps := gcPercent / step * retainedLogBytes / max(liveBytes, 1)
	return max(step, gcPercent-step*int(retainedSteps))
}
