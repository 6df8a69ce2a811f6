package relocation

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// move is a group change. Its source and target may be the same shard.
type move struct {
	item           *wire.Item // wire.WholeObject, as read on source
	stored         *wire.StoredObject
	write          *wire.Write // the transaction's own write of the key, or nil
	placement      *wire.Placement
	source, target uint32
}

// listMoves omits the group changes that have no effect: those of deleted objects, automatic ones of
// objects whose group is declared, and initial ones of objects that are absent or have a group.
func (p *Plan) listMoves() (moves []move) {
	writes := map[string]*wire.Write{}
	for _, part := range p.Commit.Parts {
		for _, write := range part.Writes {
			writes[write.Key] = write
		}
	}
	for _, change := range p.Commit.GroupChanges {
		m := move{item: p.Items[change.Key], write: writes[change.Key], stored: new(wire.StoredObject)}
		wire.MustDecode(m.item.Content, m.stored)
		m.source = p.FindShard(change.Key, 0)
		m.placement = &wire.Placement{Group: change.Group, IsDeclared: change.IsDeclared}
		m.target = keyspace.FindGroupShard(change.Group, p.Cache.shardCount)
		if change.Group == 0 { // returns the object to automatic placement, where it is
			m.target, m.placement = m.source, &wire.Placement{Group: m.stored.Placement.GetGroup()}
		}
		if change.Group == 0 && (change.IsExact || change.IsDeclared && m.write.GetClearCounters()) { // the latter creates the object again
			m.target, m.placement = p.getDirectory(change.Key), new(wire.Placement)
		}
		if change.Group != 0 && !change.IsDeclared {
			countReversal(m.placement, m.stored.Placement)
		}
		isOverruled := change.Group != 0 && !change.IsDeclared && !change.IsExact && m.stored.Placement.GetIsDeclared()
		isAbsent := m.item.Absent && (m.write == nil || len(m.write.RefEdits) > 0)
		if change.IsInitial && (isAbsent || m.stored.Placement.GetGroup() != 0) {
			isOverruled = true
		}
		if !m.write.GetDelete() && !isOverruled {
			moves = append(moves, m)
		}
	}
	return moves
}

// countReversal continues the history of previous in next. Automatic placement uses it to damp oscillation.
func countReversal(next, previous *wire.Placement) {
	next.PreviousGroup, next.ReversalCount = previous.GetPreviousGroup(), previous.GetReversalCount()
	if next.Group == previous.GetGroup() {
		return
	}
	if uint32(next.Group) == next.PreviousGroup {
		next.ReversalCount++
	}
	next.PreviousGroup = uint32(previous.GetGroup())
}

// addMove writes the source, the target and the directory in one attempt (P1). The read of the whole object
// validates its counters, or that the directory has neither a body nor a forwarding record (P3).
func (p *Plan) addMove(m move) *wire.Failure {
	key := m.item.Key
	installation := m.buildInstallation()
	if len(installation.Content) > keyspace.MaxObjectBytes {
		return wire.NewEditedSizeFailure(key)
	}
	source := p.openPart(m.source)
	source.Reads = append(source.Reads, wire.NewRead(m.item))
	p.addWrite(m.target, installation)
	removal := &wire.Write{Key: key, Delete: true}
	removal.Relocation = &wire.Relocation{Target: &m.target, Version: installation.Relocation.Version}
	if m.source != m.target {
		p.addWrite(m.source, removal)
	}
	if directory := p.getDirectory(key); directory != m.source && directory != m.target && m.source != m.target {
		p.addWrite(directory, removal.CloneVT()) // a pooled commit must not share a message between its parts
	}
	p.addRedirect(key, m.target)
	return nil
}

// buildInstallation returns the target's write. It keeps the version unless the transaction writes the body (P4).
func (m move) buildInstallation() *wire.Write {
	installation := &wire.Write{
		Key: m.item.Key, Content: m.stored.Content, ClearCounters: true, Placement: wire.Encode(m.placement),
		Relocation: &wire.Relocation{Counters: m.stored.Counters},
	}
	switch {
	case m.write == nil:
		installation.Relocation.Version = m.stored.Version
	case len(m.write.RefEdits) > 0:
		installation.Content = wire.EditContent(m.stored.Content, m.write.RefEdits)
	case m.write.ClearCounters:
		installation.Content, installation.Relocation.Counters = m.write.Content, nil
		installation.Relocation.IsRecreated = true
	default:
		installation.Content = m.write.Content
	}
	if m.write != nil { // the source validates the previous content, which the target does not have (H10)
		installation.Indexing = cmp.Or(m.write.Indexing, new(wire.WriteIndexing))
		installation.Indexing.Previous = &wire.ContentDelta{IsAbsent: m.item.Absent, Middle: m.stored.Content}
	}
	return installation
}
