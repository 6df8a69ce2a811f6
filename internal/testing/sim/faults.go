package sim

import (
	"slices"
	"time"
)

// faultKind is one kind of fault. Every fault ends by itself or when faults stop.
type faultKind struct {
	name   string
	weight int
	inject func(*simulation)
	// needsController makes every process of the run have the production controller.
	needsController bool
}

var faultKinds = []*faultKind{
	{name: "crash", weight: 3, inject: (*simulation).injectCrash},
	{name: "power_cut", weight: 1, inject: (*simulation).injectPowerCut},
	{name: "pause", weight: 2, inject: (*simulation).injectPause},
	{name: "old_disk", weight: 2, inject: (*simulation).injectOldDisk},
	{name: "empty_disk", weight: 1, inject: (*simulation).injectEmptyDisk},
	{name: "cloned_disk", weight: 1, inject: (*simulation).injectClone},
	{name: "flipped_bit", weight: 1, inject: (*simulation).injectFlippedBit},
	{name: "disk_error", weight: 1, inject: (*simulation).injectDiskError},
	{name: "disk_stall", weight: 2, inject: (*simulation).injectDiskStall},
	{name: "partition", weight: 3, inject: (*simulation).injectPartition},
	{name: "partial_partition", weight: 2, inject: (*simulation).injectPartialPartition},
	{name: "slow_link", weight: 2, inject: (*simulation).injectSlowLinks},
	{name: "flapping", weight: 1, inject: (*simulation).injectFlapping},
	{name: "link_reset", weight: 2, inject: (*simulation).injectLinkReset},
	{name: "noise", weight: 1, inject: (*simulation).injectNoise},
	{name: "clock", weight: 1, inject: (*simulation).injectClockFault},
	{name: "degraded", weight: 1, inject: (*simulation).injectDegradation},
	{name: "client_death", weight: 1, inject: (*simulation).injectClientDeath},
	{name: "lost_reply", weight: 2, inject: (*simulation).injectLostReplies},
	{name: "duplicate_commit", weight: 2, inject: (*simulation).injectDuplicateCommit},
	{name: "step", weight: 6, inject: (*simulation).armRandomTrigger},
	{name: "repeated_step", weight: 3, inject: (*simulation).armRepeatingTrigger},
	{name: "deposition", weight: 3, inject: (*simulation).injectDeposition},
	{name: "move", weight: 3, inject: (*simulation).injectMove},
	{name: "growth", weight: 1, inject: (*simulation).injectJoin, needsController: true},
	{name: "forget", weight: 1, inject: (*simulation).injectForget, needsController: true},
}

// injectFaults draws faults from the configured mix until faults stop.
func (s *simulation) injectFaults() {
	gap := time.Duration(s.random.ExpFloat64() * float64(s.config.meanFaultGap))
	commitLatency := s.config.getCommitLatency()
	s.runAfter(gap-s.random.drawAround(commitLatency), func() { s.startBurst(0.5) }) // so that the fault meets commits in flight
	s.runAfter(gap, func() {
		if !s.isInjectingFaults || len(s.config.faults) == 0 {
			return
		}
		kind := drawElement(s.random, s.config.faults...)
		s.tracef("fault: %s", kind.name)
		s.counters["sim_fault_"+kind.name]++
		kind.inject(s)
		s.injectFaults()
	})
}

// stopFaults ends the faults in progress.
func (s *simulation) stopFaults() {
	s.tracef("faults stop")
	s.isInjectingFaults, s.noise, s.triggers = false, linkNoise{}, nil
	s.interruptCleanStops()
	for from := range s.links {
		for to := range s.links[from] {
			s.links[from][to].blockedUntil, s.links[from][to].extraLatency = 0, 0
		}
	}
	for _, v := range s.servers {
		if len(v.processes) > 1 {
			s.killProcess(drawElement(s.random, v.processes...), false, 0)
		}
		if v.diskStalledUntil = 0; v.downUntil != never {
			v.downUntil = 0
			s.restartServer(v)
		}
	}
	for p := range s.allProcesses {
		p.adjustClock(0, 1)
		p.disk.failures = failureInjector{}
		if p.isPaused() {
			p.resume()
		}
	}
	s.publishLayout()
}

// drawFaultDuration is as often below the failure detector's timeout as above it.
func (s *simulation) drawFaultDuration() time.Duration {
	if s.random.drawBool(0.3) {
		return s.random.drawDuration(time.Millisecond, 100*time.Millisecond)
	}
	return s.random.drawDuration(100*time.Millisecond, s.config.maxFaultDuration)
}

