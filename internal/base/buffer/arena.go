package buffer

const (
	// The chunks double from minChunkBytes to chunkBytes, because a client has an Arena for each of its transactions.
	minChunkBytes = 8 << 10
	chunkBytes    = 64 << 10
	// An allocation above maxSharedBytes has a chunk of its own, so at most a quarter of a shared chunk stays unused.
	maxSharedBytes = chunkBytes / 4
)

// Arena allocates consecutive byte slices that are released together. An empty Arena holds no memory. The zero value is
// valid. It is not safe for concurrent use.
type Arena struct {
	current   []byte // the used part of the shared chunk
	finished  [][]byte
	usedBytes int
}

// Allocate returns size bytes with arbitrary contents. They are valid, and never move, until Reset.
func (a *Arena) Allocate(size int) []byte {
	a.usedBytes += size
	if size > maxSharedBytes {
		chunk := Get(size)[:size]
		a.finished = append(a.finished, chunk)
		return chunk[:size:size]
	}
	if len(a.current)+size > cap(a.current) {
		a.finishChunk()
		a.current = Get(min(max(a.usedBytes, minChunkBytes), chunkBytes))
	}
	start, end := len(a.current), len(a.current)+size
	a.current = a.current[:end]
	return a.current[start:end:end]
}

// Clone returns a copy of data that is valid until Reset.
func (a *Arena) Clone(data []byte) []byte { return append(a.Allocate(len(data))[:0], data...) }

// CountBytes returns the size of the allocations since the last Reset.
func (a *Arena) CountBytes() int { return a.usedBytes }

// Reset releases all allocations.
func (a *Arena) Reset() {
	Put(a.current)
	for _, chunk := range a.finished {
		Put(chunk)
	}
	clear(a.finished)
	a.current, a.finished, a.usedBytes = nil, a.finished[:0], 0
}

func (a *Arena) finishChunk() {
	if a.current != nil {
		a.finished, a.current = append(a.finished, a.current), nil
	}
}
