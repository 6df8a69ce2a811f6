package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/vclock"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// The kinds of log entries. These numbers are part of the disk format.
const (
	voteEntry        = paxos.FirstCommandKind + iota // wire.Vote
	commitEntry                                      // wire.Decision
	abortEntry                                       // wire.Decision
	sealEntry                                        // wire.Decision
	floorEntry                                       // wire.Floor
	digestEntry                                      // wire.DigestRequest
	decidedVoteEntry                                 // wire.Vote with decided set
)

// Shard is the state that a shard's chosen log determines.
type Shard struct {
	host      *Host
	lane      *Lane
	replica   *paxos.Replica
	partition *storage.Partition
	number    uint32

	undecided        []loggedVote // by ascending index
	records          []byte       // outcomes that are not forgotten or moved to storage, in log order
	areRecordsShared bool         // a checkpoint may be reading records
	// No attempt at or below floor gets a vote (S6).
	floor uint64
	// Records in storage at or below retentionFloor may have been dropped.
	retentionFloor     uint64
	oldestRetainedTime uint64 // 0 if storage has no record

	leader *leader
	digest *wire.Digest // of the last digest entry

	recordingPins []*pin
}

// loggedVote is a Vote entry without a chosen decision. It stays encoded until it commits.
type loggedVote struct {
	index    uint64
	encoded  []byte
	isSealed bool
}

// OpenShard returns the empty state machine of replica.
func (h *Host) OpenShard(replica *paxos.Replica, partition *storage.Partition) *Shard {
	s := &Shard{host: h, lane: h.Lanes[h.LaneSet.GetIndex(replica.GetShard())], replica: replica, partition: partition, number: replica.GetShard()}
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
	s.areRecordsShared = true
	for _, v := range s.undecided {
		state.Votes = append(state.Votes, &wire.UndecidedVote{Index: v.index, Vote: v.encoded, Sealed: v.isSealed})
	}
	return state
}

// RestoreState replaces the state of a follower. A nil state is empty.
func (s *Shard) RestoreState(state *wire.ShardState, partition *storage.Partition) {
	s.partition.Close()
	*s = Shard{
		host: s.host, lane: s.lane, replica: s.replica, number: s.number, partition: partition, records: slices.Clip(state.GetRecords()),
		floor: state.GetFloor(), retentionFloor: state.GetRetentionFloor(), oldestRetainedTime: state.GetOldestRetainedTime(),
	}
	for _, undecided := range state.GetVotes() {
		s.undecided = append(s.undecided, loggedVote{undecided.Index, undecided.Vote, undecided.Sealed})
	}
	s.lane.Process.ObserveClusterTime(s.floor)
}

// Apply implements paxos.StateMachine.
func (s *Shard) Apply(index uint64, data []byte) {
	switch {
	case data == nil:
	case s.leader != nil:
		s.leader.applyOwnEntry(index, data)
	default:
		s.execute(index, data)
	}
	// The resolved watermark counts chosen decisions only (S5).
	watermark := index
	if len(s.undecided) > 0 {
		watermark = s.undecided[0].index - 1
	}
	s.lane.watermarks[s.number] = max(s.lane.watermarks[s.number], watermark)
}

// decodeVote returns a vote that is valid until the next call.
func (n *Lane) decodeVote(encoded []byte) *wire.Vote {
	v, part := &n.decodedVote, &n.decodedPart
	for _, read := range part.Reads {
		*read = wire.Read{}
	}
	for _, write := range part.Writes {
		*write = wire.Write{}
	}
	for _, add := range part.Adds {
		*add = wire.Add{}
	}
	*part = wire.Part{Reads: part.Reads[:0], Writes: part.Writes[:0], Adds: part.Adds[:0]}
	*v = wire.Vote{Part: part, Participants: v.Participants[:0]}
	mustUnmarshal(encoded, v)
	return v
}

// execute applies a chosen entry. The leader has checked it against the log before it.
func (s *Shard) execute(index uint64, data []byte) {
	switch kind, encoded := data[0], data[1:]; kind {
	case voteEntry:
		s.lane.Process.Counters.VotesApplied++
		s.undecided = append(s.undecided, loggedVote{index: index, encoded: encoded})
	case decidedVoteEntry:
		s.lane.Process.Counters.VotesApplied++
		v := s.lane.decodeVote(encoded)
		s.commit(index, v, s.buildOwnDecision(index, v))
	case commitEntry, abortEntry, sealEntry:
		decision := &s.lane.decodedDecision
		*decision = wire.Decision{CounterSets: decision.CounterSets[:0]}
		mustUnmarshal(encoded, decision)
		s.applyDecision(kind, decision)
	case floorEntry:
		var floor wire.Floor
		mustUnmarshal(encoded, &floor)
		s.raiseFloor(&floor)
	case digestEntry:
		request := &wire.DigestRequest{}
		mustUnmarshal(encoded, request)
		s.FinishBatch()
		s.computeDigest(request)
	default:
		panic(fmt.Sprintf("chosen entry %d of shard %d has the unknown kind %d", index, s.number, kind))
	}
}

