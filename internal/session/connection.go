package session

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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

	// While calls are pending, a timer ticks twice per round trip, within these limits. Ticks are
	// counted instead of time, so that a pause of this process does not look like a silent server.
	minTickInterval = 25 * time.Millisecond
	maxTickInterval = 250 * time.Millisecond
	pingTicks       = 2
	silenceTicks    = 11
	// uploadBytesPerTick extends the silence timeout, because a ping queues behind large requests.
	uploadBytesPerTick = 128 << 10
)

// Field numbers of wire.RequestBatch.
const (
	batchRequestsField         = 1
	batchAcknowledgementsField = 2
	batchReleasesField         = 3
	batchPingField             = 4
)

// connection multiplexes the calls of many goroutines over one stream to a home server.
type connection struct {
	session     *Session
	conn        *transport.Conn
	home        txn.Home
	address     string
	server      uint32 // its ID, or 0 if the server does not tell
	connectedAt time.Duration
	isDirect    bool // not to a home server

	// Guarded by session.mutex, which is locked before mutex.
	isSuspected bool // it reported a shard unavailable
	nextDialAt  time.Duration
	moveDelay   time.Duration // between searches for a server that is not an unhealthy home

	isUnhealthyHome atomic.Bool // as of the last batch
	lastID          atomic.Uint64
	// sendMutex keeps batches in order. It is locked before mutex is unlocked.
	sendMutex sync.Mutex

	// Only the reader uses these: the unresponsive servers of the last list that it handled, and when.
	listedServers []uint32
	listedAt      time.Duration

	mutex             sync.Mutex
	pending           map[uint64]*call // nil once closed
	pendingBytes      int
	batch             *transport.Frame // a wire.RequestBatch that is not yet sent, or nil
	batchRequestCount int
	isDue             bool // unlockAndSend sends batch; false while mutex is free
	isFlushing        bool // a goroutine is about to send batch
	isDelaying        bool // delayTimer will send batch
	delayTimer        *time.Timer
	isRetired         bool // closes when no call is pending
	timer             *time.Timer
	isTicking         bool
	isConfirming      bool // see confirmSilence
	silentTicks       int
	pingSentAt        time.Duration // 0 unless a ping is unanswered
	roundTrip         time.Duration
}

func newConnection(s *Session, result dialResult, cacheBytes int) *connection {
	return &connection{
		session:     s,
		conn:        result.conn,
		home:        txn.Home{ClusterID: result.welcome.ClusterId, ShardCount: result.welcome.ShardCount, Cache: txn.NewCache(cacheBytes), IdempotencyPrefix: result.welcome.IdempotencyPrefix},
		address:     result.address,
		server:      result.welcome.Server,
		connectedAt: s.GetMonotonicTime(),
		pending:     map[uint64]*call{},
		roundTrip:   result.roundTrip,
	}
}

func (c *connection) enqueue(waiting *call, request *wire.Request) error {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if c.pending == nil || c.isRetired {
		return txn.ErrConnectionLost
	}
	if len(c.pending) >= maxPendingCalls {
		return fmt.Errorf("%w: this client has %d requests in flight", txn.ErrOverloaded, len(c.pending))
	}
	waiting.isPolled = waiting.polledContext != nil && len(c.pending) >= minDelayedCalls && c.getTickIntervalLocked() == minTickInterval
	c.pending[waiting.id] = waiting
	c.pendingBytes += waiting.size
	c.openBatchLocked().AppendMessage(batchRequestsField, request, waiting.size)
	switch c.batchRequestCount++; {
	case c.batch.GetSize() >= batchBytes:
		c.isDue = true
	case len(c.pending) < minDelayedCalls || holdsReservation(request):
		c.scheduleFlushLocked()
	case c.isBatchDueLocked():
		c.isDue = true
	default:
		c.delayFlushLocked()
	}
	return nil
}

// holdsReservation reports whether other transactions are known to queue behind that of request.
func holdsReservation(request *wire.Request) bool {
	return request.Commit.GetIsDirect() || request.Read.GetHasOtherReservation()
}

func (c *connection) isBatchDueLocked() bool {
	return len(c.pending) < minDelayedCalls || c.batchRequestCount >= len(c.pending)/batchesInFlight
}

