package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
)

const (
	// rebalancingTimePerReplica extends livenessTimeout for rebalancing, which may move one replica at a time.
	rebalancingTimePerReplica = 2 * time.Second
	// firstSystemClientNumber is above the number of every client of a workload.
	firstSystemClientNumber = 1 << 20
)

// administration is the state of a run in which every process has the production controller. That is the case if
// the run has a fault kind that sends administrative commands.
type administration struct {
	controllers map[*process]*processController
	// clockRate speeds up the controllers' clocks, so that a fault phase of a few seconds has many steps.
	clockRate    time.Duration
	replaceAfter time.Duration
	maxMoveCount int
	// callsCrossPartitions makes partitions cut only the links between nodes, and no admin calls.
	callsCrossPartitions bool

	serversByAddress  map[string]*server
	systemClientCount int
	operator
}

// processController is the controller of one process, and implements the interfaces that it needs.
type processController struct {
	*controller.Controller
	process   *process
	client    *client
	tasks     []*task
	clockRate time.Duration // see administration
}

// startAdministration starts the controllers, if a configured fault kind needs them.
func (s *simulation) startAdministration() {
	if !slices.ContainsFunc(s.config.faults, func(kind *faultKind) bool { return kind.needsController }) {
		return
	}
	s.administration = &administration{
		controllers: map[*process]*processController{}, serversByAddress: map[string]*server{},
		clockRate:            drawElement[time.Duration](s.random, 1, 4, 8, 8),
		replaceAfter:         drawElement(s.random, 200*time.Millisecond, time.Second, controller.DefaultReplaceAfter),
		maxMoveCount:         drawElement(s.random, 0, 1, 1, 2),
		callsCrossPartitions: s.random.drawBool(0.3),
	}
	// A new leader keeps shard 0 for a second. A controller on the true clock that moves one replica at a time then
	// achieves little in one term, as a real one does with many shards under load.
	if s.config.usesRealPlacement && s.random.drawBool(0.7) {
		s.administration.clockRate = 1
		s.administration.maxMoveCount = 1
	}
	for _, info := range s.layout.Servers {
		s.administration.serversByAddress[info.Address] = s.getServer(info.Id)
	}
	for p := range s.allProcesses {
		s.startController(p)
	}
}

// newSystemClient returns a client that no workload or client fault uses.
func (s *simulation) newSystemClient() *client {
	s.administration.systemClientCount++
	c := &client{simulation: s, number: firstSystemClientNumber + s.administration.systemClientCount}
	c.engine = txn.NewEngine(c)
	return c
}

func (s *simulation) startController(p *process) {
	a, self := s.administration, s.layout.FindServer(p.server.id)
	if a == nil || self == nil {
		return
	}
	c := &processController{process: p, client: s.newSystemClient(), clockRate: a.clockRate}
	if s.random.drawBool(0.5) { // otherwise it behaves as after a failover to another session server
		c.client.sessionServers = []*server{p.server}
	}
	c.Controller = controller.New(controller.Config{
		Self: self, Node: c, Network: c, Runtime: c, Logger: slog.New(slog.DiscardHandler),
		Store:        controller.EngineStore{Engine: c.client.engine, ShardCount: uint32(s.config.shardCount)},
		ReplaceAfter: a.replaceAfter, MaxMoveCount: a.maxMoveCount,
		ForgetState: p.disk.forgetState,
		SaveForgetState: func(state *wire.ForgetState) error {
			p.disk.forgetState = state
			return nil
		},
	})
	a.controllers[p] = c
	c.startTask(never, func(t *task) { c.Run(t) })
}

// stopController cancels every task of p's controller, if it has one.
func (s *simulation) stopController(p *process) {
	c := s.findController(p)
	if c == nil {
		return
	}
	delete(s.administration.controllers, p)
	for _, t := range c.tasks {
		t.isStopped = true
		t.wakeAt(s.now)
	}
	s.killClient(c.client)
}

func (s *simulation) findController(p *process) *processController {
	if s.administration == nil {
		return nil
	}
	return s.administration.controllers[p]
}

