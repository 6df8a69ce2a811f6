package status

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOnlyWorkingVotersCountTowardsTolerance(t *testing.T) {
	for name, injectFault := range map[string]func(leader, voter *wire.NodeStatus){
		"suspected by the leader": func(leader, _ *wire.NodeStatus) { leader.SuspectedServers = []uint32{4} },
		"suspects the leader":     func(_, voter *wire.NodeStatus) { voter.SuspectedServers = []uint32{2} },
		"relayed":                 func(leader, _ *wire.NodeStatus) { leader.RelayedServers = []uint32{4} },
		"needs a checkpoint":      func(leader, _ *wire.NodeStatus) { leader.Replicas[1].LaggingVoters = []uint32{4} },
		"damaged":                 func(_, voter *wire.NodeStatus) { voter.Replicas[0].IsDamaged = true },
		"restarted":               func(_, voter *wire.NodeStatus) { voter.Incarnation++ },
		"has no replica":          func(_, voter *wire.NodeStatus) { voter.Replicas = nil },
	} {
		layout, answers := newHealthyCluster()
		answers[1] = Answer{Status: answers[1].Status, Rebalancing: &wire.RebalancingStatus{IsBalanced: true}}
		injectFault(answers[2].Status, answers[4].Status)
		report := Aggregate(layout, answers)
		expectedCritical := []FailureDomain{{"s2", 1}, {"s3", 1}}
		if report.Shards.Degraded != 1 || report.Rebalancing.IsBalanced || report.Tolerance.ServerCount != 0 ||
			!slices.Equal(report.Tolerance.CriticalServers, expectedCritical) {
			t.Errorf("s4 %s:\n%s", name, report.FormatText())
		}
		if report.CheckCanStop("s3") == nil || report.CheckCanStop("s1", "s4") != nil {
			t.Errorf("s4 %s: expected that s1 and s4 can stop, and that s3 cannot", name)
		}
	}
}

// drawCluster returns 7 servers in random zones, some of them down, and shards whose configuration may be joint.
func drawCluster(random *rand.Rand) (*wire.Layout, map[uint32]Answer, [][]*wire.Voter) {
	const serverCount = 7
	layout, answers := &wire.Layout{FaultTolerance: 2}, map[uint32]Answer{}
	for id := uint32(1); id <= serverCount; id++ {
		zone := fmt.Sprint(random.IntN(serverCount))
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: id, Name: fmt.Sprint(id - 1), Zone: zone})
		answers[id] = Answer{Status: &wire.NodeStatus{Server: id}}
	}
	var sides [][]*wire.Voter
	drawSide := func() (voters []*wire.Voter) {
		for _, index := range random.Perm(serverCount)[:layout.CountReplicas()] {
			voters = append(voters, &wire.Voter{Server: uint32(index + 1)})
		}
		sides = append(sides, voters)
		return voters
	}
	for shard := range 1 + random.Uint32N(2) {
		configuration := &wire.Configuration{Voters: drawSide()}
		if random.IntN(2) == 0 {
			configuration.Outgoing = drawSide()
		}
		layout.Shards = append(layout.Shards, &wire.ReplicaSet{})
		for id, answer := range answers {
			replica := &wire.ReplicaStatus{Shard: shard, IsLeader: id == 1, Configuration: configuration}
			answer.Status.Replicas = append(answer.Status.Replicas, replica)
		}
	}
	for range random.IntN(3) {
		delete(answers, 2+random.Uint32N(serverCount-1))
	}
	return layout, answers, sides
}

func TestToleranceEqualsThatOfEverySubsetOfFailures(t *testing.T) {
	for seed := range uint64(300) {
		layout, answers, sides := drawCluster(rand.New(rand.NewPCG(seed, 1)))
		report := Aggregate(layout, answers)
		// findTolerance returns one less than the size of the smallest set of domains whose failure stops a shard.
		findTolerance := func(getDomain func(*wire.ServerInfo) string) int {
			tolerance := len(layout.Servers)
			for failedDomains := uint(1); failedDomains < 1<<len(layout.Servers); failedDomains++ {
				var names []string
				for _, server := range layout.Servers {
					if failedDomains>>(getDomain(server)[0]-'0')&1 == 1 {
						names = append(names, server.Name)
					}
				}
				isFailed := func(voter *wire.Voter) bool {
					return answers[voter.Server].Status == nil ||
						slices.Contains(names, layout.FindServer(voter.Server).Name)
				}
				stopsShard := slices.ContainsFunc(sides, func(voters []*wire.Voter) bool {
					return len(slices.DeleteFunc(slices.Clone(voters), isFailed)) < 3
				})
				if err := report.CheckCanStop(names...); (err != nil) != stopsShard {
					t.Fatalf("seed %d: CheckCanStop(%q) = %v, but a shard stops: %t", seed, names, err, stopsShard)
				}
				if stopsShard {
					tolerance = min(tolerance, bits.OnesCount(failedDomains)-1)
				}
			}
			return tolerance
		}
		serverCount, zoneCount := findTolerance((*wire.ServerInfo).GetName), findTolerance((*wire.ServerInfo).GetZone)
		if report.Tolerance.ServerCount != serverCount || report.Tolerance.ZoneCount != zoneCount {
			t.Fatalf("seed %d: got %+v, expected %d servers and %d zones",
				seed, report.Tolerance, serverCount, zoneCount)
		}
	}
}
