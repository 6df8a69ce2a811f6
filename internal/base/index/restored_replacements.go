package index

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// ListReplacements returns the unfinished replacements, which ListDeclared omits.
func (r Registry) ListReplacements() (replacements []*wire.CatalogIndex) {
	for _, record := range r.Records {
		if !record.IsDropped && record.Error == "" && record.ReplacedId != 0 {
			replacements = append(replacements, &wire.CatalogIndex{Id: record.Id, Definition: record.Definition, State: wire.IndexState_INDEX_STATE_BUILDING})
		}
	}
	return replacements
}

// RestoreReplacement is RestoreIndex for a result of ListReplacements, and follows that of the replaced index. It may be repeated.
func (r Registry) RestoreReplacement(definition *wire.IndexDefinition, layout *wire.Layout) (id uint64, _ *wire.Failure) {
	record, failure := newRestoredRecord(definition, layout)
	if failure != nil {
		return 0, failure
	}
	existing := r.findDeclared(definition.Name)
	pending := r.findReplacement(existing)
	for _, other := range []*wire.IndexRecord{existing, pending} {
		if hasDefinition(other, record.Definition) && other.Definition.EncodingVersion >= record.Definition.EncodingVersion {
			return other.Id, nil
		}
	}
	if existing == nil || existing.Error != "" {
		return r.addRecord(record, existing)
	}
	record.ReplacedId = existing.Id
	if id, failure = r.addRecord(record, pending); failure == nil { // a replacement takes over that pause when it is ready
		existing.IsExpiryPaused = existing.IsExpiryPaused || record.IsExpiryPaused
	}
	return id, failure
}
