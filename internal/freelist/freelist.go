// Package freelist reuses structs within one goroutine.
//
// A new allocation is never in the processor's cache. The struct that was released last still is,
// however long it has lived, because its release has just used it.
package freelist

import "github.com/dalmoor-freight/qgraph/internal/prefetch"

const maxLength = 1024

// List is a bounded stack of unused structs. The zero value is an empty list.
type List[T any] struct{ unused []*T }

// Take returns a zeroed struct.
func (l *List[T]) Take() *T {
	if len(l.unused) == 0 {
		return new(T)
	}
	last := len(l.unused) - 1
	taken := l.unused[last]
	l.unused[last], l.unused = nil, l.unused[:last]
	if last > 0 {
		prefetch.Struct(l.unused[last-1]) // in case it has been unused for long
	}
	return taken
}

// Release zeroes *unused and keeps it for Take. Nothing may refer to it afterwards.
func (l *List[T]) Release(unused *T) {
	var zero T
	if *unused = zero; len(l.unused) < maxLength {
		l.unused = append(l.unused, unused)
	}
}
