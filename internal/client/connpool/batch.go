package connpool

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	maxPendingCalls = 1 << 16
	maxRequestBytes = 64 << 20
	// batchBytes is the size at which a batch is sent without waiting for more requests.
	batchBytes = 256 << 10
	// From minDelayedCalls pending calls on, a batch waits until it has 1/batchesInFlight of them, or
	// for maxBatchDelay. By Little's law that takes the same fraction of a call's latency, and it saves
	// system calls on both sides (journal/client-cpu.md).
	minDelayedCalls = 16
	batchesInFlight = 4
	maxBatchDelay   = 2 * time.Millisecond
	// An acknowledgement waits this long for a request to share a frame with. A shard writes an outcome to disk
	// only if it is still unacknowledged after 2 s.
	maxAcknowledgementDelay = 750 * time.Millisecond
)

// requestIDField is the field number of wire.Request.Id.
const requestIDField = 1

// Field numbers of wire.RequestBatch.
const (
	batchRequestsField         = 1
	batchAcknowledgementsField = 2
	batchReleasesField         = 3
	batchPingField             = 4
)

// batchState is the part of a Connection that has its pending calls and combines requests into batches.
type batchState struct {
	// sendMutex keeps batches in order. It is locked before mutex is unlocked.
	sendMutex sync.Mutex

	mutex                sync.Mutex
	lastID               uint64
	pending              map[uint64]*call // nil once closed
	pendingBytes         int
	batch                *transport.Frame // a wire.RequestBatch that is not yet sent, or nil
	batchRequestCount    int
	acknowledgements     []acknowledgement // for the next batch
	isDue                bool              // unlockAndSend sends batch; false while mutex is free
	isFlushing           bool              // see scheduleFlushLocked
	isDelaying           bool              // delayTimer will send batch
	delayTimer           Timer
	finishYield          func()        // flushAfterYield, bound once
	acknowledgedAt       time.Duration // of acknowledgements[0]
	isAcknowledging      bool          // a timer will send acknowledgements within maxAcknowledgementDelay
	acknowledgementTimer Timer         // nil until the first acknowledgement
	isRetired            bool          // closes when no call is pending
	silentTicks          int           // since the last batch arrived, while calls were pending or isRetired was set
}

// enqueue adds request, whose ID must be 0, to the batch. The IDs rise in the order of sending, or else the server
// would ignore the acknowledgement of a commit.
func (c *Connection) enqueue(waiting *call, request *wire.Request) error {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if c.pending == nil || c.isRetired {
		return txn.ErrConnectionLost
	}
	if len(c.pending) >= maxPendingCalls {
		return fmt.Errorf("%w: this client has %d requests in flight", txn.ErrOverloaded, len(c.pending))
	}
	c.lastID++
	waiting.id, request.Id = c.lastID, c.lastID
	waiting.size += protowire.SizeTag(requestIDField) + protowire.SizeVarint(c.lastID)
	c.pending[waiting.id] = waiting
	c.pendingBytes += waiting.size
	c.openBatchLocked().AppendMessage(batchRequestsField, request, waiting.size)
	switch c.batchRequestCount++; {
	case c.batch.GetSize() >= batchBytes:
		c.isDue = true
	case len(c.pending) < minDelayedCalls || holdsAdvisoryLock(request):
		c.scheduleFlushLocked()
	case c.isBatchDueLocked():
		c.isDue = true
	default:
		c.delayFlushLocked()
	}
	return nil
}

// holdsAdvisoryLock reports whether other transactions are known to queue behind that of request.
func holdsAdvisoryLock(request *wire.Request) bool {
	return request.GetCommit().GetIsDirect() || request.GetRead().GetTransaction() != 0
}

func (c *Connection) isBatchDueLocked() bool {
	return len(c.pending) < minDelayedCalls || c.batchRequestCount >= len(c.pending)/batchesInFlight
}

func (c *Connection) delayFlushLocked() {
	switch {
	case c.isDelaying:
	case c.delayTimer == nil:
		c.delayTimer = c.pool.environment.StartTimer(maxBatchDelay, c.flush)
	default:
		c.delayTimer.Reset(maxBatchDelay)
	}
	c.isDelaying = true
}

func (c *Connection) flush() {
	c.mutex.Lock()
	c.isDue = true
	c.unlockAndSend()
}

// acknowledgement has the fields of a wire.Acknowledge.
type acknowledgement struct {
	attemptID wire.AttemptID
	shard     uint32
}

