package main

// This file is the rule by which a server rejoins a shard of which it is no member (S13). Without it,
// the servers of a former replica set could lose their tombstones one after another.

// reportPosition lets a leader tell a process of another server how much of the log is chosen. The leader
// has confirmed its ballot (S8), and its last configuration is chosen and does not name that server.
func (s *state) reportPosition(p, leader *process) bool {
	if p.reported != emptyLog || leader.inc == 0 || !s.isConfigChosen(leader) {
		return false
	}
	c := s.leaderConfig(leader)
	if (c.voters | c.outgoing).servers().has(p.inc.server()) && s.mutation != positionForMember {
		return false
	}
	var confirming incSet
	for i := range s.servers + 1 {
		if s.procs[i].promise == leader.ballot {
			confirming |= s.procs[i].inc
		}
	}
	if !s.isQuorum(leader, c, confirming) && s.mutation != unconfirmedPosition {
		return false
	}
	// A leader that hears a new incarnation forgets what the server's earlier ones have acknowledged.
	for e := s.ballots[leader.ballot].log; s.entries[e].ballot == leader.ballot; e = s.entries[e].parent {
		s.entries[e].acks &^= allIncarnations(p.inc.server()) &^ p.inc
	}
	p.reported = leader.chosen
	return true
}

// storePosition syncs the reported position, after any delay. The server has then rejoined.
func (s *state) storePosition(p *process) bool {
	if p.reported == emptyLog || p.hasStoredPosition {
		return false
	}
	if s.mutation != noChosenPosition && s.isBefore(p.position, p.reported) {
		p.position = p.reported
	}
	if p.hasStoredPosition, p.hasLostLog, p.logIncarnations = true, false, 0; s.suspect&p.inc != 0 && p != s.duplicate() {
		s.suspect &^= allIncarnations(p.inc.server())
	}
	return true
}

// listEmpty returns the server of p if p has no log, or has started without one and has not rejoined. The log that it
// has received since may be that of a superseded leader.
func (s *state) listEmpty(p *process) serverSet {
	if p.log == emptyLog || p.hasLostLog || p.hasStartedEmpty && !p.hasStoredPosition && !s.hasChosenVoter(p.log, p.inc) {
		return p.inc.servers()
	}
	return 0
}

// recordLostLog marks the disk of a process that has started empty, and receives a configuration which names another
// process of its server.
func (s *state) recordLostLog(p *process) {
	c := s.entries[p.log].config
	isNamed := (c.voters|c.outgoing)&allIncarnations(p.inc.server())&^p.inc != 0
	p.hasLostLog = p.hasLostLog || isNamed && p.position == emptyLog && s.listEmpty(p) != 0
}

// recordLogIncarnation adds p to the writers of a log that began empty. A chosen configuration that names p ends the record.
func (s *state) recordLogIncarnation(p *process) {
	if s.hasChosenVoter(p.log, p.inc) {
		p.logIncarnations = 0
	} else if (p.hasStartedEmpty || p.logIncarnations != 0) && p.position == emptyLog {
		p.logIncarnations |= p.inc
	}
}

// listLostLogs returns the processes of the server of p that have not written its log, if that began empty.
func (p *process) listLostLogs() incSet {
	if p.logIncarnations == 0 {
		return 0
	}
	return allIncarnations(p.inc.server()) &^ p.logIncarnations
}

// isBefore compares two logs by (ballot of the last entry, length).
func (s *state) isBefore(log, other entryID) bool {
	return s.hasBetterLog(disk{accepted: s.entries[other].ballot, log: other}, s.entries[log].ballot, log)
}

// listPositionActions appends the actions of this file that the process in slot proc might take.
func (s *state) listPositionActions(actions []action, proc int) []action {
	for leader := 0; s.left.rejoins > 0 && leader <= s.servers; leader++ {
		actions = append(actions, action{kind: reportPositionAction, proc: proc, arg: uint8(leader)})
	}
	return append(actions, action{kind: storePositionAction, proc: proc})
}

// rejoinFormerMembers lets the processes of faulty servers ask a leader for its position, and store it.
func (r *scheduler) rejoinFormerMembers() {
	s := &r.state
	for proc := range s.servers {
		if s.suspect.servers().has(proc) && r.IntN(100) >= r.lossPercent {
			r.take(action{kind: reportPositionAction, proc: proc, arg: uint8(r.pickProposer())})
		}
		if s.procs[proc].reported != emptyLog && r.IntN(100) >= r.lossPercent {
			r.take(action{kind: storePositionAction, proc: proc})
		}
	}
}
