package participant

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/outcome"
	"github.com/dalmoor-freight/qgraph/internal/protocol/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
)

// The kinds of log entries. These numbers are part of the disk format.
const (
	voteEntry         = paxos.FirstCommandKind + iota // wire.Vote
	commitEntry                                       // wire.Decision
	abortEntry                                        // wire.Decision
	sealEntry                                         // wire.Decision
	lowWatermarkEntry                                 // wire.Floor
	digestEntry                                       // wire.DigestRequest
	decidedVoteEntry                                  // wire.Vote with decided set
	catalogEntry                                      // wire.IndexCatalog
	retentionEntry                                    // wire.RetentionEntry
	deltaEntry                                        // a voteEntry or decidedVoteEntry that package delta has compressed
)

// Shard is the state that a shard's chosen log determines.
type Shard struct {
	host      *Host
	executor  *Executor
	replica   *paxos.Replica
	partition *storage.Partition
	changes   *changelog.Shard
	number    uint32

	undecided []loggedVote // by ascending index
	records   outcome.List
	// No attempt at or below low watermark gets a vote (S6).
	lowWatermark uint64
	// Records in storage at or below retentionLowWatermark may have been dropped.
	retentionLowWatermark uint64
	oldestRetainedTime    uint64 // 0 if storage has no record

	times loggedTimes
	// restoredCommitTime is the highest time of the commits that Executor.appliedChangeTimes lacks.
	restoredCommitTime committime.Time
	catalog            *index.Catalog
	retention          *wire.RetentionEntry // nil before the first
	// hasRelocated is set once a relocation has committed. Until then storage has no forwarding record or placement.
	hasRelocated bool
	// mayHaveCounters is set once a counter has been stored. Until then a deletion writes nothing to storage.Counters.
	mayHaveCounters bool

	hasUnsharedWatermark bool // the shard is in Executor.unsharedWatermarks

	leader *leader
	digest *wire.Digest // of the last digest entry

	recordingPins []*pin
	baseLoads     baseLoads
}

// loggedVote is a Vote entry without a chosen decision. It stays encoded until it commits.
type loggedVote struct {
	index    uint64
	encoded  []byte
	isSealed bool
}

// OpenShard returns the empty state machine of replica.
func (h *Host) OpenShard(replica *paxos.Replica, partition *storage.Partition) *Shard {
	s := &Shard{host: h, executor: h.Executors[h.ExecutorSet.GetIndex(replica.GetShard())], replica: replica, partition: partition, number: replica.GetShard()}
	h.shards[s.number], s.changes = s, h.ChangeLog.GetShard(s.number)
	return s
}

// GetPartition returns the shard's stored items.
func (s *Shard) GetPartition() *storage.Partition { return s.partition }

// CaptureState returns the state apart from the stored items. Later changes do not affect it.
func (s *Shard) CaptureState() *wire.ShardState {
	state := &wire.ShardState{
		LowWatermark: s.lowWatermark, RetentionLowWatermark: s.retentionLowWatermark, OldestRetainedTime: s.oldestRetainedTime,
		Records: s.records.Capture(), HighestCommitTime: s.times.highestCommitTime, HasPlacedObjects: s.hasRelocated,
		HasNoCounters: !s.mayHaveCounters,
		Catalog:       s.catalog.GetSource(), Retention: s.retention,
	}
	s.changes.CaptureState(state)
	for _, v := range s.undecided {
		state.Votes = append(state.Votes, &wire.UndecidedVote{
			Index: v.index, Vote: bytes.Clone(v.encoded), Sealed: v.isSealed, RaisedTime: s.times.findRaisedTime(v.index),
		})
	}
	return state
}

