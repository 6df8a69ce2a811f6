package main

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

type actionKind uint8

const (
	campaignAction actionKind = iota // arg: rank; set: incarnation set
	prepareAction
	acceptAction // arg: length of the prefix
	writeAction
	jointAction // set: new voters
	finalAction
	deleteAction
	restartAction
	powerCutAction
	rollbackAction // arg: the log on the replacement disk
	cloneAction    // arg: likewise
	forgetAction
	retireAction         // arg: the sender's chosen log
	cleanRestartAction   // arg: the grantors' servers
	oldRecordAction      // arg: the stop record on the replacement disk
	clonedRecordAction   // arg: likewise
	grantAction          // arg: the grantor's slot
	reportPositionAction // arg: the leader's slot
	storePositionAction
)

// action is one step of a schedule, taken by the process in slot proc.
type action struct {
	kind   actionKind
	proc   int
	ballot ballotID
	arg    uint8
	set    incSet
}

// applyAction takes a step if it is enabled and within the budget.
func (s *state) applyAction(a action) bool {
	p, isServer := &s.procs[a.proc], a.proc < s.servers
	if p.inc == 0 || int(a.ballot) >= len(s.ballots) || len(s.entries) >= maxEntries || len(s.ballots) >= maxBallots {
		return false
	}
	spend := func(left *int, taken bool) bool {
		if taken {
			*left--
		}
		return taken
	}
	switch left := &s.left; a.kind {
	case campaignAction:
		incarnationSet := s.listIncarnations()
		if inc := s.duplicate().inc; a.set&inc != 0 {
			incarnationSet = incarnationSet.replace(inc.server(), inc)
		}
		return left.campaigns > 0 && spend(&left.campaigns, s.startCampaign(p, a.arg, incarnationSet))
	case prepareAction:
		return a.ballot != 0 && s.handlePrepare(p, a.ballot)
	case acceptAction:
		return s.handleAccept(p, a.ballot, a.arg)
	case writeAction:
		return left.writes > 0 && spend(&left.writes, s.proposeWrite(p))
	case jointAction:
		if servers := a.set.servers(); servers != s.leaderConfig(p).voters.servers() {
			return left.moves > 0 && (servers&s.listFaultyServers()).count() <= s.f && spend(&left.moves, s.proposeJoint(p, a.set))
		}
		return left.swaps > 0 && spend(&left.swaps, s.proposeJoint(p, a.set))
	case finalAction:
		return s.proposeFinal(p)
	case deleteAction:
		return s.deleteReplica(p)
	case retireAction:
		return left.retirements > 0 && spend(&left.retirements, s.handleRetire(p, entryID(a.arg)))
	case restartAction:
		return isServer && left.restarts > 0 && spend(&left.restarts, s.restartServer(a.proc))
	case powerCutAction:
		return left.powerCuts > 0 && spend(&left.powerCuts, s.cutPower())
	case rollbackAction:
		return isServer && left.rollbacks > 0 && spend(&left.rollbacks, s.rollBackServer(a.proc, entryID(a.arg), false))
	case cloneAction:
		return isServer && left.clones > 0 && spend(&left.clones, s.rollBackServer(a.proc, entryID(a.arg), true))
	case forgetAction:
		return isServer && left.forgets > 0 && spend(&left.forgets, s.forgetServer(a.proc))
	case cleanRestartAction:
		return isServer && left.cleanStops > 0 && spend(&left.cleanStops, s.restartCleanly(a.proc, serverSet(a.arg)))
	case oldRecordAction:
		return isServer && left.rollbacks > 0 && spend(&left.rollbacks, s.startFromRecord(a.proc, a.arg, false))
	case clonedRecordAction:
		return isServer && left.clones > 0 && spend(&left.clones, s.startFromRecord(a.proc, a.arg, true))
	case grantAction:
		return s.grantRecord(p, &s.procs[a.arg])
	case reportPositionAction:
		return left.rejoins > 0 && spend(&left.rejoins, s.reportPosition(p, &s.procs[a.arg]))
	case storePositionAction:
		return s.storePosition(p)
	}
	return false
}

// counterexample is a schedule that ends in a violation.
type counterexample struct {
	schedule  []action
	violation string
}

// replaySchedule skips disabled actions. It returns nil if no property is violated.
func replaySchedule(p *params, schedule []action) *counterexample {
	s := newState(p)
	var taken []action
	for _, a := range schedule {
		if s.violation == "" && s.applyAction(a) {
			taken = append(taken, a)
		}
	}
	if s.violation == "" && p.liveness {
		s.violation = s.checkLiveness(&state{})
	}
	if s.violation == "" {
		return nil
	}
	return &counterexample{taken, s.violation}
}

// shrinkSchedule drops actions for as long as the same kind of property stays violated.
func shrinkSchedule(p *params, c *counterexample) *counterexample {
	kind, _, _ := strings.Cut(c.violation, ":")
	for before := 0; before != len(c.schedule); {
		before = len(c.schedule)
		for i := len(c.schedule) - 1; i >= 0; i-- {
			for _, renumber := range []bool{false, true} {
				if i >= len(c.schedule) {
					break
				}
				if next := replaySchedule(p, dropAction(p, c.schedule, i, renumber)); next != nil && strings.HasPrefix(next.violation, kind) {
					c = next
				}
			}
		}
	}
	return c
}

