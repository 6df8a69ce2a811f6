package index

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// RegistryKey is the system object whose value is a wire.IndexRegistry.
const RegistryKey = keyspace.SystemPrefix + "indexes"

// CursorCount is the most ranges of one index that are built, or deleted, in parallel.
const CursorCount = 16

// Registry has the declared indexes, the last published catalog, and the progress of the work on each index.
type Registry struct{ *wire.IndexRegistry }

// DecodeRegistry takes the value of RegistryKey, which is empty until an index is created.
func DecodeRegistry(value []byte) (Registry, error) {
	r := Registry{&wire.IndexRegistry{Catalog: new(wire.IndexCatalog)}}
	return r, wire.Decode(value, r)
}

// FindRecord returns nil if no index has id.
func (r Registry) FindRecord(id uint64) *wire.IndexRecord {
	return findElement(r.Records, func(record *wire.IndexRecord) bool { return record.Id == id })
}

// FindListed returns nil unless the published catalog has the index with id.
func (r Registry) FindListed(id uint64) *wire.CatalogIndex {
	return findElement(r.Catalog.Indexes, func(listed *wire.CatalogIndex) bool { return listed.Id == id })
}

func (r Registry) findDeclared(name string) *wire.IndexRecord {
	return findElement(r.Records, func(record *wire.IndexRecord) bool { return !record.IsDropped && record.Definition.Name == name })
}

func findElement[T any](elements []*T, isMatch func(*T) bool) *T {
	if position := slices.IndexFunc(elements, isMatch); position >= 0 {
		return elements[position]
	}
	return nil
}

// CreateIndex declares an index, and returns its ID. It changes nothing if an equal one exists, and replaces a failed one.
func (r Registry) CreateIndex(definition *wire.IndexDefinition) (id uint64, _ *wire.Failure) {
	definition = definition.CloneVT()
	existing := r.findDeclared(definition.Name)
	if existing != nil && existing.Error != "" {
		existing.IsDropped, existing = true, nil
	}
	if definition.PartitionCount == 0 {
		definition.PartitionCount = cmp.Or(existing.GetDefinition().GetPartitionCount(), DefaultPartitionCount)
	}
	switch _, err := Compile(&wire.CatalogIndex{Definition: definition}); {
	case err != nil:
		return 0, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	case existing != nil && bytes.Equal(wire.Encode(existing.Definition), wire.Encode(definition)):
		return existing.Id, nil
	case existing != nil:
		return 0, wire.NewFailure(wire.Code_CODE_INVALID,
			"index %q exists with another definition; drop it first, or choose another name", definition.Name)
	case len(r.Records) >= MaxIndexCount:
		return 0, wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"the cluster has %d indexes, which is the limit; a dropped one counts until its entries are deleted", MaxIndexCount)
	}
	r.LastId++
	r.Records = append(r.Records, &wire.IndexRecord{Id: r.LastId, Definition: definition})
	return r.LastId, nil
}

// DropIndex starts the removal of an index, and returns its ID.
func (r Registry) DropIndex(name string) (id uint64, _ *wire.Failure) {
	record := r.findDeclared(name)
	if record == nil {
		return 0, wire.NewFailure(wire.Code_CODE_NOT_FOUND, "index %.100q does not exist", name)
	}
	record.IsDropped = true
	return record.Id, nil
}

// ListDeclared returns the indexes that are ready or are being built.
func (r Registry) ListDeclared() (declared []*wire.CatalogIndex) {
	for _, record := range r.Records {
		if state := cmp.Or(r.FindListed(record.Id).GetState(), wire.IndexState_INDEX_STATE_BUILDING); !record.IsDropped && record.Error == "" {
			declared = append(declared, &wire.CatalogIndex{Id: record.Id, Definition: record.Definition, State: state})
		}
	}
	return declared
}

