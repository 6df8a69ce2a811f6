package participant

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/delta"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A delta entry is a compressed vote entry (S17, spec/delta). The base of each of its deltas is the body that storage has
// after all earlier entries. A replica expands the entry before it applies it, so no other code sees a delta.

const (
	// maxExpandedBytesPerTick bounds the time that a server spends on a backlog of small entries with large contents.
	maxExpandedBytesPerTick = 32 << 20
	// lookaheadEntryCount entries have their bases loaded together, so that a cold cache does not cost one round trip each.
	lookaheadEntryCount = 32
)

// deltaMemory is an executor's reused memory.
type deltaMemory struct {
	compressor    delta.Compressor
	entry, vote   []byte
	expander      delta.Expander
	expandedBytes int // in this tick
}

// baseLoads is the state of a follower whose next entry has bases that were not cached.
type baseLoads struct {
	pendingCount   int
	lookaheadIndex uint64            // of the last entry whose bases have been loaded ahead
	loadedBodies   map[string][]byte // the cache may evict them before the last has arrived
	// hasLostBase is set if one is unreadable or has another version. Only a repair ends that.
	hasLostBase bool
}

// encodeVote returns the entry that logs v, and, if that is a delta entry, the data that the leader executes instead.
func (vl *voteLog) encodeVote(v *vote) (logged, executed []byte) {
	const maxScratchBytes = 64 << 10
	kind, memory := byte(voteEntry), &vl.executor.deltas
	if v.Decided {
		kind = decidedVoteEntry
	}
	size := 1 + v.SizeVT()
	// The leader needs only the kind of a vote that is its own decision, so its encoding need not last.
	isTransient := v.Decided && size <= maxScratchBytes
	if isTransient {
		memory.vote = slices.Grow(memory.vote[:0], size)[:size]
		executed = memory.vote
	} else {
		executed = vl.replica.ReserveEntry(size)
	}
	executed[0] = kind
	wire.MustEncode(v.MarshalToSizedBufferVT(executed[1:]))
	switch logged = vl.compressVote(executed, v); {
	case logged != nil && isTransient:
		return logged, decidedVoteKind
	case logged != nil:
		return logged, executed
	case isTransient:
		return append(vl.replica.ReserveEntry(size)[:0], executed...), nil
	}
	return executed, nil
}

var decidedVoteKind = []byte{decidedVoteEntry}

// compressVote returns the delta entry for entry, which is the encoding of v, or nil if it would have no delta.
func (vl *voteLog) compressVote(entry []byte, v *vote) []byte {
	// Without an intact replica to repair it, a replica that has lost a base could never apply its later entries.
	if layout := vl.executor.Process.Layout; !layout.HasVersion(wire.Version3) || layout.FaultTolerance == 0 || vl.replica.HasDamagedMember() {
		return nil
	}
	memory, horizon := &vl.executor.deltas, vl.host.deltaHorizon.version
	memory.compressor.Start(append(memory.entry, deltaEntry), entry)
	_, objects, _ := v.request.lockOwner.SplitEntries(v.Part)
	for i, write := range v.Part.Writes {
		if o := objects[i]; isUsableBase(o, write) && o.Data.body.Version > horizon {
			memory.compressor.ReplaceTarget(write.Content, []byte(o.Key), o.Data.body.Version, o.Data.body.Content)
			memory.compressor.ReplaceTarget(write.Previous.GetContent(), []byte(o.Key), o.Data.body.Version, o.Data.body.Content)
		}
	}
	compressed, hasDelta := memory.compressor.Finish()
	var result []byte
	if hasDelta {
		vl.executor.Process.Counters.DeltaVotes++
		result = append(vl.replica.ReserveEntry(len(compressed))[:0], compressed...)
	}
	memory.entry = buffer.Reset(compressed)
	return result
}

// isUsableBase reports whether storage has o's body after the last entry of the log, and is likely to cache it. The leader shows
// a commit entry as soon as it appends it, but a vote that is its own decision only once that is chosen.
func isUsableBase(o *object, write *wire.Write) bool {
	if writer := o.FindFirstWriter(); writer != nil && writer.Data.vote.Decided {
		return false
	}
	// The limit on its size bounds the bases that a follower holds for one entry.
	return o.Data.isBodyKnown && len(o.Data.body.Content) <= 2*len(write.Content) && !strings.HasPrefix(o.Key, keyspace.SystemPrefix)
}

// applyDeltaEntry applies the entry at index, unless it has to wait.
func (s *Shard) applyDeltaEntry(index uint64, compressed []byte) (isApplied bool) {
	memory := &s.executor.deltas
	if s.baseLoads.pendingCount > 0 || s.baseLoads.hasLostBase {
		return false
	}
	if !s.mayExpand() {
		s.baseLoads.loadedBodies = nil // every shard may be waiting, and no limit counts these
		return false
	}
	defer memory.expander.Reset()
	if !s.collectBases(index, compressed) {
		return false
	}
	entry, err := memory.expander.AppendMessage(memory.entry)
	if err != nil {
		s.recordMismatch()
		return false
	}
	if entry[0] == decidedVoteEntry {
		s.execute(index, entry, nil)
	} else {
		s.execute(index, s.replica.CloneEntry(index, entry), nil)
	}
	memory.entry, memory.expandedBytes, s.baseLoads.loadedBodies = buffer.Reset(entry), memory.expandedBytes+len(entry), nil
	return true
}

