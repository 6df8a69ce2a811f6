package paxos

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// isQuorumOf restates S11 and S12 for one side of a configuration. members is indexed by server ID - 1.
func isQuorumOf(voters []*wire.Voter, members []*member, replied []uint32) bool {
	var voterCount, lostCount, missingCount int
	for _, voter := range voters {
		m, hasReplied := members[voter.Server-1], slices.Contains(replied, voter.Server)
		isNamed := m.incarnation == voter.Incarnation && m.incarnation != 0 || slices.Contains(m.inherited, voter.Incarnation)
		if hasReplied && isNamed {
			voterCount++
		}
		hasOtherLog := m.logIncarnations != nil && m.logIncarnations[0] != voter.Incarnation
		if m.isForgotten || (m.promisedWithEmptyLog || hasOtherLog) && !isNamed {
			lostCount++
		}
		if !m.isForgotten && (!hasReplied || m.incarnation == 0 || m.incarnation != m.incarnationSetIncarnation) {
			missingCount++
		}
	}
	return 2*voterCount > len(voters) || missingCount == 0 && 2*lostCount < len(voters)
}

func TestQuorumAgreesWithItsRules(t *testing.T) {
	const serverCount = 7
	random, metCount := rand.New(rand.NewPCG(1, 2)), 0
	drawIncarnation := func() uint64 { return []uint64{1, 1, 1, 1, 2, 0}[random.IntN(6)] }
	drawVoters := func(count int) (voters []*wire.Voter) {
		for _, index := range random.Perm(serverCount)[:count] {
			voters = append(voters, &wire.Voter{Server: uint32(index + 1), Incarnation: drawIncarnation()})
		}
		return voters
	}
	const trialCount = 100_000
	for range trialCount {
		size := 1 + 2*random.IntN(3)
		configuration := &wire.Configuration{Voters: drawVoters(size), Outgoing: drawVoters(size * random.IntN(2))}
		var members []*member
		var replies memberSet
		var replied []uint32
		for index := range uint32(serverCount) {
			m := &member{server: index + 1, incarnation: drawIncarnation(), incarnationSetIncarnation: drawIncarnation()}
			m.isForgotten, m.promisedWithEmptyLog = random.IntN(8) == 0, random.IntN(8) == 0
			if members = append(members, m); random.IntN(6) == 0 {
				m.inherited = []uint64{2}
			}
			if random.IntN(8) == 0 {
				m.logIncarnations = []uint64{1}
			}
			if random.IntN(5) > 0 {
				replies, replied = replies|1<<index, append(replied, m.server)
			}
		}
		expected := isQuorumOf(configuration.Voters, members, replied) &&
			(len(configuration.Outgoing) == 0 || isQuorumOf(configuration.Outgoing, members, replied))
		if q := buildQuorum(configuration, members); q.isMet(replies) != expected {
			t.Fatalf("the replies of %v to %v are a quorum: %v, expected %v", replied, configuration, !expected, expected)
		} else if expected {
			metCount++
		}
	}
	if metCount < trialCount/10 || metCount > trialCount*9/10 {
		t.Errorf("%d of %d trials have a quorum, expected both results often", metCount, trialCount)
	}
}