// observeLayout records a layout that p has adopted, and stops p's server if it has been removed. That takes a
// while, during which the node goes on.
func (s *simulation) observeLayout(p *process, layout *wire.Layout) {
	if s.administration == nil {
		return
	}
	if layout.IsRemoved(p.server.id) {
		s.runAfter(s.drawFaultDuration()/4, func() { s.removeServer(p.server) })
	}
	s.recordLayout(layout)
}

// recordLayout merges a committed layout into s.layout, and starts the servers that have joined.
func (s *simulation) recordLayout(layout *wire.Layout) {
	if layout.Version <= s.layout.Version && len(placement.Subtract(layout.Forgotten, s.layout.Forgotten)) == 0 {
		return
	}
	merged := s.layout.CloneVT()
	if layout.Version > merged.Version {
		merged = layout.CloneVT()
	}
	placement.AddForgotten(merged, slices.Concat(layout.Forgotten, s.layout.Forgotten)...)
	s.layout = merged
	s.tracef("layout %d: %v", merged.Version, merged)
	for _, info := range merged.Servers {
		if int(info.Id) > len(s.servers) {
			s.startJoinedServer(info)
		}
	}
}

func (s *simulation) startJoinedServer(info *wire.ServerInfo) {
	v := &server{id: info.Id, disk: newDisk(s.layout)}
	s.servers = append(s.servers, v)
	s.extendLinks(len(s.servers)) // a join that is repeated after its server was forgotten adds a second one
	s.administration.serversByAddress[info.Address] = v
	s.counters["sim_servers_joined"]++
	s.runAfter(s.drawFaultDuration()/8, func() { s.restartServer(v) })
}

// removeServer stops v for good.
func (s *simulation) removeServer(v *server) {
	s.killServer(v, false, 0)
	v.downUntil = never
}

// finishAdministration follows stopFaults. It checks that the controllers finish all their work, and then stops them.
func (s *simulation) finishAdministration() {
	if s.administration == nil {
		return
	}
	s.waitForRebalancing()
	if s.config.usesRealPlacement { // growth from a balanced layout has the longest chains of leadership transfers
		s.injectJoin()
		s.waitForRebalancing()
	}
	for p := range s.allProcesses {
		s.stopController(p)
	}
	for _, v := range s.servers {
		if s.layout.IsRemoved(v.id) {
			s.removeServer(v)
			s.counters["sim_servers_removed"]++
		}
	}
	s.counters["sim_servers_forgotten"] += uint64(len(s.layout.Forgotten))
	s.administration = nil
}

func (s *simulation) waitForRebalancing() {
	replicaCount := s.config.shardCount * s.config.getReplicaCount()
	s.waitUntil("rebalancing", livenessTimeout+time.Duration(replicaCount)*rebalancingTimePerReplica, func() error {
		s.addMissingServer()
		return s.checkRebalanced()
	})
}

// checkRebalanced returns nil if no command or change of the servers is in progress, and `qgraph status` would report
// a balanced cluster that survives F failures.
func (s *simulation) checkRebalanced() error {
	if s.administration.hasRunningCommands() {
		return errors.New("an administrative command has not returned")
	}
	answers := map[uint32]status.Answer{}
	var unfinished error
	for _, info := range s.layout.Servers {
		c := s.findController(s.getServer(info.Id).findProcess(0))
		if c == nil || info.Draining || s.layout.IsForgotten(info.Id) || slices.Contains(s.layout.NewServers, info.Id) {
			unfinished = fmt.Errorf("server %d is down, joining or leaving", info.Id)
		}
		if c == nil {
			continue
		}
		state := c.GetForgetState()
		if len(state.Deferred) > 0 ||
			state.Accepted != nil && len(state.Accepted.Forgotten) >= len(s.layout.Forgotten) {
			unfinished = fmt.Errorf("server %d has an unfinished request to forget a server: %v", info.Id, state)
		}
		answers[info.Id] = status.Answer{Status: c.process.getStatus(), Rebalancing: c.GetStatus()}
	}
	report := status.Aggregate(s.layout, answers)
	if !report.Rebalancing.IsBalanced || report.Tolerance.ServerCount != s.config.faultTolerance {
		return fmt.Errorf("with layout %d, %d shards are degraded and %d unavailable; %s",
			s.layout.Version, report.Shards.Degraded, report.Shards.Unavailable, report.Rebalancing.FormatProgress())
	}
	return unfinished
}
