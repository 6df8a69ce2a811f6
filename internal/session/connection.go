package session

import (
	"context"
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

// call is a request that waits for its response.
type call struct {
	request  *wire.Request
	size     int
	response chan *wire.Response // receives nil if the connection closes
}

var callPool = sync.Pool{New: func() any { return &call{response: make(chan *wire.Response, 1)} }}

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

	// Only the reader uses these: the unresponsive servers of the last list that it handled, and when.
	listedServers []uint32
	listedAt      time.Duration

	mutex        sync.Mutex
	pending      map[uint64]*call // nil once closed
	pendingBytes int
	lastID       uint64
	batch        *wire.RequestBatch // not yet sent, or nil
	batchBytes   int
	isFlushing   bool // a goroutine is about to send batch
	isDelaying   bool // delayTimer will send batch
	delayTimer   *time.Timer
	isRetired    bool // closes when no call is pending
	timer        *time.Timer
	isTicking    bool
	isConfirming bool // see confirmSilence
	silentTicks  int
	pingSentAt   time.Duration // 0 unless a ping is unanswered
	roundTrip    time.Duration
}

func newConnection(s *Session, result dialResult, cacheBytes int) *connection {
	return &connection{
		session:     s,
		conn:        result.conn,
		home:        txn.Home{ClusterID: result.welcome.ClusterId, ShardCount: result.welcome.ShardCount, Cache: txn.NewCache(cacheBytes), IdempotencyPrefix: result.welcome.IdempotencyPrefix},
		address:     result.address,
		connectedAt: s.GetMonotonicTime(),
		pending:     map[uint64]*call{},
		roundTrip:   result.roundTrip,
	}
}

func (c *connection) call(ctx context.Context, request *wire.Request) (response *wire.Response, sent bool, err error) {
	started, err := c.startCall(request)
	if err != nil {
		return nil, false, err
	}
	if response, err = started.wait(ctx); c.isDirect && request.Commit != nil && err == nil && response.Failure == nil {
		c.session.directCommits.Store(request.Commit.AttemptNonce, c)
	}
	return response, true, err
}

func (c *connection) startCall(request *wire.Request) (*call, error) {
	started := callPool.Get().(*call)
	started.request, started.size = request, request.SizeVT()
	return started, c.enqueue(started)
}

