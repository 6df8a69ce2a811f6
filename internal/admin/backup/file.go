package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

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
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderConcurrency(1))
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
	block := new(wire.BackupBlock)
	for _, object := range objects {
		if isDataKey(object.Key) {
			block.Objects = append(block.Objects, object)
		} else if isMetadataKey(object.Key) {
			block.MetadataObjects = append(block.MetadataObjects, object)
		}
	}
	return w.WriteBlock(block)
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
	encoder, err := getEncoder()
	if err != nil {
		return err
	}
	payload := encoder.EncodeAll(wire.Encode(block), nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var data []byte
	if !w.hasHeader {
		data, w.hasHeader = binary.LittleEndian.AppendUint32([]byte(magic), formatVersion), true
	}
	w.checksum, w.objectCount = crc32.Update(w.checksum, checksumTable, payload), w.objectCount+uint64(len(block.Objects))
	data = append(binary.LittleEndian.AppendUint32(data, uint32(len(payload))), payload...)
	_, err = w.output.Write(binary.LittleEndian.AppendUint32(data, w.checksum))
	return err
}

// ReadBlocks passes each block to visit, and returns the summary if the file is intact.
func ReadBlocks(input io.Reader, visit func(*wire.BackupBlock) error) (*wire.BackupSummary, error) {
	r := fileReader{input: bufio.NewReader(input)}
	if err := r.readHeader(); err != nil {
		return nil, err
	}
	for objectCount := uint64(0); ; {
		blockOffset := r.offset
		block, err := r.readBlock()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%w: it is truncated, in the block at byte %d", errDamaged, blockOffset)
		} else if err != nil {
			return nil, fmt.Errorf("%w, in the block at byte %d", err, blockOffset)
		}
		if err := visit(block); err != nil {
			return nil, err
		}
		if objectCount += uint64(len(block.Objects)); block.Summary == nil {
			continue
		}
		_, err = r.input.ReadByte()
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if err == nil || objectCount != block.Summary.ObjectCount {
			return nil, fmt.Errorf("%w: it does not end at byte %d with %d objects, as its summary says", errDamaged, r.offset, block.Summary.ObjectCount)
		}
		return block.Summary, nil
	}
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
		return errors.New("the file is not a qgraph backup; `qgraph import` reads JSON Lines and CSV")
	case version != 1 && version != formatVersion:
		return fmt.Errorf("the backup has format version %d, and this qgraph reads the versions up to %d", version, formatVersion)
	}
	return nil
}

func (r *fileReader) readBlock() (*wire.BackupBlock, error) {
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
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	block := &wire.BackupBlock{}
	if data, err = decoder.DecodeAll(data[:length], nil); err == nil {
		err = block.UnmarshalVTUnsafe(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s", errDamaged, err.Error()) // not wrapped, since io.ErrUnexpectedEOF would mean truncation
	}
	return block, nil
}
