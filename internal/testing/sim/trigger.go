package sim

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// protocolStep recognizes one step of a protocol by its message.
type protocolStep struct {
	name    string
	matches func(*wire.PeerBatch) bool
}

func decodeMessages(batch *wire.PeerBatch) *wire.Messages {
	messages := &wire.Messages{}
	if err := messages.UnmarshalVTUnsafe(batch.Messages); err != nil {
		panic(err)
	}
	return messages
}

func matchDecisionRequest(kind wire.DecisionRequestKind) func(*wire.PeerBatch) bool {
	return func(batch *wire.PeerBatch) bool {
		return slices.ContainsFunc(decodeMessages(batch).DecisionRequests, func(decisionRequest *wire.DecisionRequest) bool { return decisionRequest.Kind == kind })
	}
}

func matchElection(kind wire.ElectionKind) func(*wire.PeerBatch) bool {
	return func(batch *wire.PeerBatch) bool {
		return slices.ContainsFunc(batch.Elections, func(election *wire.Election) bool { return election.Kind == kind })
	}
}

func matchConfiguration(isJoint bool) func(*wire.PeerBatch) bool {
	return func(batch *wire.PeerBatch) bool {
		for _, accept := range decodeMessages(batch).Accepts {
			for _, entry := range accept.Entries {
				configuration := &wire.Configuration{}
				if entry[0] == configurationEntry && wire.Decode(entry[1:], configuration) == nil && isJoint == (len(configuration.Outgoing) > 0) {
					return true
				}
			}
		}
		return false
	}
}

var (
	// replyStep is the session server's answer to a commit, which is no PeerBatch.
	replyStep = protocolStep{"reply", func(*wire.PeerBatch) bool { return false }}

	commitSteps = []protocolStep{
		{"forward", func(batch *wire.PeerBatch) bool { return len(batch.ForwardedCommits) > 0 }},
		{"prepare", func(batch *wire.PeerBatch) bool { return len(decodeMessages(batch).Prepares) > 0 }},
		{"accept", func(batch *wire.PeerBatch) bool {
			return slices.ContainsFunc(decodeMessages(batch).Accepts, func(accept *wire.Accept) bool { return len(accept.Entries) > 0 })
		}},
		{"accepted", func(batch *wire.PeerBatch) bool { return len(decodeMessages(batch).Accepteds) > 0 }},
		{"vote", func(batch *wire.PeerBatch) bool { return len(decodeMessages(batch).VoteReplies) > 0 }},
		{"decide", matchDecisionRequest(wire.DecisionRequestKind_DECISION_REQUEST_KIND_COMMIT)},
		replyStep,
	}
	recoverySteps = []protocolStep{
		{"abort", matchDecisionRequest(wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT)},
		{"probe", matchDecisionRequest(wire.DecisionRequestKind_DECISION_REQUEST_KIND_PROBE)},
		{"seal", matchDecisionRequest(wire.DecisionRequestKind_DECISION_REQUEST_KIND_SEAL)},
		{"revoke", matchDecisionRequest(wire.DecisionRequestKind_DECISION_REQUEST_KIND_REVOKE)},
		{"phase_1a", matchElection(wire.ElectionKind_ELECTION_KIND_PREPARE)},
		{"phase_1b", matchElection(wire.ElectionKind_ELECTION_KIND_PROMISE)},
		{"resign", matchElection(wire.ElectionKind_ELECTION_KIND_RESIGN)},
	}
	moveSteps = []protocolStep{
		{"chunk", func(batch *wire.PeerBatch) bool { return len(batch.CheckpointChunks) > 0 }},
		{"last_chunk", func(batch *wire.PeerBatch) bool {
			return slices.ContainsFunc(batch.CheckpointChunks, func(chunk *wire.CheckpointChunk) bool { return len(chunk.Metadata) > 0 })
		}},
		{"joint", matchConfiguration(true)},
		{"final", matchConfiguration(false)},
		{"retire", matchElection(wire.ElectionKind_ELECTION_KIND_RETIRE)},
	}
	allSteps = slices.Concat(commitSteps, recoverySteps, moveSteps)
)

// trigger injects one fault when a step is next taken.
type trigger struct {
	step protocolStep
	// losesMessage makes the fault precede the step's message instead of following it.
	losesMessage bool
	inject       func(sender, receiver *process) // receiver may be nil
}

