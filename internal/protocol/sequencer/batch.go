package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A batch is full at these sizes. They keep it far below the limits of a transaction.
const (
	maxBatchMembers = 256
	maxBatchKeys    = 2000
	maxBatchBytes   = 1 << 20
)

// batchState is the state of a Batch.
type batchState uint8

const (
	// batchOpen: it takes further members. No batch follows it.
	batchOpen batchState = iota
	// batchClosed: it waits for its predecessors.
	batchClosed
	// batchSent: an attempt is in progress.
	batchSent
	// batchFinished: no batch waits for it, and the overlay shows none of its uncommitted writes. If it was abandoned,
	// its attempt is still in progress.
	batchFinished
)

// Batch is the transactions that commit as one attempt.
type Batch struct {
	// Members is in serial order.
	Members []*Transaction
	// Lock is the advisory lock under which they have run, or nil.
	Lock *wire.LockGrant
	// AttemptCount includes the attempt in progress.
	AttemptCount int

	state            batchState
	queue            *queue // nil unless a transaction has followed another
	objects          []*object
	objectsByKey     hashtable.Table[string, *object] // empty in a sole batch
	byteCount        int
	openedAt, sentAt time.Duration

	predecessors, successors []*Batch // unfinished
	blocked                  []*Transaction
}

// isFull and countMembers accept a nil b.
func (b *Batch) isFull() bool {
	return b != nil && (len(b.Members) >= maxBatchMembers || len(b.objects) >= maxBatchKeys || b.byteCount >= maxBatchBytes)
}

func (b *Batch) countMembers() int {
	if b == nil {
		return 0
	}
	return len(b.Members)
}

// HasWrites reports whether b needs a commit, and not only a validation.
func (b *Batch) HasWrites() bool { return slices.ContainsFunc(b.Members, (*Transaction).HasWrites) }

// canAdd reports whether the attempt of b, with accesses as its last member, has the effect of the members in turn (C3).
// That requires that they read the last put of each key, or else the same version as the earlier members.
func (b *Batch) canAdd(accesses []rwset.Access) bool {
	for i := range accesses {
		access := &accesses[i]
		switch o := b.objectsByKey.Get(access.KeyHash, access.Key); {
		case o == nil:
		case o.HasChange():
			// Merging these with the earlier change could alter its effect, or hide its refusal (M1).
			isUnmergeable := !o.IsPut || access.IsDelete || access.ClearsCounters || access.GroupChange != nil && !access.GroupChange.IsDeclared
			if isUnmergeable || access.IsRead && !o.hasVersion(access.Version) {
				return false
			}
		case access.IsRead:
			hasSameSource := o.source != nil && o.source.hasVersion(o.Version) && o.source.hasVersion(access.Version)
			if o.IsAbsent != access.IsAbsent || o.Version != access.Version && !hasSameSource {
				return false
			}
		}
	}
	return true
}

// addMember merges the last run of t into b and, if isVisible, into the overlay.
func (s *Sequencer) addMember(b *Batch, t *Transaction, isVisible bool) {
	s.provisionalVersion++
	t.state, t.lock, t.deferralCount = stateMerged, nil, 0
	b.Members, b.byteCount = append(b.Members, t), b.byteCount+t.ResultBytes
	var unused []object
	for i := range t.Accesses {
		access := &t.Accesses[i]
		o := b.objectsByKey.Get(access.KeyHash, access.Key)
		if o == nil {
			if len(unused) == 0 {
				unused = make([]object, len(t.Accesses)-i)
				b.objects = slices.Grow(b.objects, len(unused))
			}
			o, unused = &unused[0], unused[1:]
			*o = object{Access: *access, batch: b, source: s.overlay.bodies.Get(access.KeyHash, access.Key)}
			b.objects, b.byteCount = append(b.objects, o), b.byteCount+len(o.Key)+len(o.Content)
			if b.queue != nil {
				b.objectsByKey.Set(o.KeyHash, o.Key, o)
			}
		} else if o.IsPut && access.IsPut {
			o.overwritten = append(o.overwritten, wire.Body{Content: o.Content, Exists: true})
			if t.ListsWrites {
				b.byteCount += len(o.Content)
			}
		}
		if access.IsPut {
			b.byteCount += len(access.Content) - len(o.Content)
			o.IsPut, o.Content, o.provisionalVersion = true, access.Content, s.provisionalVersion
			o.writerCount++
		}
		o.GroupChange = cmp.Or(access.GroupChange, o.GroupChange)
		o.IsDelete, o.ClearsCounters = o.IsDelete || access.IsDelete, o.ClearsCounters || access.ClearsCounters
		if isVisible {
			s.overlay.addObject(o)
		}
	}
}

