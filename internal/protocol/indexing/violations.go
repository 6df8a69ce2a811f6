package indexing

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// BuildUniqueRead returns the request for the unique entries that the commit adds, or nil.
func (p *Plan) BuildUniqueRead() (request *wire.ReadRequest) {
	if p == nil {
		return nil
	}
	for _, write := range p.entryWrites {
		if write.Delete || p.uniqueWrites[write.Key] == nil {
			continue
		}
		if request == nil {
			request = &wire.ReadRequest{SkipsCache: true}
		}
		request.Keys = append(request.Keys, write.Key)
	}
	return request
}

// FindViolation takes the response to BuildUniqueRead. It returns nil, or the refusal of a leader that has entry.
func (p *Plan) FindViolation(items []*wire.Item) (violation *wire.Failure, entry *wire.Read) {
	for _, item := range items {
		if write := p.uniqueWrites[item.Key]; write != nil && !item.Absent {
			if key, existingKey := index.DecodeEntryContent(write.Content), index.DecodeEntryContent(item.Content); !MayReplaceEntry(write, existingKey) {
				violation = wire.NewUniqueViolation(p.catalog.FindByEntryKey(write.Key).Definition.Name, key, strings.Clone(existingKey))
				return violation, &wire.Read{Key: write.Key, Version: item.Version}
			}
		}
	}
	return nil, nil
}

// MayReplaceEntry reports whether write may replace or delete a unique entry that names existingKey (H10).
func MayReplaceEntry(write *wire.Write, existingKey string) bool {
	return existingKey == index.DecodeEntryContent(write.Content) || slices.Contains(write.Indexing.GetReleasingKeys(), existingKey)
}
