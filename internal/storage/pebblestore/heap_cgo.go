//go:build cgo

package pebblestore

// IsCacheOutsideHeap reports whether Pebble allocates its block cache with calloc.
const IsCacheOutsideHeap = true
