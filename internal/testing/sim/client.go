package sim

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// handoffLatency is the delay between a server's event loop and its call worker.
const handoffLatency = 20 * time.Microsecond

// client is the txn.Runtime of one application process, and the connpool.Environment of its connections.
type client struct {
	simulation     *simulation
	number         int
	engine         *txn.Engine
	cacheBytes     int
	pool           *connpool.Pool // see getPool
	proxyAddresses []string
	// sessionServers, unless it is empty at the first call, has the only servers that the client reaches.
	sessionServers []*server
	ownProcess     *process // set if the client is the call worker of a server
	tasks          []*task
	sleepers       []*task // in waitForWake
	// pausedUntil suspends the generator's transaction functions between their statements.
	pausedUntil   time.Duration
	counterCopies counterCopies
	hostDelay     time.Duration // see link
	dialDelay     time.Duration // added to each TCP handshake
	// rights are those of each session. By default they are unlimited.
	rights frontend.Identity
}

func (s *simulation) addClient(cacheBytes int) *client {
	c := &client{simulation: s, number: len(s.clients) + 1, cacheBytes: cacheBytes}
	c.engine = txn.NewEngine(c)
	s.clients = append(s.clients, c)
	return c
}

func (c *client) startTask(run func(*task)) *task {
	t := c.simulation.startTask(run)
	c.tasks = append(c.tasks, t)
	return t
}

// GetSessionServer implements txn.Runtime.
func (c *client) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	t := c.simulation.runningTask
	t.client = c
	if err := t.Err(); err != nil {
		return nil, err
	}
	if c.ownProcess != nil && c.ownProcess.isDead {
		return nil, txn.ErrClosed
	}
	sessionServer, err := c.getPool().GetSessionServer(t)
	if err != nil { // or else a caller that retries at once would stop the clock
		_ = t.sleep(time.Millisecond) // err is the better explanation
	}
	return sessionServer, err
}

// ChangeSessionServer implements txn.Runtime.
func (c *client) ChangeSessionServer(ctx context.Context, sentAt time.Duration) bool {
	return c.getPool().ChangeSessionServer(ctx, sentAt)
}

// FindDetour implements txn.Runtime.
func (c *client) FindDetour(ctx context.Context, servers []*wire.Endpoint, sentAt time.Duration) string {
	address := c.getPool().FindDetour(ctx, servers, sentAt)
	if address != "" {
		c.simulation.counters["sim_detours"]++
	}
	return address
}

// Call implements txn.Runtime.
func (c *client) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	predecessor := c.simulation.times.lastCommits[c.number]
	if running := c.simulation.runningTask.runningCall; running != nil {
		predecessor = running.predecessor
	}
	if _, err := c.GetSessionServer(ctx); err != nil {
		return nil, false, err
	}
	c.simulation.recordSentCall(request, predecessor)
	c.recordSentAttempt(request.GetCommit(), options.Members)
	if refresh := request.GetValidate().GetRefresh(); refresh != nil && c.simulation.isInjectingFaults {
		// Few simulated views fail often enough to keep their locks during a rerun (V2).
		refresh.FailureCount += drawElement[uint32](c.simulation.random, 0, 0, 0, 0, 0, 0, 0, 2)
	}
	if response, sent, err = c.callReusingCounters(request, options); err != nil {
		return nil, sent, err
	}
	if response.Failure == nil {
		c.simulation.recordClientOrder(c, request, response, predecessor)
		c.simulation.recordCallOrder(c, request, response)
	}
	return response, sent, nil
}

// recordSentAttempt adds commit, which may be nil, to the attempts of the tasks whose writes it carries.
func (c *client) recordSentAttempt(commit *wire.Commit, members []txn.Member) {
	id := wire.AttemptID{Time: commit.GetAttemptTime(), Nonce: commit.GetAttemptNonce()}
	for index, member := range members {
		if t, isTask := member.Tag.(*task); isTask && commit != nil && member.HasWrites {
			t.sentAttempts = append(t.sentAttempts, mixedload.SentAttempt{AttemptID: id, MemberIndex: index})
		}
	}
	if len(members) > 1 {
		c.simulation.counters["sim_batches"]++
	}
}

// callServer passes request to the client's pool.
func (c *client) callServer(request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	t := c.simulation.runningTask
	t.requestCount++
	c.simulation.lockPoints.recordCut(request)
	return c.getPool().Call(t, request, options)
}

// PostAcknowledgement implements txn.Runtime.
func (c *client) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	if !c.simulation.random.drawBool(c.simulation.config.acknowledgementLoss) {
		c.getPool().PostAcknowledgement(acknowledgement)
	}
}

// PostRelease implements txn.Runtime.
func (c *client) PostRelease(release *wire.Release) { c.getPool().PostRelease(release) }

// Sleep implements txn.Runtime.
func (c *client) Sleep(_ context.Context, duration time.Duration, wake <-chan struct{}) error {
	s, t := c.simulation, c.simulation.runningTask
	if wake == nil {
		return t.sleep(duration)
	}
	t.wake = wake
	defer func() { t.wake = nil }()
	for end := s.now + duration; s.now < end; {
		select {
		case <-wake:
			return nil
		default:
		}
		if err := c.waitForWake(t, end); err != nil {
			return err
		}
	}
	return nil
}

// wakeSleepers ends every call of waitForWake.
func (c *client) wakeSleepers() {
	for _, t := range c.sleepers {
		t.wakeAt(c.simulation.now)
	}
}

// wakeSignalledSleepers follows everything that may send on a wake channel or close it.
func (c *client) wakeSignalledSleepers() {
	for _, t := range c.sleepers {
		if isSignalled(t.wake) {
			t.wake = nil
			t.wakeAt(c.simulation.now)
		}
	}
}

// isSignalled reports whether wake has a value or is closed, and consumes nothing.
func isSignalled(wake <-chan struct{}) bool {
	if len(wake) > 0 {
		return true
	}
	select {
	case <-wake:
		return true
	default:
		return false
	}
}

// WithTimeout implements txn.Runtime. The running task is the context of every wait.
func (c *client) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	t := c.simulation.runningTask
	deadline := t.deadline
	t.deadline = min(deadline, c.simulation.now+timeout)
	return ctx, func() { t.deadline = deadline }
}

// GetRemainingTime implements txn.Runtime.
func (c *client) GetRemainingTime(context.Context) (remaining time.Duration, hasDeadline bool) {
	s := c.simulation
	return s.runningTask.deadline - s.now, s.config.sendsDeadlines && s.runningTask.deadline != never
}

// GetMonotonicTime implements txn.Runtime.
func (c *client) GetMonotonicTime() time.Duration { return c.simulation.now }

// GetClusterTime implements txn.Runtime.
func (c *client) GetClusterTime() uint64 { return c.getPool().GetClusterTime() }

// DrawRandom implements txn.Runtime.
func (c *client) DrawRandom() uint64 { return c.simulation.random.Uint64() }
