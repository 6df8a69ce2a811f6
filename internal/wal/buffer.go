package wal

import "unsafe"

const pageBytes = 4096

// pageBuffer is the end of a segment from a page boundary on, in page-aligned memory.
type pageBuffer struct {
	offset       int64 // of data in the file
	data         []byte
	writtenBytes int // the prefix of data that the file has already
}

// reset makes the buffer continue a file whose whole content is written.
func (b *pageBuffer) reset(written []byte) {
	b.offset, b.data, b.writtenBytes = int64(len(written)/pageBytes*pageBytes), b.data[:0], len(written)%pageBytes
	copy(b.extend(b.writtenBytes), written[b.offset:])
}

func (b *pageBuffer) getEndOffset() int64 { return b.offset + int64(len(b.data)) }

func (b *pageBuffer) countUnwrittenBytes() int { return len(b.data) - b.writtenBytes }

// extend appends byteCount bytes of undefined content, and returns them.
func (b *pageBuffer) extend(byteCount int) []byte {
	start := len(b.data)
	if start+byteCount > cap(b.data) {
		b.data = append(allocatePages(max(start+byteCount, 2*start)), b.data...)
	}
	b.data = b.data[:start+byteCount]
	return b.data[start:]
}

// padPages returns the buffer followed by zeros up to at least endOffset, in whole pages.
func (b *pageBuffer) padPages(endOffset int64) []byte {
	length := len(b.data)
	paddedLength := (max(length, int(endOffset-b.offset)) + pageBytes - 1) / pageBytes * pageBytes
	clear(b.extend(paddedLength - length))
	b.data = b.data[:length]
	return b.data[:paddedLength]
}

// dropWritten keeps only the last, partial page, which the next write repeats.
func (b *pageBuffer) dropWritten() {
	partialPage := b.data[len(b.data)/pageBytes*pageBytes:]
	b.offset += int64(len(b.data) - len(partialPage))
	if cap(b.data) > 4*maxBufferBytes {
		b.data = allocatePages(pageBytes)
	}
	b.data, b.writtenBytes = append(b.data[:0], partialPage...), len(partialPage)
}

// allocatePages returns an empty, page-aligned slice with at least the given capacity.
func allocatePages(capacity int) []byte {
	memory := make([]byte, capacity+pageBytes)
	skipped := -uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % pageBytes //nolint:gosec // only reads the address
	return memory[skipped:skipped]
}