// takeTrigger removes and returns the first trigger whose step matches, or nil.
func (s *simulation) takeTrigger(matches func(protocolStep) bool) *trigger {
	index := slices.IndexFunc(s.triggers, func(t *trigger) bool { return matches(t.step) })
	if index < 0 {
		return nil
	}
	t := s.triggers[index]
	s.triggers = slices.Delete(s.triggers, index, index+1)
	s.tracef("fault at step %s", t.step.name)
	s.counters["sim_step_"+t.step.name]++
	return t
}

// fireTrigger runs send, and before or after it the fault of a trigger that matches.
func (s *simulation) fireTrigger(t *trigger, sender, receiver *process, send func()) {
	if t == nil || !t.losesMessage {
		send()
	}
	if t != nil {
		t.inject(sender, receiver)
	}
}

// processFaults are the ways in which a process fails for a while.
var processFaults = []struct {
	name   string
	inject func(s *simulation, p *process, duration time.Duration)
}{
	{"killed", func(s *simulation, p *process, duration time.Duration) { s.killProcess(p, false, duration) }},
	{"powered_off", func(s *simulation, p *process, duration time.Duration) { s.killProcess(p, true, duration) }},
	{"paused", func(_ *simulation, p *process, duration time.Duration) { p.pause(duration) }},
	{"isolated", func(s *simulation, p *process, duration time.Duration) {
		s.partitionServers([]*server{p.server}, false, duration)
	}},
	{"deposed", (*simulation).deposeProcess},
}

// deposeProcess isolates p and resets only its peers' ends of the connections. They fail over at
// once, while p goes on leading until its failure detector times out.
func (s *simulation) deposeProcess(p *process, duration time.Duration) {
	for peer := range s.allProcesses {
		if peer.server != p.server {
			s.runAt(s.getLink(p.server.id, peer.server.id).lastArrival+time.Microsecond, func() { peer.handleReset(p.server.id) })
		}
	}
	s.partitionServers([]*server{p.server}, false, duration)
	for i := range time.Duration(4) {
		s.runAfter(50*time.Millisecond*(i+1), func() { s.startBurst(0.5) })
	}
}

// listCommittingConnections returns the connections that wait for the answer to a commit.
func (s *simulation) listCommittingConnections() (connections []*connection) {
	for _, c := range s.clients {
		if sessionServer := c.findSessionServerConnection(); sessionServer.hasUnansweredCommit() {
			connections = append(connections, sessionServer)
		}
	}
	return connections
}

// armRepeatingTrigger disturbs one step of many commits with short faults, so that Revoke, recovery
// and failover race again and again.
func (s *simulation) armRepeatingTrigger() {
	t := &trigger{step: drawElement(s.random, slices.Concat(commitSteps[1:6], commitSteps[4:6], recoverySteps[1:4])...)}
	remainingCount, kind := 4+s.random.IntN(16), s.random.IntN(4)
	t.inject = func(sender, receiver *process) {
		duration := s.random.drawDuration(5*time.Millisecond, 400*time.Millisecond)
		switch {
		case receiver == nil:
		case kind == 0:
			s.blockLink(sender.server.id, receiver.server.id, duration, true)
		case kind == 1:
			s.deposeProcess(drawElement(s.random, sender, receiver), duration)
		default:
			s.resetLink(sender, receiver)
		}
		s.runAfter(s.random.drawAround(duration), func() {
			if remainingCount--; remainingCount > 0 && s.isInjectingFaults {
				t.losesMessage, s.triggers = s.random.drawBool(0.5), append(s.triggers, t)
				s.startBurst(0.5)
			}
		})
	}
	s.triggers = append(s.triggers, t)
}

func (s *simulation) armRandomTrigger() {
	const maxTriggerCount = 6
	if len(s.triggers) >= maxTriggerCount {
		s.triggers = s.triggers[1:]
	}
	inject := func(sender, receiver *process) {
		fail := func(p *process) {
			if p != nil {
				drawElement(s.random, processFaults...).inject(s, p, s.drawFaultDuration())
			}
		}
		switch s.random.IntN(8) {
		case 0:
			for _, c := range s.listCommittingConnections() {
				fail(c.process)
			}
		case 1:
			s.injectPowerCut()
		case 2, 3:
			fail(receiver)
		case 4:
			fail(receiver)
			fail(sender)
		default:
			fail(sender)
		}
	}
	s.triggers = append(s.triggers, &trigger{drawElement(s.random, allSteps...), s.random.drawBool(0.5), inject})
}
