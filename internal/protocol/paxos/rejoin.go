package paxos

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Only the logs and tombstones of its servers keep a former replica set from electing a leader, and a process
// cannot know whether its disk has lost them. So it rejoins every shard of the cluster: as a voter, or by syncing a
// chosen position from the shard's leader, before which it supports no candidate (S13).
//
// spec/membership/position.go is the model.

// positionRequestTimeout is how long a process waits before it asks the same leader again.
const positionRequestTimeout = 250 * time.Millisecond

// maxLogIncarnationCount bounds shardRejoin.logIncarnations. A replica counts as empty for a dropped one.
const maxLogIncarnationCount = 64

// rejoinTable is a Host's progress in rejoining. A running executor changes only the elements of its own shards.
type rejoinTable struct {
	rejoins          []shardRejoin // by shard
	unjoinedShards   []uint32      // may also have shards that were rejoined since the last tick
	positionSequence uint64        // the write-ahead log batch with the last position
	rejoinStart      time.Duration
}

type shardRejoin struct {
	chosenPosition     position // the highest that any process on this disk has learned
	isConfirmed        bool     // a process on this disk has learned one that ended its rejoining
	hasLostLog         bool     // see recordLostLog
	logIncarnations    []uint64 // see recordLogIncarnation; replaced, never changed
	hasPosition        bool     // this process has learned one
	hasStartedEmpty    bool     // this process has started without a log of the shard
	configurationIndex uint64   // the highest of a chosen configuration that a leader has reported

	requestedLeader uint32
	requestedAt     time.Duration
}

// isMarkedEmpty reports whether the server is known to have lost the shard's log, and no process has rejoined since.
func (s *shardRejoin) isMarkedEmpty() bool { return s.hasLostLog && !s.isConfirmed }

// needsPosition reports whether the disk has a record that only a position ends.
func (s *shardRejoin) needsPosition() bool { return s.isMarkedEmpty() || len(s.logIncarnations) > 0 }

// startRejoining follows the replay.
func (h *Host) startRejoining() {
	h.rejoinStart = h.process.Now
	for shard, r := range h.replicas {
		h.unjoinedShards = append(h.unjoinedShards, uint32(shard))
		h.rejoins[shard].hasStartedEmpty = r == nil || r.log.getLastIndex() == 0
	}
}

// hasRejoined does not wait for the sync of a position.
func (h *Host) hasRejoined(shard uint32) bool {
	r := h.replicas[shard]
	return h.rejoins[shard].hasPosition || r != nil && r.IsVoter() && !h.rejoins[shard].needsPosition()
}

// CountUnjoinedShards returns the number of shards in which this process has neither become a voter nor synced a
// chosen position. Until it is 0, a server that has lost disk state counts towards the fault bound. awaitedCount is the
// number of those that keep the server from being ready.
func (h *Host) CountUnjoinedShards() (count, awaitedCount int) {
	for _, shard := range h.unjoinedShards {
		if h.hasRejoined(shard) {
			continue
		}
		if count++; h.isRejoinAwaited(shard) {
			awaitedCount++
		}
	}
	if h.syncedSequence < h.positionSequence {
		return max(count, 1), max(awaitedCount, 1)
	}
	return count, awaitedCount
}

// isRejoinAwaited exempts a shard without a leader, unless the disk has no record of it:
// after a power cut, one such shard would leave no server ready.
func (h *Host) isRejoinAwaited(shard uint32) bool {
	rejoin := &h.rejoins[shard]
	isUnknown := rejoin.hasStartedEmpty && rejoin.chosenPosition.index == 0 || rejoin.isMarkedEmpty()
	return isUnknown || h.owner.FindLeader(shard) != 0 || h.process.Now < h.rejoinStart+timeouts.Outage
}

func (h *Host) isDesired(shard uint32) bool {
	return slices.Contains(h.process.Layout.Shards[shard].Servers, h.process.Server)
}

