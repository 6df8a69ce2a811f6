//go:build cgo

package pebblestore

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

// By default glibc raises its threshold once a large block is freed, and then keeps such blocks in the arena of each thread.
static void unmap_large_blocks(void) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
#endif
}
*/
import "C"

// IsCacheOutsideHeap reports whether Pebble allocates its block cache with calloc.
const IsCacheOutsideHeap = true

func init() { C.unmap_large_blocks() }
