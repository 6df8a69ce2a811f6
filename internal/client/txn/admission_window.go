package txn

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A server's grant is the client's running transactions at which that server would have its share of them. The client
// cannot know a transaction's servers before it runs, so it obeys the median grant. A saturated server with a much lower
// grant gets a window: a second admission, for only the transactions that send it a request.
// The session server gets none, because any transaction may need it to pass requests on.
//
// journal/slow-server-limits-all-transactions.md explains the constants.
const (
	// A saturated server gets a window if the median grant is over outlierFactor times its own.
	outlierFactor = 2
	// minWindowLimit absorbs the random bursts of a client whose share of a server is about one transaction.
	minWindowLimit = 4
	// maxLimitPerServer applies to higher grants, because a server refuses a client's requests beyond 4,096 (R4).
	maxLimitPerServer = 3072
	// medianLifetime is the time between two computations of the median grant of several servers.
	medianLifetime = limitLifetime / 5
	// A server's fraction of the responses is measured over about this many responses per server.
	responseSampleCount = 32
)

// ErrWindowFull is the result of a request that was not sent, because its transaction must first wait in a window.
var ErrWindowFull = errors.New("the window of the request's server is full")

var errNotAdmittedToWindow = fmt.Errorf(
	"%w: a server that the transaction needs is saturated, and cannot take it within its maximum queue delay", ErrOverloaded)

// Destination is the server of a request. The zero value is the only server of a Runtime.
type Destination struct {
	Server   uint32 // its ID
	IsDirect bool   // it is not the session server
}

// serverGrant is the last limit that one server has granted.
type serverGrant struct {
	Destination
	limit         int64
	isSaturated   bool
	receivedAt    time.Duration
	responseCount float64
	window        *serverWindow // or nil
}

func (g *serverGrant) mayHaveWindow() bool { return g.isSaturated && g.IsDirect }

// serverWindow admits the transactions that need one saturated server.
type serverWindow struct {
	*admission
	fraction atomic.Uint64 // the math.Float64bits of that server's fraction of the responses
}

// grantTable has the grants of the servers that have responded recently. The zero value is empty.
type grantTable struct {
	windowCount atomic.Int32 // written under mutex

	mutex         sync.Mutex
	byServer      map[Destination]*serverGrant
	grants        []*serverGrant
	responseCount float64 // the sum over grants
	// The results of updateMedianLocked.
	medianLimit                        int64
	isMedianSaturated, isMostSaturated bool
	medianExpiresAt                    time.Duration
}

