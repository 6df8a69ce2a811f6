package buffer

import (
	"math/bits"
	"sync"
	"unsafe"
)

const minPooledBytes = 256

// pools[n] has the first bytes of buffers whose capacity is 1<<n. A pointer fits in an interface without an allocation.
var pools [bits.UintSize]sync.Pool

// Get returns an empty buffer whose capacity is at least capacity, and below twice that unless it is tiny. The caller
// owns it until Put. Any goroutine may call both.
func Get(capacity int) []byte {
	if capacity > maxKeptBytes {
		return make([]byte, 0, capacity)
	}
	class := bits.Len(uint(max(capacity, minPooledBytes) - 1))
	if first, isFound := pools[class].Get().(*byte); isFound {
		return unsafe.Slice(first, 1<<class)[:0] //nolint:gosec // Put has checked the capacity
	}
	return make([]byte, 0, 1<<class)
}

// Put releases data, which Get or Grow has returned, or which is nil. Omitting it is safe.
func Put(data []byte) {
	Poison(data)
	if capacity := cap(data); capacity >= minPooledBytes && capacity <= maxKeptBytes && capacity&(capacity-1) == 0 {
		pools[bits.Len(uint(capacity-1))].Put(unsafe.SliceData(data))
	}
}

// Grow returns data, which Get has returned or which is nil, with room for count more bytes. It may release data.
func Grow(data []byte, count int) []byte {
	if len(data)+count <= cap(data) {
		return data
	}
	grown := append(Get(max(len(data)+count, len(data)+len(data)/2)), data...)
	Put(data)
	return grown
}

// Clone returns a copy of data in a buffer from Get.
func Clone(data []byte) []byte { return append(Get(len(data)), data...) }
