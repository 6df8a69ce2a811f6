package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/admin/pipeline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A backup file is the magic text, the format version (4 bytes) and blocks. A block is the length of its
// payload (4 bytes), the payload (a wire.BackupBlock, compressed with Zstandard), and the CRC-32C of
// all payloads so far (4 bytes), so a missing or reordered block is detected too. The last block, and
// no other, has a summary. Numbers are little endian.
const (
	magic = "QGRAPH BACKUP\n"
	// formatVersion 1 has no wire.BackupBlock.MetadataObjects, which its readers would ignore.
	formatVersion = 2
	// maxBlockBytes is several times chunkBytes plus the largest object.
	maxBlockBytes = 8 << 20
)

var (
	errDamaged    = errors.New("the backup is damaged")
	checksumTable = crc32.MakeTable(crc32.Castagnoli)

	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderConcurrency(0))
	})
)

// FileWriter writes a backup file. It is safe for concurrent use.
type FileWriter struct {
	mutex       sync.Mutex
	output      io.Writer
	checksum    uint32
	objectCount uint64
	hasHeader   bool
}

// NewFileWriter returns a writer that has written nothing yet.
func NewFileWriter(output io.Writer) *FileWriter { return &FileWriter{output: output} }

// WriteSummary sets the object count of summary, and ends the file.
func (w *FileWriter) WriteSummary(summary *wire.BackupSummary) error {
	summary.ObjectCount = w.objectCount
	return w.WriteBlock(&wire.BackupBlock{Summary: summary})
}

// WriteObjects adds a block with those of objects that belong in a backup.
func (w *FileWriter) WriteObjects(objects []*wire.SnapshotObject) error {
	write, err := w.PrepareObjects(objects)
	if err != nil {
		return err
	}
	return write()
}

// PrepareObjects encodes the block of WriteObjects, and returns the step that adds it.
func (w *FileWriter) PrepareObjects(objects []*wire.SnapshotObject) (pipeline.Finish, error) {
	block := new(wire.BackupBlock)
	for _, object := range objects {
		if isDataKey(object.Key) {
			block.Objects = append(block.Objects, object)
		} else if isMetadataKey(object.Key) {
			block.MetadataObjects = append(block.MetadataObjects, object)
		}
	}
	return w.prepareBlock(block)
}

// WriteDeployments writes one block for each of deployments.
func (w *FileWriter) WriteDeployments(deployments []*wire.FunctionDeployment) error {
	for _, deployment := range deployments {
		if err := w.WriteBlock(&wire.BackupBlock{Deployment: deployment}); err != nil {
			return err
		}
	}
	return nil
}

// WriteBlock adds a block.
func (w *FileWriter) WriteBlock(block *wire.BackupBlock) error {
	write, err := w.prepareBlock(block)
	if err != nil {
		return err
	}
	return write()
}

func (w *FileWriter) prepareBlock(block *wire.BackupBlock) (pipeline.Finish, error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	payload, objectCount := encoder.EncodeAll(wire.Encode(block), nil), len(block.Objects)
	return func() error { return w.writePayload(payload, objectCount) }, nil
}

func (w *FileWriter) writePayload(payload []byte, objectCount int) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var data []byte
	if !w.hasHeader {
		data, w.hasHeader = binary.LittleEndian.AppendUint32([]byte(magic), formatVersion), true
	}
	w.checksum, w.objectCount = crc32.Update(w.checksum, checksumTable, payload), w.objectCount+uint64(objectCount)
	data = append(binary.LittleEndian.AppendUint32(data, uint32(len(payload))), payload...)
	_, err := w.output.Write(binary.LittleEndian.AppendUint32(data, w.checksum))
	return err
}

