package index

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Schemas are published in the catalog, so the rule that fences outdated indexes (H9) also fences outdated schemas (H12).
// This package treats their documents as text; package schema gives them their meaning.

// The limits of the schemas keep the registry within one object.
const (
	MaxSchemaCount = 64
	maxSchemaBytes = 128 << 10 // of all prefixes and documents
	// A schema lists its first MaxListedViolations, while those of all schemas have at most maxViolationBytes.
	MaxListedViolations = 100
	maxViolationBytes   = 256 << 10
)

func (r Registry) findSchema(prefix string) (position int, found bool) {
	return slices.BinarySearchFunc(r.Schemas.GetRecords(), prefix, func(record *wire.SchemaRecord, prefix string) int {
		return strings.Compare(record.Schema.Prefix, prefix)
	})
}

// ListSchemas returns the declared schemas, ascending by prefix.
func (r Registry) ListSchemas() (schemas []*wire.Schema) {
	for _, record := range r.Schemas.GetRecords() {
		schemas = append(schemas, record.Schema)
	}
	return schemas
}

func isSameSchema(a, b *wire.Schema) bool { return a.Prefix == b.Prefix && a.Document == b.Document }

// ApplySchemaRequest applies a change whose document is valid. Unless isOutdated is set, the request counts even if it
// changes nothing or fails. That fences its own copies, and earlier requests about its prefix.
func (r Registry) ApplySchemaRequest(request *wire.SchemaRequest) (isOutdated bool, failure *wire.Failure) {
	r.Schemas = cmp.Or(r.Schemas, new(wire.SchemaRegistry))
	schemas, prefix := r.Schemas, *cmp.Or(request.Drop, new(request.Set.GetPrefix()))
	position, found := r.findSchema(prefix)
	lastChangeCount, isRedundant := &schemas.UnlistedChangeCount, false
	if found {
		record := schemas.Records[position]
		lastChangeCount, isRedundant = &record.ChangeCount, request.Drop == nil && isSameSchema(record.Schema, request.Set)
	}
	if expected := request.ExpectedChangeCount; !isRedundant && (expected < *lastChangeCount || expected > schemas.ChangeCount) {
		return true, nil
	}
	schemas.ChangeCount++
	switch {
	case request.Drop != nil && found:
		schemas.Records, lastChangeCount = slices.Delete(schemas.Records, position, position+1), &schemas.UnlistedChangeCount
	case request.Drop != nil:
		failure = wire.NewFailure(wire.Code_CODE_NOT_FOUND, "prefix %.100q has no schema", prefix)
	case isRedundant && r.findSchemaState(schemas.Records[position]) != wire.SchemaState_SCHEMA_STATE_INVALID:
	default: // an equal schema with violations is checked again
		if failure = r.putSchema(request.Set); failure == nil {
			return false, nil
		}
	}
	*lastChangeCount = schemas.ChangeCount
	return false, failure
}

func (r Registry) putSchema(schema *wire.Schema) *wire.Failure {
	prefix, records := schema.Prefix, slices.Clone(r.Schemas.Records)
	if len(prefix) > keyspace.MaxKeyBytes || !utf8.ValidString(prefix) || strings.HasPrefix(prefix, keyspace.SystemPrefix) || strings.HasSuffix(prefix, "*") {
		return wire.NewFailure(wire.Code_CODE_INVALID, "prefix %.100q of the schema is not the start of a valid key, or ends with *", prefix)
	}
	position, found := r.findSchema(prefix)
	if !found {
		records = slices.Insert(records, position, nil)
	}
	records[position] = &wire.SchemaRecord{Schema: schema.CloneVT(), ChangeCount: r.Schemas.ChangeCount}
	byteCount := 0
	for _, record := range records {
		byteCount += len(record.Schema.Prefix) + len(record.Schema.Document)
	}
	if len(records) > MaxSchemaCount || byteCount > maxSchemaBytes {
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "the cluster would have %d schemas with %d bytes; the limits are %d and %d",
			len(records), byteCount, MaxSchemaCount, maxSchemaBytes)
	}
	r.Schemas.Records = records
	return nil
}

// ReplaceSchemas declares exactly schemas, which come from ListSchemas of another registry. It changes nothing if those are
// declared. Otherwise it makes every request in flight outdated.
func (r Registry) ReplaceSchemas(schemas []*wire.Schema) {
	if slices.EqualFunc(schemas, r.ListSchemas(), isSameSchema) {
		return
	}
	r.Schemas = cmp.Or(r.Schemas, new(wire.SchemaRegistry))
	r.Schemas.ChangeCount++
	r.Schemas.HasVersion4Checks = r.Schemas.HasVersion4Checks || len(r.Schemas.Records) == 0
	records := make([]*wire.SchemaRecord, len(schemas))
	for i, schema := range schemas {
		records[i] = &wire.SchemaRecord{Schema: schema.CloneVT()}
		if position, found := r.findSchema(schema.Prefix); found && isSameSchema(r.Schemas.Records[position].Schema, schema) {
			records[i] = r.Schemas.Records[position]
		}
		records[i].ChangeCount = r.Schemas.ChangeCount
	}
	r.Schemas.Records, r.Schemas.UnlistedChangeCount = records, r.Schemas.ChangeCount
}

