package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ShardState is the condition of a shard that is not healthy.
type ShardState string

// The shard states.
const (
	ShardDegraded    ShardState = "degraded"    // serves, but lacks a voter
	ShardUnavailable ShardState = "unavailable" // has no leader, or its leader has no quorum
)

const (
	stalledDiskRemedy = "Repair or replace the disk of %s."
	certificateRemedy = "Renew the certificate of %s."
)

// Shards counts the shards in each state.
type Shards struct {
	Total       int       `json:"total"`
	Healthy     int       `json:"healthy"`
	Degraded    int       `json:"degraded"`
	Unavailable int       `json:"unavailable"`
	Electing    int       `json:"electing"` // those of Unavailable that have the servers to elect a leader
	Problems    []Problem `json:"problems"` // unavailable first
}

// Problem is a group of shards that wait for the same servers.
type Problem struct {
	State      ShardState `json:"state"`
	Shards     []uint32   `json:"shards"`
	WaitingFor []string   `json:"waiting_for"`
	Remedy     string     `json:"remedy"`
	IsElecting bool       `json:"is_electing"`

	isUnreadable    bool // every replica is damaged
	hasLostMajority bool // see shardview.Shard.HasLostMajority
}

// missingVoter is a server that a shard lacks, and why.
type missingVoter struct {
	server uint32
	state  shardview.VoterState
}

// findMissingVoters returns the servers that shard lacks, in ascending order.
func findMissingVoters(layout *wire.Layout, shard shardview.Shard, answers map[uint32]Answer) (missing []missingVoter) {
	if shard.Leader != 0 {
		for _, voter := range shard.ListVoters() {
			state := shard.GetVoterState(voter)
			if state == shardview.Partitioned {
				missing = append(missing, explainMissingLink(shard.Leader, voter.Server, answers))
			} else if state != shardview.Working {
				missing = append(missing, missingVoter{voter.Server, state})
			}
		}
	} else {
		missing = findAwaitedVoters(shard, answers)
		isRemoved := func(voter missingVoter) bool { return layout.IsRemoved(voter.server) }
		if slices.ContainsFunc(missing, isRemoved) { // the configuration may be stale, and a desired server have a later one
			for _, server := range shard.Desired {
				if answers[server].Status == nil {
					missing = append(missing, missingVoter{server, shardview.Down})
				}
			}
		}
		missing = slices.DeleteFunc(missing, isRemoved)
	}
	slices.SortStableFunc(missing, func(a, b missingVoter) int { return cmp.Compare(a.server, b.server) })
	return slices.CompactFunc(missing, func(a, b missingVoter) bool { return a.server == b.server })
}

// findAwaitedVoters returns the servers of a shard without a leader that are down or stalled, followed by those
// that one of its replicas cannot reach.
func findAwaitedVoters(shard shardview.Shard, answers map[uint32]Answer) (awaited []missingVoter) {
	servers := shardview.ListServers(shard.ListVoters())
	if len(servers) == 0 {
		servers = shard.Desired
	}
	for _, server := range servers {
		if answers[server].Status == nil {
			awaited = append(awaited, missingVoter{server, shardview.Down})
		} else if answers[server].Status.GetDiskStallTime() != 0 {
			awaited = append(awaited, missingVoter{server, shardview.Stalled})
		}
	}
	for index, replica := range shard.Replicas {
		for _, server := range replica.WaitingFor {
			if answers[server].Status != nil {
				awaited = append(awaited, explainMissingLink(shard.Holders[index], server, answers))
			} else {
				awaited = append(awaited, missingVoter{server, shardview.Down})
			}
		}
	}
	return awaited
}

// explainMissingLink blames the network for the missing link between observer and voter, unless one has only just started.
func explainMissingLink(observer, voter uint32, answers map[uint32]Answer) missingVoter {
	for _, server := range []uint32{voter, observer} {
		if answers[server].Status.IsConnecting() {
			return missingVoter{server, shardview.CatchingUp}
		}
	}
	return missingVoter{voter, shardview.Partitioned}
}