// ReadBlocks passes each block to visit, in order, and returns the summary if the file is intact. It decodes in parallel.
func ReadBlocks(input io.Reader, visit func(*wire.BackupBlock) error) (*wire.BackupSummary, error) {
	r := fileReader{input: bufio.NewReader(input)}
	if err := r.readHeader(); err != nil {
		return nil, err
	}
	var summary *wire.BackupSummary
	objectCount := uint64(0)
	blocks, _ := pipeline.New(context.Background(), 2*runtime.GOMAXPROCS(0))
	for isLast := false; !isLast; {
		offset := r.offset
		payload, readErr := r.readPayload()
		_, peekErr := r.input.Peek(1)
		if isLast = readErr != nil || peekErr != nil; readErr == nil && !errors.Is(peekErr, io.EOF) {
			readErr = peekErr
		}
		endOffset, isAtEnd := r.offset, isLast
		prepare := func() (pipeline.Finish, error) {
			block, err := decodeBlock(payload, readErr, offset)
			return func() error {
				if objectCount, summary = objectCount+uint64(len(block.Objects)), block.Summary; summary != nil && (!isAtEnd || objectCount != summary.ObjectCount) {
					return fmt.Errorf("%w: it does not end at byte %d with %d objects, as its summary says", errDamaged, endOffset, summary.ObjectCount)
				}
				return visit(block)
			}, err
		}
		isLast = blocks.Add(prepare) != nil || isLast
	}
	if err := blocks.Wait(); err != nil {
		return nil, err
	} else if summary == nil {
		return nil, newTruncationError(r.offset)
	}
	return summary, nil
}

// Version1Warning is for a restore of format version 1, whose command may have been used after its cluster's upgrade.
const Version1Warning = "warning: an earlier release has written the backup, which omits schemas, roles, revocations, retention and consumers; " +
	"set those that the source had"

// hasVersion1 does not consume input.
func hasVersion1(input *bufio.Reader) bool {
	header, _ := input.Peek(len(magic) + 4) // ReadBlocks reports a short or unreadable file
	return bytes.Equal(header, binary.LittleEndian.AppendUint32([]byte(magic), 1))
}

func newTruncationError(offset int64) error {
	return fmt.Errorf("%w: it is truncated, in the block at byte %d", errDamaged, offset)
}

// decodeBlock takes the results of readPayload at offset.
func decodeBlock(payload []byte, readErr error, offset int64) (*wire.BackupBlock, error) {
	if errors.Is(readErr, io.EOF) || errors.Is(readErr, io.ErrUnexpectedEOF) {
		return nil, newTruncationError(offset)
	}
	decoder, err := getDecoder()
	if err = cmp.Or(readErr, err); err != nil {
		return nil, fmt.Errorf("%w, in the block at byte %d", err, offset)
	}
	block := &wire.BackupBlock{}
	if payload, err = decoder.DecodeAll(payload, nil); err == nil {
		err = block.UnmarshalVTUnsafe(payload)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s, in the block at byte %d", errDamaged, err.Error(), offset)
	}
	return block, nil
}

type fileReader struct {
	input    *bufio.Reader
	offset   int64
	checksum uint32
}

func (r *fileReader) readBytes(count int) ([]byte, error) {
	data := make([]byte, count)
	_, err := io.ReadFull(r.input, data)
	r.offset += int64(count)
	return data, err
}

func (r *fileReader) readHeader() error {
	header, err := r.readBytes(len(magic) + 4)
	switch version := binary.LittleEndian.Uint32(header[len(magic):]); {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF):
		return err
	case err != nil || !bytes.HasPrefix(header, []byte(magic)):
		return errors.New("the file is not a qgraph backup; the import command reads JSON Lines and CSV")
	case version != 1 && version != formatVersion:
		return fmt.Errorf("the backup has format version %d, and this qgraph reads the versions up to %d", version, formatVersion)
	}
	return nil
}

func (r *fileReader) readPayload() ([]byte, error) {
	data, err := r.readBytes(4)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(data)
	if length > maxBlockBytes {
		return nil, fmt.Errorf("%w: a length is %d", errDamaged, length)
	}
	if data, err = r.readBytes(int(length) + 4); err != nil {
		return nil, err
	}
	if r.checksum = crc32.Update(r.checksum, checksumTable, data[:length]); r.checksum != binary.LittleEndian.Uint32(data[length:]) {
		return nil, fmt.Errorf("%w: a checksum does not match", errDamaged)
	}
	return data[:length], nil
}
