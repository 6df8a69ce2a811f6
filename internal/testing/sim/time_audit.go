package sim

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// timeAudit checks rules H1 to H4 on the final logs. Servers' clocks agree so closely that a client
// rarely sees the effect of a wrong time, so the audit compares the times themselves.
type timeAudit struct {
	closings []observedClosing
	// lastCommits has the last attempt that was acknowledged to each client, by client number.
	lastCommits map[int]wire.AttemptID
	// predecessors has, for each attempt, its client's last commit at the time it was sent.
	predecessors map[wire.AttemptID]wire.AttemptID
	commits      []timedCommit
}

// observedClosing states that each vote after tip has a microsecond of at least minMicroseconds, and a higher
// time than the commit of predecessor.
type observedClosing struct {
	shard           uint32
	tip             logPosition
	minMicroseconds uint64
	predecessor     wire.AttemptID
}

// timedCommit is one shard's vote for an attempt that has committed.
type timedCommit struct {
	id                   wire.AttemptID
	voteTime, commitTime committime.Time
}

type timedVote struct {
	position logPosition
	time     committime.Time
}

func (p logPosition) isAfter(other logPosition) bool {
	return other.ballot.Less(p.ballot) || other.ballot == p.ballot && other.index < p.index
}

func (s *simulation) recordClosing(number uint32, minMicroseconds uint64, predecessor wire.AttemptID) {
	s.times.closings = append(s.times.closings, observedClosing{number, s.logs[number].tip, minMicroseconds, predecessor})
}

// recordResolvedTimes takes each batch between servers.
func (s *simulation) recordResolvedTimes(batch *wire.PeerBatch) {
	pushes := slices.Clone(batch.WatchPushes)
	for _, relayed := range batch.RelayedWatchPushes {
		pushes = append(pushes, relayed.Push)
		s.counters["sim_relayed_watch_pushes"]++
	}
	for _, push := range pushes {
		for i, number := range push.Shards {
			s.recordClosing(number, push.ResolvedTimes[i], wire.AttemptID{})
		}
	}
}

// recordClientOrder takes each request of c that has succeeded, and c's last commit before it was sent.
func (s *simulation) recordClientOrder(c *client, request *wire.Request, response *wire.Response, predecessor wire.AttemptID) {
	a := &s.times
	if commit := request.GetCommit(); commit != nil {
		if a.lastCommits == nil {
			a.lastCommits, a.predecessors = map[int]wire.AttemptID{}, map[wire.AttemptID]wire.AttemptID{}
		}
		id := wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}
		a.lastCommits[c.number], a.predecessors[id] = id, predecessor
	}
	for _, part := range request.GetValidate().GetParts() {
		s.recordClosing(part.Shard, 0, predecessor)
	}
	for _, item := range response.Items {
		if response.IsAtomic {
			directory := keyspace.FindShard(item.Key, uint32(s.config.shardCount))
			s.recordClosing(wire.DecodeLocation(item.Location, directory), 0, predecessor)
		}
	}
	if request.GetSnapshot().GetStep() == wire.SnapshotStep_SNAPSHOT_STEP_BARRIER {
		for number := range uint32(s.config.shardCount) {
			s.recordClosing(number, committime.ToMicroseconds(response.Snapshot.Time)+1, wire.AttemptID{})
		}
	}
}

func (s *simulation) auditTimes() {
	a, votes := &s.times, make([][]timedVote, len(s.logs))
	for number := range s.logs {
		var err error
		if votes[number], err = a.readLog(&s.logs[number]); err != nil {
			s.failf("shard %d: %w", number, err)
			return
		}
	}
	commitTimes, err := a.checkCommitTimes()
	if err == nil {
		err = a.checkClosings(votes, commitTimes)
	}
	if err != nil {
		s.failf("%w", err)
	}
}

