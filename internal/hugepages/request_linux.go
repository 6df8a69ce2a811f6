package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Request asks for transparent huge pages for the next heapBytes of the heap.
//
// The runtime has no such option. It does hand out the lowest free addresses first, and the advice
// stays with the mapping, so advising untouched allocations and dropping them has that effect.
func Request(heapBytes int) {
	// The runtime zeroes all of an allocation that overlaps used memory, so a single large one could
	// take seconds and make heapBytes resident.
	const chunkBytes = 32 << 20
	chunks := make([][]byte, (heapBytes+chunkBytes-1)/chunkBytes)
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // fails if the kernel has none
	}
	clear(chunks)
	debug.FreeOSMemory()
}
