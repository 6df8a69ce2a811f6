package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	reconnectInterval = 20 * time.Millisecond
	// A client gives up a home server that is silent at two consecutive checks.
	silenceCheckInterval = 300 * time.Millisecond
)

// client is the txn.Runtime of one application process.
type client struct {
	simulation        *simulation
	number            int
	engine            *txn.Engine
	cacheBytes        int
	connection        *connection   // nil between connections
	directConnections []*connection // may include closed ones
	// homeServers restricts the choice of a home server, unless it is empty.
	homeServers []*server
	tasks       []*task
	sleepers    []*task // in Sleep, with a wake channel

	clusterTimeOffset int64 // microseconds
	lastRequestID     uint64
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

// connect tries one random server.
func (c *client) connect() {
	s, candidates := c.simulation, c.homeServers
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(slices.Clone(s.servers), func(v *server) bool { return !s.isInjectingFaults && s.layout.IsForgotten(v.id) })
	}
	c.connection = c.openConnection(drawElement(s.random, candidates...), c.cacheBytes)
}

// openConnection returns nil if v is down or paused.
func (c *client) openConnection(v *server, cacheBytes int) *connection {
	s, p := c.simulation, v.findProcess(uint32(c.number))
	if p == nil || p.isPaused() {
		return nil
	}
	home := &txn.Home{ClusterID: s.layout.ClusterId, ShardCount: uint32(s.config.shardCount), Cache: txn.NewCache(cacheBytes)}
	opened := &connection{client: c, process: p, id: uint32(len(p.connections) + 1), home: home, openedAt: s.now}
	opened.requestLink.latency, opened.responseLink.latency = s.config.clientLatency, s.config.clientLatency
	p.connections = append(p.connections, opened)
	s.tracef("c%d connects to %v", c.number, p)
	p.handleInput(clientSource, func() { p.node.OpenSession(opened.id, nil) })
	c.setClusterTime(p.node.GetClusterTime())
	opened.checkSilence(false)
	return opened
}

func (c *client) setClusterTime(clusterTime uint64) {
	c.clusterTimeOffset = int64(clusterTime) - c.simulation.now.Microseconds()
}

// GetHome implements txn.Runtime.
func (c *client) GetHome(context.Context) (*txn.Home, error) {
	t := c.simulation.runningTask
	for err := t.Err(); ; err = t.sleep(c.simulation.random.drawAround(reconnectInterval)) {
		if err != nil {
			return nil, err
		}
		if c.connection == nil {
			c.connect()
		}
		if c.connection != nil {
			return c.connection.home, nil
		}
	}
}

// ChangeHome implements txn.Runtime.
func (c *client) ChangeHome(_ context.Context, sentAt time.Duration) bool {
	if c.connection != nil && c.connection.openedAt <= sentAt {
		c.connection.closeAtClient()
	}
	return true
}

// Call implements txn.Runtime. It passes the response through options.Buffer, so that a use of
// that after its reuse has the same effect as in production.
func (c *client) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	if _, err := c.GetHome(ctx); err != nil {
		return nil, false, err
	}
	direct := c.findDirectConnection(options.PreferredAddress)
	if response, sent, err = c.callOn(cmp.Or(direct, c.connection), request.CloneVT()); err != nil {
		return nil, sent, err
	}
	if direct != nil && response.Failure.GetCode() == wire.Code_CODE_UNAVAILABLE {
		response.Failure.Code = wire.Code_CODE_NOT_LEADER
	}
	response, err = options.Buffer.Decode(options.Buffer.Copy(wire.Encode(response)))
	return response, sent, err
}

// findDirectConnection returns nil if address is "" or its server cannot be reached.
func (c *client) findDirectConnection(address string) *connection {
	s := c.simulation
	c.directConnections = slices.DeleteFunc(c.directConnections, func(direct *connection) bool { return direct.isClosed })
	index := slices.IndexFunc(s.layout.Servers, func(info *wire.ServerInfo) bool { return info.Address == address })
	if address == "" || index < 0 || len(c.homeServers) > 0 {
		return nil
	}
	v := s.getServer(s.layout.Servers[index].Id)
	s.counters["sim_direct_calls"]++
	for _, direct := range c.directConnections {
		if direct.process.server == v {
			return direct
		}
	}
	direct := c.openConnection(v, 0)
	if direct != nil {
		c.directConnections = append(c.directConnections, direct)
	}
	return direct
}

func (c *client) callOn(current *connection, request *wire.Request) (response *wire.Response, sent bool, err error) {
	c.lastRequestID++
	request.Id = c.lastRequestID
	pending := &call{task: c.simulation.runningTask, request: request}
	current.calls = append(current.calls, pending)
	batch := current.openBatch()
	batch.Requests = append(batch.Requests, request)
	for pending.response == nil && !current.isClosed && err == nil {
		err = pending.task.waitUntil(never)
	}
	switch {
	case pending.response != nil:
		return pending.response, true, nil
	case err != nil:
		pending.task = nil
		return nil, true, err
	}
	return nil, true, txn.ErrConnectionLost
}

// PostAcknowledgement implements txn.Runtime.
func (c *client) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	if c.connection != nil && !c.simulation.random.drawBool(c.simulation.config.acknowledgementLoss) {
		batch := c.connection.openBatch()
		batch.Acknowledgements = append(batch.Acknowledgements, acknowledgement.CloneVT())
	}
}

// PostRelease implements txn.Runtime.
func (c *client) PostRelease(release *wire.Release) {
	if c.connection != nil {
		batch := c.connection.openBatch()
		batch.Releases = append(batch.Releases, release)
	}
}

// Sleep implements txn.Runtime.
func (c *client) Sleep(_ context.Context, duration time.Duration, wake <-chan struct{}) error {
	s, t := c.simulation, c.simulation.runningTask
	if wake == nil {
		return t.sleep(duration)
	}
	for end := s.now + duration; s.now < end; {
		select {
		case <-wake:
			return nil
		default:
		}
		c.sleepers = append(c.sleepers, t)
		err := t.waitUntil(end)
		if c.sleepers = slices.DeleteFunc(c.sleepers, func(other *task) bool { return other == t }); err != nil {
			return err
		}
	}
	return nil
}

// wakeSleepers follows everything that may send on a wake channel.
func (c *client) wakeSleepers() {
	for _, t := range c.sleepers {
		t.wakeAt(c.simulation.now)
	}
}

// WithTimeout implements txn.Runtime. The running task is the context of every wait.
func (c *client) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	t := c.simulation.runningTask
	deadline := t.deadline
	t.deadline = min(deadline, c.simulation.now+timeout)
	return ctx, func() { t.deadline = deadline }
}

// GetMonotonicTime implements txn.Runtime.
func (c *client) GetMonotonicTime() time.Duration { return c.simulation.now }

// GetClusterTime implements txn.Runtime.
func (c *client) GetClusterTime() uint64 {
	return uint64(c.clusterTimeOffset + c.simulation.now.Microseconds())
}

// DrawRandom implements txn.Runtime.
func (c *client) DrawRandom() uint64 { return c.simulation.random.Uint64() }
