// Package freelist keeps structs for reuse. Unlike sync.Pool it is deterministic, and not safe for concurrent use.
package freelist

// trimPeriod is the number of calls of Trim for which a struct may stay unused.
const trimPeriod = 32

// List returns the most recently used struct first, which is the likeliest to be in the processor's cache. The zero value is
// empty.
type List[T any] struct {
	free        []*T
	unusedCount int // the lowest len(free) in the current period
	trimCount   int
}

// Get returns a struct as it was passed to Put, or else a new one.
func (l *List[T]) Get() *T {
	last := len(l.free) - 1
	if last < 0 {
		return new(T)
	}
	element := l.free[last]
	l.free[last] = nil
	l.free, l.unusedCount = l.free[:last], min(l.unusedCount, last)
	return element
}

// Put takes a struct that nobody uses any more.
func (l *List[T]) Put(element *T) { l.free = append(l.free, element) }

// Trim gives the structs that a burst has left behind to the garbage collector. The owner calls it with each tick.
func (l *List[T]) Trim() {
	if l.trimCount++; l.trimCount < trimPeriod {
		return
	}
	keptCount := copy(l.free, l.free[l.unusedCount:])
	clear(l.free[keptCount:])
	l.free, l.unusedCount, l.trimCount = l.free[:keptCount], keptCount, 0
}
