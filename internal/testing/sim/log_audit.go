package sim

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/paxos"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// The log audit rebuilds each shard's whole log from the write-ahead logs and checks rules S2, S4
// and S6 on it. It finds a broken rule even if no client happened to see the consequence.

// The first byte of a log entry, which is part of the disk format; see packages paxos and shard.
const (
	configurationEntry = 1 + iota
	voteEntry
	commitEntry
	abortEntry
	sealEntry
	lowWatermarkEntry
	digestEntry
	decidedVoteEntry
	catalogEntry
	retentionEntry
	deltaEntry
)

type logPosition struct {
	index  uint64
	ballot paxos.Ballot
}

type loggedEntry struct {
	data           []byte
	previousBallot paxos.Ballot
	// loggedAt is when the first server logged the entry.
	loggedAt model.LockPoint
}

// logTree has every entry of one shard that any server has logged. The path to tip is the final log.
type logTree struct {
	entries map[logPosition]loggedEntry
	tip     logPosition
	// chosenHashes has, by index, the entries that a leader has declared chosen.
	chosenHashes map[uint64]uint64
}

func (t *logTree) addEntries(accept *wire.Accept, takeLockPoint func() model.LockPoint) {
	decodeBallot := func(message *wire.Ballot) paxos.Ballot {
		if message == nil {
			return paxos.Ballot{Round: accept.Round, Incarnation: accept.Incarnation}
		}
		return paxos.DecodeBallot(message)
	}
	position, previousBallot := logPosition{accept.PreviousIndex, decodeBallot(accept.EntryBallot)}, decodeBallot(accept.PreviousBallot)
	for _, data := range accept.Entries {
		position.index++
		earlier, isLogged := t.entries[position]
		if !isLogged {
			earlier.loggedAt = takeLockPoint()
		}
		t.entries[position], previousBallot = loggedEntry{data, previousBallot, earlier.loggedAt}, position.ballot
		if t.tip.ballot.Less(position.ballot) || t.tip.ballot == position.ballot && t.tip.index < position.index {
			t.tip = position
		}
	}
}

// listPositions returns the positions of the final log's entries, in order.
func (t *logTree) listPositions() []logPosition {
	positions := make([]logPosition, t.tip.index)
	for position := t.tip; position.index > 0; position = (logPosition{position.index - 1, t.entries[position].previousBallot}) {
		positions[position.index-1] = position
	}
	return positions
}

// listEntries returns the final log, with its delta entries expanded. Element 0 is unused.
func (t *logTree) listEntries() ([]loggedEntry, error) {
	log := make([]loggedEntry, t.tip.index+1)
	for _, position := range t.listPositions() {
		log[position.index] = t.entries[position]
	}
	return log, expandDeltaEntries(log[1:])
}

type auditedVote struct {
	*wire.Vote
	index    uint64
	loggedAt model.LockPoint
	isSealed bool
	decision byte // commitEntry, abortEntry or 0
}

func (v *auditedVote) getAttemptID() wire.AttemptID {
	return wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}
}

// shardAudit is the state of one shard's log up to an index.
type shardAudit struct {
	simulation   *simulation
	lowWatermark uint64
	votes        []*auditedVote
	undecided    []*auditedVote
	catalogs     []loggedCatalog
	// attempts has nil for an attempt that was aborted without a vote.
	attempts map[wire.AttemptID]*auditedVote
}

// auditFinalLogs waits until every vote has a logged decision, and returns the audit of each shard.
func (s *simulation) auditFinalLogs() (audits []*shardAudit) {
	s.waitUntil("logging every decision", livenessTimeout, func() error {
		audits = s.auditLogs()
		for shard, audit := range audits {
			if len(audit.undecided) > 0 {
				return fmt.Errorf("the vote at index %d of shard %d is undecided", audit.undecided[0].index, shard)
			}
		}
		return s.err
	})
	return audits
}

// auditLogs returns nil if it fails the run.
func (s *simulation) auditLogs() []*shardAudit {
	audits := make([]*shardAudit, len(s.logs))
	for shard := range s.logs {
		audits[shard] = &shardAudit{simulation: s, attempts: map[wire.AttemptID]*auditedVote{}}
		log, err := s.logs[shard].listEntries()
		if err != nil {
			s.failf("shard %d: %w", shard, err)
			return nil
		}
		for index, entry := range log[1:] {
			if err := audits[shard].applyEntry(uint64(index+1), entry); err != nil {
				s.failf("entry %d of shard %d %w", index+1, shard, err)
				return nil
			}
		}
	}
	for shard, audit := range audits {
		for _, v := range audit.votes {
			if err := checkAtomicity(v, audits); err != nil {
				s.failf("attempt %v at index %d of shard %d %w", v.getAttemptID(), v.index, shard, err)
				return nil
			}
		}
	}
	return audits
}

