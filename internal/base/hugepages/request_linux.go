package hugepages

import (
	"os"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime zeroes all of an allocation that overlaps used memory, so a single large one could take
// seconds and make all of it resident.
const chunkBytes = 32 << 20

// Request asks for transparent huge pages for at most the next heapBytes of the heap, and starts a goroutine
// that faults them in ahead of the allocator. A process calls it once.
//
// The runtime has no such option. It does hand out the lowest free addresses first, and the advice
// stays with the mapping, so advising untouched allocations and dropping them has that effect.
func Request(heapBytes int) {
	if !isAddressSpaceLimited() {
		go runPrefaulter(adviseChunks(heapBytes))
	}
}

// isAddressSpaceLimited reports whether untouched allocations count against a limit, which would end the process.
func isAddressSpaceLimited() bool {
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil && limit.Cur != unix.RLIM_INFINITY {
			return true
		}
	}
	const strictOvercommit = "2\n"
	mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory") // empty if /proc is hidden
	return string(mode) == strictOvercommit
}

// adviseChunks returns the ascending addresses of the chunks, which are free and not resident.
func adviseChunks(heapBytes int) []uintptr {
	chunks := make([][]byte, heapBytes/chunkBytes)
	addresses := make([]uintptr, len(chunks))
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE)       // fails if the kernel has none
		addresses[i] = uintptr(unsafe.Pointer(&chunks[i][0])) //nolint:gosec // the runtime never unmaps its heap
	}
	clear(chunks)
	debug.FreeOSMemory()
	slices.Sort(addresses)
	return addresses
}