// mayExpand limits the expanded bytes, which the limits on the log do not count. A replay has no tick to wait for.
func (s *Shard) mayExpand() bool {
	isWithinBudget := s.executor.deltas.expandedBytes <= maxExpandedBytesPerTick/len(s.host.Executors)
	return (isWithinBudget || !s.host.isTicking) && !s.replica.IsStorageFull()
}

// IsTicking reports whether Tick has been called, from when on expansions have a budget.
func (h *Host) IsTicking() bool { return h.isTicking }

// collectBases prepares the expander for the entry at index. Otherwise it starts loads, or records a mismatch.
func (s *Shard) collectBases(index uint64, compressed []byte) (isComplete bool) {
	parts := s.executor.deltas.parseEntry(compressed)
	for i := maxPrefetchedKeys; i < len(parts); i++ {
		s.prefetchSlot(storage.Bodies, wire.ViewString(parts[i].Key))
	}
	s.executor.prefetchItems()
	for i := range parts {
		base := &parts[i]
		stored, isKnown := s.findBase(base.Key)
		if !isKnown {
			s.loadBases(index)
			return false
		}
		body := mustDecodeBody(stored)
		if body.Version != base.Version {
			s.recordMismatch()
			return false
		}
		base.Content = body.Content
	}
	return true
}

// parseEntry takes data that has passed a checksum, where a failure is a programming error. The result is valid until the next call.
func (m *deltaMemory) parseEntry(compressed []byte) []delta.Part {
	if err := m.expander.Parse(compressed); err != nil {
		panic(err)
	}
	return m.expander.Parts
}

func (s *Shard) findBase(key []byte) (stored []byte, isKnown bool) {
	if stored, isKnown = s.partition.Get(storage.Bodies, wire.ViewString(key)); !isKnown {
		stored, isKnown = s.baseLoads.loadedBodies[string(key)]
	}
	return stored, isKnown
}

// loadBases loads the bases of the entry at index that are not cached, and warms the cache for the next entries.
func (s *Shard) loadBases(index uint64) {
	s.loadEntryBases(index, true)
	last := min(index+lookaheadEntryCount, s.replica.GetChosenIndex())
	for next := max(index, s.baseLoads.lookaheadIndex) + 1; next <= last; next++ {
		s.loadEntryBases(next, false)
	}
	s.baseLoads.lookaheadIndex = last
}

func (s *Shard) loadEntryBases(index uint64, isAwaited bool) {
	data, memory := s.replica.GetEntry(index), &s.executor.deltas
	if data[0] != deltaEntry {
		return
	}
	for _, base := range memory.parseEntry(data[1:]) {
		if _, isKnown := s.findBase(base.Key); !isKnown {
			s.loadBase(string(base.Key), base.Version, isAwaited)
		}
	}
}

func (s *Shard) loadBase(key string, version uint64, isAwaited bool) {
	s.executor.Process.Counters.DeltaBaseLoads++
	if isAwaited {
		s.baseLoads.pendingCount++
	}
	s.partition.Load(storage.Bodies, key, func(stored []byte, err error) {
		if err == nil && mustDecodeBody(stored).Version == version {
			s.host.loadedBaseVersion = max(s.host.loadedBaseVersion, version)
		}
		if isAwaited {
			s.finishBaseLoad(key, stored, err)
		}
	})
}

func (s *Shard) finishBaseLoad(key string, stored []byte, err error) {
	loads := &s.baseLoads
	if err != nil {
		s.recordLostBase()
	}
	if loads.loadedBodies == nil {
		loads.loadedBodies = map[string][]byte{}
	}
	loads.loadedBodies[key] = bytes.Clone(stored)
	if loads.pendingCount--; loads.pendingCount == 0 {
		s.replica.ResumeApplying()
	}
}

func (s *Shard) recordMismatch() {
	s.executor.Process.Counters.DeltaBaseMismatches++
	s.recordLostBase()
}

func (s *Shard) recordLostBase() {
	s.baseLoads.hasLostBase = true
	s.host.hasNewLostBase.Store(true)
}

// HasLostBase reports whether the replica cannot apply its next entry until it is repaired (S14).
func (s *Shard) HasLostBase() bool { return s.baseLoads.hasLostBase }

// TakeLostBase reports whether Shard.HasLostBase has become true of a shard since the last call.
func (h *Host) TakeLostBase() bool { return h.hasNewLostBase.Swap(false) }

// tickDeltas renews the budget of expansions, and reports the last tick's loads. If a report is lost, the next load repeats it.
func (h *Host) tickDeltas() {
	for _, n := range h.Executors {
		n.deltas.expandedBytes = 0
	}
	h.deltaHorizon.advance(h.process.GetCommitClockBase())
	if h.loadedBaseVersion == 0 {
		return
	}
	for _, server := range h.process.Layout.Servers {
		if server.Id != h.process.Server && h.links.IsReplicationPeer(server.Id) && h.links.IsAlive(server.Id) {
			h.links.Send(server.Id).UncachedBaseVersion = h.loadedBaseVersion
		}
	}
	h.loadedBaseVersion = 0
}