// RestoreState replaces the state of a follower. A nil state is empty.
func (s *Shard) RestoreState(state *wire.ShardState, partition *storage.Partition) {
	s.partition.Close()
	*s = Shard{
		digest: s.digest, changes: s.changes,
		host: s.host, executor: s.executor, replica: s.replica, number: s.number, partition: partition,
		records:      outcome.RestoreList(state.GetRecords()),
		catalog:      s.executor.compileCatalog(state.GetCatalog()),
		retention:    state.GetRetention(),
		lowWatermark: state.GetLowWatermark(), retentionLowWatermark: state.GetRetentionLowWatermark(), oldestRetainedTime: state.GetOldestRetainedTime(),
		hasRelocated: state.GetHasPlacedObjects(), mayHaveCounters: state != nil && !state.HasNoCounters,
	}
	for _, undecided := range state.GetVotes() {
		s.undecided = append(s.undecided, loggedVote{undecided.Index, undecided.Vote, undecided.Sealed})
		s.times.addVote(undecided.Index, undecided.Vote, undecided.RaisedTime)
	}
	s.changes.RestoreState(state)
	s.times.highestCommitTime, s.restoredCommitTime = state.GetHighestCommitTime(), state.GetHighestCommitTime()
	s.executor.Process.CommitClock.ObserveCommit(s.times.highestCommitTime)
	s.executor.Process.ObserveClusterTime(s.lowWatermark)
}

// Apply implements paxos.StateMachine.
func (s *Shard) Apply(index uint64, data []byte) (isApplied bool) {
	switch {
	case data == nil:
	case s.leader != nil:
		s.leader.decider.applyOwnEntry(index, data)
	case data[0] != deltaEntry:
		s.execute(index, data, nil)
	case !s.applyDeltaEntry(index, data[1:]):
		return false
	}
	s.RaiseWatermark(index)
	return true
}

// decodeVote returns a vote that is valid until the next call.
func (n *Executor) decodeVote(encoded []byte) *wire.Vote {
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
	wire.MustDecode(encoded, v)
	return v
}

// openLoggedVote returns the vote that is encoded at index, and the version of its writes. The leader has it in own.
func (s *Shard) openLoggedVote(index uint64, encoded []byte, own *vote) (v *wire.Vote, version uint64) {
	if own != nil {
		return &own.Vote, own.lockOwner.Version
	}
	v = s.executor.decodeVote(encoded)
	return v, committime.ToVersion(v.Time, index)
}

// execute applies a chosen entry. The leader has checked it against the log before it. own is the vote that the
// entry is or decides, and nil at a follower.
func (s *Shard) execute(index uint64, data []byte, own *vote) {
	switch kind, encoded := data[0], data[1:]; kind {
	case voteEntry:
		s.executor.Process.Counters.VotesApplied++
		s.undecided = append(s.undecided, loggedVote{index: index, encoded: encoded})
		s.times.addVote(index, encoded, 0)
	case decidedVoteEntry:
		s.executor.Process.Counters.VotesApplied++
		v, version := s.openLoggedVote(index, encoded, own)
		s.commit(index, v, version, s.buildOwnDecision(index, v))
	case commitEntry, abortEntry, sealEntry:
		decision := &s.executor.decodedDecision
		*decision = wire.Decision{CounterSets: decision.CounterSets[:0]}
		wire.MustDecode(encoded, decision)
		s.applyDecision(kind, decision, own)
	case lowWatermarkEntry:
		var lowWatermark wire.LowWatermark
		wire.MustDecode(encoded, &lowWatermark)
		s.raiseLowWatermark(&lowWatermark)
	case catalogEntry:
		s.applyCatalog(encoded)
	case retentionEntry:
		s.applyRetention(encoded)
	case digestEntry:
		request := &wire.DigestRequest{}
		wire.MustDecode(encoded, request)
		s.computeDigest(index, request)
	default:
		panic(fmt.Sprintf("chosen entry %d of shard %d has the unknown kind %d", index, s.number, kind))
	}
}

func (s *Shard) applyDecision(kind byte, decision *wire.Decision, own *vote) {
	if decision.VoteIndex == 0 {
		s.records.Add(outcome.Record{ID: wire.AttemptID{Time: decision.AttemptTime, Nonce: decision.AttemptNonce}})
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
	s.times.removeVote(decision.VoteIndex)
	v, version := s.openLoggedVote(decision.VoteIndex, s.undecided[position].encoded, own)
	if s.undecided = fifo.RemoveAt(s.undecided, position); kind == commitEntry {
		s.commit(decision.VoteIndex, v, version, decision)
	} else {
		s.records.Add(outcome.Record{ID: wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}})
	}
}

