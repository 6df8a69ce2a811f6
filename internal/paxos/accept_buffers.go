package paxos

import "slices"

const (
	minAcceptBufferBytes = 512
	maxReusedBufferBytes = 256 << 10
	maxUnusedBufferCount = 8
)

// acceptBuffers has the memory of a lane's encoded Accepts. One buffer serves one log batch, and is
// reused after its sync, when it is still in the processor's cache.
type acceptBuffers struct {
	openBuffer      []byte
	unsyncedBuffers []unsyncedBuffer
	unusedBuffers   [][]byte
}

type unsyncedBuffer struct {
	buffer   []byte
	sequence uint64
}

// reserveBytes returns memory that is valid until the next log batch is synced.
func (b *acceptBuffers) reserveBytes(size int) []byte {
	if last := len(b.unusedBuffers) - 1; b.openBuffer == nil && last >= 0 {
		b.openBuffer = b.unusedBuffers[last]
		b.unusedBuffers = slices.Delete(b.unusedBuffers, last, last+1)
	}
	if cap(b.openBuffer)-len(b.openBuffer) < size {
		b.openBuffer = make([]byte, 0, max(size, min(max(2*cap(b.openBuffer), minAcceptBufferBytes), maxReusedBufferBytes)))
	}
	start := len(b.openBuffer)
	b.openBuffer = b.openBuffer[:start+size]
	return b.openBuffer[start : start+size : start+size]
}

// closeBuffer follows the taking of the log batch with the given sequence.
func (b *acceptBuffers) closeBuffer(sequence uint64) {
	if len(b.openBuffer) > 0 && cap(b.openBuffer) <= maxReusedBufferBytes && len(b.unsyncedBuffers) < maxUnusedBufferCount {
		b.unsyncedBuffers = append(b.unsyncedBuffers, unsyncedBuffer{b.openBuffer[:0], sequence})
	}
	b.openBuffer = nil
}

func (b *acceptBuffers) reuseBuffers(syncedSequence uint64) {
	count := 0
	for ; count < len(b.unsyncedBuffers) && b.unsyncedBuffers[count].sequence <= syncedSequence; count++ {
		if len(b.unusedBuffers) < maxUnusedBufferCount {
			b.unusedBuffers = append(b.unusedBuffers, b.unsyncedBuffers[count].buffer)
		}
	}
	b.unsyncedBuffers = slices.Delete(b.unsyncedBuffers, 0, count)
}
