// Package storage keeps a server's objects: a write-back cache over an ordered key-value store.
//
// Each replica's cached items are a log of byte segments, which the garbage collector does not scan (arena.go). A write
// overwrites its item, unless that is too small or a checkpoint or cursor reads it. The cleaner drops the oldest
// segment after moving the items that are changed or recently used (eviction.go). Deletions, outcome records and system
// objects leave the cache after their checkpoint.
package storage