// publishSchemas is the part of PublishCatalog for the schemas. version is that of the next catalog.
func (r Registry) publishSchemas(version uint64, shardCount uint32) (isChanged bool) {
	schemas := r.Schemas
	if schemas.GetPublishedChangeCount() == schemas.GetChangeCount() {
		return false
	}
	if declared := r.ListSchemas(); !slices.EqualFunc(declared, r.Catalog.Schemas, isSameSchema) {
		r.Catalog.Schemas, r.Catalog.SchemasVersion, r.Catalog.Version = declared, version, version
	}
	schemas.PreviousChangeCount, schemas.PublishedChangeCount = schemas.PublishedChangeCount, schemas.ChangeCount
	for _, record := range schemas.Records {
		if record.CatalogVersion == 0 {
			record.CatalogVersion, record.Cursors = r.Catalog.SchemasVersion, splitRanges(shardCount)
		}
	}
	return true
}

// MigrateSchemas restarts the checks that began before wire.Version4, which the cluster must have. Their servers accepted
// some invalid values.
func (r Registry) MigrateSchemas(shardCount uint32) (isChanged bool) {
	if r.Schemas == nil || r.Schemas.HasVersion4Checks {
		return false
	}
	for _, record := range r.Schemas.Records {
		if record.CatalogVersion != 0 {
			record.Cursors, record.Findings = splitRanges(shardCount), nil
		}
	}
	r.Schemas.HasVersion4Checks = true
	return true
}

// ListCheckedSchemas returns the records of the enforced schemas whose existing objects are still being checked.
func (r Registry) ListCheckedSchemas() []*wire.SchemaRecord {
	return slices.DeleteFunc(slices.Clone(r.Schemas.GetRecords()), func(record *wire.SchemaRecord) bool {
		return r.findSchemaState(record) != wire.SchemaState_SCHEMA_STATE_CHECKING
	})
}

// AddSchemaFindings stores the progress of a check from the state started. It does nothing if that is outdated, because
// the schema has been replaced or another builder has been faster.
func (r Registry) AddSchemaFindings(started *wire.SchemaRecord, cursors []*wire.IndexCursor, found *wire.SchemaFindings) {
	position, isDeclared := r.findSchema(started.Schema.Prefix)
	if !isDeclared {
		return
	}
	record, compared := r.Schemas.Records[position], started.CloneVT()
	if compared.ChangeCount = record.ChangeCount; !slices.Equal(wire.Encode(record), wire.Encode(compared)) {
		return
	}
	record.Cursors, record.Findings = cursors, cmp.Or(record.Findings, new(wire.SchemaFindings))
	findings, byteCount := record.Findings, 0
	for _, other := range r.Schemas.Records {
		byteCount += other.Findings.SizeVT()
	}
	findings.ObjectCount, findings.ViolationCount = findings.ObjectCount+found.ObjectCount, findings.ViolationCount+found.ViolationCount
	for _, violation := range found.Violations {
		if byteCount += violation.SizeVT(); byteCount <= maxViolationBytes && len(findings.Violations) < MaxListedViolations {
			findings.Violations = append(findings.Violations, violation)
		}
	}
}

func (r Registry) findSchemaState(record *wire.SchemaRecord) wire.SchemaState {
	switch {
	case record.CatalogVersion == 0 || record.CatalogVersion > r.InstalledVersion:
		return wire.SchemaState_SCHEMA_STATE_PENDING
	case len(record.Cursors) > 0:
		return wire.SchemaState_SCHEMA_STATE_CHECKING
	case record.Findings.GetViolationCount() > 0:
		return wire.SchemaState_SCHEMA_STATE_INVALID
	}
	return wire.SchemaState_SCHEMA_STATE_VALID
}

// DescribeSchemas returns the response to a wire.SchemaRequest.
func (r Registry) DescribeSchemas(shardCount uint32) *wire.SchemaResponse {
	response := &wire.SchemaResponse{ChangeCount: r.Schemas.GetChangeCount(), EnforcedChangeCount: r.Schemas.GetPublishedChangeCount()}
	if r.Catalog.SchemasVersion > r.InstalledVersion {
		response.EnforcedChangeCount = r.Schemas.PreviousChangeCount
	}
	for _, record := range r.Schemas.GetRecords() {
		status := &wire.SchemaStatus{Schema: record.Schema, State: r.findSchemaState(record), Findings: record.Findings}
		if status.State != wire.SchemaState_SCHEMA_STATE_PENDING {
			status.Progress = 1 - float64(countRanges(record.Cursors))/float64(shardCount)
		}
		response.Schemas = append(response.Schemas, status)
	}
	return response
}
