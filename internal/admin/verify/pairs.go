package verify

import (
	"crypto/subtle"
	"encoding/binary"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// pairTable compares two sets of items in constant memory. Each item is added to its key's cell by exclusive or,
// so a pair cancels, and a cell with one unpaired item has that item.
type pairTable []pairCell

type pairCell struct {
	encoded []byte // the lengths of the key and the value (4 bytes each), the key and the value
	hash    uint64 // of encoded
	balance int    // the sum of the signs
}

const pairHeaderBytes = 8

// unpairedItem stands for several items of one cell if its sign is 0.
type unpairedItem struct {
	cell, sign int
	key, value string
}

// addItem takes the sign 1 for one set, and -1 for the other.
func (t pairTable) addItem(key, value string, sign int) {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, 256), uint32(len(key)))
	encoded = append(append(binary.LittleEndian.AppendUint32(encoded, uint32(len(value))), key...), value...)
	cell := &t[keyspace.HashKey(key)%uint64(len(t))]
	cell.encoded = append(cell.encoded, make([]byte, max(len(encoded)-len(cell.encoded), 0))...)
	subtle.XORBytes(cell.encoded, cell.encoded, encoded)
	cell.hash, cell.balance = cell.hash^keyspace.HashKey(wire.ViewString(encoded)), cell.balance+sign
}

func (t pairTable) listUnpaired() (items []unpairedItem) {
	for index, cell := range t {
		if cell.hash == 0 && cell.balance == 0 {
			continue
		}
		item := unpairedItem{cell: index}
		keyEnd := pairHeaderBytes + int(binary.LittleEndian.Uint32(cell.encoded))
		end := keyEnd + int(binary.LittleEndian.Uint32(cell.encoded[4:]))
		if end <= len(cell.encoded) && keyspace.HashKey(string(cell.encoded[:end])) == cell.hash {
			item.sign, item.key, item.value = cell.balance, string(cell.encoded[pairHeaderBytes:keyEnd]), string(cell.encoded[keyEnd:end])
		}
		items = append(items, item)
	}
	return items
}
