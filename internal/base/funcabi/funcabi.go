// Package funcabi is the binary interface between a deployed function (the guest) and the server's sandbox (the
// host). It imports only the standard library, because every module links it.
package funcabi

import (
	"fmt"
	"strings"
)

// Version changes whenever a host can no longer run the modules that were built before.
const Version = 2

// Limits of one call.
const (
	MaxNameBytes     = 128 // of a function's name, and of an error's code
	MaxArgumentBytes = 1 << 20
	MaxResultBytes   = 64 << 10
	MaxMessageBytes  = 2 << 10 // a longer error message is truncated
)

// Operation is the first field of a guest's request to the host.
type Operation = uint32

// Each comment lists the request's fields and, after an arrow, the response's. A response starts with a handle.
// If that is not 0, it identifies an error, and only a sentinel's code and a message follow. Get, GetMany and Put
// are imports of their own. Objects are not part of a response: the guest receives them in an ObjectMemory.
const (
	OperationDescribe    Operation = iota // Version, names
	OperationBeginCall                    // -> name, caller, argument, random seed
	OperationReturn                       // result
	OperationFail                         // code, message, sentinel's code, handle
	OperationDelete                       // key
	OperationAdd                          // key, counter, delta, bounds
	OperationGetCounter                   // key, counter -> value
	OperationAddRef                       // key, reference
	OperationRemoveRef                    // key, reference
	OperationTraverse                     // roots, labels, depth, limit -> objects
	OperationScan                         // prefix, after, limit -> objects
	OperationWait                         // no fields
	OperationBeginNest                    // no fields
	OperationEndNest                      // whether the nested function succeeded
	OperationRefuseWrite                  // key, message
	OperationSetGroup                     // key, group
	OperationUseVersion                   // no fields; the function asks for a provisional version, or for its clock
	OperationQuery                        // query -> cursor, keys
	OperationCount                        // query -> count
	OperationRefuseRead                   // message
	OperationSum                          // field, query -> count, count of numbers, sum
)

// MinProvisionalVersion is above every committed version. The versions from it on belong to writes of earlier calls that
// have not committed yet. A run that asks for one is discarded.
const MinProvisionalVersion = 1 << 63

// ObjectBytes is the size of a guest's Object.
const ObjectBytes = 104

// Array is zeroed memory of a guest. The host sets Count to the number of elements that it needs.
type Array struct{ Address, Capacity, Count uint32 }

// ObjectMemory is where the host writes the result of a read, in the layout of the guest's types.
type ObjectMemory struct{ Objects, Refs, Bytes Array }

// SeedWordCount is the number of 64-bit words in the random seed of a call.
const SeedWordCount = 4

// Seed is those words.
type Seed [8 * SeedWordCount]byte

// CheckName returns an error unless name is a valid name of a function.
func CheckName(name string) error {
	const characters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-"
	if name == "" || len(name) > MaxNameBytes || strings.Trim(name, characters) != "" {
		return fmt.Errorf(`function name %.140q must have 1 to %d letters, digits, "_", "." or "-"`, name, MaxNameBytes)
	}
	return nil
}
