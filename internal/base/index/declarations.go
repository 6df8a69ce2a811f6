package index

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// findDeclared returns the index that has name, or nil.
func (r Registry) findDeclared(name string) *wire.IndexRecord {
	return findElement(r.Records, func(record *wire.IndexRecord) bool {
		return !record.IsDropped && record.ReplacedId == 0 && record.Definition.Name == name
	})
}

func newNotFound(name string) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_NOT_FOUND, "index %.100q does not exist", name)
}

// hasDefinition reports whether record, which may be nil, has the texts and options of definition and has not failed.
func hasDefinition(record *wire.IndexRecord, definition *wire.IndexDefinition) bool {
	if record == nil || record.Error != "" {
		return false
	}
	compared := definition.CloneVT()
	compared.PartitionCount = cmp.Or(compared.PartitionCount, record.Definition.PartitionCount)
	compared.EncodingVersion = record.Definition.EncodingVersion
	return slices.Equal(wire.Encode(compared), wire.Encode(record.Definition))
}

// FindEqualIndex returns the ID of the index that makes the creation of definition a no-op, or 0.
func (r Registry) FindEqualIndex(definition *wire.IndexDefinition) uint64 {
	if existing := r.findDeclared(definition.Name); hasDefinition(existing, definition) {
		return existing.Id
	}
	return 0
}

// CreateIndex declares an index, and returns its ID. It changes nothing if an equal one exists or on a failure, and it
// supersedes a failed one.
func (r Registry) CreateIndex(definition *wire.IndexDefinition, clusterVersion wire.ClusterVersion) (id uint64, _ *wire.Failure) {
	if id := r.FindEqualIndex(definition); id != 0 {
		return id, nil
	}
	record, failure := newRecord(definition, clusterVersion)
	if failure != nil {
		return 0, failure
	}
	existing := r.findDeclared(definition.Name)
	if existing != nil && existing.Error == "" {
		return 0, wire.NewFailure(wire.Code_CODE_INVALID,
			"index %q exists with another definition; replace it with %s, drop it first, or choose another name",
			definition.Name, cmdline.FormatInline("index create", definition.Name, "--replace"))
	}
	return r.addRecord(record, existing)
}

// ReplaceIndex is CreateIndex, but a ready index with the name stays until the new one is ready. It rebuilds an equal
// index only if that has a defect. It supersedes any other replacement of the index.
func (r Registry) ReplaceIndex(definition *wire.IndexDefinition, clusterVersion wire.ClusterVersion) (id uint64, _ *wire.Failure) {
	record, failure := newRecord(definition, clusterVersion)
	if failure != nil {
		return 0, failure
	}
	existing := r.findDeclared(definition.Name)
	if existing != nil && definition.PartitionCount == 0 && !isPartitionedByValue(existing.Definition) {
		record.Definition.PartitionCount = existing.Definition.PartitionCount
	}
	pending := r.findReplacement(existing)
	switch {
	case hasDefinition(existing, definition) && findDefects(existing).isEmpty():
		if pending != nil {
			pending.IsDropped = true
		}
		return existing.Id, nil
	case hasDefinition(pending, definition):
		return pending.Id, nil
	case !r.IsComplete(existing):
		return r.addRecord(record, existing)
	}
	record.ReplacedId, record.IsExpiryPaused = existing.Id, existing.IsExpiryPaused
	if clusterVersion >= wire.Version4 && hasSameOrder(existing, record.Definition) {
		record.FormerId = cmp.Or(existing.FormerId, existing.Id)
	}
	return r.addRecord(record, pending)
}

// AdaptDefinition returns a copy of another cluster's definition for the cluster of layout. Below wire.Version4, that has
// the former encoding of :nocase, which is migrated later.
func AdaptDefinition(definition *wire.IndexDefinition, layout *wire.Layout) *wire.IndexDefinition {
	if definition = definition.CloneVT(); isPartitionedByValue(definition) {
		definition.PartitionCount = uint32(len(layout.Shards))
	}
	if definition.EncodingVersion == foldedCherokeeEncoding && !layout.HasVersion(wire.Version4) {
		definition.EncodingVersion = strictEncoding
	}
	return definition
}

