package server

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks for transparent huge pages for the next heapBytes of the heap. Most of a
// server's time goes to cache misses, and in a virtual machine each also misses the TLB.
//
// The runtime has no such option. It does hand out the lowest free addresses first, and the advice
// stays with the mapping, so advising an untouched allocation and dropping it has that effect.
func requestHugePages(heapBytes int) {
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // fails if the kernel has none
	debug.FreeOSMemory()
}
