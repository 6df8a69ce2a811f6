package paxos

import (
	"math/bits"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// memberSet has one bit per element of proposer.members.
type memberSet uint64

// quorum decides whether a set of replies suffices, in phase 1 and in phase 2. Under a joint
// configuration it needs both sides (S13).
type quorum struct {
	sides     [2]quorumSide
	sideCount int
}

type quorumSide struct {
	faultTolerance int
	voters         memberSet // members whose own or inherited incarnation the configuration names (S11)
	// For the unanimous restart quorum (S12): a reply from the incarnation set's incarnation on every required server.
	required                   memberSet
	isUnanimousRestartPossible bool
}

// buildQuorum assumes that each member replies as its current incarnation.
func buildQuorum(configuration *wire.Configuration, members []*member) quorum {
	var q quorum
	for _, voters := range [][]*wire.Voter{configuration.Voters, configuration.Outgoing} {
		if len(voters) > 0 {
			q.sides[q.sideCount] = buildQuorumSide(voters, members)
			q.sideCount++
		}
	}
	return q
}

func buildQuorumSide(voters []*wire.Voter, members []*member) quorumSide {
	side := quorumSide{faultTolerance: len(voters) / 2, isUnanimousRestartPossible: true}
	lostCount := 0
	for _, voter := range voters {
		index := slices.IndexFunc(members, func(m *member) bool { return m.server == voter.Server })
		m := members[index]
		isVoter := m.incarnation != 0 && m.incarnation == voter.Incarnation || slices.Contains(m.inherited, voter.Incarnation)
		if isVoter {
			side.voters |= 1 << index
		}
		if m.isForgotten || (m.promisedWithEmptyLog || voter.IsLogLost(m.logIncarnations)) && !isVoter {
			lostCount++
		}
		if !m.isForgotten {
			side.required |= 1 << index
			side.isUnanimousRestartPossible = side.isUnanimousRestartPossible && m.incarnation != 0 && m.incarnation == m.incarnationSetIncarnation
		}
	}
	side.isUnanimousRestartPossible = side.isUnanimousRestartPossible && lostCount <= side.faultTolerance
	return side
}

func (s *quorumSide) hasMajority(replies memberSet) bool {
	return bits.OnesCount64(uint64(replies&s.voters)) > s.faultTolerance
}

func (q *quorum) isMet(replies memberSet) bool {
	for i := range q.sideCount {
		s := &q.sides[i]
		if !s.hasMajority(replies) && (!s.isUnanimousRestartPossible || s.required&^replies != 0) {
			return false
		}
	}
	return true
}

func findVoter(voters []*wire.Voter, server uint32) *wire.Voter {
	for _, voter := range voters {
		if voter.Server == server {
			return voter
		}
	}
	return nil
}

// listServers returns the servers on either side of configuration, which may be nil.
func listServers(configuration *wire.Configuration) []uint32 {
	var servers []uint32
	for _, voter := range slices.Concat(configuration.GetVoters(), configuration.GetOutgoing()) {
		if !slices.Contains(servers, voter.Server) {
			servers = append(servers, voter.Server)
		}
	}
	return servers
}