func (s *Shard) applyDecision(kind byte, decision *wire.Decision) {
	if decision.VoteIndex == 0 {
		s.addRecord(record{id: wire.AttemptID{Time: decision.AttemptTime, Nonce: decision.AttemptNonce}})
		return
	}
	position, found := s.findUndecided(decision.VoteIndex)
	if !found {
		panic(fmt.Sprintf("shard %d has no undecided vote at index %d", s.number, decision.VoteIndex))
	}
	if kind == sealEntry {
		s.undecided[position].isSealed = true
		return
	}
	v := s.lane.decodeVote(s.undecided[position].encoded)
	if s.undecided = removeAt(s.undecided, position); kind == commitEntry {
		s.commit(decision.VoteIndex, v, decision)
	} else {
		s.addRecord(record{id: wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}})
	}
}

func (s *Shard) findUndecided(voteIndex uint64) (position int, found bool) {
	if len(s.undecided) > 0 && s.undecided[0].index == voteIndex {
		return 0, true
	}
	return slices.BinarySearchFunc(s.undecided, voteIndex, func(v loggedVote, index uint64) int { return cmp.Compare(v.index, index) })
}

// removeAt removes an element of a queue that is mostly served in order. A short one keeps its array.
func removeAt[T any](queue []T, index int) []T {
	if len(queue) <= 8 || 2*index >= len(queue) {
		return slices.Delete(queue, index, index+1)
	}
	copy(queue[1:], queue[:index])
	clear(queue[:1])
	return queue[1:]
}

// buildOwnDecision returns the decision that the only participant's vote implies.
func (s *Shard) buildOwnDecision(index uint64, v *wire.Vote) *wire.Decision {
	return &wire.Decision{OwnClock: vclock.Clock(nil).Append(vclock.Entry{Shard: s.number, Index: index}), Clock: v.Clock}
}

func (s *Shard) commit(index uint64, v *wire.Vote, decision *wire.Decision) {
	if len(s.recordingPins) > 0 {
		s.recordCommit(index, v, decision.OwnClock)
	}
	for _, write := range v.Part.Writes {
		s.queueWrite(pendingWrite{space: storage.Bodies, key: write.Key, body: buildBody(write, index, decision.Clock)})
		if write.Delete || write.ClearCounters {
			s.queueWrite(pendingWrite{space: storage.Counters, key: write.Key})
		}
	}
	for _, set := range decision.CounterSets {
		key, stored := splitCounterSet(set)
		s.queueWrite(pendingWrite{space: storage.Counters, key: key, counters: stored})
	}
	s.addRecord(record{
		id: wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}, run: v.Run, isCommitted: true, isFirstParticipant: v.Participants[0] == s.number, ownClock: decision.OwnClock,
	})
}

// pendingWrite is a committed write whose slot in the cache is being prefetched. It deletes the item if
// it has neither body nor counters.
type pendingWrite struct {
	space    storage.Space
	key      string
	keyHash  uint64
	body     Body
	counters []byte
}

func (s *Shard) queueWrite(write pendingWrite) {
	write.keyHash = keyspace.HashKey(write.key)
	s.partition.Prefetch(write.space, write.keyHash)
	s.lane.pendingWrites = append(s.lane.pendingWrites, write)
}

// FinishBatch implements paxos.StateMachine. It stores the writes of the commits applied so far.
func (s *Shard) FinishBatch() {
	pending := s.lane.pendingWrites
	for i := range min(len(pending), 64) {
		s.partition.PrefetchItem(pending[i].space, pending[i].keyHash)
	}
	for i := range pending {
		if p := &pending[i]; p.body.isAbsent() {
			s.partition.Put(p.space, p.key, p.counters)
		} else {
			p.body.appendTo(s.partition.Reserve(p.space, p.key, p.body.countBytes())[:0])
		}
	}
	clear(pending)
	s.lane.pendingWrites = pending[:0]
}

// DetachEntries implements paxos.StateMachine.
func (s *Shard) DetachEntries(after, through uint64) {
	for i := range s.undecided {
		if v := &s.undecided[i]; v.index > after && v.index <= through {
			v.encoded = bytes.Clone(v.encoded)
		}
	}
}
