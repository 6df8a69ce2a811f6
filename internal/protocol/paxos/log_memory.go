package paxos

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// New entries and write-ahead log records are in memory that is reused, and nothing counts the references to it. Instead, a
// sweep visits each replica once in sweepTicks. A visit copies to the heap the entries that the previous visit has seen and that
// are still needed, which few are. So nothing refers to the memory of one sweep at the end of the second sweep after it.
const (
	sweepTicks      = 30
	generationCount = 3
)

// logMemory has one generation per sweep, the current one first.
type logMemory [generationCount]generation

type generation struct {
	buffer.Arena
	logSequence uint64 // the last write-ahead log batch that refers to the Arena
}

// allocate uses the heap once the current generation has limitBytes. A generation stays allocated for a fixed time, so
// it would otherwise grow with the rate of writes.
func (m *logMemory) allocate(size, limitBytes int) []byte {
	if m[0].CountBytes()+size > limitBytes {
		return make([]byte, size)
	}
	return m[0].Allocate(size)
}

func (l *Executor) allocateLogMemory(size int) []byte {
	const minGenerationBytes = 1 << 20
	return l.memory.allocate(size, max(l.host.limits.LogBytes/4, minGenerationBytes)/len(l.host.Executors))
}

// rotate ends a sweep. The garbage collector gets a generation that a stalled write-ahead log still has to write.
func (m *logMemory) rotate(syncedSequence uint64) {
	oldest := m[generationCount-1]
	if oldest.logSequence <= syncedSequence {
		oldest.Reset()
	} else {
		oldest = generation{}
	}
	copy(m[1:], m[:])
	m[0] = oldest
}

// ReserveEntry returns memory for an entry that the caller fills in and appends at once. It is valid until
// StateMachine.DetachEntries names the entry's index.
func (r *Replica) ReserveEntry(size int) []byte { return r.executor.allocateLogMemory(size) }

// EncodeEntry returns a log entry of the given kind, in memory from ReserveEntry.
func (r *Replica) EncodeEntry(kind byte, message wire.Marshaler) []byte {
	data := r.ReserveEntry(1 + message.SizeVT())
	data[0] = kind
	wire.MustEncode(message.MarshalToSizedBufferVT(data[1:]))
	return data
}

// advanceSweep visits one tick's share of the replicas.
func (h *Host) advanceSweep() {
	shardCount := len(h.replicas)
	for _, r := range h.replicas[h.sweepTick*shardCount/sweepTicks : (h.sweepTick+1)*shardCount/sweepTicks] {
		if r == nil {
			continue
		}
		if after, through := r.log.detachOldEntries(); after < through {
			r.machine.DetachEntries(after, through)
		}
	}
	h.sweepTick = (h.sweepTick + 1) % sweepTicks
	if h.sweepTick == 0 {
		for _, l := range h.Executors {
			l.memory.rotate(h.syncedSequence)
		}
	}
}

// detachOldEntries copies the data of the entries that were new at the last call, (after, through].
func (l *shardLog) detachOldEntries() (after, through uint64) {
	after, through = l.detachedIndex, l.agingIndex
	l.detachedIndex, l.agingIndex = through, l.getLastIndex()
	for index := max(after, l.baseIndex) + 1; index <= through; index++ {
		e := l.getEntry(index)
		e.data = slices.Clone(e.data)
	}
	return after, through
}
