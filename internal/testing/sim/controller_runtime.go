package sim

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var errConnectionRefused error = syscall.ECONNREFUSED

// startTask starts a task that ends with the process at the latest.
func (c *processController) startTask(deadline time.Duration, run func(*task)) *task {
	t := c.process.simulation.startTask(run)
	t.deadline = deadline
	c.tasks = append(slices.DeleteFunc(c.tasks, func(t *task) bool { return t.isFinished }), t)
	return t
}

// blockTask suspends the running task, whatever its deadline, while isBlocked returns true. It tests that again after
// each wake-up, and at the latest after interval.
func (c *processController) blockTask(interval time.Duration, isBlocked func() bool) {
	t := c.process.simulation.runningTask
	deadline := t.deadline
	t.deadline = never
	for isBlocked() && !t.isStopped {
		_ = t.sleep(interval) // fails only if the task is stopped
	}
	t.deadline = deadline
}

// waitWhilePaused precedes each effect of the controller. It returns an error if the running task has ended.
func (c *processController) waitWhilePaused() error {
	c.blockTask(pollInterval, c.process.isPaused)
	return c.process.simulation.runningTask.Err()
}

// GetTime implements controller.Runtime.
func (c *processController) GetTime() time.Time {
	return time.Unix(0, 0).Add(c.process.readClock() * c.clockRate)
}

// Sleep implements controller.Runtime.
func (c *processController) Sleep(_ context.Context, duration time.Duration) {
	_ = c.process.simulation.runningTask.sleep(duration / c.clockRate) // the caller checks its context
	_ = c.waitWhilePaused()
}

// WithTimeout implements controller.Runtime.
func (c *processController) WithTimeout(
	ctx context.Context, timeout time.Duration,
) (context.Context, context.CancelFunc) {
	return c.client.WithTimeout(ctx, timeout/c.clockRate)
}

// StartTask implements controller.Runtime.
func (c *processController) StartTask(_ context.Context, run func(context.Context)) (wait func()) {
	s := c.process.simulation
	if s.runningTask.isStopped {
		return func() {}
	}
	var waiter *task
	started := c.startTask(s.runningTask.deadline, func(t *task) {
		run(t)
		if waiter != nil {
			waiter.wakeAt(s.now)
		}
	})
	return func() {
		waiter = s.runningTask
		c.blockTask(time.Second, func() bool { return !started.isFinished })
	}
}

// DrawRandom implements controller.Runtime.
func (c *processController) DrawRandom() uint64 { return c.client.DrawRandom() }

// GetLayout implements controller.Node.
func (c *processController) GetLayout() *wire.Layout { return c.process.node.GetLayout() }

// MergeLayout implements controller.Node.
func (c *processController) MergeLayout(layout *wire.Layout) {
	if p := c.process; !errors.Is(c.waitWhilePaused(), context.Canceled) {
		p.handleInput(localSource, func() { p.node.MergeLayout(layout) })
	}
}

// IsLeader implements controller.Node.
func (c *processController) IsLeader(shard uint32) (isLeader bool) {
	_ = c.waitWhilePaused() // a dead process leads nothing
	c.process.handleInput(localSource, func() { isLeader = c.process.node.IsLeader(shard) })
	return isLeader
}

// GetClusterTime implements controller.Node.
func (c *processController) GetClusterTime() uint64 { return c.process.node.GetClusterTime() }

// CloseIdle implements controller.Network.
func (c *processController) CloseIdle() {}

// CallAdmin implements controller.Network. A request may still arrive after its caller's deadline.
func (c *processController) CallAdmin(
	_ context.Context, address string, request *wire.AdminRequest,
) (*wire.AdminResponse, error) {
	if err := c.waitWhilePaused(); err != nil {
		return nil, err
	}
	s := c.process.simulation
	t, source, target := s.runningTask, c.process.server.id, s.administration.serversByAddress[address]
	var response *wire.AdminResponse
	isPending := true
	defer func() { isPending = false }()
	sendResponse := func(sent *wire.AdminResponse) {
		s.transmitAdminMessage(target.id, source, func() {
			if isPending {
				response, isPending = sent, false
				t.wakeAt(s.now)
			}
		})
	}
	if target == nil {
		return nil, errConnectionRefused
	}
	request = request.CloneVT()
	s.transmitAdminMessage(source, target.id, func() {
		if p := target.findProcess(source); p != nil && (p.node.HasInvalidCertificate() || c.process.node.HasInvalidCertificate()) {
			sendResponse(nil) // each call has its own handshake
		} else if p != nil {
			p.handleInput(int(source), func() { sendResponse(s.handleAdminRequest(p, request)) })
		} else if !target.isPoweredOff {
			sendResponse(nil)
		}
	})
	for isPending {
		if err := t.waitUntil(never); err != nil {
			return nil, err
		}
	}
	if response == nil {
		return nil, errConnectionRefused
	}
	return response, nil
}

// transmitAdminMessage calls deliver when a message arrives. Each call has a connection of its own, so messages
// overtake each other.
func (s *simulation) transmitAdminMessage(from, to uint32, deliver func()) {
	path := *s.getLink(from, to)
	path.lastArrival = 0
	if s.administration != nil && s.administration.callsCrossPartitions || from == to {
		path.blockedUntil = 0
	}
	if arrival, arrives := s.drawArrival(&path); arrives && !s.random.drawBool(s.noise.loss) {
		s.runAt(arrival, deliver)
	}
}

// handleAdminRequest answers the requests that controllers send, as package server does. It returns nil for a failure.
func (s *simulation) handleAdminRequest(p *process, request *wire.AdminRequest) *wire.AdminResponse {
	c := s.findController(p)
	if c == nil {
		return nil
	}
	response := &wire.AdminResponse{ServerName: c.Self.Name}
	switch {
	case request.GetStatus:
		response.Status = p.node.GetStatus()
		response.Status.BinaryVersion = wire.BinaryVersion
	case request.MergeLayout != nil:
		p.node.MergeLayout(request.MergeLayout)
	case request.ForgetProposal != nil:
		s.tracef("%v receives the forget proposal %v", p, request.ForgetProposal)
		response.ForgetState, _ = c.HandleForgetProposal(request.ForgetProposal) // SaveForgetState does not fail
		response.Layout = c.GetLayout()
	case request.GetLayout:
		response.Layout = c.GetLayout()
	default:
		s.failf("the simulator does not implement the admin request %v", request)
	}
	return response
}