func (c *connection) delayFlushLocked() {
	switch {
	case c.isDelaying:
	case c.delayTimer == nil:
		c.delayTimer = time.AfterFunc(maxBatchDelay, c.flush)
	default:
		c.delayTimer.Reset(maxBatchDelay)
	}
	c.isDelaying = true
}

func (c *connection) flush() {
	c.mutex.Lock()
	c.isDue = true
	c.unlockAndSend()
}

// postAcknowledgement lets the acknowledgement wait for the next request or tick.
func (c *connection) postAcknowledgement(acknowledgement *wire.Acknowledge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openBatchLocked().AppendMessage(batchAcknowledgementsField, acknowledgement, acknowledgement.SizeVT())
}

func (c *connection) postRelease(release *wire.Release) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.openBatchLocked().AppendMessage(batchReleasesField, release, release.SizeVT())
	c.scheduleFlushLocked()
}

func (c *connection) openBatchLocked() *transport.Frame {
	if c.batch == nil {
		c.batch = transport.NewFrame()
		c.startTimerLocked()
	}
	return c.batch
}

// unlockAndSend unlocks c.mutex, and then sends the batch if it is due, so that the system call
// does not delay the next batch's callers.
func (c *connection) unlockAndSend() {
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
	_ = c.conn.SendFrame(batch) // an error closes the connection, which the reader reports
}

// scheduleFlushLocked makes the batch due if there is no concurrency. Otherwise it lets the runnable
// goroutines add their requests first.
func (c *connection) scheduleFlushLocked() {
	if c.isFlushing {
		return
	}
	if c.isDue = len(c.pending) <= 1; c.isDue {
		return
	}
	c.isFlushing = true
	go func() {
		runtime.Gosched()
		c.mutex.Lock()
		c.isFlushing, c.isDue = false, true
		c.unlockAndSend()
	}()
}

func (c *connection) flushAndClose() {
	c.flush()
	c.sendMutex.Lock()
	c.sendMutex.Unlock() //nolint:staticcheck // only waits for a batch that another goroutine is sending
	c.conn.FlushAndClose()
}

func (c *connection) getTickIntervalLocked() time.Duration {
	return min(max(c.roundTrip/2, minTickInterval), maxTickInterval)
}

func (c *connection) startTimerLocked() {
	switch {
	case c.isTicking:
	case c.timer == nil:
		c.timer = time.AfterFunc(c.getTickIntervalLocked(), c.handleTick)
	default:
		c.timer.Reset(c.getTickIntervalLocked())
	}
	c.isTicking = true
}

// handleTick sends waiting acknowledgements, and detects a silent server.
func (c *connection) handleTick() {
	c.mutex.Lock()
	if c.isDue, c.isTicking = true, false; len(c.pending) > 0 {
		c.startTimerLocked()
		c.abandonCancelledLocked()
		if c.silentTicks++; c.silentTicks >= pingTicks {
			c.addPingLocked()
		}
	}
	isDrained := c.isRetired && len(c.pending) == 0
	isSilent, silence := c.isSilentLocked(), time.Duration(c.silentTicks-c.pendingBytes/uploadBytesPerTick)*c.getTickIntervalLocked()
	silentTicks := c.silentTicks
	isLate := len(c.pending) > 0 && silentTicks > pingTicks && c.pendingBytes < uploadBytesPerTick &&
		c.session.GetMonotonicTime()-c.pingSentAt > 2*c.roundTrip
	switch c.unlockAndSend(); {
	case isDrained:
		c.conn.Close()
	case isSilent:
		c.session.handleSilence(c, silence)
	case isLate:
		c.session.consultWitness(c, silentTicks)
	}
}

func (c *connection) isSilentLocked() bool {
	return c.silentTicks > silenceTicks+c.pendingBytes/uploadBytesPerTick
}

func (c *connection) isSilent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isSilentLocked()
}

// retire closes the connection now if it is silent or an unhealthy home, and otherwise once its calls have ended.
func (c *connection) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetired = true
	c.startTimerLocked()
	if c.isSilentLocked() || c.isUnhealthyHome.Load() {
		c.conn.Close()
	}
}