// IsInstalled reports whether every shard has logged the published catalog.
func (r Registry) IsInstalled() bool { return r.InstalledVersion == r.Catalog.Version }

// PublishCatalog moves each index that is due to its next state (H10), and reports whether it has changed r.
// It waits until every shard has the previous version (H9).
func (r Registry) PublishCatalog(shardCount uint32) (isChanged bool) {
	if !r.IsInstalled() {
		return false
	}
	recordCount, version := len(r.Records), r.Catalog.Version+1
	r.Records = slices.DeleteFunc(r.Records, func(record *wire.IndexRecord) bool {
		return record.IsDropped && len(record.Cursors) == 0 && r.FindListed(record.Id) == nil
	})
	for _, record := range r.Records {
		if r.advanceState(record, shardCount) {
			record.ChangedVersion, r.Catalog.Version = version, version
		}
	}
	return len(r.Records) < recordCount || !r.IsInstalled()
}

func (r Registry) advanceState(record *wire.IndexRecord, shardCount uint32) (isChanged bool) {
	hasSameName := func(other *wire.CatalogIndex) bool { return other.Definition.Name == record.Definition.Name }
	switch listed, isEnding := r.FindListed(record.Id), record.IsDropped || record.Error != ""; {
	case record.ChangedVersion == 0 && !slices.ContainsFunc(r.Catalog.Indexes, hasSameName):
		listed = &wire.CatalogIndex{Id: record.Id, Definition: record.Definition, State: wire.IndexState_INDEX_STATE_BUILDING}
		r.Catalog.Indexes, record.Cursors = append(r.Catalog.Indexes, listed), splitRanges(shardCount)
	case listed == nil:
		return false
	case isEnding && listed.State == wire.IndexState_INDEX_STATE_READY:
		listed.State = wire.IndexState_INDEX_STATE_DROPPING
	case isEnding:
		r.Catalog.Indexes = slices.DeleteFunc(r.Catalog.Indexes, hasSameName)
		record.Cursors = splitRanges(record.Definition.PartitionCount)
	case listed.State == wire.IndexState_INDEX_STATE_BUILDING && len(record.Cursors) == 0:
		listed.State = wire.IndexState_INDEX_STATE_READY
	default:
		return false
	}
	return true
}

func splitRanges(rangeCount uint32) (cursors []*wire.IndexCursor) {
	cursorCount := min(rangeCount, CursorCount)
	for i := range cursorCount {
		cursors = append(cursors, &wire.IndexCursor{Range: i * rangeCount / cursorCount, EndRange: (i + 1) * rangeCount / cursorCount})
	}
	return cursors
}

// ListStatuses describes the indexes in order of creation. A state shows only once every shard enforces it.
func (r Registry) ListStatuses(shardCount uint32) (statuses []*wire.IndexStatus) {
	for _, record := range r.Records {
		status := &wire.IndexStatus{Id: record.Id, Definition: record.Definition, ObjectCount: record.ObjectCount}
		listed, isInstalled := r.FindListed(record.Id), record.ChangedVersion <= r.InstalledVersion
		switch isRemoved := listed == nil && isInstalled; {
		case record.IsDropped && isRemoved:
			continue
		case record.IsDropped:
			status.State = wire.IndexState_INDEX_STATE_DROPPING
		case record.Error != "" && isRemoved:
			status.State, status.Error, status.Violation = wire.IndexState_INDEX_STATE_FAILED, record.Error, record.Violation
		case listed.GetState() == wire.IndexState_INDEX_STATE_READY && isInstalled:
			status.State, status.Progress = listed.State, 1
		default:
			if status.State = wire.IndexState_INDEX_STATE_BUILDING; listed != nil {
				status.Progress = 1 - float64(countRanges(record.Cursors))/float64(shardCount)
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func countRanges(cursors []*wire.IndexCursor) (count uint32) {
	for _, cursor := range cursors {
		count += cursor.EndRange - cursor.Range
	}
	return count
}
