package callworker

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// retainedBatchCount is how many batches a busy overlay keeps, if they have committed. It should cover the time
// that a call spends in reads from other servers.
const retainedBatchCount = 8

// object is what all members of one batch do to one key: the first read, and the last write.
type object struct {
	txn.Access
	batch *batch
	// source is the earlier batch's write of the key, until this batch is sealed. It may be nil.
	source *object
	// overwritten has the puts of all members but the last that changes the body.
	overwritten []wire.Body
	// provisionalVersion changes with each put. committedVersion is 0 until the batch has committed.
	provisionalVersion, committedVersion uint64
}

// hasVersion reports whether a read that got version has seen the put of o.
func (o *object) hasVersion(version uint64) bool {
	return version == o.provisionalVersion || version == o.committedVersion && version != 0
}

// overlay has the recent batches of one shard's calls, and shows their writes to later calls (C3).
type overlay struct {
	batches []*batch // oldest first
	// writes has the last change of each key, and readers the last batch that only reads it.
	writes  map[string]*object
	readers map[string]*batch
	// fallback is nil unless calls run as ordinary transactions.
	fallback *batch
}

// findBody sets item to the last put of key, and reports whether there is one.
func (v *overlay) findBody(key string, item *wire.Item) bool {
	o := v.writes[key]
	if o == nil || !o.IsPut {
		return false
	}
	*item = wire.Item{Key: key, Version: o.provisionalVersion, Content: o.Content, Location: o.Location}
	if o.committedVersion != 0 {
		item.Version, item.Clock = o.committedVersion, o.batch.clock
	}
	return true
}

// verdict is the result of comparing a run with an overlay.
type verdict struct {
	// predecessors are the unfinished batches that the run must follow.
	predecessors []*batch
	// isBlocked is set if the call must run again after them. One cause is awaitsFallback.
	isBlocked, awaitsFallback bool
	// isStale is set if the run has missed a write.
	isStale bool
}

func (d *verdict) addPredecessor(b *batch) {
	if b != nil && !b.isFinished() && !slices.Contains(d.predecessors, b) {
		d.predecessors = append(d.predecessors, b)
	}
}

// checkAccess adds to d how access relates to the batches of v.
func (v *overlay) checkAccess(d *verdict, access *txn.Access) {
	if access.HasChange() {
		d.addPredecessor(v.readers[access.Key])
	}
	if v.fallback != nil && !v.fallback.isOverdue && v.fallback.fallbackKeys[access.Key] {
		d.addPredecessor(v.fallback)
		d.isBlocked, d.awaitsFallback = true, true
	}
	last := v.writes[access.Key]
	isProvisional := access.IsRead && access.Version >= funcabi.MinProvisionalVersion
	if last == nil {
		d.isStale = d.isStale || isProvisional
		return
	}
	d.addPredecessor(last.batch)
	isNewer := last.committedVersion != 0 && !isProvisional && access.Version > last.committedVersion
	if access.IsRead && (access.IsAbsent || !last.hasVersion(access.Version) && !isNewer) {
		d.isStale = true
	}
	// Merging these with the earlier change could alter its effect, or hide its refusal (M1).
	isUnmergeable := access.ClearsCounters || access.GroupChange != nil && !access.GroupChange.IsDeclared
	if !last.batch.isFinished() && (!last.IsPut || isUnmergeable) {
		d.isBlocked = true
	}
}

// indexObject makes o the last access of its key.
func (v *overlay) indexObject(o *object) {
	switch {
	case o.HasChange() && v.writes == nil:
		v.writes = map[string]*object{o.Key: o}
	case o.HasChange():
		v.writes[o.Key] = o
	case v.readers == nil:
		v.readers = map[string]*batch{o.Key: o.batch}
	default:
		v.readers[o.Key] = o.batch
	}
}

// removeWrite stops showing o.
func (v *overlay) removeWrite(o *object) {
	if v.writes[o.Key] == o {
		delete(v.writes, o.Key)
	}
}

// removeBatch stops showing the objects of b, and shows those again that they have replaced.
func (v *overlay) removeBatch(b *batch) {
	v.batches = slices.DeleteFunc(v.batches, func(other *batch) bool { return other == b })
	for _, o := range b.objects {
		if v.readers[o.Key] == b {
			delete(v.readers, o.Key)
		}
		if source := o.source; source != nil && v.writes[o.Key] == o && v.shouldShow(source) {
			v.writes[o.Key] = source
		} else {
			v.removeWrite(o)
		}
	}
}

func (v *overlay) shouldShow(o *object) bool {
	return slices.Contains(v.batches, o.batch) && (!o.batch.isFinished() || o.committedVersion != 0)
}

// removeOldBatches bounds the committed batches.
func (v *overlay) removeOldBatches() {
	for len(v.batches) > retainedBatchCount {
		index := slices.IndexFunc(v.batches, (*batch).isFinished)
		if index < 0 {
			return
		}
		v.removeBatch(v.batches[index])
	}
}
