package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// server is one identity in the layout. It has no process while it is down, and two while a clone runs.
type server struct {
	id        uint32
	disk      *disk // of the next process
	oldDisks  []*disk
	processes []*process
	// routingSalt decides which process receives from which sender while there are two.
	routingSalt uint64

	downUntil          time.Duration
	isPoweredOff       bool // it refuses no connection, so peers notice only its silence
	diskStalledUntil   time.Duration
	extraDiskLatency   time.Duration // added to config.diskLatency
	hostDelay          time.Duration // see link
	extraClientLatency time.Duration // added to config.clientLatency

	// isFaulty counts the server towards the fault bound: it has lost disk state, runs twice or is
	// forgotten.
	isFaulty          bool
	mayBeCorrupt      bool
	hasLostChanges    bool   // see lacksChanges
	hadDamagedChanges bool   // so an old copy of its disk may have a gap
	rejoinSequence    uint64 // the log batch whose sync clears isFaulty, or 0
}

// findProcess returns the process that sender reaches, or nil.
func (v *server) findProcess(sender uint32) *process {
	if len(v.processes) == 0 {
		return nil
	}
	return v.processes[int(v.routingSalt>>(sender%64)&1)%len(v.processes)]
}

func (s *simulation) getServer(id uint32) *server { return s.servers[id-1] }

// allProcesses iterates over the running processes. The loop body may kill them.
func (s *simulation) allProcesses(yield func(*process) bool) {
	for _, v := range s.servers {
		for _, p := range slices.Clone(v.processes) {
			if !yield(p) {
				return
			}
		}
	}
}

// startProcess starts a process on d, and returns nil if the recovery was interrupted.
func (s *simulation) startProcess(v *server, d *disk) *process {
	if d.layout.FindServer(v.id) == nil { // a drained server refuses to start
		s.removeServer(v)
		return nil
	}
	p, err := s.openProcess(v, d)
	d.failures = failureInjector{}
	switch {
	case errors.Is(err, errInjected):
		s.counters["sim_interrupted_recoveries"]++
		return nil
	case errors.Is(err, storage.ErrCorrupt) && v.mayBeCorrupt:
		s.counters["sim_corruptions_detected"]++
		return s.startProcess(v, newDisk(d.layout))
	case err != nil:
		s.failf("server %d cannot start: %v", v.id, err)
		return nil
	}
	s.tracef("%v starts at log sequence %d", p, p.syncedSequence)
	v.processes, v.disk, v.isPoweredOff, v.rejoinSequence = append(v.processes, p), d, false, 0
	p.start()
	s.startController(p)
	return p
}

// restartServer starts a server that is down. The power may fail again during its recovery.
func (s *simulation) restartServer(v *server) {
	if len(v.processes) > 0 || s.now < v.downUntil {
		return
	}
	if s.isInjectingFaults && s.random.drawBool(s.config.recoveryCrashProbability) {
		v.disk.failures = failureInjector{isArmed: true, remainingOperations: s.random.IntN(8)}
	}
	if s.startProcess(v, v.disk) == nil {
		if len(v.disk.store.fallbacks) > 0 { // a write of the replay has failed
			v.disk.store.crash(s.random)
		}
		v.disk.files.cutPower(s.random)
		s.runAfter(time.Millisecond, func() { s.restartServer(v) })
	}
}

// killProcess ends p, with a power cut if isPowerCut. If it was the server's last process, the
// server restarts after downtime.
func (s *simulation) killProcess(p *process, isPowerCut bool, downtime time.Duration) {
	if p.isDead {
		return
	}
	s.tracef("%v dies for %v, power cut: %t", p, downtime, isPowerCut)
	v, d := p.server, p.disk
	p.isDead = true
	s.stopController(p)
	s.deadProcesses = append(s.deadProcesses, p)
	v.processes = slices.DeleteFunc(v.processes, func(other *process) bool { return other == p })
	if p.syncing != nil { // the sync in progress gets part of the way
		d.failures = failureInjector{isArmed: true, remainingOperations: s.random.IntN(4)}
		_ = p.writeBatches()
	}
	d.failures = failureInjector{}
	d.store.crash(s.random)
	if isPowerCut {
		d.files.cutPower(s.random)
	} else {
		s.resetConnections(p)
	}
	if len(v.processes) > 0 {
		v.disk = v.processes[0].disk
		return
	}
	v.disk, v.isPoweredOff, v.downUntil = d, isPowerCut, s.now+downtime
	s.runAfter(downtime, func() { s.restartServer(v) })
}

// killServer ends every process of v.
func (s *simulation) killServer(v *server, isPowerCut bool, downtime time.Duration) {
	for len(v.processes) > 0 {
		s.killProcess(v.processes[0], isPowerCut, downtime)
	}
}

// markFaulty reports whether the fault bound lets v lose its disk, run twice or be forgotten. It
// applies the bound to the whole cluster, which implies it for every replica set.
func (s *simulation) markFaulty(v *server) bool {
	if s.countFaultyReplicas(v) >= s.config.faultTolerance {
		return false
	}
	v.isFaulty, v.hasLostChanges, v.rejoinSequence = true, v.hadDamagedChanges, 0
	return true
}

// clearRejoinedServer ends v's fault once its disk holds the configurations that make it a voter, and the
// chosen positions of the other shards.
func (s *simulation) clearRejoinedServer(v *server) bool {
	if s.isFaultPermanent(v) || len(v.processes) != 1 {
		return false
	}
	p := v.processes[0]
	if v.rejoinSequence == 0 && !p.isClone && !p.isFlushPending && hasRejoined(p.node.GetStatus()) {
		v.rejoinSequence = p.appendedSequence
	}
	if v.rejoinSequence != 0 && p.syncedSequence >= v.rejoinSequence {
		v.isFaulty = false
	}
	return !v.isFaulty
}

func hasRejoined(status *wire.NodeStatus) bool {
	return status.Ready && status.Gauges[node.UnjoinedShardsGauge] == 0
}

// isFaultPermanent reports whether v is or may be forgotten.
func (s *simulation) isFaultPermanent(v *server) bool {
	if a := s.administration; a != nil && (a.reliesOnForgetCheck || slices.Contains(a.leaving, v)) {
		return true
	}
	return s.layout.IsForgotten(v.id)
}