// startSoleBatch sends the run of t, which follows no other.
func (s *Sequencer) startSoleBatch(t *Transaction) {
	b := new(Batch)
	s.addMember(b, t, t.HasWrites()) // no run waits for a validation
	s.sendBatch(b)
}

// mergeRun adds the run of t to the open batch of q, or to a new one.
func (s *Sequencer) mergeRun(q *queue, t *Transaction, found *overlap) {
	if found.blocker != nil {
		t.deferralCount++
		s.block(t, found.blocker)
		return
	}
	if q.open != nil && (!q.open.canAdd(t.Accesses) || q.lock != nil && !s.isCoveredByLock(t)) {
		s.closeBatch(q)
	}
	if q.open == nil {
		q.open = &Batch{state: batchOpen, queue: q, openedAt: s.now}
		q.batches = append(q.batches, q.open)
	}
	for _, predecessor := range found.batches {
		if predecessor != q.open && !slices.Contains(q.open.predecessors, predecessor) {
			if other := predecessor.queue; other.open == predecessor { // so the batches form no cycle
				s.closeBatch(other)
			}
			q.open.predecessors, predecessor.successors = append(q.open.predecessors, predecessor), append(predecessor.successors, q.open)
		}
	}
	s.addMember(q.open, t, true)
	q.turn = nil
}

// closeBatch lets the open batch of q, if there is one, take no further member. It ends the runs under a granted lock.
func (s *Sequencer) closeBatch(q *queue) {
	b := q.open
	if b == nil {
		return
	}
	if q.lock != nil && q.lock.state == lockGranted {
		b.Lock, q.lock = q.lock.grant, nil
	}
	q.open, b.state = nil, batchClosed
	if len(b.predecessors) == 0 {
		s.sendBatch(b)
	}
}

// seal follows the commit of all predecessors. A read of one of their puts gets the version of that commit, and no
// other: a provisional version that is left is one that no leader accepts (C3).
func (b *Batch) seal() {
	for _, o := range b.objects {
		source := o.source
		if source != nil && source.batch != nil && source.committedVersion != 0 && (!o.IsRead || source.hasVersion(o.Version)) {
			o.Version, o.Shard, o.Location = source.committedVersion, source.Shard, source.Location
		}
	}
}

// MoveObjects gives the first attempt of b the objects that have moved to shard since they were read, according to isOnShard.
// Each refusal would name the moves from only one shard.
func (b *Batch) MoveObjects(shard uint32, isOnShard func(key string, keyHash uint64) bool) {
	for _, o := range b.objects {
		if b.queue != nil && b.AttemptCount == 1 && o.Shard != shard && isOnShard(o.Key, o.KeyHash) {
			o.Shard, o.Location = shard, wire.EncodeLocation(shard)
		}
	}
}

// BuildParts returns the reads and writes of the attempt of b.
func (b *Batch) BuildParts(indexing *wire.IndexingBuilder) (parts []*wire.Part, groupChanges []*wire.GroupChange) {
	reads, writes := make([]wire.Read, len(b.objects)), make([]wire.Write, len(b.objects))
	for i, o := range b.objects {
		part := wire.OpenPart(&parts, o.Shard)
		if i == 0 { // most objects are on one shard
			part.Reads, part.Writes = make([]*wire.Read, 0, len(reads)), make([]*wire.Write, 0, len(writes))
		}
		if read := &reads[i]; o.IsRead {
			read.Key, read.Version, read.Absent = o.Key, o.Version, o.IsAbsent
			part.Reads = append(part.Reads, read)
		}
		if write := &writes[i]; o.IsPut || o.IsDelete {
			write.Key, write.Content, write.Delete = o.Key, o.Content, o.IsDelete
			write.ClearCounters = o.ClearsCounters && o.IsPut
			if o.Previous != nil {
				indexing.SetPrevious(write, *o.Previous)
			}
			indexing.AddOverwritten(write, o.overwritten...)
			part.Writes = append(part.Writes, write)
		}
		if o.GroupChange != nil {
			groupChanges = append(groupChanges, o.GroupChange)
		}
	}
	return parts, groupChanges
}

// FindContendedKey returns the key that most members of b write, or "" if b has no queue.
func (b *Batch) FindContendedKey() string {
	if b.queue == nil {
		return ""
	}
	key, highestCount := b.Members[0].Key, 0
	for _, o := range b.objects {
		if o.writerCount > highestCount || o.writerCount == highestCount && o.Key == b.Members[0].Key {
			key, highestCount = o.Key, o.writerCount
		}
	}
	return key
}

func (b *Batch) findObject(key string) *object {
	if b.objectsByKey.Len() > 0 {
		return b.objectsByKey.Get(keyspace.HashKey(key), key)
	}
	if index := slices.IndexFunc(b.objects, func(o *object) bool { return o.Key == key }); index >= 0 {
		return b.objects[index]
	}
	return nil
}