// wait may be called once. A call that nobody waits for stays pending, so that its response still
// updates the cache.
func (c *call) wait(ctx context.Context) (*wire.Response, error) {
	select {
	case response := <-c.response:
		c.request = nil
		if callPool.Put(c); response == nil {
			return nil, txn.ErrConnectionLost
		}
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *connection) enqueue(waiting *call) error {
	if waiting.size > maxRequestBytes {
		return fmt.Errorf("%w: the request has %d bytes of keys and values; the limit is %d", txn.ErrTooLarge, waiting.size, maxRequestBytes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil || c.isRetired {
		return txn.ErrConnectionLost
	}
	if len(c.pending) >= maxPendingCalls {
		return fmt.Errorf("%w: this client has %d requests in flight", txn.ErrOverloaded, len(c.pending))
	}
	c.lastID++
	waiting.request.Id = c.lastID
	c.pending[c.lastID] = waiting
	c.pendingBytes += waiting.size
	batch := c.openBatchLocked()
	batch.Requests = append(batch.Requests, waiting.request)
	switch c.batchBytes += waiting.size; {
	case c.batchBytes >= batchBytes:
		c.sendBatchLocked()
	case len(c.pending) < minDelayedCalls || holdsReservation(waiting.request):
		c.scheduleFlushLocked()
	case c.isBatchDueLocked():
		c.sendBatchLocked()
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
	return len(c.pending) < minDelayedCalls || len(c.batch.Requests) >= len(c.pending)/batchesInFlight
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
	defer c.mutex.Unlock()
	c.sendBatchLocked()
}

// postAcknowledgement lets the acknowledgement wait for the next request or tick.
func (c *connection) postAcknowledgement(acknowledgement *wire.Acknowledge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.openBatchLocked()
	batch.Acknowledgements = append(batch.Acknowledgements, acknowledgement)
}

func (c *connection) postRelease(release *wire.Release) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.openBatchLocked()
	batch.Releases = append(batch.Releases, release)
	c.scheduleFlushLocked()
}

func (c *connection) openBatchLocked() *wire.RequestBatch {
	if c.batch == nil {
		c.batch = &wire.RequestBatch{}
		c.startTimerLocked()
	}
	return c.batch
}

func (c *connection) sendBatchLocked() {
	if c.batch != nil {
		_ = c.conn.Send(c.batch) // an error closes the connection, which the reader reports
		c.batch, c.batchBytes = nil, 0
	}
	if c.isDelaying {
		c.isDelaying = false
		c.delayTimer.Stop()
	}
}

// scheduleFlushLocked sends the batch at once if there is no concurrency. Otherwise it lets the
// runnable goroutines add their requests first.
func (c *connection) scheduleFlushLocked() {
	if c.isFlushing {
		return
	}
	if len(c.pending) <= 1 {
		c.sendBatchLocked()
		return
	}
	c.isFlushing = true
	go func() {
		runtime.Gosched()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isFlushing = false
		c.sendBatchLocked()
	}()
}

func (c *connection) flushAndClose() {
	c.flush()
	c.conn.FlushAndClose()
}

// receiveBatches runs until the connection closes, and then fails the pending calls.
func (c *connection) receiveBatches() {
	var calls []*call
	for {
		batch := new(wire.ResponseBatch)
		if c.conn.Receive(batch) != nil {
			break
		}
		if batch.Time != 0 && c.session.current.Load() == c {
			c.session.setClusterTime(batch.Time)
		}
		if c.isUnhealthyHome.Store(batch.IsUnhealthyHome); batch.IsUnhealthyHome {
			c.session.leaveUnhealthyHome(c)
		}
		calls = c.takeCalls(batch, calls[:0])
		cache := c.getCache()
		for i, waiting := range calls {
			if waiting != nil {
				cache.ApplyResponse(waiting.request, batch.Responses[i])
				waiting.response <- batch.Responses[i]
			}
		}
		cache.Invalidate(batch)
		c.session.Engine.DeliverWatchFrames(batch)
	}
	c.session.removeConnection(c)
	if !c.isDirect {
		c.session.Engine.WakeWatchers()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, waiting := range c.pending {
		waiting.response <- nil
	}
	c.pending = nil
}

// getCache lets a direct connection fill and invalidate the home connection's cache.
func (c *connection) getCache() *txn.Cache {
	if home := c.session.current.Load(); c.isDirect && home != nil && home.home.ClusterID == c.home.ClusterID {
		return home.home.Cache
	}
	return c.home.Cache
}

// takeCalls appends the call of each response, or nil, to calls.
func (c *connection) takeCalls(batch *wire.ResponseBatch, calls []*call) []*call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silentTicks = 0
	if c.pingSentAt != 0 {
		c.roundTrip, c.pingSentAt = (3*c.roundTrip+c.session.GetMonotonicTime()-c.pingSentAt)/4, 0
	}
	for _, response := range batch.Responses {
		waiting := c.pending[response.Id]
		if waiting != nil {
			delete(c.pending, response.Id)
			c.pendingBytes -= waiting.size
		}
		calls = append(calls, waiting)
	}
	if c.isDelaying && c.isBatchDueLocked() {
		c.sendBatchLocked()
	}
	return calls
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
	if len(c.pending) > 0 {
		if c.silentTicks++; c.silentTicks >= pingTicks {
			c.sendPingLocked()
		}
	}
	c.sendBatchLocked()
	if c.isTicking = false; len(c.pending) > 0 {
		c.startTimerLocked()
	} else if c.isRetired {
		c.conn.Close()
	}
	isSilent, silence := c.isSilentLocked(), time.Duration(c.silentTicks-c.pendingBytes/uploadBytesPerTick)*c.getTickIntervalLocked()
	silentTicks := c.silentTicks
	isLate := len(c.pending) > 0 && silentTicks > pingTicks && c.pendingBytes < uploadBytesPerTick &&
		c.session.GetMonotonicTime()-c.pingSentAt > 2*c.roundTrip
	c.mutex.Unlock()
	if isSilent {
		c.session.handleSilence(c, silence)
	} else if isLate {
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
