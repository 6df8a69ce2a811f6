package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// The layout of the identity file; docs/formats.md describes it field by field.
const (
	identityMagic       = "qgraphID"
	identityHeaderBytes = 20
	checksumBytes       = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// identity says whose a data directory is, and holds the last layout that its server knew.
type identity struct {
	// version is the format version of the whole data directory: the lowest wire.BinaryVersion that may open it.
	// The file has at least the layout's cluster version.
	version wire.ClusterVersion
	server  uint32
	name    string
	layout  *wire.Layout
}

func (i *identity) encode() ([]byte, error) {
	layout, err := i.layout.MarshalVT()
	data := binary.LittleEndian.AppendUint32([]byte(identityMagic), max(i.version, i.layout.ClusterVersion, wire.Version1))
	data = binary.LittleEndian.AppendUint32(data, i.server)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(i.name)))
	data = append(append(data, i.name...), layout...)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), err
}

func decodeIdentity(data []byte) (*identity, error) {
	errDamaged := fmt.Errorf("%w: the %s file is invalid", storage.ErrCorrupt, identityName)
	end := len(data) - checksumBytes
	if end < identityHeaderBytes || !bytes.HasPrefix(data, []byte(identityMagic)) ||
		crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errDamaged
	}
	version := binary.LittleEndian.Uint32(data[8:])
	if version > wire.BinaryVersion {
		return nil, fmt.Errorf("it has format version %d, and this binary reads versions up to %d; install a newer release",
			version, wire.BinaryVersion)
	}
	nameBytes, body := binary.LittleEndian.Uint32(data[16:]), data[identityHeaderBytes:end]
	decoded := &identity{version: version, server: binary.LittleEndian.Uint32(data[12:]), layout: new(wire.Layout)}
	if uint64(nameBytes) > uint64(len(body)) || decoded.layout.UnmarshalVT(body[nameBytes:]) != nil {
		return nil, errDamaged
	}
	decoded.name = string(body[:nameBytes])
	return decoded, nil
}
