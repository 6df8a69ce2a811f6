package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// logWriter collects the records of all replicas into write-ahead log batches, and holds back
// every reply until the records that it depends on are synced (S1).
type logWriter struct {
	issuedSequence  uint64
	syncedSequence  uint64
	unsynced        []unsyncedBatch
	unsyncedBytes   int
	loggedBytes     int           // since process start, replayed bytes included
	syncLatency     time.Duration // smoothed
	lastSyncLatency time.Duration
}

// logRecords is one lane's share of the next batch, and what waits for the syncs.
type logRecords struct {
	accepts     [][]byte
	promises    []*wire.Promise
	acceptBytes int
	acceptBuffers
	continuations     []continuation
	continuedSequence uint64 // the synced sequence at the last RunContinuations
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

func (l *Lane) logAccept(r *Replica, encoded []byte) {
	r.logSequence = l.host.issuedSequence + 1
	l.accepts = append(l.accepts, encoded)
	l.acceptBytes += len(encoded)
}

func (l *Lane) logPromise(r *Replica) {
	r.logSequence = l.host.issuedSequence + 1
	l.promises = append(l.promises, &wire.Promise{Shard: r.shard, Ballot: r.promise.Encode()})
}

// continueAfterSync runs c once everything that its replica has logged is synced.
func (l *Lane) continueAfterSync(c continuation) {
	if c.sequence = c.replica.logSequence; c.sequence <= l.continuedSequence {
		c.execute()
		return
	}
	l.continuations = append(l.continuations, c)
}

// RunContinuations takes the steps that have waited for the batches that are now synced.
func (l *Lane) RunContinuations() {
	if l.continuedSequence == l.host.syncedSequence {
		return
	}
	l.continuedSequence = l.host.syncedSequence
	l.reuseBuffers(l.continuedSequence)
	// A continuation may wait for an earlier batch than the one queued before it, and may queue more.
	keptCount := 0
	for i := 0; i < len(l.continuations); i++ {
		if i%continuationWindow == 0 {
			l.prefetchContinuations(l.continuations[i:min(i+continuationWindow, len(l.continuations))])
		}
		if c := l.continuations[i]; c.sequence <= l.continuedSequence {
			c.execute()
		} else {
			l.continuations[keptCount] = c
			keptCount++
		}
	}
	clear(l.continuations[keptCount:])
	l.continuations = l.continuations[:keptCount]
}

func (c *continuation) execute() {
	if c.run != nil {
		c.run()
	} else {
		c.replica.acknowledge(c.server, c.ballot, c.index)
	}
}

// TakeLogBatch returns the records to append to the write-ahead log, or nil. They are valid until
// HandleLogSynced covers them.
func (h *Host) TakeLogBatch() *wire.LogBatch {
	acceptCount, promiseCount, bytes := 0, 0, 0
	for _, l := range h.Lanes {
		acceptCount, promiseCount, bytes = acceptCount+len(l.accepts), promiseCount+len(l.promises), bytes+l.acceptBytes
	}
	if acceptCount+promiseCount == 0 {
		return nil
	}
	h.issuedSequence++
	batch := &wire.LogBatch{Sequence: h.issuedSequence, Time: h.process.GetClusterTime(), Accepts: make([][]byte, 0, acceptCount)}
	for _, l := range h.Lanes {
		batch.Accepts, batch.Promises = append(batch.Accepts, l.accepts...), append(batch.Promises, l.promises...)
		clear(l.accepts)
		l.closeBuffer(batch.Sequence)
		l.accepts, l.promises, l.acceptBytes = l.accepts[:0], nil, 0
	}
	h.unsynced = append(h.unsynced, unsyncedBatch{bytes, h.process.Now})
	h.unsyncedBytes += bytes
	h.loggedBytes += bytes
	return batch
}

// HandleLogSynced reports that the batches up to sequence are durable. Lane.RunContinuations follows.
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
func (h *Host) GetSyncDelay() time.Duration { return h.getSyncDelayAt(h.process.Now) }

func (h *Host) getSyncDelayAt(now time.Duration) time.Duration {
	if len(h.unsynced) == 0 {
		return 0
	}
	return now - h.unsynced[0].issuedAt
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
		accept, err := h.Lanes[0].decodeAccept(encoded)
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
