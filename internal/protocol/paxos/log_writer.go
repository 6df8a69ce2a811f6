package paxos

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

// syncDeferralTimeout is how long records that nobody waits for wait for a batch with others.
const syncDeferralTimeout = 2 * link.TickInterval

// logWriter collects the records of all replicas into write-ahead log batches, and holds back
// every reply until the records that it depends on are synced (S1).
type logWriter struct {
	issuedSequence  uint64
	syncedSequence  uint64
	issuedTimeLimit committime.Time
	unsynced        []unsyncedBatch
	spareBatches    []*wire.LogBatch // synced and emptied
	unsyncedBytes   int
	loggedBytes     int           // since process start, replayed bytes included
	syncLatency     time.Duration // smoothed
	lastSyncLatency time.Duration

	replayedStopRecord *wire.StopRecord // of the last batch replayed
}

// logRecords is one executor's share of the next batch, and what waits for the syncs.
type logRecords struct {
	accepts           [][]byte
	promises          []*wire.Promise
	positions         []*wire.ChosenPosition
	acceptBytes       int
	syncAt            time.Duration // when the accepts need a batch, if there are any
	continuations     []continuation
	continuedSequence uint64 // the synced sequence at the last RunContinuations
}

type unsyncedBatch struct {
	records  *wire.LogBatch
	bytes    int
	issuedAt time.Duration
}

// continuation is a step that waits for a sync: run or, if that is nil, phase 2b.
type continuation struct {
	sequence   uint64
	replica    *Replica
	server     uint32
	ballot     Ballot
	index      uint64
	run        func()
	isDeferred bool // it starts no sync before syncDeferralTimeout
}

func (l *Executor) logAccept(r *Replica, encoded []byte) {
	r.logSequence = l.host.issuedSequence + 1
	l.memory[0].logSequence = r.logSequence
	if len(l.accepts) == 0 {
		l.syncAt = l.Process.Now + syncDeferralTimeout
	}
	l.accepts = append(l.accepts, encoded)
	l.acceptBytes += len(encoded)
}

func (l *Executor) logPromise(r *Replica) {
	r.logSequence = l.host.issuedSequence + 1
	l.promises = append(l.promises, &wire.Promise{Shard: r.shard, Ballot: r.promise.Encode()})
}

// requestSync ends the deferral of the records that r has logged.
func (l *Executor) requestSync(r *Replica) {
	if r.logSequence > l.host.issuedSequence {
		l.syncAt = 0
	}
}

// continueAfterSync runs c once everything that its replica has logged is synced.
func (l *Executor) continueAfterSync(c continuation) {
	if c.sequence = c.replica.logSequence; c.sequence <= l.continuedSequence {
		c.execute()
		return
	}
	if !c.isDeferred {
		l.requestSync(c.replica)
	}
	l.continuations = append(l.continuations, c)
}

// RunContinuations takes the steps that have waited for the batches that are now synced.
func (l *Executor) RunContinuations() {
	if l.continuedSequence == l.host.syncedSequence {
		return
	}
	l.continuedSequence = l.host.syncedSequence
	// A continuation may wait for an earlier batch than the one queued before it, and may queue more.
	keptCount := 0
	for i := 0; i < len(l.continuations); i++ {
		if i%prefetch.Window == 0 {
			l.prefetchContinuations(l.continuations[i:min(i+prefetch.Window, len(l.continuations))])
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
		c.replica.acknowledge(c.server, c.ballot, c.index, c.isDeferred)
	}
}

// TakeLogBatch returns the records to append to the write-ahead log, or nil. The caller borrows them until it reports
// their sync.
func (h *Host) TakeLogBatch() *wire.LogBatch {
	if !h.isTimeLimitDue() && !slices.ContainsFunc(h.Executors, (*Executor).needsBatch) {
		return nil
	}
	return h.takeLogBatch()
}

func (l *Executor) needsBatch() bool {
	return len(l.promises)+len(l.positions) > 0 || len(l.accepts) > 0 && (l.Process.Now >= l.syncAt || l.acceptBytes >= maxAcceptBytes)
}

// HasDeferredRecords reports whether TakeLogBatch has left records for a later batch.
func (h *Host) HasDeferredRecords() bool {
	return slices.ContainsFunc(h.Executors, func(l *Executor) bool { return len(l.accepts) > 0 })
}

func (h *Host) takeLogBatch() *wire.LogBatch {
	bytes := 0
	for _, l := range h.Executors {
		bytes += l.acceptBytes
	}
	bytes = cmp.Or(bytes, timeLimitBytes)
	h.issuedSequence++
	batch := h.takeSpareBatch()
	batch.Sequence, batch.Time = h.issuedSequence, h.process.GetClusterTime()
	for _, l := range h.Executors {
		batch.Accepts, batch.Promises = append(batch.Accepts, l.accepts...), append(batch.Promises, l.promises...)
		batch.ChosenPositions, l.positions = append(batch.ChosenPositions, l.positions...), nil
		clear(l.accepts)
		l.accepts, l.promises, l.acceptBytes = l.accepts[:0], nil, 0
	}
	batch.TimeLimit = h.raiseTimeLimit()
	h.unsynced = append(h.unsynced, unsyncedBatch{batch, bytes, h.process.Now})
	h.unsyncedBytes += bytes
	h.loggedBytes += bytes
	return batch
}

func (w *logWriter) takeSpareBatch() (batch *wire.LogBatch) {
	last := len(w.spareBatches) - 1
	if last < 0 {
		return &wire.LogBatch{}
	}
	batch, w.spareBatches = w.spareBatches[last], w.spareBatches[:last]
	return batch
}

func (w *logWriter) releaseBatch(batch *wire.LogBatch) {
	const maxSpareCount = 8
	clear(batch.Accepts)
	*batch = wire.LogBatch{Accepts: batch.Accepts[:0]}
	if len(w.spareBatches) < maxSpareCount {
		w.spareBatches = append(w.spareBatches, batch)
	}
}

// HandleLogSynced reports that the batches up to sequence are durable. Executor.RunContinuations follows.
func (h *Host) HandleLogSynced(sequence uint64) {
	if sequence <= h.syncedSequence {
		return
	}
	h.lastSyncLatency = min(h.GetSyncDelay(), time.Second)
	h.syncLatency += (h.lastSyncLatency - h.syncLatency) / 8
	for _, batch := range h.unsynced[:sequence-h.syncedSequence] {
		h.unsyncedBytes -= batch.bytes
		h.links.SetSyncedTimeLimit(batch.records.TimeLimit)
		h.releaseBatch(batch.records)
	}
	h.unsynced = slices.Delete(h.unsynced, 0, int(sequence-h.syncedSequence))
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
		accept, err := h.Executors[0].decodeAccept(slices.Clone(encoded)) // an entry would otherwise pin the whole batch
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
	h.RestorePositions(batch.ChosenPositions)
	h.SetLogSequence(batch.Sequence)
	h.replayedStopRecord = batch.StopRecord
	h.RestoreTimeLimit(batch.TimeLimit)
	return nil
}
