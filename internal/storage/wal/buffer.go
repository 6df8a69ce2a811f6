package wal

import "unsafe"

const pageBytes = 4096

func roundUpToPage(byteCount int) int { return (byteCount + pageBytes - 1) / pageBytes * pageBytes }

// pageBuffer is the unwritten end of a segment, from a page boundary on, in page-aligned memory.
type pageBuffer struct {
	offset      int64 // of data in the file
	data        []byte
	sealedBytes int // the prefix of data that ends with a parity mark
}

// reset empties the buffer, and makes it continue a file at offset, which is a page boundary.
func (b *pageBuffer) reset(offset int64) {
	if cap(b.data) > 4*maxBufferBytes {
		b.data = nil
	}
	b.offset, b.data, b.sealedBytes = offset, b.data[:0], 0
}

func (b *pageBuffer) getEndOffset() int64 { return b.offset + int64(len(b.data)) }

// extend appends byteCount bytes of undefined content, and returns them.
func (b *pageBuffer) extend(byteCount int) []byte {
	start := len(b.data)
	if start+byteCount > cap(b.data) {
		// The extra room spares a large batch a second copy for its parity mark.
		b.data = append(allocatePages(max(start+byteCount+byteCount/512+2*pageBytes, 2*start)), b.data...)
	}
	b.data = b.data[:start+byteCount]
	return b.data[start:]
}

// padPages returns the buffer followed by zeros up to at least endOffset, in whole pages.
func (b *pageBuffer) padPages(endOffset int64) []byte {
	length := len(b.data)
	paddedLength := roundUpToPage(max(length, int(endOffset-b.offset)))
	clear(b.extend(paddedLength - length))
	b.data = b.data[:length]
	return b.data[:paddedLength]
}

// allocatePages returns an empty, page-aligned slice with at least the given capacity.
func allocatePages(capacity int) []byte {
	memory := make([]byte, capacity+pageBytes)
	skipped := -uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % pageBytes //nolint:gosec // only reads the address
	return memory[skipped:skipped]
}