// readLog checks H2, adds the commits of tree's final log to a.commits, and returns its votes in log order.
func (a *timeAudit) readLog(tree *logTree) (votes []timedVote, err error) {
	var highest committime.Time
	undecided := map[uint64]*wire.Vote{}
	log, err := tree.listEntries()
	if err != nil {
		return nil, err
	}
	for _, position := range tree.listPositions() {
		data, vote := log[position.index].data, &wire.Vote{}
		decision := &wire.Decision{VoteIndex: position.index}
		switch {
		case participant.DecodeVoteEntry(data, vote):
			if highest != 0 && vote.Time <= committime.RoundUp(highest) {
				return nil, fmt.Errorf("the vote at index %d has the time %d, after an entry with %d", position.index, vote.Time, highest)
			}
			highest, undecided[position.index] = vote.Time, vote
			votes = append(votes, timedVote{position, vote.Time})
			if !vote.Decided {
				continue
			}
			decision.CommitTime = vote.Time
		case data[0] == commitEntry || data[0] == abortEntry:
			if err := decision.UnmarshalVTUnsafe(data[1:]); err != nil {
				return nil, err
			}
		default:
			continue
		}
		if data[0] != abortEntry {
			highest = max(highest, decision.CommitTime)
			a.addCommit(undecided, decision)
		}
		delete(undecided, decision.VoteIndex)
	}
	return votes, nil
}

func (a *timeAudit) addCommit(undecided map[uint64]*wire.Vote, decision *wire.Decision) {
	vote := undecided[decision.VoteIndex]
	id := wire.AttemptID{Time: vote.AttemptTime, Nonce: vote.AttemptNonce}
	a.commits = append(a.commits, timedCommit{id, vote.Time, decision.CommitTime})
	for _, other := range undecided {
		if decision.CommitTime != 0 && slices.Contains(other.Dependencies, decision.VoteIndex) {
			other.Time = max(other.Time, decision.CommitTime+1)
		}
	}
}

// checkCommitTimes checks H1, and H3 for commits.
func (a *timeAudit) checkCommitTimes() (map[wire.AttemptID]committime.Time, error) {
	expected := map[wire.AttemptID]committime.Time{}
	for _, commit := range a.commits {
		expected[commit.id] = max(expected[commit.id], commit.voteTime)
	}
	for _, commit := range a.commits {
		if commit.commitTime != expected[commit.id] {
			return nil, fmt.Errorf("attempt %v has the commit time %d, expected that of its highest vote, %d",
				commit.id, commit.commitTime, expected[commit.id])
		}
		if earlier := expected[a.predecessors[commit.id]]; earlier != 0 && commit.commitTime <= earlier {
			return nil, fmt.Errorf("attempt %v has the commit time %d, although its client had committed at %d",
				commit.id, commit.commitTime, earlier)
		}
	}
	return expected, nil
}

// addCommitTimes must follow auditTimes.
func (a *timeAudit) addCommitTimes(lockPoints map[wire.AttemptID]model.LockPoint) {
	for _, commit := range a.commits {
		if point, found := lockPoints[commit.id]; found {
			point.CommitTime, point.CommitMicrosecond = commit.commitTime, committime.ToMicroseconds(commit.commitTime)
			lockPoints[commit.id] = point
		}
	}
}

// checkClosings checks H4, and H3 for validations.
func (a *timeAudit) checkClosings(votes [][]timedVote, commitTimes map[wire.AttemptID]committime.Time) error {
	for _, closing := range a.closings {
		least := committime.FromMicroseconds(closing.minMicroseconds)
		if earlier := commitTimes[closing.predecessor]; earlier != 0 {
			least = earlier + 1
		}
		shardVotes := votes[closing.shard]
		next := slices.IndexFunc(shardVotes, func(vote timedVote) bool { return vote.position.isAfter(closing.tip) })
		if next >= 0 && shardVotes[next].time < least {
			return fmt.Errorf("the vote at index %d of shard %d has the time %d, although the times below %d were closed",
				shardVotes[next].position.index, closing.shard, shardVotes[next].time, least)
		}
	}
	return nil
}