func (s *Shard) findUndecided(voteIndex uint64) (position int, found bool) {
	if len(s.undecided) > 0 && s.undecided[0].index == voteIndex {
		return 0, true
	}
	return slices.BinarySearchFunc(s.undecided, voteIndex, func(v loggedVote, index uint64) int { return cmp.Compare(v.index, index) })
}

// buildOwnDecision returns the decision that the only participant's vote implies. It is valid until the next entry.
func (s *Shard) buildOwnDecision(index uint64, v *wire.Vote) *wire.Decision {
	n := s.executor
	n.builtClock = n.builtClock[:0].Append(vclock.Entry{Shard: s.number, Index: index})
	n.decodedDecision = wire.Decision{OwnClock: n.builtClock, Clock: v.Clock, CounterSets: v.CounterSets, CommitTime: v.Time}
	return &n.decodedDecision
}

func (s *Shard) commit(index uint64, v *wire.Vote, version uint64, decision *wire.Decision) {
	s.times.applyCommit(index, decision.CommitTime)
	s.executor.Process.CommitClock.ObserveCommit(decision.CommitTime)
	if len(s.recordingPins) > 0 {
		s.recordCommit(v.Part, decision.CommitTime)
	}
	s.logChange(v, decision.CommitTime, version)
	for writes := range slices.Chunk(v.Part.Writes, prefetch.Window) {
		if len(v.Part.Writes) > maxPrefetchedKeys {
			s.prefetchWrites(writes)
		}
		for _, write := range writes {
			keyHash := keyspace.HashKey(write.Key)
			s.executor.appliedChangeTimes.RecordChange(keyHash, committime.ToMicroseconds(decision.CommitTime))
			s.storeWrite(write, keyHash, version, decision.Clock)
		}
	}
	for _, set := range decision.CounterSets {
		s.mayHaveCounters = true
		key, stored := splitCounterSet(set)
		s.partition.Put(storage.Counters, key, stored)
	}
	s.records.Add(outcome.Record{
		ID: wire.AttemptID{Time: v.AttemptTime, Nonce: v.AttemptNonce}, Run: v.Run, IsCommitted: true, IsRetaining: v.FindRetainingShard() == s.number, OwnClock: decision.OwnClock,
		CommitTime: decision.CommitTime,
	})
	s.addCallRecords(v.Part)
}

func (s *Shard) storeWrite(write *wire.Write, keyHash, version uint64, clock vclock.Clock) {
	if body := s.buildBody(write, version, clock); body.isEmpty() {
		s.partition.Put(storage.Bodies, write.Key, nil)
	} else {
		s.partition.WriteHashed(storage.Bodies, write.Key, keyHash, body.countBytes(), func(destination []byte) { body.appendTo(destination[:0]) })
	}
	if write.Relocation != nil {
		s.hasRelocated, s.mayHaveCounters = true, s.mayHaveCounters || len(write.Relocation.Counters) > 0
	}
	if s.mayHaveCounters && (write.Delete || write.ClearCounters) {
		s.partition.Put(storage.Counters, write.Key, wire.Encode(&wire.CounterSet{Counters: write.Relocation.GetCounters()}))
	}
}

// DetachEntries implements paxos.StateMachine.
func (s *Shard) DetachEntries(after, through uint64) {
	for i := range s.undecided {
		if v := &s.undecided[i]; v.index > after && v.index <= through {
			v.encoded = bytes.Clone(v.encoded)
		}
	}
	if s.leader == nil {
		return
	}
	for i := range s.leader.log.unchosen {
		if entry := &s.leader.log.unchosen[i]; entry.index > after && entry.index <= through {
			entry.expanded = bytes.Clone(entry.expanded)
		}
	}
}