// dropAction removes action i. With renumber set, it closes the gap left in ballot IDs or log indexes.
func dropAction(p *params, schedule []action, i int, renumber bool) []action {
	shorter := slices.Delete(slices.Clone(schedule), i, i+1)
	if !renumber {
		return shorter
	}
	s := newState(p)
	for _, a := range schedule[:i+1] {
		s.applyAction(a)
	}
	dropped, b, e := schedule[i], ballotID(len(s.ballots)-1), len(s.entries)-1
	for j := i; j < len(shorter); j++ {
		switch a := &shorter[j]; {
		case dropped.kind == campaignAction && a.ballot > b:
			a.ballot--
		case dropped.kind == campaignAction && a.kind == campaignAction && a.arg > dropped.arg,
			dropped.kind == writeAction && a.kind == acceptAction && a.arg >= s.entries[e].index,
			dropped.kind == writeAction && (a.kind == rollbackAction || a.kind == cloneAction || a.kind == retireAction) && int(a.arg) >= e:
			a.arg--
		}
	}
	return shorter
}

// formatSchedule names servers A, B, ..., incarnations A0, A1, ..., and an entry index@ballot.
func formatSchedule(p *params, c *counterexample) string {
	w := &strings.Builder{}
	end := newState(p)
	for _, a := range c.schedule {
		end.applyAction(a)
	}
	formatLog := func(e entryID) string {
		if e == emptyLog {
			return "empty"
		}
		return fmt.Sprintf("%d@%d", end.entries[e].index, end.rank(end.entries[e].ballot))
	}
	s := newState(p)
	for _, a := range c.schedule {
		proc := &s.procs[a.proc]
		inc, entries, chosen := proc.inc, len(s.entries), s.chosen
		s.applyAction(a)
		var line string
		switch a.kind {
		case campaignAction:
			line = fmt.Sprintf("campaigns in ballot %d with log %s", end.rank(proc.ballot), formatLog(proc.log))
		case prepareAction:
			line = fmt.Sprintf("promises ballot %d", end.rank(a.ballot))
		case acceptAction:
			line = fmt.Sprintf("accepts %s in ballot %d", formatLog(s.truncateLog(s.ballots[a.ballot].log, a.arg)), end.rank(a.ballot))
		case writeAction:
			line = "proposes a write"
		case jointAction, finalAction:
			line = fmt.Sprintf("proposes voters %v (outgoing: %v)", s.leaderConfig(proc).voters, s.leaderConfig(proc).outgoing)
		case deleteAction:
			line = "deletes its replica"
		case retireAction:
			line = fmt.Sprintf("is retired at %s by ballot %d", formatLog(proc.log), end.rank(s.entries[a.arg].ballot))
		case restartAction:
			line = fmt.Sprintf("restarts as %v", proc.inc)
		case powerCutAction:
			line = "and all others restart"
		case rollbackAction:
			line = fmt.Sprintf("restarts as %v with log %s", proc.inc, formatLog(proc.log))
		case cloneAction:
			line = fmt.Sprintf("keeps running beside %v, started with log %s", proc.inc, formatLog(proc.log))
		case forgetAction:
			line = "is forgotten"
		case cleanRestartAction:
			line = fmt.Sprintf("writes stop record %d with grantors %v, and restarts as %v",
				proc.record-1, s.records[proc.record-1].grantors, proc.inc)
		case oldRecordAction:
			line = fmt.Sprintf("restarts as %v from stop record %d", proc.inc, a.arg)
		case clonedRecordAction:
			line = fmt.Sprintf("keeps running beside %v, started from stop record %d", proc.inc, a.arg)
		case grantAction:
			line = fmt.Sprintf("gets a grant from %v, and has inherited {%v}", s.procs[a.arg].inc, proc.inherited)
		case reportPositionAction:
			line = fmt.Sprintf("is sent position %s by %v", formatLog(proc.reported), s.procs[a.arg].inc)
		case storePositionAction:
			line = "has rejoined with position " + formatLog(proc.position)
		}
		if len(s.entries) > entries {
			line += "; the leader appends " + formatLog(entryID(entries))
		}
		if s.chosen != chosen {
			line += "; CHOSEN " + formatLog(s.chosen)
		}
		fmt.Fprintf(w, "  %v %s\n", inc, line)
	}
	fmt.Fprintf(w, "  %s\n", c.violation)
	return w.String()
}

func (s incSet) String() string {
	var names []string
	for ; s != 0; s &= s - 1 {
		names = append(names, fmt.Sprintf("%c%d", 'A'+s.server(), bits.TrailingZeros64(uint64(s))%maxIncarnations))
	}
	return strings.Join(names, ",")
}

func (s serverSet) String() string {
	var names []string
	for i := range maxServers {
		if s.has(i) {
			names = append(names, string(rune('A'+i)))
		}
	}
	return "{" + strings.Join(names, ",") + "}"
}
