package buffer

import "bytes"

const (
	slabChunkBytes = 8 << 10
	// A copy of over maxSlabCopyBytes is an allocation of its own.
	maxSlabCopyBytes = slabChunkBytes / 4
)

// Slab makes copies that are never reused, so that any number of owners may keep parts of them. Small ones share an
// allocation. Whoever keeps a few bytes for long should therefore clone them. The zero value is valid. It is not safe for
// concurrent use.
type Slab struct{ chunk []byte }

// Clone returns a copy of data that stays valid for good.
func (s *Slab) Clone(data []byte) []byte {
	if len(data) > maxSlabCopyBytes {
		return bytes.Clone(data)
	}
	if len(data) > cap(s.chunk)-len(s.chunk) {
		s.chunk = make([]byte, 0, slabChunkBytes)
	}
	start := len(s.chunk)
	s.chunk = append(s.chunk, data...)
	return s.chunk[start:len(s.chunk):len(s.chunk)]
}
