package bulk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const spoolBufferBytes = 1 << 20

// createTemporaryFile returns a file without a name, so that no interruption leaves it behind.
func createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "qgraph-import-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// spool keeps rows in a temporary file.
type spool struct {
	file   *os.File
	writer *bufio.Writer
}

func newSpool() (*spool, error) {
	file, err := createTemporaryFile()
	if err != nil {
		return nil, err
	}
	return &spool{file, bufio.NewWriterSize(file, spoolBufferBytes)}, nil
}

func (s *spool) appendRow(row rowHeader, object *wire.SnapshotObject) error {
	encoded := wire.Encode(object)
	header := binary.AppendUvarint(append(s.writer.AvailableBuffer(), byte(row.kind)), uint64(row.lineNumber))
	header = binary.AppendUvarint(header, uint64(len(encoded)))
	_, _ = s.writer.Write(header) // the next call repeats its error
	_, err := s.writer.Write(encoded)
	return err
}

// visitRows calls visit for each row, in order. The memory of object is reused after each call.
func (s *spool) visitRows(visit func(header rowHeader, object *wire.SnapshotObject) error) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, 1<<62), spoolBufferBytes)
	var encoded []byte
	var object wire.SnapshotObject
	for {
		kind, err := reader.ReadByte()
		if errors.Is(err, io.EOF) {
			return nil
		}
		lineNumber, lineErr := binary.ReadUvarint(reader)
		length, lengthErr := binary.ReadUvarint(reader)
		encoded, object = slices.Grow(encoded[:0], int(length))[:length], wire.SnapshotObject{}
		_, readErr := io.ReadFull(reader, encoded)
		if err := errors.Join(err, lineErr, lengthErr, readErr, object.UnmarshalVTUnsafe(encoded)); err != nil {
			return fmt.Errorf("read the temporary file: %w", err)
		}
		if err := visit(rowHeader{rowKind(kind), int(lineNumber)}, &object); err != nil {
			return err
		}
	}
}

// mappedArrays owns arrays in temporary files, which the kernel can evict from memory.
type mappedArrays struct{ mappings [][]byte }

// mapArray returns count zero elements, which must have no pointers. It writes the whole file first, because a full disk
// would otherwise end the process at a later store.
func mapArray[Element any](arrays *mappedArrays, count int) ([]Element, error) {
	file, err := createTemporaryFile()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var element Element
	sizeBytes, zeros := count*int(unsafe.Sizeof(element)), make([]byte, spoolBufferBytes)
	for remaining := sizeBytes; remaining > 0; remaining -= len(zeros) {
		if _, err := file.Write(zeros[:min(remaining, len(zeros))]); err != nil {
			return nil, err
		}
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", sizeBytes, file.Name(), err)
	}
	arrays.mappings = append(arrays.mappings, mapping)
	return unsafe.Slice((*Element)(unsafe.Pointer(&mapping[0])), count), nil
}

func (a *mappedArrays) close() {
	for _, mapping := range a.mappings {
		_ = unix.Munmap(mapping) // fails only for invalid arguments
	}
}