// postAcknowledgement lets the acknowledgement wait for the next request, or for maxAcknowledgementDelay. It opens no
// batch, whose memory would have left the CPU's cache by then.
func (c *Connection) postAcknowledgement(posted *wire.Acknowledge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.acknowledgements) == 0 {
		c.acknowledgedAt = c.pool.environment.GetMonotonicTime()
	}
	c.acknowledgements = append(c.acknowledgements, acknowledgement{wire.AttemptID{Time: posted.AttemptTime, Nonce: posted.AttemptNonce}, posted.Shard})
	if !c.isAcknowledging {
		c.isAcknowledging = true
		c.startAcknowledgementTimerLocked(maxAcknowledgementDelay)
	}
}

func (c *Connection) startAcknowledgementTimerLocked(delay time.Duration) {
	if c.acknowledgementTimer == nil {
		c.acknowledgementTimer = c.pool.environment.StartTimer(delay, c.sendOverdueAcknowledgements)
	} else {
		c.acknowledgementTimer.Reset(delay)
	}
}

func (c *Connection) encodeAcknowledgementsLocked() {
	for _, posted := range c.acknowledgements {
		message := wire.Acknowledge{AttemptTime: posted.attemptID.Time, AttemptNonce: posted.attemptID.Nonce, Shard: posted.shard}
		wire.MustEncode(message.MarshalToSizedBufferVT(c.openBatchLocked().AppendField(batchAcknowledgementsField, message.SizeVT())))
	}
	c.acknowledgements = c.acknowledgements[:0]
}

func (c *Connection) sendOverdueAcknowledgements() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	remaining := c.acknowledgedAt + maxAcknowledgementDelay - c.pool.environment.GetMonotonicTime()
	c.isAcknowledging = len(c.acknowledgements) > 0 && remaining > 0
	c.isDue = !c.isAcknowledging
	if c.isAcknowledging {
		c.startAcknowledgementTimerLocked(remaining)
	}
}

func (c *Connection) postRelease(release *wire.Release) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.openBatchLocked().AppendMessage(batchReleasesField, release, release.SizeVT())
	c.scheduleFlushLocked()
}

func (c *Connection) openBatchLocked() *transport.Frame {
	if c.batch == nil {
		c.batch = transport.NewFrame()
	}
	return c.batch
}

// unlockAndSend unlocks c.mutex, and then sends the batch if it is due, so that the system call
// does not delay the next batch's callers.
func (c *Connection) unlockAndSend() {
	if c.isDue {
		c.encodeAcknowledgementsLocked()
	}
	batch, isDue := c.batch, c.isDue
	if c.isDue = false; batch == nil || !isDue {
		c.mutex.Unlock()
		return
	}
	if c.batch, c.batchRequestCount = nil, 0; c.isDelaying {
		c.isDelaying = false
		c.delayTimer.Stop()
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.mutex.Unlock()
	c.stream.Send(batch)
}

// scheduleFlushLocked makes the batch due if there is no concurrency. Otherwise it lets the runnable
// goroutines add their requests first.
func (c *Connection) scheduleFlushLocked() {
	if c.isFlushing {
		return
	}
	if c.isDue = len(c.pending) <= 1 && !c.pool.environment.IsBusy(); c.isDue {
		return
	}
	c.isFlushing = true
	c.pool.environment.RunAfterYield(c.finishYield)
}

func (c *Connection) flushAfterYield() {
	c.mutex.Lock()
	c.isFlushing, c.isDue = false, true
	c.unlockAndSend()
}

func (c *Connection) flushAndClose() {
	c.flush()
	c.sendMutex.Lock()
	c.sendMutex.Unlock() //nolint:staticcheck // only waits for a batch that another goroutine is sending
	c.stream.FlushAndClose()
}

func (c *Connection) sendPing() {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.openBatchLocked().AppendFlag(batchPingField)
	c.isDue = true
}

func (c *Connection) needsTicks() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending) > 0 || c.isRetired || c.isProbed.Load()
}

// countTick reports whether pending calls have had no batch for a whole tick, and whether c is retired and has
// nothing more to send or receive.
func (c *Connection) countTick() (isSilent, isDrained bool) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if len(c.pending) == 0 && !c.isRetired {
		return false, false
	}
	c.isDue = c.isRetired // sends the last acknowledgements
	c.silentTicks++
	isQuiet := c.silentTicks > 1+c.pendingBytes/uploadBytesPerTick
	return isQuiet && len(c.pending) > 0, isQuiet && len(c.pending) == 0 && c.batch == nil && len(c.acknowledgements) == 0
}

func (c *Connection) isUploading() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pendingBytes >= uploadBytesPerTick
}

// refuseCalls makes later calls fail with txn.ErrConnectionLost.
func (c *Connection) refuseCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetired = true
}

// failCalls ends the pending calls without a response, and refuses later ones.
func (c *Connection) failCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(c.pending)) {
		c.pending[id].wakeCaller()
	}
	c.pending = nil
}
