package storage

import (
	"encoding/binary"
)

// item starts with a header, a key and a value, which room for growth may follow. The slice may extend past the item.
type item []byte

// The offsets of the header's fields. Other goroutines read only the family and the two lengths.
const (
	familyOffset      = 0  // 1 byte
	flagsOffset       = 1  // 1 byte
	keyLengthOffset   = 2  // 2 bytes
	valueLengthOffset = 4  // 0 if the key is absent
	sizeOffset        = 8  // of the whole item
	epochOffset       = 12 // of the last change; 0 if there was none
	changeIndexOffset = 16 // in the partition's list of that epoch's changes
	itemHeaderBytes   = 20
)

type itemFlag byte

const (
	referencedFlag itemFlag = 1 << iota // read or overwritten since the cleaner last moved it
	removedFlag                         // the table no longer has it
)

func computeItemBytes(keyLength, valueLength int) int {
	return itemHeaderBytes + keyLength + valueLength
}

// initialize makes all of it, which is zeroed, an item with an absent value.
func (it item) initialize(family ColumnFamily, key string) item {
	it[familyOffset] = byte(family)
	binary.LittleEndian.PutUint16(it[keyLengthOffset:], uint16(len(key)))
	it.setField(sizeOffset, uint32(len(it)))
	copy(it[itemHeaderBytes:], key)
	return it
}

// newItem returns an item outside any arena.
func newItem(family ColumnFamily, key string, value []byte) item {
	it := make(item, computeItemBytes(len(key), len(value))).initialize(family, key)
	copy(it.resizeValue(len(value)), value)
	return it
}

func (it item) getField(offset int) uint32        { return binary.LittleEndian.Uint32(it[offset:]) }
func (it item) setField(offset int, value uint32) { binary.LittleEndian.PutUint32(it[offset:], value) }

func (it item) getSize() int     { return int(it.getField(sizeOffset)) }
func (it item) getEpoch() uint32 { return it.getField(epochOffset) }

func (it item) hasFlag(flag itemFlag) bool { return itemFlag(it[flagsOffset])&flag != 0 }
func (it item) setFlag(flag itemFlag)      { it[flagsOffset] |= byte(flag) }
func (it item) clearFlag(flag itemFlag)    { it[flagsOffset] &^= byte(flag) }

func (it item) getColumnFamily() ColumnFamily { return ColumnFamily(it[familyOffset]) }

func (it item) getKey() []byte {
	return it[itemHeaderBytes : itemHeaderBytes+int(binary.LittleEndian.Uint16(it[keyLengthOffset:]))]
}

// getValue returns nil if the item is absent.
func (it item) getValue() []byte {
	start, length := itemHeaderBytes+len(it.getKey()), int(it.getField(valueLengthOffset))
	if length == 0 {
		return nil
	}
	return it[start : start+length : start+length]
}

// resizeValue returns the space for a value of length bytes, which must fit.
func (it item) resizeValue(length int) []byte {
	it.setField(valueLengthOffset, uint32(length))
	return it.getValue()
}
