package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// The kinds of log entries. These numbers are part of the disk format.
const (
	voteEntry   = paxos.FirstCommandKind + iota // wire.Vote
	commitEntry                                 // wire.Decision
	abortEntry                                  // wire.Decision
	sealEntry                                   // wire.Decision
	floorEntry                                  // wire.Floor
	digestEntry                                 // wire.DigestRequest
)

// Shard is the state that a shard's chosen log determines.
type Shard struct {
	host      *Host
	replica   *paxos.Replica
	partition *storage.Partition
	number    uint32

	votes   []*vote // undecided, by ascending index
	records []byte  // outcomes that are not forgotten or moved to storage, in log order
	// No attempt at or below floor gets a vote (S6).
	floor uint64
	// Records in storage at or below retentionFloor may have been dropped.
	retentionFloor     uint64
	oldestRetainedTime uint64 // 0 if storage has no record

	leader *leader
	digest *wire.Digest // of the last digest entry
}

// vote is a Vote entry. Its locks are held until a decision.
type vote struct {
	*wire.Vote
	index       uint64
	isSealed    bool
	*leaderVote // nil at a follower
}

func (v *vote) getAttemptID() wire.AttemptID {
	return wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}
}

// command is a decoded log entry.
type command struct {
	kind     byte
	vote     *vote
	decision *wire.Decision
	floor    *wire.Floor
	digest   *wire.DigestRequest
}

// OpenShard returns the empty state machine of replica.
func (h *Host) OpenShard(replica *paxos.Replica, partition *storage.Partition) *Shard {
	s := &Shard{host: h, replica: replica, partition: partition, number: replica.GetShard()}
	h.shards[s.number] = s
	return s
}

// GetPartition returns the shard's stored items.
func (s *Shard) GetPartition() *storage.Partition { return s.partition }

// CaptureState returns the state apart from the stored items. Later changes do not affect it.
func (s *Shard) CaptureState() *wire.ShardState {
	state := &wire.ShardState{
		Floor: s.floor, RetentionFloor: s.retentionFloor, OldestRetainedTime: s.oldestRetainedTime,
		Records: slices.Clip(s.records),
	}
	for _, v := range s.votes {
		state.Votes = append(state.Votes, &wire.UndecidedVote{Index: v.index, Vote: v.Vote, Sealed: v.isSealed})
	}
	return state
}

// RestoreState replaces the state of a follower. A nil state is empty.
func (s *Shard) RestoreState(state *wire.ShardState, partition *storage.Partition) {
	s.partition.Close()
	*s = Shard{
		host: s.host, replica: s.replica, number: s.number, partition: partition, records: slices.Clip(state.GetRecords()),
		floor: state.GetFloor(), retentionFloor: state.GetRetentionFloor(), oldestRetainedTime: state.GetOldestRetainedTime(),
	}
	for _, undecided := range state.GetVotes() {
		s.votes = append(s.votes, &vote{Vote: undecided.Vote, index: undecided.Index, isSealed: undecided.Sealed})
	}
	s.host.Process.ObserveClusterTime(s.floor)
}

// Apply implements paxos.StateMachine.
func (s *Shard) Apply(index uint64, data []byte) {
	switch {
	case data == nil:
	case s.leader != nil:
		s.leader.applyOwnEntry(index)
	default:
		s.execute(decodeCommand(index, data))
	}
	// The resolved watermark counts chosen decisions only (S5).
	watermark := index
	if len(s.votes) > 0 {
		watermark = s.votes[0].index - 1
	}
	s.host.Watermarks[s.number] = max(s.host.Watermarks[s.number], watermark)
}

func decodeCommand(index uint64, data []byte) command {
	c := command{kind: data[0]}
	var err error
	switch c.kind {
	case voteEntry:
		c.vote = &vote{Vote: &wire.Vote{}, index: index}
		err = c.vote.UnmarshalVTUnsafe(data[1:])
	case commitEntry, abortEntry, sealEntry:
		c.decision = &wire.Decision{}
		err = c.decision.UnmarshalVTUnsafe(data[1:])
	case floorEntry:
		c.floor = &wire.Floor{}
		err = c.floor.UnmarshalVTUnsafe(data[1:])
	case digestEntry:
		c.digest = &wire.DigestRequest{}
		err = c.digest.UnmarshalVT(data[1:])
	default:
		err = fmt.Errorf("unknown kind %d", c.kind)
	}
	if err != nil {
		panic(fmt.Sprintf("chosen entry %d is malformed: %v", index, err))
	}
	return c
}

// execute applies a chosen entry. The leader has checked it against the log before it.
func (s *Shard) execute(c command) {
	switch {
	case c.kind == voteEntry:
		s.host.Process.Counters.VotesApplied++
		if c.vote.Decided {
			s.commit(c.vote, s.buildOwnDecision(c.vote))
		} else {
			s.votes = append(s.votes, c.vote)
		}
	case c.kind == floorEntry:
		s.raiseFloor(c.floor)
	case c.kind == digestEntry:
		s.computeDigest(c.digest)
	case c.decision.VoteIndex == 0:
		s.records = appendRecord(s.records, record{id: wire.AttemptID{Time: c.decision.AttemptTime, Nonce: c.decision.AttemptNonce}})
	default:
		position, found := slices.BinarySearchFunc(s.votes, c.decision.VoteIndex, func(v *vote, index uint64) int { return cmp.Compare(v.index, index) })
		if !found {
			panic(fmt.Sprintf("shard %d has no undecided vote at index %d", s.number, c.decision.VoteIndex))
		}
		v := s.votes[position]
		if c.kind == sealEntry {
			v.isSealed = true
			return
		}
		s.votes = slices.Delete(s.votes, position, position+1)
		if c.kind == commitEntry {
			s.commit(v, c.decision)
		} else {
			s.records = appendRecord(s.records, record{id: v.getAttemptID()})
		}
	}
}

// buildOwnDecision returns the decision that the only participant's vote implies.
func (s *Shard) buildOwnDecision(v *vote) *wire.Decision {
	return &wire.Decision{OwnClock: vclock.Clock(nil).Append(vclock.Entry{Shard: s.number, Index: v.index}), Clock: v.Clock}
}

func (s *Shard) commit(v *vote, decision *wire.Decision) {
	for i, write := range v.Part.Writes {
		if v.leaderVote != nil && v.bodies != nil {
			s.partition.Put(storage.Bodies, write.Key, v.bodies[i])
		} else {
			s.partition.Put(storage.Bodies, write.Key, encodeBody(write, v.index, decision.Clock))
		}
		if write.Delete || write.ClearCounters {
			s.partition.Put(storage.Counters, write.Key, nil)
		}
	}
	for _, set := range decision.CounterSets {
		s.partition.Put(storage.Counters, set.Key, encodeCounters(set.Counters))
	}
	s.records = appendRecord(s.records, record{
		id: v.getAttemptID(), run: v.Run, isCommitted: true, isFirstParticipant: v.Participants[0] == s.number, ownClock: decision.OwnClock,
	})
}
