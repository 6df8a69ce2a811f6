package changelog

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A segment's key index finds the changes that a reader of one key needs, on whichever shards its object has been. It is a sorted
// list of indexEntries, in pages. A page's key is that of a block of indexShard, with the page's last entry. The size limit counts no page.
const (
	indexShard     = math.MaxUint32
	entryBytes     = 8
	entriesPerPage = 512
	// slotCount divides a segment's period. A busy shard has about one block per slot.
	slotCount = 256
)

// indexEntry has 32 bits of a key's hash, 24 of a shard and 8 of a slot.
type indexEntry uint64

func (e indexEntry) getKeyHash() uint32 { return uint32(e >> 32) }
func (e indexEntry) getShard() uint32   { return uint32(e) / slotCount }

func encodeIndexKey(number uint64, last indexEntry) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encodeHeaderKey(number), indexShard), uint64(last))
}

func (s *segment) getSlotWidth() committime.Time { return (s.highestTime-s.lowestTime)/slotCount + 1 }

// getSlotStart returns the first time of the slot of e.
func (s *segment) getSlotStart(e indexEntry) committime.Time {
	return s.lowestTime + uint64(e%slotCount)*s.getSlotWidth()
}

// buildKeyIndex returns the pages of s, which has blocks, and describes them in header. There are none if a change does not name
// the keys whose readers need it.
func (s *segment) buildKeyIndex(blocks []shardBlock, header *wire.SegmentHeader) (pages []storage.Mutation) {
	var entries []indexEntry
	var keyHashes []uint32
	header.HasKeyIndex = true
	slotWidth := s.getSlotWidth()
	for _, b := range blocks {
		for commitTime, change := range wire.SplitChanges(b.changes) {
			hashes, wallTimeUs, isNeededByAll := wire.AppendKeyHashes(keyHashes[:0], change)
			keyHashes, header.HighestWallTimeUs, header.HasKeyIndex = hashes, max(header.HighestWallTimeUs, wallTimeUs), header.HasKeyIndex && !isNeededByAll
			location := uint64(b.shard)*slotCount + (commitTime-s.lowestTime)/slotWidth
			for _, hash := range hashes {
				entries = append(entries, indexEntry(uint64(hash)<<32|location))
			}
		}
	}
	if !header.HasKeyIndex {
		return nil
	}
	slices.Sort(entries)
	for page := range slices.Chunk(slices.Compact(entries), entriesPerPage) {
		key, value := encodeIndexKey(s.number, page[len(page)-1]), make([]byte, 0, len(page)*entryBytes)
		for _, e := range page {
			value = binary.BigEndian.AppendUint64(value, uint64(e))
		}
		pages = append(pages, storage.Mutation{Key: key, Value: value})
	}
	return pages
}

// findEntries returns the entries of one key hash, in order.
func (s *segment) findEntries(snapshot storage.Snapshot, keyHash uint32) (entries []indexEntry, _ error) {
	err := snapshot.Scan(encodeIndexKey(s.number, indexEntry(keyHash)<<32), encodeHeaderKey(s.number+1), func(_, page []byte) bool {
		for ; len(page) >= entryBytes; page = page[entryBytes:] {
			e := indexEntry(binary.BigEndian.Uint64(page))
			if e.getKeyHash() > keyHash {
				return false
			} else if e.getKeyHash() == keyHash {
				entries = append(entries, e)
			}
		}
		return true
	})
	return entries, err
}

// collectKey is collectSegment for a filter with one key hash.
func (c *collector) collectKey(snapshot storage.Snapshot, s *segment, shards []uint32) error {
	entries, err := s.findEntries(snapshot, c.filter.FirstKeyHash)
	for len(entries) > 0 && err == nil {
		first, count := entries[0], 1
		for count < len(entries) && entries[count] == first+indexEntry(count) && entries[count].getShard() == first.getShard() {
			count++
		}
		if slices.Contains(shards, first.getShard()) {
			err = c.collectShard(snapshot, s, first.getShard(), period{s.getSlotStart(first), s.getSlotStart(entries[count-1]) + s.getSlotWidth() - 1})
		}
		entries = entries[count:]
	}
	return err
}