func (a *shardAudit) applyEntry(index uint64, entry loggedEntry) error {
	data := entry.data
	switch kind := data[0]; kind {
	case voteEntry, decidedVoteEntry:
		v := &auditedVote{Vote: &wire.Vote{}, index: index, loggedAt: entry.loggedAt}
		a.simulation.decodeMessage(data[1:], v.Vote)
		return a.applyVote(v)
	case commitEntry, abortEntry, sealEntry:
		decision := &wire.Decision{}
		a.simulation.decodeMessage(data[1:], decision)
		return a.applyDecision(kind, decision)
	case lowWatermarkEntry:
		lowWatermark := &wire.LowWatermark{}
		a.simulation.decodeMessage(data[1:], lowWatermark)
		a.lowWatermark = max(a.lowWatermark, lowWatermark.LowWatermark)
	case catalogEntry:
		catalog := &wire.IndexCatalog{}
		a.simulation.decodeMessage(data[1:], catalog)
		a.catalogs = append(a.catalogs, newLoggedCatalog(catalog, entry.loggedAt))
	}
	return nil
}

func (a *shardAudit) applyVote(v *auditedVote) error {
	if _, isKnown := a.attempts[v.getAttemptID()]; isKnown || v.AttemptTime <= a.lowWatermark {
		return fmt.Errorf("is a vote for attempt %v, which has an earlier entry or is not above the low watermark %d", v.getAttemptID(), a.lowWatermark)
	}
	dependencies := slices.Clone(v.Dependencies) // direct and indirect
	for _, other := range slices.Backward(a.undecided) {
		if slices.Contains(dependencies, other.index) {
			dependencies = append(dependencies, other.Dependencies...)
			if writesLockedKey(v.Part, &wire.Part{Reads: other.Part.Reads}) {
				a.simulation.counters["sim_overwritten_reads"]++
			}
		} else if writesLockedKey(v.Part, other.Part) || writesLockedKey(other.Part, v.Part) {
			return fmt.Errorf("is a vote that conflicts with the undecided vote at index %d", other.index)
		}
	}
	a.attempts[v.getAttemptID()], a.votes = v, append(a.votes, v)
	if v.Decided {
		v.decision = commitEntry
	} else {
		a.undecided = append(a.undecided, v)
	}
	return nil
}

// writesLockedKey reports whether writer changes a body or counter that other reads or writes.
func writesLockedKey(writer, other *wire.Part) bool {
	isRead := func(key, counter string) bool {
		return slices.ContainsFunc(other.Reads, func(read *wire.Read) bool { return read.Key == key && read.Counter == counter })
	}
	return slices.ContainsFunc(writer.Adds, func(add *wire.Add) bool { return isRead(add.Key, add.Counter) }) ||
		slices.ContainsFunc(writer.Writes, func(write *wire.Write) bool {
			return isRead(write.Key, "") ||
				slices.ContainsFunc(other.Writes, func(second *wire.Write) bool { return second.Key == write.Key }) ||
				slices.ContainsFunc(other.Ranges, func(keys *wire.RangeRead) bool { return keys.Start <= write.Key && write.Key < keys.End })
		})
}

func (a *shardAudit) applyDecision(kind byte, decision *wire.Decision) error {
	if decision.VoteIndex == 0 {
		id := wire.AttemptID{Time: decision.AttemptTime, Nonce: decision.AttemptNonce}
		if _, isKnown := a.attempts[id]; isKnown {
			return fmt.Errorf("aborts attempt %v as unknown, but it has an earlier entry", id)
		}
		a.attempts[id] = nil
		return nil
	}
	position := slices.IndexFunc(a.undecided, func(v *auditedVote) bool { return v.index == decision.VoteIndex })
	lacksIndex := func(shard uint32) bool { return vclock.Clock(decision.OwnClock).FindIndex(shard) == 0 }
	switch {
	case position < 0:
		return fmt.Errorf("refers to index %d, which is no undecided vote", decision.VoteIndex)
	case kind == commitEntry && slices.ContainsFunc(a.undecided[position].Participants, lacksIndex):
		return fmt.Errorf("commits the vote at index %d without the index of every listed participant", decision.VoteIndex)
	case kind != sealEntry:
		a.undecided[position].decision = kind
		a.undecided = slices.Delete(a.undecided, position, position+1)
	case a.undecided[position].isSealed:
		return fmt.Errorf("seals the vote at index %d a second time", decision.VoteIndex)
	default:
		a.undecided[position].isSealed = true
	}
	return nil
}

func checkAtomicity(v *auditedVote, audits []*shardAudit) error {
	isSealedEverywhere := len(v.Participants) >= int(v.WideParticipantCount) // otherwise the vote of the retaining shard tells
	for _, shard := range v.Participants {
		other := audits[shard].attempts[v.getAttemptID()]
		hasVoted := other != nil && other.Run == v.Run
		if v.decision == commitEntry && (!hasVoted || other.decision == abortEntry) {
			return fmt.Errorf("is committed there, and aborted or without a vote on shard %d", shard)
		}
		isSealedEverywhere = isSealedEverywhere && hasVoted && other.isSealed
	}
	if isSealedEverywhere && v.decision == abortEntry {
		return fmt.Errorf("is aborted, although all of the shards %v have sealed it", v.Participants)
	}
	return nil
}