// requestPositions skips the shards that the layout gives this server, because it is about to vote in them.
func (h *Host) requestPositions() {
	h.unjoinedShards = slices.DeleteFunc(h.unjoinedShards, func(shard uint32) bool {
		if r := h.replicas[shard]; h.rejoins[shard].needsPosition() && r != nil && r.IsVoter() && !r.isInstalling {
			h.storePosition(shard, position{r.log.getBallot(r.appliedIndex), r.appliedIndex})
		}
		h.rejoins[shard].hasStartedEmpty = h.rejoins[shard].hasStartedEmpty && !h.hasRejoined(shard)
		return h.hasRejoined(shard)
	})
	for _, shard := range h.unjoinedShards {
		if h.isDesired(shard) {
			continue
		}
		rejoin, leader := &h.rejoins[shard], h.owner.FindLeader(shard)
		if leader == 0 || leader == rejoin.requestedLeader && h.process.Now-rejoin.requestedAt < positionRequestTimeout {
			continue
		}
		rejoin.requestedLeader, rejoin.requestedAt = leader, h.process.Now
		batch := h.links.Send(leader)
		batch.Elections = append(batch.Elections, &wire.Election{
			Shard: shard, Kind: wire.ElectionKind_ELECTION_KIND_POSITION_REQUEST,
			Ballot: &wire.Ballot{Incarnation: h.process.Incarnation}, LastBallot: &wire.Ballot{},
		})
	}
}

// handlePositionRequest confirms the ballot, so that the position covers every configuration that was chosen before the
// requesting process started. A member gets no position: it may have acknowledged later entries, and has to become a voter.
func (r *Replica) handlePositionRequest(from uint32, request *wire.Election) {
	if !r.IsServing() {
		return
	}
	requester := DecodeBallot(request.Ballot)
	r.startConfirmation(0, false, func(isConfirmed bool) {
		last := r.log.getLastConfiguration()
		if isConfirmed && last.index <= r.appliedIndex && !slices.Contains(listServers(last.Configuration), from) {
			r.sendElection(from, &wire.Election{
				Shard: r.shard, Kind: wire.ElectionKind_ELECTION_KIND_POSITION_REPLY, Ballot: requester.Encode(),
				LastIndex: r.appliedIndex, LastBallot: r.log.getBallot(r.appliedIndex).Encode(),
			})
		}
	})
}

func (h *Host) handlePositionReply(reply *wire.Election) {
	if reply.Ballot.GetIncarnation() == h.process.Incarnation && !h.rejoins[reply.Shard].hasPosition {
		h.storePosition(reply.Shard, position{DecodeBallot(reply.LastBallot), reply.LastIndex})
	}
}

func (h *Host) storePosition(shard uint32, chosen position) {
	learned := &wire.ChosenPosition{Shard: shard, Index: chosen.index, Ballot: chosen.ballot.Encode()}
	h.RestorePositions([]*wire.ChosenPosition{learned})
	executor := h.Executors[h.executorSet.GetIndex(shard)]
	executor.positions, h.positionSequence = append(executor.positions, learned), h.issuedSequence+1
	h.rejoins[shard].hasPosition, h.rejoins[shard].hasStartedEmpty = true, false
}

// recordLogIncarnation precedes a process's first acknowledgement. A log that began empty may be that of a new server,
// or that of a superseded leader who never knew the server as a voter. Only a later configuration tells which, so the
// replica reports the processes that have written the log, and counts as empty where a configuration names another.
func (r *Replica) recordLogIncarnation() {
	rejoin, incarnation := &r.host.rejoins[r.shard], r.executor.Process.Incarnation
	hasBegunEmpty := rejoin.hasStartedEmpty || len(rejoin.logIncarnations) > 0
	if hasBegunEmpty && !rejoin.isConfirmed && !slices.Contains(rejoin.logIncarnations, incarnation) {
		record := &wire.ChosenPosition{Shard: r.shard, LogIncarnations: []uint64{incarnation}}
		r.host.RestorePositions([]*wire.ChosenPosition{record})
		r.executor.positions = append(r.executor.positions, record)
	}
}

