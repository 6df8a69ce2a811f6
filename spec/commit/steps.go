package main

const none = -1

// Step names a transition in a trace.
type Step struct {
	Text       string
	Shard, Run int // or none
}

type action func(s *State, shard, run int) bool

// stepper applies actions to one state and reports the successors.
type stepper struct {
	model      *Model
	from, next State
	visit      func(Step, *State)
}

func (m *Model) newStepper(s *State, visit func(Step, *State)) *stepper {
	return &stepper{model: m, from: *s, next: *s, visit: visit}
}

func (st *stepper) try(text string, act action, shard, run int) {
	if !act(&st.next, shard, run) {
		return
	}
	if shard != none {
		st.model.sendAnswers(&st.next.Shards[shard])
	}
	st.visit(Step{text, shard, run}, &st.next)
	st.next = st.from
}

// visitSteps enumerates every transition. Any message but Prepare can arrive any number of times
// after it was first sent. A lost message or a crashed process is a step that is never taken.
func (m *Model) visitSteps(s *State, visit func(Step, *State)) {
	st := m.newStepper(s, visit)
	for run, participants := range m.Participants {
		st.try("coordinator gets the forward, sends Prepares", m.sendRemainingPrepares, none, run)
		st.try("coordinator gets the forward, lacks a route", m.abortUnroutable, none, run)
		st.try("session server gives the coordinator up", m.abandonForward, none, run)
		st.try("coordinator announces commit", m.announceCommit, none, run)
		st.try("coordinator announces abort", m.announceAbort, none, run)
		st.try("coordinator times out, sends Revoke", m.sendRevoke, none, run)
		v := m.evaluateNetwork(s, run)
		st.try("coordinator learns the outcome", m.concludeFrom(m.listAnswers(s)), none, run)
		for _, i := range participants {
			decides := s.Runs[run].Decision | m.listDecides(v)&^m.listDelayedDecides(s, i, run)
			st.try("votes", m.acceptPrepare, i, run)
			st.try("refuses Prepare", m.refusePrepare, i, run)
			st.try("queues Prepare", m.queuePrepare, i, run)
			st.try("gets the coordinator's Decide", m.deliverDecide, i, run)
			if s.Runs[run].RevokeSent {
				st.try("gets Revoke", m.handleRevoke, i, run)
			}
			if v.CanSeal {
				st.try("gets Seal", m.handleSeal, i, run)
			}
			if decides&commit != 0 {
				st.try("gets Decide(commit)", m.handleCommit, i, run)
			}
			if decides&abort != 0 {
				st.try("gets Decide(abort)", m.handleAbort, i, run)
			}
			if v.Expired && m.evaluateOwnRecovery(m.listAnswers(s), i, run).Expired {
				st.try("gets the answer expired", m.abortOwnVote, i, run)
			}
		}
	}
	for i := range m.Shards {
		st.try("chooses an entry", m.chooseEntry, i, none)
		st.try("changes leader", m.changeLeader, i, none)
		st.try("gets Probe", m.handleProbe, i, none)
		st.try("raises its low watermark", m.raiseLowWatermark, i, none)
		st.try("forgets", m.forgetRecord, i, none)
	}
	if m.Retention {
		st.try("ends retention", m.endRetention, firstParticipant, none)
		st.try("client acknowledges", m.acknowledgeOutcome, none, none)
	}
}

// visitFairSteps enumerates the subset of transitions that is guaranteed once faults stop: those
// that a live process retries, given current answers only. The client has gone. With dead == none
// the coordinators have crashed too; otherwise they are alive and that shard is silent forever.
func (m *Model) visitFairSteps(s *State, dead int, visit func(Step, *State)) {
	st := m.newStepper(s, visit)
	var answers [maxShards]AnswerSet
	for i := range m.Shards {
		if i != dead {
			answers[i] = m.readVisible(&s.Shards[i]).toAnswer()
			st.try("chooses an entry", m.chooseEntry, i, none)
		}
	}
	for run, participants := range m.Participants {
		var verdicts [maxShards]Verdict
		var isProbed, isSealed [maxShards]bool
		for _, i := range participants {
			if i == dead || !s.Shards[i].readTail().holdsLocksFor(run) {
				continue
			}
			verdicts[i] = m.evaluateOwnRecovery(answers, i, run)
			for _, peer := range m.listPeers(i, run) {
				isProbed[peer], isSealed[peer] = true, isSealed[peer] || verdicts[i].CanSeal
			}
		}
		if dead != none {
			st.try("coordinator gets the forward, sends Prepares", m.sendRemainingPrepares, none, run)
			st.try("coordinator times out, sends Revoke", m.sendRevoke, none, run)
			st.try("coordinator learns the outcome", m.concludeFrom(answers), none, run)
		}
		for _, i := range participants {
			if i == dead {
				continue
			}
			if dead != none {
				st.try("gets the coordinator's Decide", m.deliverDecide, i, run)
				if s.Runs[run].RevokeSent && s.Runs[run].Decision == 0 {
					st.try("gets Revoke", m.handleRevoke, i, run)
				}
			}
			if isProbed[i] {
				st.try("gets Probe", m.handleProbe, i, none)
			}
			if isSealed[i] {
				st.try("gets Seal", m.handleSeal, i, run)
			}
			v := verdicts[i] // a participant relies only on its own recovery for the outcome
			if m.listDecides(v)&commit != 0 {
				st.try("gets Decide(commit)", m.handleCommit, i, run)
			}
			if m.listDecides(v)&abort != 0 {
				st.try("gets Decide(abort)", m.handleAbort, i, run)
			}
			if v.Expired {
				st.try("gets the answer expired", m.abortOwnVote, i, run)
			}
		}
	}
}
