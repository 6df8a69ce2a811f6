package wal

// segmentContent is the result of scanSegment.
type segmentContent struct {
	payloads       [][]byte // of the consecutive batches before nextSequence
	nextSequence   uint64
	syncedSequence uint64 // the highest that the segment shows to have been synced
	hasSuccessor   bool
	end            int // the offset after the last of the records that were read in order
	restoredCount  int // of sectors
}

// scanSegment reads the batches of a segment up to the first one after coveredSequence that is missing, or
// invalid and not restorable. It changes data where it restores a sector.
func scanSegment(data []byte, header segmentHeader, coveredSequence uint64) segmentContent {
	content := segmentContent{nextSequence: header.firstSequence, syncedSequence: header.firstSequence - 1, end: segmentHeaderBytes}
	for offset, record := range allRecordHeaders(data, header.salt) {
		if record.kind == kindParityMark && restoreSector(data, offset, header.salt) {
			content.restoredCount++
		}
	}
	for offset, record := range allRecordHeaders(data, header.salt) {
		content.syncedSequence = max(content.syncedSequence, record.syncedSequence)
		content.hasSuccessor = content.hasSuccessor || record.kind == kindSuccessorMark
		if record.sequence > content.nextSequence && record.sequence <= coveredSequence+1 {
			content.payloads, content.nextSequence = nil, record.sequence
		}
		_, payload, isValid := decodeRecord(data[offset:], header.salt)
		if !isValid || record.sequence != content.nextSequence {
			continue
		}
		if content.end = offset + recordHeaderBytes + len(payload); record.kind == kindBatch {
			content.payloads, content.nextSequence = append(content.payloads, payload), record.sequence+1
		}
	}
	return content
}

// checkTail verifies that whatever follows the last segment's batches is a torn tail. A power cut persists
// unsynced blocks in any order, so a valid record there proves nothing by itself.
func (c *segmentContent) checkTail(path string, coveredSequence uint64) error {
	if c.hasSuccessor {
		return newCorruptionError("the segment after %s is missing or has an invalid header", path)
	}
	if c.syncedSequence >= max(c.nextSequence, coveredSequence+1) {
		return newCorruptionError("batch %d after offset %d of %s was synced and is invalid", c.nextSequence, c.end, path)
	}
	return nil
}
