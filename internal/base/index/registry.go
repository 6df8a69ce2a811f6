package index

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// RegistryKey is the system object whose value is a wire.IndexRegistry.
const RegistryKey = keyspace.IndexRegistryKey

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

func findElement[T any](elements []*T, isMatch func(*T) bool) *T {
	if position := slices.IndexFunc(elements, isMatch); position >= 0 {
		return elements[position]
	}
	return nil
}

// ListDeclared returns the indexes that are ready or are being built, without unfinished replacements.
func (r Registry) ListDeclared() (declared []*wire.CatalogIndex) {
	for _, record := range r.Records {
		if !record.IsDropped && record.Error == "" && record.ReplacedId == 0 {
			state := wire.IndexState_INDEX_STATE_BUILDING
			if r.IsComplete(record) {
				state = wire.IndexState_INDEX_STATE_READY
			}
			declared = append(declared, &wire.CatalogIndex{Id: record.Id, Definition: record.Definition, State: state})
		}
	}
	return declared
}

// IsInstalled reports whether every shard has logged the published catalog.
func (r Registry) IsInstalled() bool { return r.InstalledVersion == r.Catalog.Version }

// PublishCatalog moves each index that is due to its next state (H10), publishes the schemas, and reports whether it has changed r.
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
	return r.publishSchemas(version, shardCount) || len(r.Records) < recordCount || !r.IsInstalled()
}

func (r Registry) advanceState(record *wire.IndexRecord, shardCount uint32) (isChanged bool) {
	blocksName := func(other *wire.CatalogIndex) bool {
		return other.Definition.Name == record.Definition.Name && other.Id != record.ReplacedId
	}
	switch listed, isEnding := r.FindListed(record.Id), record.IsDropped || record.Error != ""; {
	case record.ChangedVersion == 0 && !slices.ContainsFunc(r.Catalog.Indexes, blocksName):
		listed = &wire.CatalogIndex{Id: record.Id, FormerId: record.FormerId, Definition: record.Definition, State: wire.IndexState_INDEX_STATE_BUILDING}
		r.Catalog.Indexes, record.Cursors = append(r.Catalog.Indexes, listed), splitRanges(shardCount)
	case listed == nil:
		return false
	case (isEnding || record.IsSuspended) && listed.State == wire.IndexState_INDEX_STATE_READY:
		listed.State, listed.AwaitsReplacement = wire.IndexState_INDEX_STATE_DROPPING, !isEnding && r.awaitsReplacement(record)
	case isEnding:
		r.Catalog.Indexes = slices.DeleteFunc(r.Catalog.Indexes, func(other *wire.CatalogIndex) bool { return other == listed })
		record.Cursors = splitRanges(record.Definition.PartitionCount)
	case listed.State == wire.IndexState_INDEX_STATE_BUILDING && len(record.Cursors) == 0:
		if listed.State = wire.IndexState_INDEX_STATE_READY; record.IsSuspended {
			listed.State, listed.AwaitsReplacement = wire.IndexState_INDEX_STATE_DROPPING, r.awaitsReplacement(record)
		}
		// The replaced index has an earlier record, so it stays readable until the next version: every catalog serves the name.
		if replaced := r.FindRecord(record.ReplacedId); replaced != nil {
			replaced.IsDropped, record.IsExpiryPaused, record.ReplacedId = true, replaced.IsExpiryPaused, 0
		}
	case record.IsSuspended && r.IsComplete(record) && listed.AwaitsReplacement != r.awaitsReplacement(record):
		listed.AwaitsReplacement = !listed.AwaitsReplacement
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

// isRemoved reports whether no shard maintains the index of record.
func (r Registry) isRemoved(record *wire.IndexRecord) bool {
	return r.FindListed(record.Id) == nil && record.ChangedVersion <= r.InstalledVersion
}

// ListStatuses describes the indexes in order of creation. A state shows only once every shard enforces it.
func (r Registry) ListStatuses(shardCount uint32) (statuses []*wire.IndexStatus) {
	for _, record := range r.Records {
		status := &wire.IndexStatus{
			Id: record.Id, Definition: record.Definition, ObjectCount: record.ObjectCount, IsReplacement: record.ReplacedId != 0,
			IsExpiryPaused: record.Definition.ExpireAfterSeconds != nil && !AllowsExpiry(record) && !record.IsDropped,
		}
		isMaintainedPredecessor := func(other *wire.IndexRecord) bool {
			return other.Id < record.Id && other.Definition.Name == record.Definition.Name && !r.isRemoved(other)
		}
		switch listed := r.FindListed(record.Id); {
		case record.IsDropped && r.isRemoved(record):
			continue
		case record.IsDropped:
			status.State = wire.IndexState_INDEX_STATE_DROPPING
		case record.Error != "" && r.isRemoved(record):
			status.State, status.Error = wire.IndexState_INDEX_STATE_FAILED, record.Error
			status.Violation, status.HasUnfitValue = record.Violation, record.HasUnfitValue
		case r.IsComplete(record) && record.ChangedVersion <= r.InstalledVersion &&
			!slices.ContainsFunc(r.Records, isMaintainedPredecessor):
			status.State, status.Progress, status.Warning = wire.IndexState_INDEX_STATE_READY, 1, r.describeWarning(record)
		default:
			status.State, status.Warning = wire.IndexState_INDEX_STATE_BUILDING, r.describeWarning(record)
			if listed != nil {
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
