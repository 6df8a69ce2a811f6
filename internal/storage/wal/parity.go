package wal

// The records of one write are a group. A parity mark follows the group and fills its last page, so that the
// next write touches no page with synced records. Its payload is the group's length, a checksum of each of
// the group's pages, the XOR of the group's sectors, and zeros. That suffices to restore one sector.

import (
	"crypto/subtle"
	"slices"
)

const sectorBytes = 512

func countParityBytes(groupBytes int) int {
	return 4 + 4*roundUpToPage(groupBytes)/pageBytes + sectorBytes
}

func xorSectors(parity, group []byte) {
	for sector := range slices.Chunk(group, sectorBytes) {
		subtle.XORBytes(parity, parity, sector)
	}
}

// appendParity ends the buffer's last group. It returns the mark, whose header the caller has to fill.
func (b *pageBuffer) appendParity() (record []byte) {
	start, end := b.sealedBytes, len(b.data)
	b.sealedBytes = roundUpToPage(end + recordHeaderBytes + countParityBytes(end-start))
	record = b.extend(b.sealedBytes - end)
	clear(record)
	payload := littleEndian.AppendUint32(record[recordHeaderBytes:recordHeaderBytes], uint32(end-start))
	for page := range slices.Chunk(b.data[start:end], pageBytes) {
		payload = littleEndian.AppendUint32(payload, computeChecksum(page))
	}
	xorSectors(payload[len(payload):][:sectorBytes], b.data[start:end])
	return record
}

// restoreSector corrects the group that ends at data[end], if a valid parity mark is there and exactly one
// of the group's sectors is damaged. It reports whether it has changed data.
func restoreSector(data []byte, end int, salt uint64) bool {
	mark, payload, isValid := decodeRecord(data[end:], salt)
	if !isValid || mark.kind != kindParityMark || len(payload) < countParityBytes(0) {
		return false
	}
	groupBytes := int(littleEndian.Uint32(payload))
	if groupBytes > end || countParityBytes(groupBytes) > len(payload) {
		return false
	}
	group, checksums := data[end-groupBytes:end], payload[4:]
	difference := slices.Clone(payload[countParityBytes(groupBytes)-sectorBytes:][:sectorBytes])
	xorSectors(difference, group)
	for page := range slices.Chunk(group, pageBytes) {
		expected := littleEndian.Uint32(checksums)
		if checksums = checksums[4:]; computeChecksum(page) == expected {
			continue
		}
		for sector := range slices.Chunk(page, sectorBytes) {
			if subtle.XORBytes(sector, sector, difference); computeChecksum(page) == expected {
				return true
			}
			subtle.XORBytes(sector, sector, difference)
		}
	}
	return false
}
