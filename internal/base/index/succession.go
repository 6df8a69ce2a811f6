package index

import (
	"cmp"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// changeCountBits leaves each term a million requests for each millisecond until the next term.
const changeCountBits = 20

// RaiseChangeCounts makes every version of the indexes and schemas from before term outdated, in this cluster or another one.
// It changes nothing after the first call for a term.
func (r Registry) RaiseChangeCounts(term uint64) {
	floor := (term + 1) << changeCountBits
	r.ChangeCount = max(r.ChangeCount, floor) // see getUnlistedChangeCount
	if r.Schemas = cmp.Or(r.Schemas, new(wire.SchemaRegistry)); r.Schemas.ChangeCount < floor {
		r.Schemas.ChangeCount, r.Schemas.UnlistedChangeCount = floor, floor
		for _, record := range r.Schemas.Records {
			record.ChangeCount = floor
		}
	}
}

// ListDroppedNames returns the names whose creation needs an expected version, or nil.
func (r Registry) ListDroppedNames() *wire.DroppedIndexNames {
	dropped := &wire.DroppedIndexNames{HasUnlistedDrop: r.HasUnlistedDrop}
	for _, change := range r.NameChanges {
		if change.WasDropped {
			dropped.NameHashes = append(dropped.NameHashes, change.NameHash)
		}
	}
	if dropped.SizeVT() == 0 {
		return nil
	}
	return dropped
}

// AddDroppedNames takes a result of ListDroppedNames in another cluster.
func (r Registry) AddDroppedNames(dropped *wire.DroppedIndexNames) {
	if dropped.GetHasUnlistedDrop() { // any name may be among those
		r.HasUnlistedDrop = true
		for _, change := range r.NameChanges {
			change.WasDropped = true
		}
	}
	for _, nameHash := range dropped.GetNameHashes() {
		if !r.findNameChange(nameHash).GetWasDropped() {
			r.recordNameChange(nameHash, true)
		}
	}
}

// hashOrder returns Index.OrderHash. It is part of stored page cursors, so it must not change.
func hashOrder(d *wire.IndexDefinition) uint64 {
	const hashBits = 48
	ordering := &wire.IndexDefinition{
		Name: d.Name, Prefix: d.Prefix, Fields: d.Fields, Conditions: d.Conditions, IsUnique: d.IsUnique, PartitionBy: d.PartitionBy,
		EncodingVersion: min(d.EncodingVersion, strictEncoding),
	}
	return 1<<hashBits | keyspace.HashKey(string(wire.Encode(ordering)))>>(64-hashBits)
}

// hasSameOrder reports whether definition has the texts of record, with the meaning that they have there.
func hasSameOrder(record *wire.IndexRecord, definition *wire.IndexDefinition) bool {
	former := record.Definition.CloneVT()
	former.EncodingVersion, former.PartitionBy = definition.EncodingVersion, definition.PartitionBy
	return hashOrder(former) == hashOrder(definition) && findDefects(record).ambiguity == nil
}

// KeepsFormerPosition reports whether sortKey, of the index with FormerID, is the same position in x. That index may have
// swapped the cases of Cherokee, which moves a value past those with a character between the cases, and changes its hash.
func (x *Index) KeepsFormerPosition(sortKey string) bool {
	for i := range x.fields {
		value := sortKey[:measureValue(sortKey)]
		if x.fields[i].ignoresCase && (len(value) > orderedStringBytes+len("s\x00") || strings.ContainsFunc(value, isInCherokeeRange)) {
			return false
		}
		sortKey = sortKey[len(value):]
	}
	return true
}