// recordLostLog follows each new last configuration. If that names another process of a server that has started
// empty, the server has lost its log. The record is synced no later than the configuration, so that the replica still counts as
// empty after a restart. A new server gets no such record: a move to F+1 of them must survive a power cut.
func (r *Replica) recordLostLog() {
	rejoin, self := &r.host.rejoins[r.shard], r.executor.Process
	if !rejoin.hasStartedEmpty || rejoin.hasLostLog {
		return
	}
	last := r.log.getLastConfiguration()
	rejoin.hasLostLog = slices.ContainsFunc(slices.Concat(last.GetVoters(), last.GetOutgoing()), func(voter *wire.Voter) bool {
		return voter.Server == self.Server && voter.Incarnation != self.Incarnation
	})
	if rejoin.hasLostLog {
		r.executor.positions = append(r.executor.positions, &wire.ChosenPosition{Shard: r.shard, HasLostLog: true})
	}
}

// RestorePositions raises the chosen positions.
func (h *Host) RestorePositions(positions []*wire.ChosenPosition) {
	for _, saved := range positions {
		rejoin := &h.rejoins[saved.Shard]
		known, restored := &rejoin.chosenPosition, position{DecodeBallot(saved.Ballot), saved.Index}
		if known.isBefore(restored) {
			*known = restored
		}
		rejoin.isConfirmed = rejoin.isConfirmed || saved.Index > 0 && !saved.IsUnconfirmed
		rejoin.hasLostLog = rejoin.hasLostLog || saved.HasLostLog
		for _, incarnation := range saved.LogIncarnations {
			if kept := rejoin.logIncarnations; !slices.Contains(kept, incarnation) {
				rejoin.logIncarnations = slices.Concat(kept[max(len(kept)+1-maxLogIncarnationCount, 0):], []uint64{incarnation})
			}
		}
		if rejoin.isConfirmed {
			rejoin.logIncarnations = nil
		}
	}
}

// CapturePositions returns the chosen positions, which a checkpoint must store.
func (h *Host) CapturePositions() []*wire.ChosenPosition {
	positions := make([]*wire.ChosenPosition, 0, len(h.rejoins))
	messages, ballots := make([]wire.ChosenPosition, len(h.rejoins)), make([]wire.Ballot, len(h.rejoins)) // a large cluster has thousands
	for shard := range h.rejoins {
		if rejoin := &h.rejoins[shard]; rejoin.chosenPosition.index > 0 || rejoin.needsPosition() {
			ballots[shard] = wire.Ballot{Round: rejoin.chosenPosition.ballot.Round, Incarnation: rejoin.chosenPosition.ballot.Incarnation}
			messages[shard] = wire.ChosenPosition{
				Shard: uint32(shard), Index: rejoin.chosenPosition.index, Ballot: &ballots[shard],
				IsUnconfirmed: !rejoin.isConfirmed, HasLostLog: rejoin.isMarkedEmpty(), LogIncarnations: rejoin.logIncarnations,
			}
			positions = append(positions, &messages[shard])
		}
	}
	return positions
}

func (r *Replica) recordConfigurationIndex(index uint64) {
	rejoin := &r.host.rejoins[r.shard]
	rejoin.configurationIndex = max(rejoin.configurationIndex, index)
}

// HasMissedConfiguration reports whether a configuration is chosen that the replica has not applied. IsVoter may then be
// out of date: a clone of this server may have replaced this process.
func (r *Replica) HasMissedConfiguration() bool {
	return r.appliedIndex < r.host.rejoins[r.shard].configurationIndex
}

func (r *Replica) getLogIncarnations() []uint64 { return r.host.rejoins[r.shard].logIncarnations }

func (r *Replica) getChosenPosition() position { return r.host.rejoins[r.shard].chosenPosition }

// isSuperseded reports whether the log of the candidate that sent request lacks an entry that is known to be chosen.
func (r *Replica) isSuperseded(request *wire.Election) bool {
	return position{DecodeBallot(request.LastBallot), request.LastIndex}.isBefore(r.getChosenPosition())
}

// countsAsEmpty reports whether the replica has no log, or has not rejoined since it had none. The
// log that it has received meanwhile may be that of a superseded leader (S12).
func (r *Replica) countsAsEmpty() bool {
	rejoin := &r.host.rejoins[r.shard]
	return r.log.getLastIndex() == 0 || rejoin.hasStartedEmpty || rejoin.isMarkedEmpty()
}