// drawServer prefers leaders, because they have the most state to lose.
func (s *simulation) drawServer() *server {
	if s.random.drawBool(0.5) {
		if leader := s.findLeader(uint32(s.random.IntN(s.config.shardCount))); leader != nil {
			return leader.server
		}
	}
	return drawElement(s.random, s.servers...)
}

func (s *simulation) drawProcess() *process { return s.drawServer().findProcess(s.random.Uint32()) }

func (s *simulation) findLeader(shard uint32) *process {
	for p := range s.allProcesses {
		if p.node.IsLeader(shard) {
			return p
		}
	}
	return nil
}

func (s *simulation) injectCrash() {
	for range 1 + s.random.IntN(s.config.faultTolerance+1) {
		s.killServer(s.drawServer(), s.random.drawBool(0.5), s.drawFaultDuration())
	}
}

func (s *simulation) injectPowerCut() {
	downtime := s.drawFaultDuration() / 4
	for _, v := range s.servers {
		s.killServer(v, true, s.random.drawAround(downtime))
	}
}

func (s *simulation) injectPause() {
	if p := s.drawProcess(); p != nil {
		p.pause(s.drawFaultDuration())
	}
}

// replaceDisk restarts v on the result of build, if the fault bound allows it.
func (s *simulation) replaceDisk(v *server, build func() *disk) {
	if s.markFaulty(v) {
		s.tracef("server %d loses disk state", v.id)
		s.counters["sim_disks_replaced"]++
		s.killServer(v, s.random.drawBool(0.5), s.drawFaultDuration()/4)
		v.disk = build()
	}
}

// injectOldDisk copies a disk now, and later restores that copy or an earlier one.
func (s *simulation) injectOldDisk() {
	v := s.drawServer()
	v.oldDisks = append(v.oldDisks, v.disk.clone(s.random))
	s.runAfter(s.drawFaultDuration(), func() {
		if s.isInjectingFaults {
			s.replaceDisk(v, func() *disk { return drawElement(s.random, v.oldDisks...).clone(s.random) })
		}
	})
}

func (s *simulation) injectEmptyDisk() {
	s.replaceDisk(s.drawServer(), func() *disk { return newDisk(s.layout) })
}

func (s *simulation) injectFlippedBit() {
	v := s.drawServer()
	s.replaceDisk(v, func() *disk {
		v.mayBeCorrupt = true
		v.disk.files.flipBit(s.random)
		return v.disk
	})
}

// injectClone starts a second process on a copy of a running server's disk.
func (s *simulation) injectClone() {
	v := s.drawServer()
	if len(v.processes) == 1 && s.markFaulty(v) {
		s.startProcess(v, v.disk.clone(s.random))
	}
	s.rerouteClones(v)
}

// rerouteClones keeps changing which of v's two processes each peer reaches.
func (s *simulation) rerouteClones(v *server) {
	if len(v.processes) < 2 {
		return
	}
	v.routingSalt = s.random.Uint64()
	for _, p := range v.processes {
		p.isClone = true
	}
	s.runAfter(s.drawFaultDuration(), func() { s.rerouteClones(v) })
}

func (s *simulation) injectDiskError() {
	if p := s.drawProcess(); p != nil {
		p.disk.failures = failureInjector{isArmed: true, remainingOperations: s.random.IntN(20), cleansPages: s.random.drawBool(0.5)}
	}
}

func (s *simulation) injectDiskStall() {
	v := s.drawServer()
	v.diskStalledUntil = max(v.diskStalledUntil, s.now+s.drawFaultDuration())
}

// partitionServers cuts what side sends to the other servers and, unless isOneWay, the reverse.
func (s *simulation) partitionServers(side []*server, isOneWay bool, duration time.Duration) {
	buffers, isReversed := s.random.drawBool(0.5), s.random.drawBool(0.5)
	for _, inside := range side {
		s.tracef("server %d is cut off for %v, one way: %t", inside.id, duration, isOneWay)
		for _, outside := range s.servers {
			if slices.Contains(side, outside) {
				continue
			}
			if !isOneWay || !isReversed {
				s.blockLink(inside.id, outside.id, duration, buffers)
			}
			if !isOneWay || isReversed {
				s.blockLink(outside.id, inside.id, duration, buffers)
			}
		}
	}
}

