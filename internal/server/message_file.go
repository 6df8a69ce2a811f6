package server

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// readMessage decodes a file that saveMessage has written.
func (d *dataDirectory) readMessage(name string, message wire.Decodable) error {
	data, err := d.readFile(name)
	if err != nil {
		return err
	}
	end := len(data) - checksumBytes
	if end < 0 || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return errors.New("its checksum is wrong")
	}
	return message.UnmarshalVTUnsafe(data[:end])
}

// saveMessage replaces a file of the data directory by the encoded message, followed by its CRC-32C.
func (s *Server) saveMessage(name string, message wire.Marshaler) error {
	data := wire.Encode(message)
	return s.saveFile(name, binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)))
}

// saveFile returns once data is durable. A failed write stops the server (S14).
func (s *Server) saveFile(name string, data []byte) error {
	err := s.directory.replaceFile(name, data)
	if err != nil {
		err = fmt.Errorf("write %s: %w", s.directory.getPath(name), err)
		s.fail(err)
	}
	return err
}
