package index

// This file has the indexes that an earlier release has built wrongly, and their migration: at cluster version 4 each
// gets a replacement with the same texts. One whose answers may be wrong is suspended until then.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// defects is what may be wrong with one index.
type defects struct {
	// ambiguity is set if only the index's author knows what its texts should mean.
	ambiguity error
	causes    []string
	// affectsQueries is false if the index can refuse exactly the queries that it would answer wrongly.
	affectsQueries bool
	// affectsDeletions is set if the index may cover objects that its conditions should exclude.
	affectsDeletions bool
}

func (d defects) isEmpty() bool { return d.ambiguity == nil && len(d.causes) == 0 }

func compileRecord(record *wire.IndexRecord) *Index {
	x, err := Compile(&wire.CatalogIndex{Id: record.Id, Definition: record.Definition})
	if err != nil {
		panic("a stored definition is invalid: " + err.Error())
	}
	return x
}

func findDefects(record *wire.IndexRecord) (d defects) {
	x := compileRecord(record)
	addCause := func(cause string, isInField, isInCondition bool) {
		if isInField || isInCondition {
			d.causes, d.affectsQueries, d.affectsDeletions = append(d.causes, cause), true, d.affectsDeletions || isInCondition
		}
	}
	hasCondition := func(isMatch func(condition) bool) bool { return slices.ContainsFunc(x.conditions, isMatch) }
	if record.Definition.EncodingVersion < strictEncoding {
		current := record.Definition.CloneVT()
		current.EncodingVersion, current.PartitionBy = strictEncoding, ""
		_, compileErr := Compile(&wire.CatalogIndex{Definition: current})
		d.ambiguity = cmp.Or(x.checkGrammar(), compileErr)
		d.affectsQueries, d.affectsDeletions = d.ambiguity != nil, x.checkConditions() != nil
		addCause("it takes times other than RFC 3339 as null", slices.ContainsFunc(x.fields, func(f field) bool { return f.kind == timeField }),
			hasCondition(func(c condition) bool { return c.field.kind == timeField }))
		addCause("its conditions take an array or an object as null", false,
			hasCondition(func(c condition) bool { return c.field.kind == scalarField && c.operand == encodedNull }))
		addCause("it is not partitioned by its field", record.Definition.PartitionBy != "", false)
	}
	addCause("its build may have missed a duplicate", record.Definition.IsUnique && record.ClusterVersion < wire.Version3, false)
	if x.hasField(func(f *field) bool { return f.swapsCherokee }) {
		d.causes = append(d.causes, "it keeps the two cases of Cherokee apart")
		if hasCondition(func(c condition) bool { return c.dependsOnCherokeeCase() }) {
			d.affectsQueries, d.affectsDeletions = true, true
		}
	}
	return d
}

// describeDefect returns why an index of an earlier release needs a replacement, or "".
func (r Registry) describeDefect(record *wire.IndexRecord) string {
	d := findDefects(record)
	if d.isEmpty() {
		return ""
	}
	description := "it is from an earlier release: " + strings.Join(d.causes, ", and ")
	if d.ambiguity != nil {
		description = "it may cover other objects than intended"
	}
	if record.Definition.ExpireAfterSeconds != nil && d.affectsDeletions {
		description += ", so its expiry is stopped"
	}
	if record.IsSuspended && r.FindListed(record.Id).GetState() != wire.IndexState_INDEX_STATE_READY && record.ChangedVersion <= r.InstalledVersion {
		description += "; it answers no query"
	}
	remedy := cmdline.FormatInline("index create", record.Definition.Name, "--replace") + " and the flags of its definition"
	if d.ambiguity != nil {
		return fmt.Sprintf("%s; correct it with %s: %v", description, remedy, d.ambiguity)
	}
	return fmt.Sprintf("%s; the servers rebuild it at cluster version %d; if that fails, correct the objects and run %s", description, wire.Version4, remedy)
}

// findReplacement returns the unfinished or failed replacement of record, or nil. record may be nil.
func (r Registry) findReplacement(record *wire.IndexRecord) *wire.IndexRecord {
	return findElement(r.Records, func(other *wire.IndexRecord) bool {
		return record != nil && !other.IsDropped && other.ReplacedId == record.Id
	})
}

// IsComplete reports whether the index of record, which may be nil, is built and not being dropped.
func (r Registry) IsComplete(record *wire.IndexRecord) bool {
	state := r.FindListed(record.GetId()).GetState()
	return state == wire.IndexState_INDEX_STATE_READY || state == wire.IndexState_INDEX_STATE_DROPPING && record.IsSuspended && !record.IsDropped
}

// awaitsReplacement reports whether the suspension of record will end without an operator.
func (r Registry) awaitsReplacement(record *wire.IndexRecord) bool {
	if replacement := r.findReplacement(record); replacement != nil {
		return replacement.Error == ""
	}
	return findDefects(record).ambiguity == nil
}

// MigrateIndexes suspends each index that may answer wrongly, declares the replacements that are due, and reports whether
// it has changed r. The cluster must have wire.Version4. A failed replacement stays listed, and is not repeated.
func (r Registry) MigrateIndexes() (isChanged bool) {
	for _, record := range slices.Clone(r.Records) {
		d := findDefects(record)
		if d.isEmpty() || record.IsDropped || record.Error != "" {
			continue
		}
		if d.affectsQueries && !record.IsSuspended {
			record.IsSuspended, isChanged = true, true
		}
		if d.ambiguity != nil || record.ReplacedId != 0 || !r.IsComplete(record) || r.findReplacement(record) != nil {
			continue
		}
		definition := record.Definition.CloneVT()
		if !isPartitionedByValue(definition) {
			definition.PartitionBy = ""
		}
		// It fails if the registry is full, and is then repeated after the next change.
		if _, failure := r.ReplaceIndex(definition, wire.Version4); failure == nil {
			// The replacement may cover further objects, and only an operator can decide to delete those.
			record.IsExpiryPaused, isChanged = record.IsExpiryPaused || d.affectsQueries && definition.ExpireAfterSeconds != nil, true
		}
	}
	return isChanged
}

// IsRebuiltAs reports whether other has the name, the texts and the options of x, and so differs only by its defects.
func (x *Index) IsRebuiltAs(other *Index) bool {
	return other.ID > x.ID && hasDefinition(&wire.IndexRecord{Definition: other.Definition}, x.Definition)
}
