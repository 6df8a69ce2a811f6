package sequencer

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxCopyBytes bounds one generation of a copySet.
const maxCopyBytes = 4 << 20

// object is what all members of one batch do to one key: the first read, and the last change. With a nil batch it is a
// fetched copy, as if a batch had put its Content, or read its absence.
type object struct {
	rwset.Access
	batch *Batch
	// source is the change or the copy that this one follows, until the batch has committed. It may be nil.
	source *object
	// overwritten has the puts of all members but the last that changes the body.
	overwritten []wire.Body
	writerCount int
	isRemoved   bool // from the overlay
	// provisionalVersion changes with each put. committedVersion is 0 until the batch has committed.
	provisionalVersion, committedVersion uint64
	clock                                []byte
	copiedAt                             time.Duration // when it was committed or fetched
}

// hasVersion reports whether a read that got version has seen the put of o.
func (o *object) hasVersion(version uint64) bool {
	return version != 0 && (version == o.provisionalVersion || version == o.committedVersion)
}

func (o *object) isUnfinished() bool { return o.batch != nil && o.batch.state != batchFinished }

// overlay shows the writes of unfinished batches to later runs (C3), and the copies that queues keep.
type overlay struct {
	// bodies has the last change or copy of each key, and readers the last unfinished batch that only reads it.
	bodies  hashtable.Table[string, *object]
	readers hashtable.Table[string, *Batch]
}

// overlap is the result of comparing a run with the overlay.
type overlap struct {
	// key is the first that another run has used too, or "".
	key string
	// batches are the unfinished ones that the run must follow.
	batches []*Batch
	// blocker, unless it is nil, is one of them whose change the run could not see.
	blocker *Batch
	// isStale is set if the run has missed a write, or has read one that will not commit.
	isStale bool
}

func (v *overlay) findOverlap(accesses []rwset.Access) (found overlap) {
	for i := range accesses {
		access := &accesses[i]
		last, reader := v.bodies.Get(access.KeyHash, access.Key), (*Batch)(nil)
		if access.HasChange() {
			reader = v.readers.Get(access.KeyHash, access.Key)
		}
		isStale := access.IsRead && isReadStale(access, last)
		if found.key == "" && (isStale || reader != nil || last != nil && last.batch != nil) {
			found.key = access.Key
		}
		found.isStale = found.isStale || isStale
		found.addBatch(reader)
		if last != nil && last.isUnfinished() {
			found.addBatch(last.batch)
			if !last.IsPut { // only its commit gives an absence a version, or a moved object its shard
				found.blocker = last.batch
			}
		}
	}
	return found
}

func (found *overlap) addBatch(b *Batch) {
	if b != nil && !slices.Contains(found.batches, b) {
		found.batches = append(found.batches, b)
	}
}

// isReadStale compares a read with last, the overlay's object of its key, which may be nil.
func isReadStale(read *rwset.Access, last *object) bool {
	switch isProvisional := read.Version >= funcabi.MinProvisionalVersion; {
	case last == nil || !last.IsPut:
		return isProvisional
	case read.IsAbsent: // the versions of bodies and absences have no order
		return last.isUnfinished()
	case isProvisional || last.isUnfinished():
		return !last.hasVersion(read.Version)
	}
	return read.Version < last.committedVersion
}

// addObject makes o the last access of its key.
func (v *overlay) addObject(o *object) {
	if o.HasChange() {
		v.bodies.Set(o.KeyHash, o.Key, o)
	} else {
		v.readers.Set(o.KeyHash, o.Key, o.batch)
	}
}

// removeBody stops showing o, for good. It shows the change or the copy again that o has replaced, unless that was removed.
func (v *overlay) removeBody(o *object) {
	o.isRemoved = true
	if v.bodies.Get(o.KeyHash, o.Key) != o {
		return
	}
	if o.source != nil && !o.source.isRemoved {
		v.bodies.Set(o.KeyHash, o.Key, o.source)
	} else {
		v.bodies.Delete(o.KeyHash, o.Key)
	}
}

// removeBatch stops showing the reads of b and, unless keepsPuts, its puts.
func (v *overlay) removeBatch(b *Batch, keepsPuts bool) {
	for _, o := range b.objects {
		if v.readers.Get(o.KeyHash, o.Key) == b {
			v.readers.Delete(o.KeyHash, o.Key)
		}
		if o.HasChange() && (!o.IsPut || !keepsPuts) {
			v.removeBody(o)
		}
	}
}

// copySet lists the committed bodies that the overlay has for one queue, in two generations. A generation lasts for the
// commit of as many transactions as a batch takes.
type copySet struct {
	recent, older []*object
	// These count for the recent generation.
	byteCount, commitCount int
}

func (s *Sequencer) keepCopy(q *queue, o *object) {
	if q.copies.byteCount > maxCopyBytes || q.copies.commitCount >= maxBatchMembers {
		s.ageCopies(q)
	}
	o.copiedAt = s.now
	q.copies.recent = append(q.copies.recent, o)
	q.copies.byteCount += len(o.Key) + len(o.Content)
}

func (s *Sequencer) ageCopies(q *queue) {
	for _, o := range q.copies.older {
		s.overlay.removeBody(o)
	}
	clear(q.copies.older)
	q.copies = copySet{recent: q.copies.older[:0], older: q.copies.recent}
}

func (s *Sequencer) dropCopies(q *queue) {
	s.ageCopies(q)
	s.ageCopies(q)
}

// addCopies shows the committed bodies among items, unless the overlay has newer ones. It keeps their keys and bytes.
func (s *Sequencer) addCopies(q *queue, items []*wire.Item) {
	for _, item := range items {
		keyHash := keyspace.HashKey(item.Key)
		last := s.overlay.bodies.Get(keyHash, item.Key)
		if item.Counter != "" || item.SpeculativeBallot != 0 ||
			last != nil && (last.isUnfinished() || last.IsPut && !item.Absent && last.committedVersion > item.Version) {
			continue
		}
		o := &object{committedVersion: item.Version, clock: item.Clock}
		o.Access = rwset.Access{Key: item.Key, KeyHash: keyHash, IsPut: !item.Absent, Content: item.Content, Location: item.Location, IsHot: item.Hot}
		s.overlay.bodies.Set(keyHash, item.Key, o)
		s.keepCopy(q, o)
	}
}
