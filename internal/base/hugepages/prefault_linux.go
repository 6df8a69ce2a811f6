package hugepages

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 50 * time.Millisecond
	// The headroom lasts this many intervals at the heap's current growth, up to the collector's goal. A
	// fault also delays the threads that share its core, so the faults are better done soon and together.
	headroomIntervalCount = 200
	minHeadroomBytes      = 4 * hugePageBytes
)

// prefaulter keeps the start of the advised chunks resident: as much as the heap uses, plus headroom.
// The allocator's next pages are among those. The first access to a huge page stalls its thread for
// 0.1 ms, and for 10 ms in a virtual machine whose host has to supply the memory (journal/tail-latency.md).
type prefaulter struct {
	chunkAddresses []uintptr
	residentBytes  int
	usedBytes      int // at the last sample
}

// heapUsage is a sample of the runtime's metrics.
type heapUsage struct {
	usedBytes      int // of all spans that are allocated
	remainingBytes int // until the next collection ends
}

func runPrefaulter(chunkAddresses []uintptr) {
	p := prefaulter{chunkAddresses: chunkAddresses}
	for {
		previousBytes := p.usedBytes
		p.prefaultPages(readHeapUsage())
		if growth := p.usedBytes - previousBytes; growth >= 0 && growth*headroomIntervalCount < 10*minHeadroomBytes {
			time.Sleep(10 * prefaultInterval) // the process is nearly idle
		} else {
			time.Sleep(prefaultInterval)
		}
	}
}

func readHeapUsage() heapUsage {
	samples := [...]metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples[:])
	objects, unused, stacks, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
	return heapUsage{
		usedBytes:      int(objects + unused + stacks),
		remainingBytes: int(max(goal, objects) - objects),
	}
}

func (p *prefaulter) prefaultPages(usage heapUsage) {
	if usage.usedBytes < p.usedBytes {
		p.residentBytes = 0 // after a collection, the runtime may return free pages to the kernel
	}
	headroomBytes := min(max(headroomIntervalCount*(usage.usedBytes-p.usedBytes), minHeadroomBytes), usage.remainingBytes)
	p.usedBytes = usage.usedBytes
	endBytes := min(usage.usedBytes+headroomBytes, len(p.chunkAddresses)*chunkBytes)
	// One page per call, because the call holds a lock that mmap needs.
	for ; p.residentBytes < endBytes; p.residentBytes += hugePageBytes {
		address := p.chunkAddresses[p.residentBytes/chunkBytes] + uintptr(p.residentBytes%chunkBytes)
		// This changes no content. After a failure, as before Linux 5.14, the first access faults instead.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE)
	}
}
