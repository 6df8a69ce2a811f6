package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// overlay is the part of a run that lets a member of a batch see the earlier members' writes as committed (M1).
type overlay struct {
	touchedIndexes    []int // of the entries that the running member has used; may repeat
	earlierRangeCount int
	// lastVersion is the highest version that an earlier member's write has shown.
	lastVersion uint64
	// overwritten has the earlier members' changes of bodies that later members have changed again.
	// Those beyond keyspace.MaxWrittenBytes are empty.
	overwritten      []undoRecord
	overwrittenBytes int
	listedBytes      int // of the contents in the earlier members' listMemberChanges
}

// inheritedChange is what the earlier members of a batch do to one key.
type inheritedChange struct {
	change
	version *ProvisionalVersion // of their body; nil until a member reads it
}

// markChangesInherited ends the turn of a member.
func (t *Tx) markChangesInherited() {
	for _, record := range t.undoLog {
		e := &t.entries[record.index]
		if e.inherited != nil && e.inherited.kind != changeNone && !e.change.isInherited {
			earlier := undoRecord{index: record.index}
			if t.overwrittenBytes += len(e.inherited.content); t.overwrittenBytes <= keyspace.MaxWrittenBytes {
				earlier.previous = e.inherited.change
			}
			t.overwritten = append(t.overwritten, earlier)
		}
		if e.inherited == nil || !e.change.isInherited {
			e.inherited = &inheritedChange{}
		}
		e.change.isInherited = e.change.kind != changeNone
		e.inherited.change = e.change
	}
}

// hidesInheritedOperation reports whether next, as the change of e, could keep a leader from refusing an earlier
// member's add, reference edit or group change, or hides its deletion.
func (e *entry) hidesInheritedOperation(next *change) bool {
	if e.inherited == nil {
		return false
	}
	earlier := &e.inherited.change
	needsObject := len(earlier.adds) > 0 || earlier.groupChange != nil
	switch {
	case earlier.groupChange != nil && (next.groupChange.GetGroup() != earlier.groupChange.Group ||
		next.groupChange.GetIsDeclared() != earlier.groupChange.IsDeclared):
		return true
	case e.hidesInheritedDeletion(next):
		return true
	case next.kind == changeDelete:
		return needsObject || earlier.kind == changeEdit
	case next.kind == changePut:
		exists := earlier.kind == changePut || e.hasBody() && !e.body.absent
		return needsObject && !exists || earlier.kind == changeEdit
	}
	// An added reference may have made the object too large.
	return len(next.edits) > len(earlier.edits) && next.edits[len(next.edits)-1].Remove &&
		slices.ContainsFunc(earlier.edits, func(edit *wire.RefEdit) bool { return !edit.Remove })
}

// hidesInheritedDeletion reports whether next, as the change of e, creates an object again that an earlier member has
// deleted. As one write, both would keep the group of the stored object.
func (e *entry) hidesInheritedDeletion(next *change) bool {
	return e.inherited.kind == changeDelete && next.kind == changePut &&
		keyspace.IsMovable(e.key) && (!e.needsRead() || !e.body.absent)
}

// leaveBatch ends the run of a member whose write fails or is unsafe after the earlier members' writes.
func (t *Tx) leaveBatch(hasFailed bool) error {
	t.locking.runsAlone = t.locking.runsAlone || hasFailed
	t.locking.grantCount = min(t.locking.grantCount, 1) // it needs no longer lease
	return t.endRunOnError(errLeftBatch)
}

// readObject returns the body of e as the function sees it. An earlier member's write gets a version above all that
// the key has had. The commit carries it as the client's time (H3), so the committed version is higher still.
func (t *Tx) readObject(e *entry) (Object, error) {
	e.returned = true // so that a refresh to another version ends the run
	object, err := t.buildObject(e)
	if !e.change.isInherited || !object.Exists {
		return object, err
	}
	if e.inherited.version == nil {
		clientTime := t.engine.clientTimes.getClientTime(t.sessionServer.ClusterID).highest.Load()
		t.lastVersion = max(t.lastVersion, e.body.version, committime.ToMicroseconds(clientTime)) + 1
		e.inherited.version = new(ProvisionalVersion)
		e.inherited.version.version.Store(t.lastVersion)
	}
	object.provisional, object.clock = e.inherited.version, slices.Clone(e.body.clock)
	return object, err
}

// saveMemberRun is saveRun for the running member's share of a batch's run.
func (t *Tx) saveMemberRun() {
	slices.Sort(t.touchedIndexes)
	indexes := slices.Compact(t.touchedIndexes)
	entries := make([]entry, len(indexes))
	for i, index := range indexes {
		if entries[i] = t.entries[index]; entries[i].change.isInherited {
			entries[i].change = change{}
		}
	}
	t.locking.saveEntries(entries)
	t.locking.ranges, t.locking.scans = slices.Clone(t.ranges[t.earlierRangeCount:]), t.scans
}
