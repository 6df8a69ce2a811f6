package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
)

// commandTimeout is a server's limit for an administrative request, on the controller's clock.
const commandTimeout = 10 * time.Second

var commandsFaultKind = &faultKind{
	name: "commands", weight: 2, inject: (*simulation).injectCommands, needsController: true,
}

// operator is the state of the administrative commands. They are sent without regard for each other or for the
// state of the cluster, so only the controller's checks protect the shards.
type operator struct {
	commands  []*task
	joinCount int
	leaving   []*server // those that a drain or forget has named
	// reliesOnForgetCheck is set if forget commands may exceed the fault bound. No disk is then faulty.
	reliesOnForgetCheck bool
}

func (o *operator) hasRunningCommands() bool {
	return slices.ContainsFunc(o.commands, func(t *task) bool { return !t.isFinished })
}

// sendCommand has a random server handle request after delay. A join is repeated until it succeeds.
func (s *simulation) sendCommand(delay time.Duration, request *wire.AdminRequest) {
	s.administration.commands = append(s.administration.commands, s.startTask(func(t *task) {
		for isRepeated := false; t.sleep(delay) == nil; isRepeated = true {
			err := s.runCommand(t, request)
			s.tracef("the command %v returns: %v", request, err)
			if err != nil && strings.Contains(err.Error(), "without a quorum for good") {
				s.counters["sim_forgets_refused"]++
			}
			if err == nil || request.Join == nil {
				return
			}
			// Only an earlier request can have admitted the server. It then runs, and package server stops joining.
			if strings.Contains(err.Error(), "is running at") {
				if !isRepeated || s.administration.serversByAddress[request.Join.Address] == nil {
					s.failf("the join of %s, which has never run, was refused: %w", request.Join.Name, err)
				}
				return
			}
			delay = pollInterval
		}
	}))
}

func (s *simulation) runCommand(t *task, request *wire.AdminRequest) (err error) {
	c := s.findController(drawElement(s.random, s.servers...).findProcess(s.random.Uint32()))
	if c == nil {
		return errConnectionRefused
	}
	handler := c.startTask(s.now+commandTimeout/c.clockRate, func(handler *task) {
		_, err = c.HandleRequest(handler, request)
		if len(c.GetForgetState().Deferred) > 0 {
			s.counters["sim_forgets_deferred"]++
		}
	})
	for !handler.isFinished && !t.isStopped {
		_ = t.sleep(pollInterval) // fails only if t is stopped
	}
	return err
}

// injectCommands sends several commands of any kind at about the same time.
func (s *simulation) injectCommands() {
	for range 2 + s.random.IntN(3) {
		drawElement(s.random, s.injectJoin, s.injectJoin, s.injectDrain, s.injectDrain, s.injectForget)()
	}
}

func (s *simulation) injectJoin() {
	a := s.administration
	if s.config.serverCount+a.joinCount >= len(s.links) {
		return
	}
	a.joinCount++
	name := fmt.Sprint("joined", a.joinCount)
	s.sendCommand(s.drawCommandDelay(), &wire.AdminRequest{Join: &wire.ServerInfo{Name: name, Address: name}})
}

func (s *simulation) drawCommandDelay() time.Duration {
	return drawElement(s.random, 0, s.random.drawDuration(s.config.networkLatency, 200*time.Millisecond))
}

// addMissingServer does what the status asks for when too few servers remain.
func (s *simulation) addMissingServer() {
	remaining := slices.DeleteFunc(slices.Clone(s.layout.Servers), func(info *wire.ServerInfo) bool {
		return info.Draining || s.layout.IsForgotten(info.Id)
	})
	if len(remaining) < s.config.getReplicaCount() && !s.administration.hasRunningCommands() {
		s.injectJoin()
	}
}

// markLeaving reports whether v may be removed, given that at most len(s.links) servers ever exist.
func (s *simulation) markLeaving(v *server) bool {
	a := s.administration
	if !slices.Contains(a.leaving, v) && len(s.links)-len(a.leaving) > s.config.getReplicaCount() {
		a.leaving = append(a.leaving, v)
	}
	return slices.Contains(a.leaving, v) && !s.layout.IsRemoved(v.id)
}

// injectDrain drains a server, and sometimes cancels that.
func (s *simulation) injectDrain() {
	v := s.drawServer()
	if !s.markLeaving(v) {
		return
	}
	names := []string{s.layout.FindServer(v.id).Name}
	s.sendCommand(s.drawCommandDelay(), &wire.AdminRequest{Drain: names})
	if s.random.drawBool(0.25) {
		s.sendCommand(s.drawFaultDuration(), &wire.AdminRequest{Undrain: names})
	}
}

// injectForget makes up to F+1 servers of one shard look lost, and forgets each. None is lost unless it is forgotten.
func (s *simulation) injectForget() {
	a := s.administration
	if s.countFaultyReplicas(nil) == 0 && s.random.drawBool(0.6) {
		a.reliesOnForgetCheck = true
		for _, v := range s.servers {
			v.isFaulty = true // markFaulty refuses from now on
		}
	}
	ids := drawElement(s.random, s.layout.Shards...).Servers
	var targets []*server
	for _, index := range s.random.Perm(len(ids))[:1+s.random.IntN(s.config.faultTolerance+1)] {
		if v := s.getServer(ids[index]); s.markLeaving(v) && (a.reliesOnForgetCheck || s.markFaulty(v)) {
			targets = append(targets, v)
			s.sendCommand(s.drawCommandDelay(), &wire.AdminRequest{Forget: s.layout.FindServer(v.id).Name})
		}
	}
	duration := s.drawFaultDuration() + s.random.drawAround(commandTimeout/a.clockRate/4)
	for _, v := range targets {
		switch p := v.findProcess(0); s.random.IntN(4) {
		case 0:
			if p != nil {
				p.pause(duration)
			}
		case 1:
			s.partitionServers([]*server{v, s.drawServer()}, false, duration)
		default:
			s.killServer(v, s.random.drawBool(0.5), duration)
		}
	}
}

// editStoredLayout commits change as a controller would, and repeats that until it is acknowledged. The controller
// publishes the result, and plans from it.
func (s *simulation) editStoredLayout(change func(*wire.Layout)) {
	c := s.newSystemClient()
	store := controller.EngineStore{Engine: c.engine, ShardCount: uint32(s.config.shardCount)}
	var edited *wire.Layout
	edit := func(stored []byte) ([]byte, error) {
		edited = s.layout.CloneVT()
		if stored != nil {
			edited = &wire.Layout{}
			s.decodeMessage(slices.Clone(stored), edited)
		}
		placement.AddForgotten(edited, s.layout.Forgotten...)
		edited.Version++
		change(edited)
		return edited.MarshalVT()
	}
	s.administration.commands = append(s.administration.commands, s.startTask(func(t *task) {
		for !t.isStopped {
			t.deadline = s.now + time.Second
			_ = t.sleep(s.config.clientLatency) // Update returns the same error
			err := store.Update(t, edit)
			s.checkClientError(err)
			s.killClient(c)
			if err == nil {
				s.recordLayout(edited)
				return
			}
		}
	}))
}