func (r *Report) summarizeShards(answers map[uint32]Answer) Shards {
	shards := Shards{Total: len(r.shards), Problems: []Problem{}}
	problemIndexes := map[string]int{}
	for number, shard := range r.shards {
		missing, state := findMissingVoters(r.layout, shard, answers), ShardDegraded
		switch {
		case !shard.IsServing():
			shards.Unavailable++
			state = ShardUnavailable
			if shard.IsElecting() {
				shards.Electing++
			}
		case len(missing) > 0:
			shards.Degraded++
		default:
			shards.Healthy++
			continue
		}
		hasLostMajority := shard.HasLostMajority()
		key := fmt.Sprint(state, missing, shard.IsElecting(), hasLostMajority)
		if _, found := problemIndexes[key]; !found {
			problemIndexes[key] = len(shards.Problems)
			shards.Problems = append(shards.Problems, Problem{
				State:           state,
				WaitingFor:      r.filterNames(missing, func(missingVoter) bool { return true }),
				Remedy:          r.describeRemedy(missing, hasLostMajority),
				hasLostMajority: hasLostMajority,
				IsElecting:      shard.IsElecting(),
				isUnreadable:    r.isEveryCopyDamaged(missing),
			})
		}
		problem := &shards.Problems[problemIndexes[key]]
		problem.Shards = append(problem.Shards, uint32(number))
	}
	slices.SortStableFunc(shards.Problems, func(a, b Problem) int { return cmp.Compare(b.State, a.State) })
	return shards
}

// filterNames returns the server names of the voters that isSelected accepts.
func (r *Report) filterNames(voters []missingVoter, isSelected func(missingVoter) bool) []string {
	var ids []uint32
	for _, voter := range voters {
		if isSelected(voter) {
			ids = append(ids, voter.server)
		}
	}
	return getServerNames(r.layout, ids)
}

func (r *Report) isEveryCopyDamaged(missing []missingVoter) bool {
	isDamaged := func(voter missingVoter) bool {
		return voter.state == shardview.Damaged && !r.layout.IsForgotten(voter.server)
	}
	return len(r.filterNames(missing, isDamaged)) > 2*int(r.FaultTolerance)
}

// describeRemedy has a sentence for each reason for which a shard lacks voters.
func (r *Report) describeRemedy(missing []missingVoter, hasLostMajority bool) string {
	var sentences []string
	addSentence := func(isSelected func(missingVoter) bool, format string) {
		if names := r.filterNames(missing, isSelected); len(names) > 0 {
			sentences = append(sentences, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	isForgotten := func(voter missingVoter) bool { return r.layout.IsForgotten(voter.server) }
	hasState := func(state shardview.VoterState) func(missingVoter) bool {
		return func(voter missingVoter) bool { return voter.state == state && !isForgotten(voter) }
	}
	hasInvalidCertificate := func(voter missingVoter) bool { return r.hasInvalidCertificate[voter.server] }
	isDown := hasState(shardview.Down)
	addSentence(func(voter missingVoter) bool { return isDown(voter) && !hasInvalidCertificate(voter) }, "Start or reconnect %s.")
	addSentence(hasInvalidCertificate, certificateRemedy)
	addSentence(hasState(shardview.Partitioned),
		"Check the network between the replicas: %s cannot be reached from all of them.")
	addSentence(hasState(shardview.Stalled), stalledDiskRemedy)
	addSentence(hasState(shardview.Relayed), "Check the network: some replicas reach %s only through other servers.")
	if isDamaged := hasState(shardview.Damaged); r.isEveryCopyDamaged(missing) {
		addSentence(isDamaged, "Every copy is damaged (%s), so some objects are unreadable. Restore a backup.")
	} else {
		addSentence(isDamaged, "The copy on %s is damaged, and is repaired from an intact one; check the disk.")
	}
	addSentence(hasState(shardview.CatchingUp), "Wait for %s to catch up.")
	if countMissingServers(r.layout) > 0 {
		addSentence(isForgotten, "Too few servers remain to replace %s: add a server with `qgraph server --join`.")
	} else {
		addSentence(isForgotten, "Run "+cmdline.FormatInline("cluster wait")+" to follow the replacement of %s.")
	}
	if hasLostMajority {
		sentences = append(sentences, r.describeLostMajority())
	}
	return cmp.Or(strings.Join(sentences, " "), "Wait for the election.")
}

func (r *Report) describeLostMajority() string {
	return fmt.Sprintf("More than %d replicas have started without their data. If no leader is elected, restore a backup.", r.FaultTolerance)
}