// CheckRestorable refuses an invalid definition, and a cluster whose servers may ignore the pause of an expiry.
func CheckRestorable(definition *wire.IndexDefinition, layout *wire.Layout) *wire.Failure {
	if !layout.HasVersion(wire.Version3) {
		return wire.NewFailure(wire.Code_CODE_INVALID, "a copy of index %q needs cluster version %d; upgrade every server first", definition.Name, wire.Version3)
	}
	adapted := AdaptDefinition(definition, layout)
	if _, err := Compile(&wire.CatalogIndex{Definition: adapted}); err != nil {
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	// A misread condition may cover further objects, which a unique index would then refuse for ever.
	if adapted.IsUnique && adapted.EncodingVersion < definition.EncodingVersion && findDefects(&wire.IndexRecord{Definition: adapted}).affectsDeletions {
		return wire.NewFailure(wire.Code_CODE_INVALID, "a copy of index %q needs cluster version %d; upgrade every server first", definition.Name, wire.Version4)
	}
	return nil
}

// RestoreIndex is CreateIndex for a definition from a backup or a primary, which keeps its meaning. Its expiry is paused.
func (r Registry) RestoreIndex(definition *wire.IndexDefinition, layout *wire.Layout) (id uint64, _ *wire.Failure) {
	record, failure := newRestoredRecord(definition, layout)
	if failure != nil {
		return 0, failure
	}
	if equal := r.FindRecord(r.FindEqualIndex(record.Definition)); equal != nil && equal.Definition.EncodingVersion >= record.Definition.EncodingVersion {
		return equal.Id, nil
	}
	return r.addRecord(record, r.findDeclared(definition.Name))
}

func newRestoredRecord(definition *wire.IndexDefinition, layout *wire.Layout) (*wire.IndexRecord, *wire.Failure) {
	if failure := CheckRestorable(definition, layout); failure != nil {
		return nil, failure
	}
	definition = AdaptDefinition(definition, layout)
	record := &wire.IndexRecord{Definition: definition, ClusterVersion: wire.Version3, IsExpiryPaused: definition.ExpireAfterSeconds != nil}
	record.IsSuspended = layout.HasVersion(wire.Version4) && findDefects(record).affectsQueries
	return record, nil
}

// newRecord gives definition the last encoding version that every server has, and checks it.
func newRecord(definition *wire.IndexDefinition, clusterVersion wire.ClusterVersion) (*wire.IndexRecord, *wire.Failure) {
	record := &wire.IndexRecord{Definition: definition.CloneVT(), ClusterVersion: clusterVersion}
	record.Definition.PartitionCount = cmp.Or(definition.PartitionCount, DefaultPartitionCount)
	checkDefinition := func(encoding uint32) error {
		record.Definition.EncodingVersion = encoding
		x, err := Compile(&wire.CatalogIndex{Definition: record.Definition})
		if err != nil {
			return err
		}
		return x.checkGrammar()
	}
	if err := checkDefinition(selectEncoding(definition, clusterVersion)); err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	if clusterVersion < wire.Version3 && (definition.PartitionBy != "" || checkDefinition(0) != nil) {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID,
			"index %q is partitioned by a field, or has a quoted name, [], :nocase, :utctime or a time other than RFC 3339, which needs every server to be upgraded", definition.Name)
	}
	return record, nil
}

// selectEncoding returns foldedCherokeeEncoding only if it makes a difference, so that a standby of cluster version 3 can
// have every other index.
func selectEncoding(definition *wire.IndexDefinition, clusterVersion wire.ClusterVersion) uint32 {
	mayIgnoreCase := func(text string) bool { return strings.Contains(text, ":nocase") }
	if clusterVersion >= wire.Version4 && slices.ContainsFunc(slices.Concat(definition.Fields, definition.Conditions), mayIgnoreCase) {
		return foldedCherokeeEncoding
	}
	return strictEncoding
}

// addRecord drops superseded, unless it is nil. A paused expiry stays so.
func (r Registry) addRecord(record, superseded *wire.IndexRecord) (id uint64, _ *wire.Failure) {
	maxRecordCount := MaxIndexCount
	if replaced := cmp.Or(r.FindRecord(record.ReplacedId), superseded); replaced != nil && !findDefects(replaced).isEmpty() {
		maxRecordCount *= 3 // every index may have a defect, a failed replacement, and another one
	}
	if len(r.Records) >= maxRecordCount {
		return 0, wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"the cluster has %d indexes, which is the limit; a dropped one counts until its entries are deleted", MaxIndexCount)
	}
	if superseded != nil {
		superseded.IsDropped, record.IsExpiryPaused = true, record.IsExpiryPaused || superseded.IsExpiryPaused
	}
	r.LastId++
	record.Id, r.Records = r.LastId, append(r.Records, record)
	return record.Id, nil
}

// editRecords calls edit for the index with name and for its replacement, and returns the ID of the former.
func (r Registry) editRecords(name string, edit func(*wire.IndexRecord)) (id uint64, _ *wire.Failure) {
	declared := r.findDeclared(name)
	if declared == nil {
		return 0, newNotFound(name)
	}
	for _, record := range r.Records {
		if record == declared || record.ReplacedId == declared.Id {
			edit(record)
		}
	}
	return declared.Id, nil
}

// DropIndex starts the removal of an index, and returns its ID.
func (r Registry) DropIndex(name string) (id uint64, _ *wire.Failure) {
	return r.editRecords(name, func(record *wire.IndexRecord) { record.IsDropped = true })
}

// SetExpiryPaused pauses or resumes the deletions of an index, and returns its ID.
func (r Registry) SetExpiryPaused(name string, isPaused bool) (id uint64, _ *wire.Failure) {
	if record := r.findDeclared(name); record != nil && record.Definition.ExpireAfterSeconds == nil {
		return 0, wire.NewFailure(wire.Code_CODE_INVALID, "index %q has no expiry", name)
	} else if record != nil && !isPaused && findDefects(record).affectsDeletions {
		return 0, wire.NewFailure(wire.Code_CODE_INVALID, "the expiry of index %q cannot resume: %s", name, r.describeDefect(record))
	}
	return r.editRecords(name, func(record *wire.IndexRecord) { record.IsExpiryPaused = isPaused })
}

// AllowsExpiry reports whether the index of record, which may be nil, may delete objects once it is ready.
func AllowsExpiry(record *wire.IndexRecord) bool {
	return record != nil && record.Definition.ExpireAfterSeconds != nil && !record.IsDropped && !record.IsExpiryPaused &&
		!findDefects(record).affectsDeletions
}

// describeWarning returns wire.IndexStatus.Warning.
func (r Registry) describeWarning(record *wire.IndexRecord) string {
	warning := r.describeDefect(record)
	if record.IsExpiryPaused && record.Definition.ExpireAfterSeconds != nil && !findDefects(record).affectsDeletions {
		paused := fmt.Sprintf("its expiry is paused; %s deletes every object that has expired by then", cmdline.FormatInline("index resume-expiry", record.Definition.Name))
		return strings.TrimSuffix(paused+". Also, "+warning, ". Also, ")
	}
	return warning
}
