package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// logWriter collects the records of all replicas into write-ahead log batches, and holds back
// every reply until the records that it depends on are synced (S1).
type logWriter struct {
	openBatch       *wire.LogBatch
	openBytes       int
	lastAcceptCount int
	issuedSequence  uint64
	syncedSequence  uint64
	unsynced        []unsyncedBatch
	unsyncedBytes   int
	loggedBytes     int           // since process start, replayed bytes included
	syncLatency     time.Duration // smoothed
	lastSyncLatency time.Duration
	continuations   []continuation
}

type unsyncedBatch struct {
	bytes    int
	issuedAt time.Duration
}

// continuation is a step that waits for a sync: run or, if that is nil, phase 2b.
type continuation struct {
	sequence uint64
	replica  *Replica
	server   uint32
	ballot   Ballot
	index    uint64
	run      func()
}

func (h *Host) openLogBatch(r *Replica) *wire.LogBatch {
	if h.openBatch == nil {
		h.openBatch = &wire.LogBatch{Sequence: h.issuedSequence + 1, Accepts: make([][]byte, 0, h.lastAcceptCount+4)}
	}
	r.logSequence = h.openBatch.Sequence
	return h.openBatch
}

func (h *Host) logAccept(r *Replica, encoded []byte) {
	batch := h.openLogBatch(r)
	batch.Accepts = append(batch.Accepts, encoded)
	h.openBytes += len(encoded)
}

func (h *Host) logPromise(r *Replica) {
	batch := h.openLogBatch(r)
	batch.Promises = append(batch.Promises, &wire.Promise{Shard: r.shard, Ballot: r.promise.Encode()})
}

// continueAfterSync runs c once everything that its replica has logged is synced.
func (h *Host) continueAfterSync(c continuation) {
	if c.sequence = c.replica.logSequence; c.sequence <= h.syncedSequence {
		c.execute()
		return
	}
	h.continuations = append(h.continuations, c)
}

func (c *continuation) execute() {
	if c.run != nil {
		c.run()
	} else {
		c.replica.acknowledge(c.server, c.ballot, c.index)
	}
}

// TakeLogBatch returns the records to append to the write-ahead log, or nil.
func (h *Host) TakeLogBatch() *wire.LogBatch {
	batch := h.openBatch
	if batch == nil {
		return nil
	}
	batch.Time = h.process.GetClusterTime()
	h.unsynced = append(h.unsynced, unsyncedBatch{h.openBytes, h.process.Now})
	h.unsyncedBytes += h.openBytes
	h.lastAcceptCount = len(batch.Accepts)
	h.loggedBytes += h.openBytes
	h.openBatch, h.openBytes, h.issuedSequence = nil, 0, batch.Sequence
	return batch
}

// HandleLogSynced reports that the batches up to sequence are durable.
func (h *Host) HandleLogSynced(sequence uint64) {
	if sequence <= h.syncedSequence {
		return
	}
	h.lastSyncLatency = min(h.GetSyncDelay(), time.Second)
	h.syncLatency += (h.lastSyncLatency - h.syncLatency) / 8
	for _, batch := range h.unsynced[:sequence-h.syncedSequence] {
		h.unsyncedBytes -= batch.bytes
	}
	h.unsynced = h.unsynced[sequence-h.syncedSequence:]
	h.syncedSequence = sequence
	// A continuation may wait for an earlier batch than the one queued before it, and may queue more.
	keptCount := 0
	for i := 0; i < len(h.continuations); i++ {
		if c := h.continuations[i]; c.sequence <= sequence {
			c.execute()
		} else {
			h.continuations[keptCount] = c
			keptCount++
		}
	}
	clear(h.continuations[keptCount:])
	h.continuations = h.continuations[:keptCount]
}

// SetLogSequence sets the sequence of the last batch that the restored state covers.
func (h *Host) SetLogSequence(sequence uint64) {
	h.issuedSequence, h.syncedSequence = sequence, sequence
}

// GetLogSequences returns the sequences of the last batch taken and the last batch synced.
func (h *Host) GetLogSequences() (issued, synced uint64) { return h.issuedSequence, h.syncedSequence }

// GetLoggedBytes returns the size of the batches taken or replayed.
func (h *Host) GetLoggedBytes() int { return h.loggedBytes }

// GetSyncDelay returns how long the oldest unsynced batch has waited.
func (h *Host) GetSyncDelay() time.Duration {
	if len(h.unsynced) == 0 {
		return 0
	}
	return h.process.Now - h.unsynced[0].issuedAt
}

// GetSyncLatency returns the smoothed time from taking a batch to its sync.
func (h *Host) GetSyncLatency() time.Duration { return h.syncLatency }

// EstimateSyncLatency is GetSyncLatency, except that it rises at once when the disk slows down.
func (h *Host) EstimateSyncLatency() time.Duration { return max(h.syncLatency, h.lastSyncLatency) }

func (h *Host) isBacklogged() bool {
	return h.unsyncedBytes > h.limits.UnsyncedLogBytes || h.owner.IsStorageFull()
}

// Replay repeats a batch from the write-ahead log.
func (h *Host) Replay(batch *wire.LogBatch) error {
	for _, encoded := range batch.Accepts {
		accept, err := h.decodeAccept(encoded)
		if err != nil {
			return err
		}
		if r := h.OpenReplica(accept.Shard); batch.Sequence > r.skippedSequence {
			r.replayAccept(accept)
		}
		h.loggedBytes += len(encoded)
	}
	for _, promise := range batch.Promises {
		h.OpenReplica(promise.Shard).replayPromise(DecodeBallot(promise.Ballot))
	}
	h.SetLogSequence(batch.Sequence)
	return nil
}
