package txn

const arenaChunkBytes = 8 << 10

// arena allocates byte slices that all end together. The zero value is ready.
type arena struct {
	chunk []byte // its length is the part in use
}

// allocate returns an empty slice with capacity size.
func (a *arena) allocate(size int) []byte {
	if size > arenaChunkBytes/2 {
		return make([]byte, 0, size)
	}
	if size > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, arenaChunkBytes)
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+size]
	return a.chunk[start : start : start+size]
}

// reset lets later allocations overwrite the earlier ones.
func (a *arena) reset() { a.chunk = a.chunk[:0] }
