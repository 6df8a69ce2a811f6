package main

// This file is the rule by which the successor of a cleanly stopped process inherits its vote (S11).

const maxStopRecords = 8 // bits of a recordSet

// recordSet has one bit per element of state.records.
type recordSet uint8

// stopRecord is a disk as a clean stop left it. Any number of copies may be started, at any time.
type stopRecord struct {
	disk
	incarnations incSet // the stopped process, and those whose votes it had inherited
	grantors     incSet
	granted      recordSet
	pending      claim // that the process had not completed; its successor continues it
}

// claim is a process's progress towards the vote of a stop record.
type claim struct {
	grants incSet // the grantors that have granted it
	record uint8  // 1 + its index, or 0
}

// inheritance is the in-memory state of a process as a successor and as a grantor.
type inheritance struct {
	inherited incSet
	claim
	granted recordSet // the records that it, or a predecessor, has granted
}

// addInheritedVotes counts each reply also for the incarnations that its sender has inherited. The
// sender may have inherited them after it replied, and may have ended since.
func (s *state) addInheritedVotes(replies incSet) incSet {
	votes := replies
	for i, successors := range s.successors[:s.recordCount] {
		if successors&replies != 0 {
			votes |= s.records[i].incarnations
		}
	}
	return votes
}

// restartCleanly ends a server's process, which names the running processes of any other servers as
// its grantors, and starts a successor on its disk.
func (s *state) restartCleanly(server int, grantors serverSet) bool {
	p := &s.procs[server]
	stopped := *p
	if s.recordCount == maxStopRecords || !s.restartServer(server) {
		return false
	}
	record := stopRecord{disk: stopped.disk, incarnations: stopped.inc | stopped.inherited, granted: stopped.granted}
	record.pending = stopped.claim
	for i := range s.servers {
		if i != server && grantors.has(i) {
			record.grantors |= s.procs[i].inc
		}
	}
	if s.mutation == stopRecordOmitsGrants {
		record.granted = 0
	}
	if s.mutation == replyAfterStopRecord && s.duplicate().inc == 0 && s.listFaultyServers() == 0 {
		*s.duplicate() = process{inc: stopped.inc, disk: stopped.disk}
	}
	s.records[s.recordCount] = record
	s.recordCount++
	p.record, p.granted = s.recordCount, record.granted
	return true
}

// startFromRecord is rollBackServer with a copy of the disk that a clean stop of server once left.
func (s *state) startFromRecord(server int, index uint8, clone bool) bool {
	if index >= s.recordCount || s.records[index].incarnations.server() != server {
		return false
	}
	p, record := &s.procs[server], &s.records[index]
	if !s.rollBackServer(server, record.log, clone) {
		return false
	}
	p.disk, p.record, p.granted = record.disk, index+1, record.granted
	if s.mutation == recordOnOlderDisk {
		p.disk = disk{promise: 1, accepted: 1, log: initialLog}
	}
	return true
}

// grantRecord lets grantor grant the record that successor claims. A grantor answers only for
// an incarnation whose vote it holds, and grants each record once. A strict majority of the record's
// grantors makes the successor inherit.
func (s *state) grantRecord(successor, grantor *process) bool {
	if successor.record == 0 || grantor.inc == 0 {
		return false
	}
	index := successor.record - 1
	record, bit := &s.records[index], recordSet(1)<<index
	named, requiredCount := record.grantors&(grantor.inc|grantor.inherited), record.grantors.count()/2+1
	switch s.mutation {
	case anyPeersGrant:
		named, requiredCount = grantor.inc&^allIncarnations(successor.inc.server()), s.f
	case halfOfGrantors:
		requiredCount = (record.grantors.count() + 1) / 2
	case restartedGrantorGrants:
		named = record.grantors & allIncarnations(grantor.inc.server())
	}
	if named&^successor.grants == 0 || grantor.granted&bit != 0 && s.mutation != grantorGrantsRepeatedly {
		return false
	}
	grantor.granted |= bit
	if successor.grants |= named; successor.grants.count() >= requiredCount {
		successor.inherited, successor.claim = successor.inherited|record.incarnations, record.pending
		s.successors[index] |= successor.inc
	}
	return true
}

// listVotingIncarnations returns the newest incarnation of every server, and those that they have inherited.
func (s *state) listVotingIncarnations() incSet { return s.addInheritedVotes(s.listIncarnations()) }

// hashInheritance returns a fingerprint of the stop records and of what each process knows of them.
func (s *state) hashInheritance() (h uint64) {
	for i, record := range s.records[:s.recordCount] {
		e := s.entries[record.log]
		h = mixHash(mixHash(mixHash(h, uint64(record.incarnations)), uint64(record.grantors)), uint64(s.successors[i]))
		h = mixHash(h, uint64(s.rank(record.promise))|uint64(s.rank(e.ballot))<<8|
			uint64(e.index)<<16|uint64(record.granted)<<24)
		h = mixHash(mixHash(h, uint64(record.pending.grants)), uint64(record.pending.record))
		h = mixHash(h, uint64(s.rank(s.entries[record.position].ballot))<<8|uint64(s.entries[record.position].index))
		if record.tombstone {
			h = mixHash(h, 1)
		}
	}
	for i := 0; s.recordCount > 0 && i <= s.servers; i++ {
		p := &s.procs[i]
		h = mixHash(mixHash(h, uint64(p.grants)), uint64(p.record)|uint64(p.granted)<<8)
	}
	return mixHash(h, uint64(s.left.cleanStops))
}

// listInheritanceActions appends the actions of this file that the process in slot proc might take.
func (s *state) listInheritanceActions(actions []action, proc int) []action {
	for grantors := 1; s.left.cleanStops > 0 && grantors < 1<<s.servers; grantors++ {
		if !serverSet(grantors).has(proc) {
			actions = append(actions, action{kind: cleanRestartAction, proc: proc, arg: uint8(grantors)})
		}
	}
	for index := range s.recordCount {
		actions = append(actions, action{kind: oldRecordAction, proc: proc, arg: index})
		actions = append(actions, action{kind: clonedRecordAction, proc: proc, arg: index})
	}
	for grantor := 0; s.procs[proc].record != 0 && grantor <= s.servers; grantor++ {
		actions = append(actions, action{kind: grantAction, proc: proc, arg: uint8(grantor)})
	}
	return actions
}

// injectCleanRestart stops a server cleanly, or starts a copy of a disk that was. The new process then
// asks for grants.
func (r *scheduler) injectCleanRestart() {
	s := &r.state
	if s.recordCount > 0 && r.IntN(2) == 0 {
		index, kind := r.IntN(int(s.recordCount)), [...]actionKind{oldRecordAction, clonedRecordAction}[r.IntN(2)]
		r.take(action{kind: kind, proc: s.records[index].incarnations.server(), arg: uint8(index)})
	} else {
		r.take(action{kind: cleanRestartAction, proc: r.IntN(s.servers), arg: uint8(r.Uint32())})
	}
	for proc := range s.servers + 1 {
		for i, start := 0, r.pickProcess(); i <= s.servers && s.procs[proc].record != 0; i++ {
			if r.IntN(100) >= r.lossPercent {
				r.take(action{kind: grantAction, proc: proc, arg: uint8((start + i) % (s.servers + 1))})
			}
		}
	}
}
