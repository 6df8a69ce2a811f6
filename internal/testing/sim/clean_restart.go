package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// cleanStop is a process that has begun a clean stop.
type cleanStop struct {
	stopped   *process
	hasRecord bool
	successor uint64 // the incarnation that is announced to have inherited the vote from it, or 0
}

// checkInheritance fails the run as soon as two processes can reply with one vote (S11), which is long
// before a client could notice.
func (s *simulation) checkInheritance(sender *process, batch *wire.PeerBatch) {
	inherited := batch.Inheritance.GetInheritedIncarnations() // newest first
	for _, stop := range s.cleanStops {
		if stop.stopped == sender && stop.hasRecord {
			s.failf("%v sends a batch after its stop record", sender)
		}
		if index := slices.Index(inherited, stop.stopped.incarnation); index >= 0 {
			successor := slices.Concat([]uint64{sender.incarnation}, inherited)[index]
			if stop.successor = cmp.Or(stop.successor, successor); stop.successor != successor {
				s.failf("incarnations %04x and %04x have both inherited the vote of %v",
					stop.successor>>48, successor>>48, stop.stopped)
			}
		}
	}
}

// stopCleanly ends p as SIGTERM does, unless it dies first, and restarts its server after downtime. It
// then calls onStopped, if that is not nil, with a copy of the disk as of the sync of the stop record.
func (s *simulation) stopCleanly(p *process, downtime time.Duration, onStopped func(copied *disk)) {
	if slices.ContainsFunc(s.cleanStops, func(stop *cleanStop) bool { return stop.stopped == p }) {
		return
	}
	stop := &cleanStop{stopped: p}
	s.cleanStops = append(s.cleanStops, stop)
	var sequence uint64
	var exitOnceSynced func()
	exitOnceSynced = func() {
		if p.isDead {
			return
		}
		if p.syncedSequence < sequence {
			s.runAfter(time.Millisecond, exitOnceSynced)
			return
		}
		copied := p.disk.clone(s.random)
		s.runAfter(s.random.drawDuration(time.Microsecond, 20*time.Millisecond), func() {
			if s.killProcess(p, s.random.drawBool(0.2), downtime); onStopped != nil {
				onStopped(copied)
			}
		})
	}
	p.handleInput(localSource, func() { p.node.SetDegraded(true) })
	s.runAfter(s.random.drawDuration(time.Microsecond, 300*time.Millisecond), func() {
		p.handleInput(localSource, func() {
			s.tracef("%v stops cleanly", p)
			sequence, stop.hasRecord = p.node.StopCleanly(), true
			exitOnceSynced()
		})
	})
}

// interruptCleanStops kills the processes that are still stopping, so that none goes down after faults stop.
func (s *simulation) interruptCleanStops() {
	for _, stop := range s.cleanStops {
		s.killProcess(stop.stopped, false, 0)
	}
}

func (s *simulation) injectCleanRestart() {
	for range 1 + s.random.IntN(s.config.faultTolerance+1) {
		if p := s.drawProcess(); p != nil {
			s.stopCleanly(p, s.drawFaultDuration()/4, nil)
		}
	}
}

// injectCleanCopy restarts a server cleanly, and then starts a second process on the same stop record:
// as an old disk in place of the first, or as a clone beside it.
func (s *simulation) injectCleanCopy() {
	p := s.drawProcess()
	if p == nil {
		return
	}
	s.stopCleanly(p, 0, func(copied *disk) {
		v := p.server
		v.oldDisks = append(v.oldDisks, copied)
		s.runAfter(drawElement(s.random, time.Microsecond, s.drawFaultDuration(), s.drawFaultDuration()), func() {
			switch {
			case !s.isInjectingFaults:
			case s.random.drawBool(0.5):
				s.replaceDisk(v, func() *disk { return copied.clone(s.random) })
			case len(v.processes) == 1 && s.markFaulty(v):
				s.startProcess(v, copied.clone(s.random))
				s.rerouteClones(v)
			}
		})
	})
}
