// Package buffer has the reusable memory of the data path, and states who owns it.
//
// Each buffer has one owner. A function that is passed bytes, or a message that was decoded in place from them, borrows
// them until it returns, unless its comment names a later moment. Whoever keeps them longer copies them. That includes
// strings, map keys and closures that refer to them.
//
// An owner calls Poison, directly or through this package's types, at the moment from which it may reuse the memory. In tests,
// a borrower that has kept it then reads invalid data at once, instead of another message at a rare time.
package buffer

import (
	"bytes"
	"testing"
)

// poisonByte makes a varint overflow, a field tag invalid and a string invalid UTF-8.
const poisonByte = 0xff

// maxKeptBytes is the largest buffer that is reused. A larger one is rare, and left to the garbage collector.
const maxKeptBytes = 1 << 20

var poisonBlock = bytes.Repeat([]byte{poisonByte}, 1024)

// poisoning is empty unless the linker has set it, as it does for the servers that tests start.
var poisoning string

// IsPoisoning enables Poison. It is set in test binaries and their servers. A benchmark clears it before it starts any goroutine.
var IsPoisoning = testing.Testing() || poisoning != ""

// Poison overwrites data, which nobody may read any more, if IsPoisoning is set.
func Poison(data []byte) {
	for IsPoisoning && len(data) > 0 {
		data = data[copy(data, poisonBlock):]
	}
}

// Reset releases the contents of data, and returns an empty slice that reuses its memory unless that is large.
func Reset(data []byte) []byte {
	if Poison(data); cap(data) > maxKeptBytes {
		return nil
	}
	return data[:0]
}
