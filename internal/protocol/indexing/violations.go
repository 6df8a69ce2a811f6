package indexing

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// MayReplaceEntry reports whether write may replace or delete a unique entry that names existingKey (H10).
func MayReplaceEntry(write *wire.Write, existingKey string) bool {
	return existingKey == index.DecodeEntryContent(write.Content) || slices.Contains(write.Indexing.GetReleasingKeys(), existingKey)
}
