package txn

import "unsafe"

// Reinterpret converts between a type of this package and its counterpart in package qgraph, without copying slices.
// An alias would hide the fields from `go doc`. TestPublicTypesMatchInternalTypes lists the valid pairs.
func Reinterpret[To, From any](value From) To { return *(*To)(unsafe.Pointer(&value)) }
