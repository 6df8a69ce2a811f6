package sim

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// lockPointClock stamps the log entries, from which findLockPoints derives a serial order for the model.
type lockPointClock struct {
	lastRank uint64
	// cuts has the commit times at which snapshots were taken.
	cuts []uint64
}

// takeLockPoint returns the current instant, with a higher rank than every earlier one.
func (s *simulation) takeLockPoint() model.LockPoint {
	const rankStep = 1 << 32 // leaves room for the lock points that are moved
	s.lockPoints.lastRank += rankStep
	return model.LockPoint{Time: s.now, Rank: s.lockPoints.lastRank}
}

// recordCut takes each request of a client.
func (c *lockPointClock) recordCut(request *wire.Request) {
	if cut := request.GetSnapshot().GetCut(); cut != 0 && !slices.Contains(c.cuts, cut) {
		c.cuts = append(c.cuts, cut)
	}
}

// orderVotesAtCuts moves each vote of a snapshot before the first vote that is not in it. An executor may hand a vote to
// the log a flush after it took the locks, and by then the snapshot's barrier may have ended on another server.
func (c *lockPointClock) orderVotesAtCuts(finalLogs []*shardAudit) {
	// Moved votes keep their order, in the ranks from rankOffset below the first later vote.
	const rankOffset, rankDivisor = 1 << 28, 1 << 20
	var votes []*auditedVote
	for _, audit := range finalLogs {
		votes = append(votes, audit.votes...)
	}
	slices.Sort(c.cuts)
	for _, cut := range slices.Backward(c.cuts) {
		firstLater := model.LockPoint{Rank: math.MaxUint64}
		for _, v := range votes {
			if v.Time > cut && v.loggedAt.Rank < firstLater.Rank {
				firstLater = v.loggedAt
			}
		}
		for _, v := range votes {
			if v.Time <= cut && v.loggedAt.Rank > firstLater.Rank {
				rank := firstLater.Rank - rankOffset + (v.loggedAt.Rank-firstLater.Rank)/rankDivisor
				v.loggedAt = model.LockPoint{Time: firstLater.Time, Rank: rank}
			}
		}
	}
}

// findLockPoints returns the lock point of each committed attempt: when its last vote was first logged or, if that
// is later, just after the lock point of an attempt that one of its votes depends on. Locks are held from the vote
// to the decision (S2), so these instants are a serial order.
func (c *lockPointClock) findLockPoints(finalLogs []*shardAudit) map[wire.AttemptID]model.LockPoint {
	c.orderVotesAtCuts(finalLogs)
	type dependency struct{ earlier, later wire.AttemptID }
	var dependencies []dependency
	points := map[wire.AttemptID]model.LockPoint{}
	for _, audit := range finalLogs {
		attemptsByIndex := map[uint64]wire.AttemptID{}
		for _, v := range audit.votes {
			if v.decision != commitEntry {
				continue
			}
			id := v.getAttemptID()
			if attemptsByIndex[v.index] = id; v.loggedAt.Rank > points[id].Rank {
				points[id] = v.loggedAt
			}
			for _, index := range v.Dependencies {
				dependencies = append(dependencies, dependency{attemptsByIndex[index], id})
			}
		}
	}
	// Without a cycle, each pass settles at least one dependency. The model rejects the reads of a cycle.
	for pass, isSettled := 0, false; !isSettled && pass < len(dependencies); pass++ {
		isSettled = true
		for _, d := range dependencies {
			if earlier := points[d.earlier]; points[d.later].Rank <= earlier.Rank {
				points[d.later], isSettled = model.LockPoint{Time: earlier.Time, Rank: earlier.Rank + 1}, false
			}
		}
	}
	return points
}