func (s *simulation) injectPartition() {
	var side []*server
	for range 1 + s.random.IntN(len(s.servers)/2+1) {
		side = append(side, s.drawServer())
	}
	s.partitionServers(side, s.random.drawBool(0.3), s.drawFaultDuration())
}

func (s *simulation) injectPartialPartition() {
	duration := s.drawFaultDuration()
	for range 1 + s.random.IntN(len(s.servers)) {
		from, to, buffers := s.drawServer().id, s.drawServer().id, s.random.drawBool(0.5)
		s.tracef("link %d->%d is cut for %v", from, to, duration)
		s.blockLink(from, to, duration, buffers)
		if s.random.drawBool(0.5) {
			s.blockLink(to, from, duration, buffers)
		}
	}
}

// injectSlowLinks lets the steps of a transaction on one shard overtake those on another.
func (s *simulation) injectSlowLinks() {
	duration := 2 * s.drawFaultDuration()
	for range 1 + s.random.IntN(len(s.servers)) {
		l := s.getLink(drawElement(s.random, s.servers...).id, s.drawServer().id)
		l.extraLatency = s.random.drawDuration(s.config.networkLatency, 150*time.Millisecond)
		s.runAfter(duration, func() { l.extraLatency = 0 })
	}
}

func (s *simulation) injectFlapping() {
	const flapCount = 6
	side, period := []*server{s.drawServer()}, s.random.drawDuration(20*time.Millisecond, 800*time.Millisecond)
	for i := range time.Duration(flapCount) {
		s.runAfter(i*period, func() {
			if s.isInjectingFaults {
				s.partitionServers(side, false, s.random.drawAround(period/2))
			}
		})
	}
}

func (s *simulation) injectDeposition() {
	if p := s.drawProcess(); p != nil {
		s.deposeProcess(p, s.drawFaultDuration())
	}
}

func (s *simulation) injectLinkReset() {
	if first, second := s.drawProcess(), s.drawProcess(); first != nil && second != nil && first.server != second.server {
		s.resetLink(first, second)
	}
}

// resetLink breaks one connection between live servers, and loses what is sent before it reopens.
func (s *simulation) resetLink(first, second *process) {
	s.sendReset(first.server.id, second)
	s.sendReset(second.server.id, first)
	s.blockLink(first.server.id, second.server.id, s.drawFaultDuration()/32, false)
}

func (s *simulation) injectNoise() {
	draw := func() float64 { return drawElement(s.random, 0, 0.005, 0.03, 0.15) }
	s.noise = linkNoise{loss: draw(), duplication: draw(), reordering: draw()}
	s.runAfter(2*s.drawFaultDuration(), func() { s.noise = linkNoise{} })
}

// injectClockFault changes a monotonic clock's rate or moves it forward. No wall clock is ever read.
func (s *simulation) injectClockFault() {
	if p := s.drawProcess(); p != nil {
		jump := drawElement(s.random, 0, s.drawFaultDuration(), s.random.drawDuration(time.Second, 48*time.Hour))
		rate := drawElement(s.random, 0.25, 0.9, 1, 1.1, 4)
		s.tracef("%v jumps %v ahead and runs at rate %v", p, jump, rate)
		p.adjustClock(jump, rate)
	}
}

func (s *simulation) injectDegradation() {
	if p := s.drawProcess(); p != nil {
		p.handleInput(localSource, func() { p.node.SetDegraded(true) })
		s.runAfter(s.drawFaultDuration(), func() { p.handleInput(localSource, func() { p.node.SetDegraded(false) }) })
	}
}

func (s *simulation) injectClientDeath() { s.killClient(drawElement(s.random, s.clients...)) }

// killClient abandons the client's transactions, its connection and its cache.
func (s *simulation) killClient(c *client) {
	for _, t := range c.tasks {
		if c.ownProcess != nil && t.deadline == never { // such a task of a call worker, like its ticker, ends only with its server
			continue
		}
		t.deadline = s.now
		t.wakeAt(s.now)
	}
	if sessionServer := c.findSessionServerConnection(); sessionServer != nil {
		sessionServer.Close()
	}
}

func (s *simulation) injectLostReplies() {
	if sessionServer := drawElement(s.random, s.clients...).findSessionServerConnection(); sessionServer != nil {
		sessionServer.loseResponses(s.drawFaultDuration())
	}
}
