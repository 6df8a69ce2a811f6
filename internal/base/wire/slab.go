package wire

import "unsafe"

// A slab gives its memory to the garbage collector at a reset if that exceeds a limit. Otherwise a few large messages
// would, over time, enlarge every arena of a pool.
const (
	maxMessageSlabBytes = 8 << 10
	maxQueueSlabBytes   = 512 << 10
)

func countElements[T any](byteCount int) int {
	var element T
	return byteCount / int(unsafe.Sizeof(element))
}

// slab hands out consecutive zero values. If it has to grow, the earlier ones stay where they are.
type slab[T any] struct{ used []T }

// take returns count values with no spare capacity, or nil for none.
func (s *slab[T]) take(count int) []T {
	if count == 0 {
		return nil
	}
	if count > cap(s.used)-len(s.used) {
		s.used = make([]T, 0, max(count, min(2*cap(s.used)+count, countElements[T](maxQueueSlabBytes))))
	}
	start, end := len(s.used), len(s.used)+count
	s.used = s.used[:end]
	return s.used[start:end:end]
}

func (s *slab[T]) takeOne() *T { return &s.take(1)[0] }

func (s *slab[T]) copyOne(original *T) *T {
	copied := s.takeOne()
	*copied = *original
	return copied
}

func (s *slab[T]) copyAll(originals []T) []T {
	copies := s.take(len(originals))
	copy(copies, originals)
	return copies
}

func (s *slab[T]) reset(maxKeptBytes int) {
	if len(s.used) == 0 {
		return
	}
	clear(s.used)
	if s.used = s.used[:0]; cap(s.used) > countElements[T](maxKeptBytes) {
		s.used = nil
	}
}

// messageSlab hands out lists of messages.
type messageSlab[T any] struct {
	messages slab[T]
	pointers slab[*T]
}

func (s *messageSlab[T]) take(count int) []*T {
	messages, list := s.messages.take(count), s.pointers.take(count)
	for index := range list {
		list[index] = &messages[index]
	}
	return list
}

func (s *messageSlab[T]) copyAll(originals []*T) []*T {
	list := s.take(len(originals))
	for index, original := range originals {
		*list[index] = *original
	}
	return list
}

func (s *messageSlab[T]) reset(maxKeptBytes int) {
	s.messages.reset(maxKeptBytes)
	s.pointers.reset(maxKeptBytes)
}
