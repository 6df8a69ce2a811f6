package locktable

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// Mode is what a lock permits on an object.
type Mode uint8

// The modes, and the pairs that conflict (x; = if both name the same counter):
//
//	              ReadBody  WriteBody  DeleteObject  ReadCounter  AddToCounter
//	ReadBody                    x           x
//	WriteBody        x          x           x
//	DeleteObject     x          x           x             x            x
//	ReadCounter                             x                          =
//	AddToCounter                            x             =
const (
	ReadBody Mode = iota
	WriteBody
	DeleteObject // writes the body and clears the counters
	ReadCounter
	AddToCounter // package escrow checks the bounds of concurrent adds (S10)
	ReadObject   // reads the body and all counters, so it conflicts with every change
)

// WritesBody reports whether m changes the object's body.
func (m Mode) WritesBody() bool { return m == WriteBody || m == DeleteObject }

// Access is a mode and, for ReadCounter and AddToCounter, the counter's name.
type Access struct {
	Mode    Mode
	Counter string
}

// NewReadAccess returns the access that reads counter, or the body if counter is "".
func NewReadAccess(counter string) Access {
	switch counter {
	case "":
		return Access{Mode: ReadBody}
	case wire.WholeObject:
		return Access{Mode: ReadObject, Counter: counter}
	}
	return Access{Mode: ReadCounter, Counter: counter}
}

// NewWriteAccess returns the access of write.
func NewWriteAccess(write *wire.Write) Access {
	if write.Delete || write.ClearCounters {
		return Access{Mode: DeleteObject}
	}
	return Access{Mode: WriteBody}
}

// NewAddAccess returns the access of add.
func NewAddAccess(add *wire.Add) Access { return Access{Mode: AddToCounter, Counter: add.Counter} }

// ConflictsWith reports whether the order of a and other, on one object, can affect a result.
func (a Access) ConflictsWith(other Access) bool {
	lower, higher := min(a.Mode, other.Mode), max(a.Mode, other.Mode)
	switch {
	case lower == DeleteObject || higher == DeleteObject:
		return true
	case higher == ReadObject:
		return lower == WriteBody || lower == AddToCounter
	case higher == WriteBody:
		return true
	default:
		return lower == ReadCounter && higher == AddToCounter && a.Counter == other.Counter
	}
}
