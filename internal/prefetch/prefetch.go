// Package prefetch starts loading memory into the processor's cache without waiting for it.
//
// A server visits its shards in random order, so nearly every pointer that it follows is a cache
// miss, which takes hundreds of nanoseconds in a virtual machine. Prefetching for a whole batch of
// messages, one level of pointers at a time, overlaps those misses. It never changes a result.
package prefetch

import (
	"reflect"
	"unsafe"
)

const lineBytes = 64

// Depth is how many pointers lie between a shard's table entry and the memory to prefetch. Each depth
// reads only what the one before it has prefetched.
type Depth int

// DepthCount is the number of depths.
const DepthCount Depth = 4

// Struct prefetches all of *pointer, unless pointer is nil.
func Struct[T any](pointer *T) {
	if pointer != nil {
		prefetchLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) //nolint:gosec // only the address is used
	}
}

// Head prefetches up to maxBytes at the start of slice, its spare capacity included.
func Head[T any](slice []T, maxBytes uintptr) {
	if cap(slice) > 0 {
		first := unsafe.SliceData(slice)                                                               //nolint:gosec // only the address is used
		prefetchLines(unsafe.Pointer(first), min(uintptr(cap(slice))*unsafe.Sizeof(*first), maxBytes)) //nolint:gosec // likewise
	}
}

// Tail prefetches the last element of slice, and where the next would go.
func Tail[T any](slice []T) { Head(slice[max(len(slice), 1)-1:], 3*lineBytes) }

// Stack prefetches byteCount bytes of the callers' stack frames, for a goroutine that has been blocked.
func Stack(byteCount uintptr) {
	var marker byte
	prefetchLines(unsafe.Pointer(&marker), byteCount) //nolint:gosec // only the address is used
}

// Channel prefetches the state of channel, which must not be nil.
func Channel[T any](channel chan T) {
	prefetchLines(reflect.ValueOf(channel).UnsafePointer(), 3*lineBytes)
}
