package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// While the cluster retains changes, an attempt lists what each member of its batch has changed, so that the change
// feed shows them as separate transactions (H7).

// listMemberChanges returns the difference between the run and the start of the running member.
func (t *Tx) listMemberChanges() *wire.BatchMember {
	listed := &wire.BatchMember{Principal: t.options.Principal, Annotation: t.options.Annotation}
	records := slices.Clone(t.undoLog)
	slices.SortStableFunc(records, func(a, b undoRecord) int { return a.index - b.index })
	for len(records) > 0 {
		index, before := records[0].index, records[0].previous
		e := &t.entries[index]
		hasDeleted := e.change.kind == changeDelete
		for ; len(records) > 0 && records[0].index == index; records = records[1:] {
			hasDeleted = hasDeleted || records[0].previous.kind == changeDelete && !records[0].previous.isInherited
		}
		if c := &e.change; c.kind != changeNone && !c.isInherited {
			write := &wire.Write{Key: e.key, Content: c.content, Delete: c.kind == changeDelete, ClearCounters: hasDeleted && c.kind == changePut}
			listed.Writes, t.listedBytes = append(listed.Writes, write), t.listedBytes+len(c.content)
		}
		if hasDeleted {
			before.adds = nil
		}
		for _, add := range e.change.adds {
			var earlier *wire.Add
			if position := before.findAdd(add.Counter); position >= 0 {
				earlier = before.adds[position]
			}
			if add != earlier {
				listed.Adds = append(listed.Adds, &wire.Add{Key: e.key, Counter: add.Counter, Delta: add.Delta - earlier.GetDelta()})
			}
		}
	}
	return listed
}

// hidesListedWrite reports whether next, as the change of e, replaces an earlier member's write that the attempt cannot
// list: only a leader knows the result of a reference edit, and the replaced contents have a size limit.
func (t *Tx) hidesListedWrite(e *entry, next *change) bool {
	if e.inherited == nil || !e.change.isInherited || next.isInherited || !t.member.batch.listsChanges {
		return false
	}
	return e.inherited.kind == changeEdit || t.listedBytes > wire.MaxOverwrittenBytes
}

// describeMembers adds the principals, the annotations and the changes of b's members to commit.
func (b *batch) describeMembers(commit *wire.Commit) {
	writers := make([]*member, 0, 64)
	for _, m := range b.carried {
		if m.HasWrites {
			writers = append(writers, m)
		}
	}
	switch {
	case len(writers) == 1:
		commit.Principal, commit.Annotation = writers[0].caller, writers[0].annotation
	case !b.listsChanges:
		commit.OmitsMembers = true
	default:
		for _, m := range writers {
			commit.Members = append(commit.Members, m.changes)
		}
		wire.OmitLastWrites(commit.Members)
	}
}
