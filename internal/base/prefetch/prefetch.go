// Package prefetch starts loading memory into the processor's cache without waiting for it.
//
// A server visits its shards in random order, so nearly every pointer that it follows is a cache
// miss, which takes hundreds of nanoseconds in a virtual machine. Prefetching for a whole batch of
// messages, one level of pointers at a time, overlaps those misses. It never changes a result.
package prefetch

import "unsafe"

// Window is how many messages, entries or objects have their memory in flight together.
const Window = 32

// The limits of Head and All.
const headBytes, maxBytes = 384, 4096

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

// Head prefetches the start of slice, which covers a message's header or a queue's first elements.
func Head[T any](slice []T) { loadSlice(slice, headBytes) }

// All prefetches slice, or as much of a long one as the processor needs to go on by itself.
func All[T any](slice []T) { loadSlice(slice, maxBytes) }

// Tail prefetches the last element of slice, and where the next would go.
func Tail[T any](slice []T) { Head(slice[max(len(slice), 1)-1 : min(len(slice)+1, cap(slice))]) }

func loadSlice[T any](slice []T, limitBytes uintptr) {
	if len(slice) > 0 {
		prefetchLines(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), limitBytes)) //nolint:gosec // only the address is used
	}
}