// findWindow returns nil if server has none.
func (g *grantTable) findWindow(server Destination) *serverWindow {
	if g.windowCount.Load() == 0 {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if grant := g.byServer[server]; grant != nil {
		return grant.window
	}
	return nil
}

// recordGrant takes a response of server that states a limit, and returns the limit of the whole client.
func (g *grantTable) recordGrant(now time.Duration, server Destination, response *wire.Response) (limit int64, isSaturated bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	grant := g.byServer[server]
	if grant == nil {
		if grant = (&serverGrant{Destination: server}); g.byServer == nil {
			g.byServer = map[Destination]*serverGrant{}
		}
		g.byServer[server], g.grants = grant, append(g.grants, grant)
	}
	grant.limit, grant.isSaturated, grant.receivedAt = int64(response.TransactionLimit), response.IsSaturated, now
	grant.responseCount++
	if g.responseCount++; now >= g.medianExpiresAt || len(g.grants) == 1 {
		g.ageGrantsLocked(now)
		g.updateMedianLocked(now)
	}
	g.updateWindowLocked(now, grant)
	return min(g.medianLimit, maxLimitPerServer*int64(len(g.grants))), g.isMedianSaturated || g.isMostSaturated
}

// ageGrantsLocked forgets the silent servers, and the older responses of the others.
func (g *grantTable) ageGrantsLocked(now time.Duration) {
	decay := min(responseSampleCount*float64(len(g.grants))/g.responseCount, 1)
	g.responseCount = 0
	g.grants = slices.DeleteFunc(g.grants, func(grant *serverGrant) bool {
		if now-grant.receivedAt > timeouts.Settling && !grant.window.hasWaiters() {
			g.removeWindowLocked(grant)
			delete(g.byServer, grant.Destination)
			return true
		}
		grant.responseCount *= decay
		g.responseCount += grant.responseCount
		return false
	})
}

// updateMedianLocked weighs each grant by its responses. Unless most servers are saturated, it omits those that may have a
// window, however many of the requests they get.
func (g *grantTable) updateMedianLocked(now time.Duration) {
	saturatedCount, omittedWeight := 0, 0.0
	for _, grant := range g.grants {
		if grant.isSaturated {
			saturatedCount++
		}
		if grant.mayHaveWindow() {
			omittedWeight += grant.responseCount
		}
	}
	g.isMostSaturated, g.medianExpiresAt = 2*saturatedCount > len(g.grants), now+medianLifetime
	remainingWeight := g.responseCount / 2
	if !g.isMostSaturated {
		remainingWeight -= omittedWeight / 2
	}
	slices.SortFunc(g.grants, func(a, b *serverGrant) int { return cmp.Compare(a.limit, b.limit) })
	for _, grant := range g.grants {
		if grant.mayHaveWindow() && !g.isMostSaturated {
			continue
		}
		g.medianLimit, g.isMedianSaturated = grant.limit, grant.isSaturated
		if remainingWeight -= grant.responseCount; remainingWeight < 0 {
			return
		}
	}
}

// updateWindowLocked keeps a window for as long as transactions wait in it, so that they do not all start at once.
// While most servers are saturated, only the client's limit applies, and the waiters of a removed window start in turn.
func (g *grantTable) updateWindowLocked(now time.Duration, grant *serverGrant) {
	isOutlier := grant.mayHaveWindow() && outlierFactor*grant.limit < g.medianLimit
	if g.isMostSaturated || !isOutlier && !grant.window.hasWaiters() {
		g.removeWindowLocked(grant)
		return
	}
	if grant.window == nil {
		grant.window = &serverWindow{admission: newAdmission(now)}
		g.windowCount.Add(1)
	}
	fraction := grant.responseCount / g.responseCount
	grant.window.fraction.Store(math.Float64bits(fraction))
	grant.window.obeyLimit(now, max(int64(math.Ceil(float64(grant.limit)*fraction)), minWindowLimit), grant.isSaturated)
}

func (g *grantTable) removeWindowLocked(grant *serverGrant) {
	if grant.window != nil {
		grant.window = nil
		g.windowCount.Add(-1)
	}
}

// hasWaiters accepts a nil w.
func (w *serverWindow) hasWaiters() bool {
	if w == nil {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.queue.Len() > 0
}

// computeRunningCount returns the wire.Request.RunningCount from which the server of w derives the transactions that a
// new one finds in w. The client's true count is mostly of transactions that w does not limit.
func (w *serverWindow) computeRunningCount() uint32 {
	return uint32(min(max(float64(w.slots.count.Load()-1)/math.Float64frombits(w.fraction.Load()), 1), math.MaxUint16))
}

// windowSlot is a transaction's slot in a window.
type windowSlot struct {
	window *serverWindow
	id     slotID
}

// Ticket lets a Runtime with several servers apply their windows to a request.
type Ticket struct {
	runtime *admissionRuntime
	server  Destination // of the last request
	// A transaction enters one window at most. A later wait would make its reads stale again, in every run.
	hasEntered bool
	isExempt   bool          // for the current request
	fullWindow *serverWindow // the cause of the last ErrWindowFull
	heldSlot   atomic.Pointer[windowSlot]
}

// EnterWindow precedes each sending of request to server. If it fails, the Runtime must return its error
// instead. It does not block, and accepts a nil t.
func (t *Ticket) EnterWindow(server Destination, request *wire.Request) error {
	if t == nil || request.RunningCount == 0 {
		return nil
	}
	t.server = server
	window := t.runtime.grants.findWindow(server)
	if window == nil {
		return nil
	}
	if !t.hasEntered && !t.isExempt {
		id := window.tryAdmit(t.runtime.GetMonotonicTime())
		if id == 0 {
			t.fullWindow = window
			return ErrWindowFull
		}
		t.holdSlot(window, id)
	}
	request.RunningCount = window.computeRunningCount()
	return nil
}

func (t *Ticket) holdSlot(window *serverWindow, id slotID) {
	t.hasEntered = true
	t.heldSlot.Store(&windowSlot{window, id})
}

// leaveWindow is safe for concurrent use.
func (t *Ticket) leaveWindow(clock Runtime) {
	if slot := t.heldSlot.Swap(nil); slot != nil {
		slot.window.release(clock, slot.id)
	}
}

// waitForWindow follows ErrWindowFull. The transaction holds none of the client's slots while it waits.
func (t *Tx) waitForWindow() error {
	defer t.trace.setPhase(t.trace.enterPhase(phaseQueue))
	t.releaseSlot()
	window, maxDelay := t.ticket.fullWindow, t.options.MaxQueueDelay
	if maxDelay > 0 { // it covers both of the client's queues
		maxDelay = max(maxDelay-t.options.queuedFor, time.Millisecond)
	}
	id, err := window.admit(t.ctx, t.engine.runtime, maxDelay)
	if errors.Is(err, errNotAdmitted) {
		return errNotAdmittedToWindow
	} else if err != nil {
		return err
	}
	t.resumeSlot()
	t.ticket.holdSlot(window, id)
	return nil
}
