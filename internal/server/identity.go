package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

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
	decoded, isComplete := decodeIdentityFields(data)
	if !isComplete {
		return nil, errDamaged
	}
	return decoded, nil
}

// decodeIdentityFields ignores the checksum. If it cannot decode all of data, the result has the fields before the error.
func decodeIdentityFields(data []byte) (decoded *identity, isComplete bool) {
	decoded = &identity{layout: new(wire.Layout)}
	if len(data) < identityHeaderBytes+checksumBytes {
		return decoded, false
	}
	decoded.version, decoded.server = binary.LittleEndian.Uint32(data[8:]), binary.LittleEndian.Uint32(data[12:])
	nameBytes, body := binary.LittleEndian.Uint32(data[16:]), data[identityHeaderBytes:len(data)-checksumBytes]
	if uint64(nameBytes) > uint64(len(body)) {
		return decoded, false
	}
	decoded.name = string(body[:nameBytes])
	return decoded, wire.Decode(body[nameBytes:], decoded.layout) == nil
}

// hasReplicatedLayout reports whether a damaged identity file has a fault tolerance above 0, and a replica set of
// the matching size. Damage may fake one of these, but hardly both.
func hasReplicatedLayout(data []byte) bool {
	decoded, _ := decodeIdentityFields(data)
	layout := decoded.layout
	return layout.FaultTolerance > 0 && slices.ContainsFunc(layout.Shards, func(set *wire.ReplicaSet) bool {
		return len(set.Servers) == layout.CountReplicas()
	})
}
