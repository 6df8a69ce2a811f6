package paxos

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A learner becomes a voter only when it lags by less than this.
const maxLearnerLagBytes = 1 << 20

// reconfigure takes a serving leader's next step towards the layout. Every change of voters takes a
// joint and a final entry, each appended only after the previous configuration is chosen (S13).
func (r *Replica) reconfigure() {
	p, last := r.proposer, r.log.getLastConfiguration()
	if p.phase != phaseServing || last.index > r.appliedIndex {
		return
	}
	if len(last.Outgoing) > 0 {
		r.appendConfiguration(&wire.Configuration{Voters: last.Voters})
		return
	}
	// A joint entry that swaps a clone for a voter that the quorum needs would need both processes.
	if r.updateMembers(); !r.hasLiveQuorum() {
		return
	}
	voters, hasLiveLearner := r.chooseVoters()
	if !slices.Equal(voters, last.Voters) {
		r.executor.Process.Counters.ConfigurationChanges++
		r.appendConfiguration(&wire.Configuration{Voters: voters, Outgoing: last.Voters})
		return
	}
	p.layoutVersion = r.executor.Process.Layout.Version
	p.primaryQuorum = r.findPrimaryQuorum()
	p.isSettled = !r.considerLeadershipTransfer() && !hasLiveLearner
}

func (r *Replica) appendConfiguration(configuration *wire.Configuration) {
	r.Append(r.EncodeEntry(configurationEntry, configuration))
	r.rebuildQuorum()
}

// updateMembers adds the desired servers as learners, and retires those that are neither desired
// nor voters. The last configuration is chosen and final.
func (r *Replica) updateMembers() {
	p, voters, desired := r.proposer, r.log.getLastConfiguration().Voters, r.getDesiredServers()
	memberCount := len(p.members)
	p.members = slices.DeleteFunc(p.members, func(m *member) bool {
		if m.server == r.executor.Process.Server || findVoter(voters, m.server) != nil || slices.Contains(desired, m.server) {
			return false
		}
		m.setInflightBytes(0)
		r.sendRetire(m.server)
		return true
	})
	if len(p.members) < memberCount {
		r.announceRoute()
	}
	for _, server := range desired {
		if m, _ := p.findMember(server); m == nil {
			m = r.newMember(server)
			p.members = append(p.members, m)
			r.startProbing(m, p.publishedIndex)
			r.executor.Links.Ping(server)
		}
	}
	r.rebuildQuorum()
}

// isCaughtUp reports whether m has acknowledged, in this ballot, a log that includes the last
// configuration entry (S13), and is close to the log's end.
func (r *Replica) isCaughtUp(m *member) bool {
	return r.executor.Links.IsAlive(m.server) && !m.isProbing &&
		m.matchIndex >= max(r.proposer.firstIndex, r.log.getLastConfiguration().index, r.log.baseIndex) &&
		r.log.countBytes(min(m.matchIndex, r.appliedIndex), r.appliedIndex) < maxLearnerLagBytes
}

// chooseVoters swaps in the learners that have caught up, and reports whether a live one has not.
func (r *Replica) chooseVoters() (voters []*wire.Voter, hasLiveLearner bool) {
	links, desired := r.executor.Links, r.getDesiredServers()
	voters = slices.Clone(r.log.getLastConfiguration().Voters)
	for _, m := range r.proposer.members {
		index := slices.IndexFunc(voters, func(v *wire.Voter) bool { return v.Server == m.server })
		if index >= 0 && voters[index].Incarnation == m.incarnation || !links.IsAlive(m.server) {
			continue
		}
		if r.executor.Process.Layout.IsForgotten(m.server) {
			continue
		}
		if index < 0 && slices.Contains(desired, m.server) {
			index = r.chooseOutgoingVoter(voters, m.server)
		}
		if index >= 0 && r.isCaughtUp(m) {
			voters[index] = &wire.Voter{Server: m.server, Incarnation: m.incarnation}
		} else if index >= 0 {
			hasLiveLearner = true
		}
	}
	return voters, hasLiveLearner
}

// chooseOutgoingVoter returns the index of a voter that the layout removes, a dead one if possible. It is in the zone
// of learner if that zone has all its desired voters already, so no zone has more during a move than before or after.
func (r *Replica) chooseOutgoingVoter(voters []*wire.Voter, learner uint32) int {
	layout, desired := r.executor.Process.Layout, r.getDesiredServers()
	isInZone := func(server uint32) bool {
		return layout.FindServer(server).GetZone() == layout.FindServer(learner).GetZone()
	}
	vacancyCount := 0
	for _, server := range desired {
		if isInZone(server) {
			vacancyCount++
		}
	}
	for _, voter := range voters {
		if isInZone(voter.Server) {
			vacancyCount--
		}
	}
	outgoing := -1
	for i, voter := range voters {
		isCandidate := !slices.Contains(desired, voter.Server) && (vacancyCount > 0 || isInZone(voter.Server))
		if isCandidate && (outgoing < 0 || !r.executor.Links.IsAlive(voter.Server)) {
			outgoing = i
		}
	}
	return outgoing
}
